CREATE EXTENSION postgis; SELECT setseed(0.54); CREATE TABLE vans (id serial PRIMARY KEY, spot geometry(Point, 4326)); CREATE INDEX ON vans USING gist (spot)
CREATE TABLE zones (id serial PRIMARY KEY, area geometry(Geometry, 4326)); CREATE TABLE figures (id serial PRIMARY KEY, shape geometry)
-- Points of a grid lie on corners and edges. Others are nearer to a box's edge than single precision tells.
INSERT INTO vans (spot) SELECT st_point(x, y, 4326) FROM generate_series(-1, 9) x, generate_series(-1, 9) y UNION ALL SELECT st_point(random() * 10 - 1, random() * 10 - 1, 4326) FROM generate_series(1, 100)
INSERT INTO vans (spot) SELECT st_point(5.3 + n * 1e-7, 2, 4326) FROM generate_series(-12, 12) n UNION ALL SELECT st_point(2, -0.1 + n * 3e-9, 4326) FROM generate_series(-8, 8) n UNION ALL VALUES (NULL), ('SRID=4326;POINT EMPTY'::geometry)
INSERT INTO zones (area) SELECT st_makepolygon(st_addpoint(line, st_startpoint(line))) FROM (SELECT st_makeline(st_point(floor(random() * 9), floor(random() * 9), 4326)) AS line FROM generate_series(1, 140) n GROUP BY n % 20) rings
INSERT INTO zones (area) SELECT st_buffer(st_point(random() * 8, random() * 8, 4326), random() * 4) FROM generate_series(1, 5) UNION ALL SELECT st_makeenvelope(2, 1, x, y, 4326) FROM (VALUES (2, 1), (2, 5), (0, -0.1), (5.3, 7)) corners (x, y)
INSERT INTO zones (area) VALUES ('SRID=4326;MULTIPOLYGON(((0 0,8 0,8 8,0 8,0 0),(1 1,1 6,6 6,6 1,1 1),(7 1,9 1,9 3,7 1)),((2 2,5 2,5 5,2 2)))'), ('SRID=4326;POLYGON((0 0,4 0,4 4,0 0),(6 6,8 6,8 8,6 6))'), ('SRID=4326;POLYGON EMPTY'), (NULL)
? SELECT z.id, v.id, st_contains(area, spot), st_covers(area, spot), st_within(spot, area), st_coveredby(spot, area), st_intersects(area, spot), st_intersects(spot, area), area && spot FROM zones z, vans v
? SELECT a.id, b.id, a.area && b.area FROM zones a, zones b
? SELECT id FROM vans WHERE spot && st_makeenvelope(0, -0.1, 5.3, 7, 4326)
? SELECT id FROM vans WHERE spot && st_makeenvelope(5.3, 7, 0, -0.1)
? SELECT id FROM vans WHERE st_contains(st_makeenvelope(0, -0.1, 5.3, 7, 4326), spot)
? SELECT z.id, count(*) FROM zones z JOIN vans ON st_contains(area, spot) GROUP BY z.id
? SELECT id FROM vans WHERE st_within(spot, st_geomfromtext('polygon ((0 0, 8 0, 4 6, 0 0))', 4326))
INSERT INTO figures (shape) VALUES ('POINT EMPTY'), ('LINESTRING(0 0,1.5 -2.123456789012)'), ('LINESTRING EMPTY'), ('MULTIPOINT(1 2,3 4)'), ('MULTILINESTRING((0 0,1 1),(2 2,3 3))'), ('MULTIPOLYGON EMPTY'), ('GEOMETRYCOLLECTION EMPTY'), ('SRID=4326;GEOMETRYCOLLECTION(POINT(1 2),MULTIPOINT(5 6),POLYGON((0 0,1 0,1 1,0 0)))'); INSERT INTO figures (shape) SELECT area FROM zones
? SELECT id, st_astext(shape), st_astext(shape, 2), st_asgeojson(shape), st_asgeojson(shape, 3, 2), shape::json, to_jsonb(figures), st_srid(shape), st_setsrid(shape, 3857), shape::geography, st_asgeojson(shape::geography), shape::geography::geometry, st_geomfromtext(st_astext(shape)), shape && 'POINT(1 1)'::geometry FROM figures
? SELECT 'multipoint ( (1 2), 3 4 )'::geometry, E'LINESTRING(0\t0,\n1e1 .5)'::geography, st_geogfromtext('POLYGON((0 0,1 0,1 1,0 0))'), st_makeenvelope(1, 2, 3, 4)
! malformed ? SELECT 'POLYGON((0 0,1 0,1 1,0 1))'::geometry
! malformed ? SELECT 'LINESTRING(0 0)'::geometry
! malformed ? SELECT 'POINT(0 0,1 1)'::geometry
! malformed ? SELECT '0102000000FFFFFFFF'::geometry
! collection inside ? SELECT 'GEOMETRYCOLLECTION(GEOMETRYCOLLECTION(POINT(0 0)))'::geometry
! not finite ? SELECT st_makeenvelope(0, 0, 'NaN', 1)
! same SRID ? SELECT st_contains(st_makeenvelope(0, 0, 1, 1), spot) FROM vans
! point in a polygon ? SELECT st_intersects(a.area, b.area) FROM zones a, zones b
! rounding error ? SELECT st_contains('POLYGON((0.1 0.2,0.7 1.1,0 1.1,0.1 0.2))'::geometry, st_point(0.41, 0.665))
-- A column's type tells what could never be served, before any row does.
CREATE TABLE typed (id int PRIMARY KEY, area geometry(Polygon, 4326), route geography(LineString), high geometry(PointZ), arc geometry(CircularString), spot geometry(Point, 4326))
? SELECT st_asgeojson(area), st_astext(route), high, high::text, st_contains(area, spot), st_intersects(spot, area) FROM typed
! st_distance of a Polygon ? SELECT st_distance(area, spot) FROM typed
! st_dwithin of a LineString ? SELECT st_dwithin(route, 'POINT(1 2)', 5) FROM typed
! two dimensions ? SELECT st_asgeojson(high) FROM typed
! curved ? SELECT st_astext(arc) FROM typed
! point in a polygon ? SELECT st_contains(spot, area) FROM typed
! point in a polygon ? SELECT st_intersects(area, area) FROM typed
! && ? SELECT route && route FROM typed
