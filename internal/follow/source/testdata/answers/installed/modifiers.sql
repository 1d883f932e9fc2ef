-- A modifier applies wherever a value enters a type that has it. A vector of another size fails.
CREATE EXTENSION vector; CREATE TABLE docs (id int PRIMARY KEY, e vector(3), free vector, h halfvec(2), any_h halfvec, s sparsevec(3), any_s sparsevec, es vector(3)[])
INSERT INTO docs VALUES (1, '[1,2,3]', '[4,5,6]', '[1,2]', '[3,4]', '{1:1}/3', '{2:1}/3', '{"[1,2,3]"}'), (2, '[0,0,1]', '[1,2]', NULL, '[1]', NULL, '{1:1}/13', NULL), (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
CREATE TABLE pairs (id int PRIMARY KEY, e vector(2))
CREATE DOMAIN embedding AS vector(3)
CREATE FUNCTION size_of(p vector) RETURNS int LANGUAGE plpgsql STABLE AS 'DECLARE v docs.e%TYPE := p; BEGIN RETURN vector_dims(v); END'
CREATE FUNCTION declared(p vector) RETURNS vector LANGUAGE plpgsql STABLE AS 'DECLARE v vector(2); BEGIN v := p; RETURN v; END'
CREATE FUNCTION as_pairs(k int) RETURNS SETOF pairs LANGUAGE sql STABLE AS 'SELECT id, free FROM docs WHERE id = k'
CREATE FUNCTION cast_pairs() RETURNS SETOF pairs LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY SELECT id, ARRAY[id, 1]::vector(2) FROM docs; END'
CREATE FUNCTION uncast_pairs() RETURNS SETOF pairs LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY SELECT id, e FROM docs; END'
CREATE FUNCTION whole() RETURNS SETOF docs LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY SELECT * FROM docs; END'
CREATE FUNCTION near(q vector(3)) RETURNS TABLE (id int, e vector(3)) LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY SELECT d.id, d.e FROM docs d ORDER BY d.e <-> q LIMIT 1; END'
CREATE FUNCTION taking(e embedding) RETURNS embedding LANGUAGE sql STABLE AS 'SELECT e'
CREATE VIEW both_ones AS SELECT id, e FROM docs UNION ALL SELECT id, free::vector(3) FROM docs WHERE id = 1
? SELECT '[1,2]'::vector::embedding
? SELECT '[1,2]'::embedding
? SELECT '[1,2,3]'::embedding, NULL::embedding, e::embedding, e::vector(3), e::vector, e::text, e::real[], to_json(e), es FROM docs
? SELECT free::embedding FROM docs
? SELECT free::embedding, size_of(free), taking(free), ARRAY[free]::vector(3)[] FROM docs WHERE id <> 2
? SELECT ARRAY[free]::vector(3)[] FROM docs
? SELECT e::vector(2) FROM docs
? SELECT size_of('[1,2]')
? SELECT taking(free) FROM docs
? SELECT declared(free) FROM docs WHERE id > 1
? SELECT declared(e) FROM docs
? SELECT * FROM as_pairs(1)
? SELECT * FROM as_pairs(2)
? SELECT * FROM cast_pairs()
? SELECT * FROM uncast_pairs()
? SELECT * FROM whole()
? SELECT * FROM near('[0,0,0]')
? SELECT ROW(id, free)::pairs FROM docs
? SELECT * FROM jsonb_populate_record(NULL::pairs, '{"e": "[1,2,3]"}')
? SELECT id, e, e::embedding, coalesce(e, '[9]'), CASE WHEN id = 1 THEN e ELSE '[1]' END FROM both_ones
? SELECT coalesce(e, '[9]')::embedding FROM docs
? SELECT x::embedding FROM (SELECT e FROM docs UNION ALL SELECT free FROM docs) u (x)
? SELECT x::embedding FROM (SELECT e FROM docs UNION ALL SELECT '[9]') u (x)
? SELECT x::embedding FROM docs, LATERAL (VALUES (e), ('[9]')) u (x)
? SELECT (ARRAY[e, '[9]'])[2]::embedding FROM docs
? SELECT lag(e, 1, '[9]') OVER (ORDER BY id)::embedding FROM docs
? WITH RECURSIVE r (n, v) AS (SELECT 1, e::vector FROM docs WHERE id = 1 UNION ALL SELECT n + 1, free FROM r JOIN docs ON id = n) SELECT * FROM r
? WITH RECURSIVE r (n, v) AS (SELECT 1, e FROM docs WHERE id = 1 UNION ALL SELECT n + 1, free::vector(3) FROM r JOIN docs ON id = n AND id = 1) SELECT * FROM r
? WITH RECURSIVE r (n, v) AS (SELECT 1, e FROM docs WHERE id = 1 UNION ALL SELECT n + 1, free FROM r JOIN docs ON id = n) SELECT * FROM r

-- Other types' values are refused where the modifier would change or reject them.
CREATE FUNCTION halves(p halfvec) RETURNS halfvec LANGUAGE plpgsql STABLE AS 'DECLARE v docs.h%TYPE := p; BEGIN RETURN v; END'
CREATE FUNCTION sparse(p sparsevec) RETURNS sparsevec LANGUAGE plpgsql STABLE AS 'DECLARE v docs.s%TYPE := p; BEGIN RETURN v; END'
? SELECT halves(h), halves(any_h), sparse(s), sparse(any_s) FROM docs WHERE id <> 2
! modifier ? SELECT halves(any_h) FROM docs
! modifier ? SELECT sparse(any_s) FROM docs
CREATE EXTENSION postgis; CREATE TABLE sites (id int PRIMARY KEY, spot geometry(Point, 4326), place geography(Point), area geometry(Polygon, 4326), high geometry(PointZ), free geometry)
INSERT INTO sites VALUES (1, 'SRID=4326;POINT(1 2)', 'POINT(1 2)', 'SRID=4326;POLYGON((0 0,1 0,1 1,0 0))', 'POINT(1 2 3)', 'SRID=4326;POINT(3 4)')
INSERT INTO sites (id, free) VALUES (2, 'POINT(3 4)'), (3, 'SRID=3857;POINT(3 4)'), (4, 'SRID=4326;POLYGON((0 0,2 0,2 2,0 0))'), (5, 'SRID=4326;POINT(1 2 3)'), (6, 'SRID=4326;POINTM(1 2 3)')
CREATE DOMAIN spot AS geometry(Point, 4326); CREATE DOMAIN area AS geometry(Polygon, 4326); CREATE DOMAIN high AS geometry(PointZ); CREATE DOMAIN place AS geography(Point)
CREATE TABLE spots (id int PRIMARY KEY, spot geometry(Point, 4326), place geography(Point, 4326))
CREATE FUNCTION cast_spots() RETURNS SETOF spots LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY SELECT id, free::geometry(Point, 4326), free::geography(Point) FROM sites WHERE id = 1; END'
CREATE FUNCTION all_sites() RETURNS SETOF sites LANGUAGE sql STABLE AS 'SELECT * FROM sites'
CREATE FUNCTION srid_of(p geometry) RETURNS int LANGUAGE plpgsql STABLE AS 'DECLARE v sites.spot%TYPE := p; BEGIN RETURN st_srid(v); END'
? SELECT free::spot, spot::spot, spot::place, place::place, area::area, high::high, srid_of(free), to_json(free::spot), to_json(spot::geometry(Point, 4326)) FROM sites WHERE id = 1
? SELECT * FROM cast_spots()
? SELECT * FROM all_sites()
? SELECT free::area, free::geometry(Polygon), free::geometry(Geometry, 4326) FROM sites WHERE id = 4
? SELECT free::high FROM sites WHERE id = 5
? SELECT free::geometry(Point), free::geometry(Point, 0) FROM sites WHERE id < 4
! modifier ? SELECT srid_of(free) FROM sites WHERE id = 2
! modifier ? SELECT free::spot FROM sites WHERE id = 3
! modifier ? SELECT free::spot FROM sites WHERE id = 4
! modifier ? SELECT free::spot FROM sites WHERE id = 5
! modifier ? SELECT free::high FROM sites WHERE id = 6
! modifier ? SELECT spot::area FROM sites
! modifier ? SELECT free::geometry(Triangle) FROM sites
