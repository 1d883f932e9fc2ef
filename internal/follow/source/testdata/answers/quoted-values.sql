CREATE TABLE notes (id int PRIMARY KEY, title text, day date, done boolean); INSERT INTO notes VALUES (1, 'it''s', '2024-01-01', true), (2, 'a\b', '2024-01-09', false), (3, NULL, NULL, NULL), (4, 'NULL', '2024-02-01', true), (5, '2', '2024-03-01', false)
CREATE FUNCTION titled(t text, n int) RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY EXECUTE format('SELECT id FROM %I WHERE title = %L OR id > %3$L OR title LIKE %L ORDER BY id LIMIT %s', 'notes', t, n, t || '_', n - 1); END $$
CREATE FUNCTION filtered(t text, since date, finished boolean, skip int) RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ DECLARE q text := 'SELECT id FROM notes WHERE true'; BEGIN IF t IS NOT NULL THEN q := q || ' AND title <> ' || quote_literal(t); END IF; IF since IS NOT NULL THEN q := q || format(' AND day >= date %L - interval %L', since, skip || ' weeks'); END IF; RETURN QUERY EXECUTE q || ' AND done IS DISTINCT FROM ' || quote_nullable(finished) || ' ORDER BY id OFFSET ' || skip % 2; END $$
CREATE FUNCTION run(template text, v anyelement) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE r text; BEGIN EXECUTE format(template, v) INTO r USING 7; RETURN r; EXCEPTION WHEN invalid_text_representation THEN RETURN 'unreadable'; END $$
CREATE FUNCTION joined(t text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE r text; BEGIN EXECUTE 'SELECT ' || quote_literal(t) INTO r; RETURN r; END $$
CREATE FUNCTION dropped(t text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE r text; BEGIN EXECUTE concat('SELECT json_build_array(', quote_literal(t), ')') INTO r; RETURN r; END $$
? SELECT n.id, t FROM notes n, titled(title, id) t
? SELECT n.id, f FROM notes n, filtered(title, day, done, id) f
? SELECT id, run('SELECT %L', title), run('SELECT %L::text', done), run('SELECT $1 + %L', id), run('SELECT %L = ANY (%1$L::int[]::text[])', ARRAY[id]) FROM notes
? SELECT id, run('SELECT title FROM notes WHERE id = %L AND id > 9', title), run('SELECT CASE WHEN false THEN 1 + %L END', title) FROM notes
? SELECT id, run('SELECT %L', (SELECT CASE WHEN m.done THEN m.title END FROM notes m WHERE m.id = n.id - 1)) FROM notes n
? SELECT joined(title) FROM notes WHERE id <> 3
? SELECT joined(title) FROM notes
! type's name ? SELECT run('SELECT count(*) FROM notes WHERE day >= date %L', day) FROM notes
? SELECT run('SELECT interval %L day', nullif(id, 3)) FROM notes
? SELECT id, run('SELECT CAST(%L AS date)', day) FROM notes
CREATE FUNCTION twice(template text, a text, b text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE r text; BEGIN EXECUTE format('SELECT string_agg(q::text, '','') FROM (' || template || ') q', a, b) INTO r; RETURN r; EXCEPTION WHEN others THEN RETURN 'failed'; END $$
CREATE FUNCTION once(template text, a text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE r text; BEGIN EXECUTE format('SELECT string_agg(q::text, '','') FROM (' || template || ') q', a) INTO r; RETURN r; EXCEPTION WHEN others THEN RETURN 'failed'; END $$
CREATE FUNCTION mixed(unit text) RETURNS SETOF timestamp LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY EXECUTE format('SELECT date_trunc(%L, day::timestamp) FROM notes GROUP BY date_trunc(', unit) || quote_literal(unit) || ', day::timestamp) ORDER BY 1'; END $$
CREATE TABLE units (id int PRIMARY KEY, a text, b text); INSERT INTO units VALUES (1, 'month', 'month'), (2, 'year', 'year')
? SELECT id, twice('SELECT date_trunc(%L, day), count(*) FROM notes GROUP BY date_trunc(%L, day) ORDER BY 1', a, a) FROM units
? SELECT id, twice('SELECT DISTINCT date_trunc(%L, day) FROM notes ORDER BY date_trunc(%L, day)', a, a) FROM units
? SELECT id, twice('SELECT date_trunc(%L, day), count(*) FROM notes GROUP BY ROLLUP (date_trunc(%L, day), day) ORDER BY 1, 2', a, a) FROM units
? SELECT id, m FROM units, mixed(a) m
! are equal ? SELECT id, twice('SELECT date_trunc(%L, day), count(*) FROM notes GROUP BY date_trunc(%L, day) ORDER BY 1', a, b) FROM units
! are equal ? SELECT id, twice('SELECT DISTINCT date_trunc(%L, day) FROM notes ORDER BY date_trunc(''month'', day)', a, '') FROM units
! grouping sets ? SELECT id, twice('SELECT date_trunc(%L, day) FROM notes GROUP BY ROLLUP (day, date_trunc(%L, day)) ORDER BY 1', a, b) FROM units
! are equal ? SELECT id, once('SELECT title || %L k, title || ''month'' FROM notes GROUP BY ROLLUP (title, k) ORDER BY 1, 2', a) FROM units
! are equal ? SELECT id, once('SELECT title || ''year'', notes.title || %L::text FROM notes GROUP BY CUBE (title, 1) ORDER BY 1, 2', a) FROM units
! are equal ? SELECT id, once('SELECT id + %L FROM notes GROUP BY ROLLUP (id, id + 2) ORDER BY 1', lpad(id::text, 2, '0')) FROM units
! are equal ? SELECT id, once('SELECT id + 2 FROM notes GROUP BY ROLLUP (id, id + %L) ORDER BY 1', lpad(id::text, 2, '0')) FROM units
! are equal ? SELECT id, twice('SELECT day - %L::date a, day - %L::date b FROM notes GROUP BY ROLLUP (a, b) ORDER BY 1, 2', replace('2024-1-x', 'x', id::text), '2024-01-02') FROM units
! are equal ? SELECT id, once('SELECT length(title || ''year'') FROM notes GROUP BY ROLLUP (title, title || %L) ORDER BY 1', a) FROM units
? SELECT id, once('SELECT title || %L k, title || ''open'' FROM notes GROUP BY ROLLUP (title, k) ORDER BY 1, 2', a) FROM units
? SELECT id, once('SELECT id + %L FROM notes GROUP BY ROLLUP (id, id + 3) ORDER BY 1', lpad(id::text, 2, '0')) FROM units
? SELECT id, once('SELECT date_trunc(%L, day) period, coalesce(title, ''month''), ''year'' unit, count(*) FROM notes GROUP BY ROLLUP (period, title) ORDER BY 1, 2, 4', a) FROM units
? SELECT id, once('SELECT date_trunc(%1$L, day), to_char(date_trunc(%1$L, day), ''month'') FROM notes GROUP BY ROLLUP (date_trunc(%1$L, day)) ORDER BY 1', a) FROM units
CREATE FUNCTION equals(t text) RETURNS bigint LANGUAGE plpgsql STABLE SET transform_null_equals = on AS $$ DECLARE n bigint; BEGIN EXECUTE format('SELECT count(*) FROM notes WHERE title = %L', t) INTO n; RETURN n; END $$
! transform_null_equals ? SELECT equals(title) FROM notes
CREATE FUNCTION plus(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN n + 1; END $$
CREATE FUNCTION counted() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN plus(count(*)::int); EXCEPTION WHEN others THEN RETURN 0; END $$
? SELECT counted()
! NULL ? SELECT dropped(title) FROM notes
! EXECUTE ? SELECT run('SELECT ''%s''', title) FROM notes
! EXECUTE ? SELECT run('SELECT id FROM notes ORDER BY %s', id) FROM notes
! EXECUTE ? SELECT run('SELECT %I FROM notes WHERE title = %1$L', title) FROM notes
! EXECUTE ? SELECT run('SELECT $q$ %L $q$', title) FROM notes
! EXECUTE ? SELECT run('SELECT 1 -- %L', title) FROM notes
! EXECUTE ? SELECT run('SELECT E%L', title) FROM notes
! EXECUTE ? SELECT run('SELECT %L || ''quoted_value''''0''', title) FROM notes
! EXECUTE ? SELECT run('SELECT E''\x71uoted_value''''0'' -- %L', title) FROM notes

CREATE FUNCTION aliased(int, b int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE first ALIAS FOR $1; second ALIAS FOR $2; total int := first + second; BEGIN second := second * 2; SELECT 5 INTO first; DECLARE first int := 9; BEGIN total := total + first; END; RETURN concat_ws(' ', first, $1, second, b, total); END $$
CREATE FUNCTION same(int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE id ALIAS FOR $1; BEGIN IF id > 5 THEN PERFORM FROM notes WHERE id = 1; END IF; RETURN id; END $$
? SELECT aliased(id, 3), same(id) FROM notes
? SELECT same(6)
CREATE FUNCTION squares(n int, extra int) RETURNS numeric[] LANGUAGE plpgsql AS $$ DECLARE a numeric(4, 1)[]; BEGIN FOR i IN 2..n LOOP a[i] := i * i + 0.26; END LOOP; a[(ARRAY[extra])[1]] = '7'; RETURN a; END $$
? SELECT squares(id, 3), squares(id, -1), squares(id, 8) FROM notes
? SELECT squares(2, NULL)

CREATE SCHEMA other; GRANT USAGE ON SCHEMA other TO PUBLIC; CREATE TABLE other.notes (id int PRIMARY KEY)
CREATE FUNCTION moved(n int) RETURNS bigint LANGUAGE plpgsql SET search_path = public AS $$ BEGIN IF n > 2 THEN SET LOCAL search_path = other, public; END IF; RETURN (SELECT count(*) FROM notes); END $$
CREATE FUNCTION unmoved() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN SET LOCAL search_path TO pg_catalog, public; RETURN (SELECT count(*) FROM notes); END $$
? SELECT id, moved(id), unmoved() FROM notes
ALTER FUNCTION moved RESET search_path
! search_path ? SELECT moved(3)

CREATE FUNCTION latest(least_id int) RETURNS notes LANGUAGE plpgsql AS $$ DECLARE n notes := (least_id, 'a;b', NULL, true); BEGIN SELECT max(day), n.id + count(*) INTO n.day, n.id FROM notes WHERE id > least_id; RETURN n; END $$
CREATE FUNCTION gathered(most int) RETURNS notes[] LANGUAGE plpgsql AS $$ DECLARE list notes[]; n notes; BEGIN FOR n IN SELECT * FROM notes WHERE id < most ORDER BY id LOOP list := n || array_append(list, n); END LOOP; RETURN list; END $$
? SELECT latest(id), gathered(id) FROM notes n
