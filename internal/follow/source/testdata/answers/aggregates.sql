CREATE TABLE t (id int PRIMARY KEY, g int, name text, tags text[]); INSERT INTO t VALUES (1, 1, NULL, '{a}'), (2, 1, 'b', NULL), (3, 1, 'a', '{b,c}'), (4, 2, NULL, '{}'), (5, 1, 'b', '{d}')
CREATE FUNCTION joined(text, text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT CASE WHEN $2 IS NULL THEN $1 WHEN $1 IS NULL THEN $2 ELSE $1 || ', ' || $2 END $$; CREATE AGGREGATE group_concat (text) (sfunc = joined, stype = text)
CREATE FUNCTION former(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $1'; CREATE AGGREGATE first (anyelement) (sfunc = former, stype = anyelement)
CREATE AGGREGATE all_of (anycompatiblearray) (sfunc = array_cat, stype = anycompatiblearray, initcond = '{}')
CREATE FUNCTION weigh(s numeric[], x numeric, w int) RETURNS numeric[] LANGUAGE plpgsql STRICT AS $$ BEGIN IF x > 4 THEN RETURN NULL; END IF; RETURN ARRAY[s[1] + x * w, s[2] + w]; END $$; CREATE FUNCTION mean(s numeric[]) RETURNS numeric STRICT RETURN s[1] / s[2]
CREATE AGGREGATE weighted (numeric, int) (sfunc = weigh, stype = numeric[], finalfunc = mean, initcond = '{0,0}')
? SELECT g, group_concat(name ORDER BY id DESC), group_concat(DISTINCT name), first(name ORDER BY id), first(tags ORDER BY id) FILTER (WHERE id > 1), all_of(tags ORDER BY id), array_agg(name ORDER BY id) FROM t GROUP BY g
? SELECT first(id), all_of(tags), group_concat(name) FROM t WHERE id > 9
? SELECT first(id), group_concat('x') FROM (SELECT id FROM t ORDER BY name, id) s
? SELECT g, weighted(id, nullif(id, 2)), weighted(id, 2) FILTER (WHERE id < 5) FROM t GROUP BY g HAVING first(id ORDER BY id) > 0 ORDER BY 2
? SELECT weighted(id, 0) FROM t WHERE id < 5
? SELECT DISTINCT first(id ORDER BY id) FROM t GROUP BY g ORDER BY first(id ORDER BY id)
? SELECT first(id), name FROM t
? SELECT id FROM t WHERE first(id) = 1
! aggregate ? SELECT first(id) OVER () FROM t
CREATE OR REPLACE AGGREGATE group_concat (text) (sfunc = joined, stype = text, initcond = 'start')
? SELECT group_concat(name ORDER BY id) FROM t
ALTER FUNCTION joined RENAME TO glued; REVOKE ALL ON FUNCTION first, weigh FROM PUBLIC
? SELECT group_concat(name ORDER BY id) FROM t
? SELECT first(id ORDER BY id) FROM t
! aggregate ? SELECT weighted(id, 1) FROM t
