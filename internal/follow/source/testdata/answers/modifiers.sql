-- A value of a type that nodes only hold is refused where a modifier would change or reject it.
CREATE TABLE wide (id int PRIMARY KEY, b bit(3), v varbit(3), z timetz(3), bs bit(3)[])
CREATE TABLE bits (id int PRIMARY KEY, b bit(2))
CREATE TABLE varbits (id int PRIMARY KEY, v varbit(2))
CREATE TABLE times (id int PRIMARY KEY, z timetz(1))
CREATE TABLE lists (id int PRIMARY KEY, bs bit(2)[])
INSERT INTO wide VALUES (1, '101', '101', '01:02:03.678+00', '{101}'), (2, NULL, '10', '01:02:03.6-03:30', NULL), (3, NULL, '1', '01:02:03+00', NULL)
INSERT INTO bits VALUES (1, '10')
INSERT INTO times VALUES (1, '01:02:03.4+00')
CREATE DOMAIN tenths AS timetz(1)
CREATE DOMAIN pair AS bit(2)
CREATE FUNCTION as_bits(k int) RETURNS bits LANGUAGE sql STABLE AS 'SELECT id, b FROM wide WHERE id = k'
CREATE FUNCTION as_varbits(k int) RETURNS SETOF varbits LANGUAGE sql STABLE AS 'SELECT id, v FROM wide WHERE id = k'
CREATE FUNCTION as_lists(k int) RETURNS SETOF lists LANGUAGE sql STABLE AS 'SELECT id, bs FROM wide WHERE id = k'
CREATE FUNCTION as_time(k int) RETURNS timetz LANGUAGE plpgsql STABLE AS 'DECLARE x times.z%TYPE; BEGIN SELECT z INTO x FROM wide WHERE id = k; RETURN x; END'
CREATE FUNCTION whole() RETURNS SETOF wide LANGUAGE sql STABLE AS 'SELECT * FROM wide'
CREATE FUNCTION procedural() RETURNS SETOF wide LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY SELECT * FROM wide; END'
CREATE FUNCTION same(z timetz) RETURNS timetz LANGUAGE sql STABLE AS 'SELECT z'
! modifier ? SELECT * FROM as_bits(1)
? SELECT * FROM as_bits(2)
! modifier ? SELECT * FROM as_varbits(1)
? SELECT * FROM as_varbits(2)
! modifier ? SELECT * FROM as_lists(1)
? SELECT * FROM as_lists(2)
! modifier ? SELECT as_time(1)
? SELECT as_time(2), as_time(3)
! modifier ? SELECT z::tenths FROM wide
? SELECT z::tenths, same(z)::tenths FROM wide WHERE id > 1 ORDER BY id
! modifier ? SELECT b::pair FROM wide
? SELECT b::pair, NULL::pair FROM bits
! modifier ? SELECT (ROW(id, z)::times).z FROM wide
? SELECT * FROM whole() ORDER BY id
? SELECT * FROM procedural() ORDER BY id
? SELECT coalesce(w.b, bits.b), CASE WHEN w.id = 1 THEN times.z ELSE w.z END, ARRAY[w.z, times.z], w.z::text, to_jsonb(w.b) FROM wide w, bits, times ORDER BY w.id
? SELECT id, b FROM bits UNION ALL SELECT id + 1, b FROM wide ORDER BY id
ALTER TABLE times ALTER z TYPE timetz(3)
? SELECT as_time(1), z FROM times
? SELECT id, b || v, b & B'110', b << 1, b::bit(2), b::int, z::time, z > '01:02:03.5+00' FROM wide ORDER BY z, v
! modifier ? SELECT (b || b)::pair FROM bits
! modifier ? SELECT ROW(1, B'101')::bits

-- A cast gives its value the modifier that it names.
CREATE FUNCTION cast_bits() RETURNS SETOF bits LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY SELECT id, b::bit(2) FROM wide; END'
? SELECT * FROM cast_bits()
? WITH RECURSIVE r (n, b) AS (SELECT id, b FROM bits UNION ALL SELECT n + 1, (~b)::bit(2) FROM r WHERE n < 3) SELECT * FROM r
