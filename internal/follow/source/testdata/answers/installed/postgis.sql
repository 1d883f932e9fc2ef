CREATE EXTENSION postgis; SELECT setseed(0.5); CREATE TABLE sites (id serial PRIMARY KEY, lng float8, lat float8, place geography(Point, 4326), spot geometry(Point, 4326)); CREATE INDEX ON sites USING gist (place)
INSERT INTO sites (lng, lat) SELECT random() * 360 - 180, random() * 180 - 90 FROM generate_series(1, 30) UNION ALL SELECT 13.4 + random() / 10 ^ (n % 12), 52.5 + random() / 10 ^ (n % 12) FROM generate_series(1, 36) n UNION ALL SELECT -166.6 + random() / 2, -52.5 - random() / 3 FROM generate_series(1, 8)
INSERT INTO sites (lng, lat) VALUES (0, 0), (180, 0), (-180, 0), (179.7, 0), (90, 0), (0, 90), (5, -90), (0, 45), (180, -45), (13.4, 0.01), (-0.0000000004, 1), (0.1234567885, 0.1234567895), (9.9999999999, -0.00000002), (NULL, NULL)
UPDATE sites SET place = st_point(lng, lat)::geography, spot = st_setsrid(st_makepoint(lng, lat), 4326)
? SELECT *, st_point(lng, lat), st_point(lng, lat, 3857), st_makepoint(lng, lat)::geography, st_setsrid(st_makepoint(lng, lat), 4326)::geography(Point, 4326), st_x(place::geometry), st_y(spot), st_srid(spot), st_srid(place), spot::text, place::text, spot::point, point(lng, lat)::geometry FROM sites
? SELECT id, st_astext(place), st_astext(spot), st_astext(spot, 3), st_astext(spot, 0), st_asgeojson(place), st_asgeojson(spot)::json, st_asgeojson(spot, 5), st_asgeojson(place, 2, 2), st_asgeojson(st_point(lng, lat)), to_json(sites), spot::jsonb, to_jsonb(st_point(lng, lat)) FROM sites WHERE lng <> -0.0000000004
? SELECT a.id, b.id, st_distance(a.place, b.place) FROM sites a, sites b
? SELECT a.id, b.id, st_distance(a.place, b.place, false), st_distancesphere(a.spot, b.spot) FROM sites a, sites b
? SELECT a.id, b.id, a.place <-> b.place FROM sites a, sites b
? SELECT a.id, b.id, st_distance(a.spot, b.spot), a.spot <-> b.spot, st_dwithin(a.spot, b.spot, st_distance(a.spot, b.spot)), st_dwithin(a.spot, b.spot, 0.01) FROM sites a, sites b
? SELECT a.id, b.id, st_dwithin(a.place, b.place, st_distance(a.place, b.place)), st_dwithin(a.place, b.place, 5000), st_dwithin(a.place, b.place, 0), st_dwithin(a.place, b.place, -1), st_dwithin(a.place, b.spot, 9e6, false) FROM sites a, sites b
? SELECT id FROM sites WHERE st_dwithin(place, 'POINT(13.41 52.51)', 50000, use_spheroid => true) ORDER BY place <-> st_point(13.41, 52.51)::geography LIMIT 5
? SELECT 'SRID=4326;POINT(1.5 -2e1)'::geometry, 'point ( .5 2 )'::geography, st_geomfromtext('POINT(1 2)', 3857), st_geogfromtext('SRID=4326;POINT(1 2)'), '0101000000000000000000f03f0000000000000040'::geography, 'POINT(1 2)'::text::geometry, 'POINT(1 2)'::text::geography
CREATE FUNCTION nearby(lat float, long float) RETURNS TABLE (id sites.id%TYPE, lat float, metres float) LANGUAGE sql SET search_path = '' AS $$ SELECT id, public.st_y(place::public.geometry), public.st_distance(place, public.st_point(long, nearby.lat)::public.geography) FROM public.sites ORDER BY place OPERATOR(public.<->) public.st_point(long, nearby.lat)::public.geography LIMIT 3 $$
CREATE VIEW near AS SELECT id, st_asgeojson(place), st_distance(spot::geography(Point, 4326), st_point(1, 2)) FROM sites WHERE st_dwithin(place, st_point(13, 52), 1e5)
? SELECT * FROM nearby(40.8, -73.9)
? TABLE near
! other than a finite point ? SELECT st_distance(spot, 'SRID=4326;LINESTRING(0 0, 1 1)') FROM sites
! mixed SRIDs ? SELECT st_distance(spot, st_point(1, 2)) FROM sites
! latitude beyond 90 ? SELECT st_point(0, 91)::geography
! st_buffer ? SELECT st_buffer(spot, 1) FROM sites
! geometry ? SELECT spot = spot FROM sites
! an array of type geometry ? SELECT array_agg(spot) FROM sites
CREATE TABLE zones (id int PRIMARY KEY, shape geometry); INSERT INTO zones VALUES (1, 'POINT(1 2)'), (2, 'POLYGON((0 0, 1 0, 1 1, 0 0))'), (3, 'POINT EMPTY'), (4, 'POINT(1 2 3)')
? TABLE zones
! not of two dimensions ? SELECT st_astext(shape) FROM zones
ALTER TABLE zones ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON zones USING (id % 5 = 1)
? SELECT id FROM zones WHERE st_x(shape) > 0
