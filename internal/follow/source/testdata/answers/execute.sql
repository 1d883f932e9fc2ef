CREATE TABLE t (id int PRIMARY KEY, name text, "Size" int); INSERT INTO t VALUES (1, 'b', 30), (2, 'a''s', 20), (3, NULL, 0); CREATE TABLE closed (id int PRIMARY KEY); REVOKE ALL ON closed FROM authenticated
CREATE FUNCTION sorted(col text, least_id int) RETURNS SETOF t LANGUAGE plpgsql STABLE AS $$ DECLARE q text := 'SELECT * FROM t WHERE true'; BEGIN IF least_id IS NOT NULL THEN q := q || ' AND id >= $1'; END IF; RETURN QUERY EXECUTE q || format(' ORDER BY %I LIMIT 1', col) USING least_id; END $$
CREATE FUNCTION one(q text, n int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE a text; r record; BEGIN EXECUTE q INTO a USING n, 'x'; EXECUTE q INTO r USING n, 'y'; RETURN concat(a, r, FOUND); END $$
CREATE FUNCTION only_one(n int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE a int := 7; BEGIN EXECUTE 'SELECT 60 / "Size" FROM t WHERE id = $1' INTO STRICT a USING n; RETURN a; EXCEPTION WHEN OTHERS THEN RETURN concat(SQLSTATE, a, FOUND); END $$
CREATE FUNCTION total(wanted text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE r record; n int := 0; BEGIN FOR r IN EXECUTE format('SELECT id FROM t WHERE name IS DISTINCT FROM %L AND id > $1 ORDER BY id', wanted) USING n LOOP n := n * 10 + r.id; END LOOP; RETURN concat(n, FOUND); END $$
CREATE FUNCTION in_rounds() RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE n int := 1; BEGIN FOR i IN 1..3 LOOP EXECUTE 'SELECT $1 + "Size" FROM t WHERE id = $2' INTO n USING n, i; END LOOP; RETURN n; END $$
? SELECT * FROM sorted('Size', NULL)
? SELECT t.id, s.* FROM t, sorted('name', t.id) s
? SELECT * FROM sorted('none', 1)
? SELECT one('SELECT name || $2, id FROM t WHERE id > $1 ORDER BY id', id) FROM t
? SELECT one('SELECT 60 / "Size" FROM t ORDER BY id', 1)
? SELECT one('SELECT n', 1)
? SELECT one('SELECT $3', 1)
? SELECT one('SELEC', 1)
? SELECT one(NULL, 1)
? SELECT one('TABLE closed', 1)
? SELECT only_one(id + 1) FROM t
? SELECT total('a''s'), total(NULL), in_rounds()
CREATE FUNCTION page(key text, down boolean) RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE col text := CASE key WHEN 'b' THEN 'name' WHEN 'a''s' THEN 'Size' ELSE 'id' END; BEGIN SET LOCAL statement_timeout TO '3min'; RETURN QUERY EXECUTE format('SELECT id FROM t ORDER BY %I %s LIMIT 2', col, CASE WHEN down THEN 'DESC' END); END $$
? SELECT name, down, ARRAY(SELECT page(name, down)) FROM t, unnest('{t,f,NULL}'::boolean[]) down
? SELECT total(name) FROM t
! DELETE ? SELECT one('DELETE FROM t RETURNING id', 1)

-- A helper that only logs.
CREATE FUNCTION note(n int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE stack text; share int := 60 / (n - 20); BEGIN GET DIAGNOSTICS stack = PG_CONTEXT; RAISE LOG '% % % %', stack, 1 / n, clock_timestamp(), current_setting('request.id', true); EXCEPTION WHEN OTHERS THEN NULL; END $$
CREATE FUNCTION insist(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN ASSERT n > 0; EXCEPTION WHEN OTHERS THEN NULL; END $$
CREATE FUNCTION switch() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF current_setting('request.id', true) IS NOT NULL THEN PERFORM set_config('request.jwt.claims', '{}', true); END IF; EXCEPTION WHEN OTHERS THEN NULL; END $$
? SELECT note("Size") FROM t WHERE id <> 2
? SELECT note("Size") FROM t
? SELECT insist("Size") FROM t
! request.id ? SELECT switch()

-- What is made up for a setting there decides neither that a statement fails, nor that it does not.
CREATE FUNCTION after_notice() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RAISE LOG USING MESSAGE = current_setting('request.jwt.claims'); ASSERT false; EXCEPTION WHEN OTHERS THEN NULL; END $$
CREATE FUNCTION fall_back() RETURNS void LANGUAGE plpgsql AS $$ BEGIN BEGIN PERFORM current_setting('app.tenant'); EXCEPTION WHEN undefined_object THEN PERFORM set_config('request.jwt.claims', '{}', true); END; EXCEPTION WHEN OTHERS THEN NULL; END $$
CREATE FUNCTION note_with_care() RETURNS void LANGUAGE plpgsql AS $$ DECLARE id text; BEGIN BEGIN id := current_setting('request.id'); EXCEPTION WHEN OTHERS THEN id := SQLSTATE; RAISE LOG '%', SQLERRM; END; RAISE LOG '%', id; EXCEPTION WHEN OTHERS THEN NULL; END $$
CREATE FUNCTION keep_message() RETURNS void LANGUAGE plpgsql AS $$ DECLARE why text; BEGIN BEGIN PERFORM current_setting('app.tenant'); EXCEPTION WHEN OTHERS THEN why := SQLERRM; PERFORM set_config('request.jwt.claims', '{}', true); END; EXCEPTION WHEN OTHERS THEN NULL; END $$
? SELECT after_notice()
! app.tenant ? SELECT fall_back()
! app.tenant ? SELECT keep_message()
? SELECT note_with_care()

-- A text fails only where it is reached, and a handler may take its error.
CREATE FUNCTION vetted(col text) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN IF col <> 'b' THEN RAISE 'no such column'; END IF; RETURN 'id'; END $$
CREATE FUNCTION largest(col text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE a text; BEGIN EXECUTE format('SELECT max(%I) FROM t', vetted(col)) INTO a; RETURN a; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$
CREATE FUNCTION guarded(n int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE a text; BEGIN EXECUTE coalesce(CASE WHEN n = 0 THEN 'SELECT 0' END, CASE WHEN 60 / n > 2 THEN 'SELECT 1' ELSE 'SELECT 2' END) INTO a; RETURN a; END $$
CREATE FUNCTION chosen(n int) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN CASE WHEN 60 / n > 2 THEN 'SELECT 1' ELSE 'SELECT 2' END; EXCEPTION WHEN OTHERS THEN RETURN 'SELECT 0'; END $$
? SELECT largest('other'), largest('b'), largest(name) FROM t
? SELECT guarded("Size"), guarded(0) FROM t
? SELECT one(chosen("Size"), 1) FROM t
