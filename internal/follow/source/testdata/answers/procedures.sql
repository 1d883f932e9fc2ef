CREATE TABLE t (id int PRIMARY KEY, n int, word text, short varchar(5), flag boolean); CREATE TABLE one (name text); CREATE TABLE locked (id int)
INSERT INTO t VALUES (1, 2, '1', 'a', true), (2, 0, 'x', 'b', false), (3, NULL, NULL, NULL, NULL); INSERT INTO one VALUES ('a'); REVOKE SELECT ON locked FROM authenticated

-- What a statement computes may fail, whether or not anything reads it.
CREATE FUNCTION initial(x int) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE v int := 1 / x; BEGIN RETURN true; END $$
? SELECT initial(1)
? SELECT initial(0)
? SELECT id FROM t WHERE initial(n)
? SELECT id FROM t WHERE NOT initial(n)
CREATE FUNCTION overwritten(x text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE v int; BEGIN v := x; v := 2; RETURN v; END $$
? SELECT overwritten('1')
? SELECT overwritten('x')
CREATE FUNCTION in_branch(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE v int := 1 / x; BEGIN IF x > 5 THEN RETURN v; END IF; RETURN 0; END $$
? SELECT in_branch(0)
CREATE FUNCTION unreached(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE v int; BEGIN IF x = 0 THEN RETURN 0; END IF; v := 1 / x; RETURN 1; END $$
? SELECT unreached(n) FROM t
? SELECT id FROM t WHERE unreached(n) = 1
CREATE FUNCTION first_error(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE a int := 1 / x; b int := ('x' || x)::int; BEGIN RETURN b + a; END $$
? SELECT first_error(0)
? SELECT first_error(1)
CREATE FUNCTION either_way(x int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN IF 1 / x > 0 THEN RETURN true; END IF; RETURN true; END $$
? SELECT id FROM t WHERE either_way(n)
? SELECT id FROM t WHERE NOT either_way(n)
CREATE FUNCTION neither_way(x int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN IF x > 9 THEN RETURN true; ELSIF 1 / x > 0 THEN RETURN NULL; END IF; RETURN false; END $$
? SELECT id FROM t WHERE neither_way(n)
? SELECT id FROM t WHERE neither_way(n) IS TRUE
CREATE FUNCTION subject(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN CASE 1 / x WHEN NULL THEN RETURN 1; ELSE RETURN 1; END CASE; END $$
? SELECT subject(0)
CREATE FUNCTION several() RETURNS int LANGUAGE plpgsql AS $$ DECLARE v int := (SELECT id FROM t); BEGIN RETURN 1; END $$
? SELECT several()
CREATE FUNCTION into_column(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE a int; b int; BEGIN SELECT id, 1 / n INTO a, b FROM t WHERE id = x; RETURN a; END $$
? SELECT into_column(1), into_column(9)
? SELECT into_column(2)
CREATE FUNCTION into_extra(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE a int; BEGIN SELECT id, 1 / n INTO a FROM t WHERE id = x; RETURN a; END $$
? SELECT into_extra(1)
? SELECT into_extra(2)
CREATE FUNCTION into_record(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN SELECT id, 1 / n AS q INTO r FROM t WHERE id = x; RETURN r.id; END $$
? SELECT into_record(1), into_record(9)
? SELECT into_record(2)
CREATE FUNCTION into_cast(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE a int; BEGIN SELECT word INTO a FROM t WHERE id = x; RETURN 1; END $$
? SELECT into_cast(1)
? SELECT into_cast(2)
CREATE FUNCTION into_where(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE a int; BEGIN SELECT id INTO a FROM t WHERE id = x AND 1 / n > 0; RETURN 1; END $$
? SELECT into_where(1)
? SELECT into_where(2)
CREATE FUNCTION perform_all() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM t WHERE 2 / n > 0; RETURN FOUND; END $$
? SELECT perform_all()
CREATE FUNCTION perform_column() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN PERFORM 2 / n FROM t; RETURN FOUND; END $$
? SELECT perform_column()
CREATE FUNCTION perform_few() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN PERFORM 2 / n FROM t WHERE id <> 2; RETURN FOUND; END $$
? SELECT perform_few()
CREATE FUNCTION perform_value(x text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN PERFORM x::uuid; RETURN true; END $$
? SELECT perform_value(NULL)
? SELECT perform_value('x')
CREATE FUNCTION perform_claim() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM t WHERE id = (auth.jwt() ->> 'sub')::int; RETURN true; END $$
? SELECT perform_claim()
CREATE FUNCTION noticed(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', 1 / x; RAISE WARNING USING MESSAGE = 'm', HINT = nullif(x, 2); RETURN 1; END $$
? SELECT noticed(1)
? SELECT noticed(0)
? SELECT noticed(2)
CREATE FUNCTION ignoring(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
? SELECT ignoring(1 / n) FROM t
? SELECT id FROM t, ignoring(1 / n)
CREATE FUNCTION pair(x int, OUT a int, OUT b int) LANGUAGE plpgsql AS $$ BEGIN a := 1; b := 1 / x; END $$
? SELECT pair(1), (pair(2)).b
? SELECT (pair(0)).a
? SELECT a FROM pair(0)
? SELECT 1 FROM pair(0)
CREATE FUNCTION rows_after(x int) RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE v int := 1 / x; BEGIN RETURN QUERY SELECT id FROM t; END $$
? SELECT * FROM rows_after(1)
? SELECT * FROM rows_after(0)
? SELECT * FROM rows_after(0) r WHERE r = 9
? SELECT count(*) FROM rows_after(0)
CREATE FUNCTION rows_before(x int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id FROM t WHERE id > x; PERFORM 1 / x; IF NOT FOUND OR x > 8 THEN RAISE 'no'; END IF; END $$
? SELECT * FROM rows_before(1)
? SELECT * FROM rows_before(0)
? SELECT * FROM rows_before(9)
? SELECT * FROM rows_before(9) r ORDER BY r LIMIT 1
CREATE FUNCTION sql_void(x int) RETURNS void LANGUAGE sql AS 'SELECT 1 / n FROM t WHERE id <= x'
? SELECT sql_void(1) IS NULL
? SELECT sql_void(2)

-- NOT NULL.
CREATE FUNCTION required(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE v int NOT NULL := x; BEGIN RETURN 1; END $$
? SELECT required(1)
? SELECT required(NULL)
CREATE FUNCTION required_later(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE v CONSTANT int NOT NULL := 1; w int NOT NULL DEFAULT 1; BEGIN SELECT n INTO w FROM t WHERE id = x; RETURN v; END $$
? SELECT required_later(1)
? SELECT required_later(3)
? SELECT required_later(9)
CREATE FUNCTION required_row(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE v one NOT NULL := ROW('a'); BEGIN IF x = 1 THEN v := NULL; END IF; RETURN 1; END $$
? SELECT required_row(0)
? SELECT required_row(1)

-- A guard fails a policy even where it leaves nothing to look up.
CREATE TABLE docs (id int PRIMARY KEY, org int); INSERT INTO docs VALUES (1, 7); ALTER TABLE docs ENABLE ROW LEVEL SECURITY
CREATE FUNCTION in_my_org(o int) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE mine int; BEGIN SELECT n INTO STRICT mine FROM t WHERE word = auth.jwt() ->> 'sub'; RETURN o = mine; END $$
CREATE POLICY org ON docs USING (in_my_org(org))
? SELECT id FROM docs
? SELECT id FROM docs WHERE org = 7
CREATE FUNCTION has_tenant(o int) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE tenant int := auth.jwt() ->> 'sub'; BEGIN RETURN o = 8; END $$
ALTER POLICY org ON docs USING (has_tenant(org))
? SELECT id FROM docs

-- A statement is analyzed when it is reached.
CREATE FUNCTION broken(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN CASE x WHEN 1 THEN RETURN nothing; WHEN 2 THEN RETURN (SELECT 1 FROM locked); WHEN 3 THEN SELECT 1; WHEN 4 THEN RETURN 'x'::int; WHEN 5 THEN RETURN (SELECT 1 FROM (SELECT 1 AS x) s WHERE x = 1); WHEN 6 THEN RETURN 1, 2; ELSE END CASE; RETURN 0; END $$
? SELECT broken(0)
? SELECT broken(1)
? SELECT broken(2)
? SELECT broken(3)
? SELECT broken(4)
? SELECT broken(5)
? SELECT broken(6)
CREATE FUNCTION broken_rows(x int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN IF x = 1 THEN RETURN QUERY SELECT id FROM locked; END IF; END $$
? SELECT * FROM broken_rows(0)
? SELECT * FROM broken_rows(1)
CREATE FUNCTION unassigned() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN RETURN r.a; END $$
? SELECT unassigned()

-- Names of variables.
CREATE FUNCTION out_name() RETURNS TABLE (id int) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id FROM t; END $$
? SELECT * FROM out_name()
CREATE FUNCTION out_order() RETURNS TABLE (id int) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT t.id FROM t ORDER BY id DESC LIMIT 1; END $$
? SELECT * FROM out_order()
CREATE FUNCTION out_read() RETURNS TABLE (a int, b int) LANGUAGE plpgsql AS $$ BEGIN b := 5; RETURN QUERY SELECT a, b; END $$
? SELECT * FROM out_read()
CREATE FUNCTION row_columns() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT * FROM t WHERE id = 1; END $$
? SELECT * FROM row_columns()
CREATE FUNCTION numbered(OUT a int, x int, INOUT b int) LANGUAGE plpgsql AS $$ BEGIN a := $2; $3 := $3 + $1; END $$
? SELECT * FROM numbered(10, 1)
CREATE FUNCTION as_table(t int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT t::text FROM t LIMIT 1); END $$
? SELECT as_table(1)
CREATE FUNCTION as_field() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN SELECT 9 AS id INTO r; RETURN (SELECT r.id FROM t r LIMIT 1); END $$
? SELECT as_field()
CREATE FUNCTION other_field() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN SELECT 9 AS k INTO r; RETURN (SELECT r.k + r.n FROM t r WHERE r.id = 1); END $$
? SELECT other_field()
CREATE FUNCTION as_alias(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT as_alias.id FROM t as_alias LIMIT 1); END $$
? SELECT as_alias(1)
CREATE FUNCTION found_column() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT found FROM (SELECT true AS found) s); END $$
? SELECT found_column()
CREATE FUNCTION commented(id int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN /* use_column, use_variable */ RETURN (SELECT count(*) FROM t WHERE t.id = id); END $$
? SELECT commented(1)
CREATE FUNCTION variable_wins(id int) RETURNS bigint LANGUAGE plpgsql AS $$ #variable_conflict use_variable BEGIN RETURN (SELECT count(*) FROM t WHERE t.id = id); END $$
? SELECT variable_wins(1)
CREATE FUNCTION column_wins(id int) RETURNS bigint LANGUAGE plpgsql AS $$ #VARIABLE_CONFLICT USE_COLUMN DECLARE v int := 1; BEGIN RETURN (SELECT count(*) FROM t WHERE t.id = id); END $$
? SELECT column_wins(1)
CREATE FUNCTION labelled(n int) RETURNS int LANGUAGE plpgsql AS $$ <<top>> DECLARE n int := 5; r record; BEGIN SELECT 100 AS k INTO r; RETURN (SELECT top.n + labelled.n * 10 + top.r.k + t.n * 1000 FROM t WHERE id = 1); END $$
? SELECT labelled(3)
CREATE FUNCTION starred() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; s record; BEGIN SELECT id, n INTO r FROM t WHERE id = 1; SELECT r.*, 3 AS k INTO s; RETURN to_jsonb(s.*); END $$
! record variable ? SELECT starred()
CREATE FUNCTION starred_row() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r one; s record; BEGIN SELECT 'z' INTO r; SELECT r.*, 3 AS k INTO s; RETURN to_jsonb(s); END $$
? SELECT starred_row()
CREATE FUNCTION unknown_names(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF x = 1 THEN RETURN missing(); ELSIF x = 2 THEN RETURN true + 1; ELSIF x = 3 THEN PERFORM FROM missing; ELSIF x = 4 THEN RETURN 1::missing; END IF; RETURN 0; END $$
? SELECT unknown_names(0)
? SELECT unknown_names(1)
? SELECT unknown_names(2)
? SELECT unknown_names(3)
? SELECT unknown_names(4)
CREATE FUNCTION odd_name() RETURNS int LANGUAGE plpgsql AS $$ DECLARE "a=b.c" int; BEGIN "a=b.c" /* = */ = 2; RETURN "a=b.c"; END $$
? SELECT odd_name()

-- Rows are returned as they are, so their types must be the declared ones.
CREATE FUNCTION rows0() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT short FROM t; END $$
? SELECT * FROM rows0()
CREATE FUNCTION rows1() RETURNS SETOF varchar LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT short FROM t; END $$
? SELECT * FROM rows1()
CREATE FUNCTION rows2() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id FROM t; END $$
? SELECT * FROM rows2()
CREATE FUNCTION rows3() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT count(*) FROM t; END $$
? SELECT * FROM rows3()
CREATE FUNCTION rows4() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT NULL FROM t; END $$
? SELECT * FROM rows4()
CREATE FUNCTION rows5() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 'a' FROM t; END $$
? SELECT * FROM rows5()
CREATE FUNCTION rows6() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id, n FROM t; END $$
? SELECT * FROM rows6()
CREATE FUNCTION rows7() RETURNS SETOF one LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT word FROM t; END $$
? SELECT * FROM rows7()
CREATE FUNCTION rows8() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT t FROM t; END $$
? SELECT * FROM rows8()
CREATE FUNCTION rows9() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id, n, word, short || '', flag FROM t; END $$
? SELECT * FROM rows9()
CREATE FUNCTION rows10() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id, n, word, word::varchar, flag FROM t; END $$
? SELECT * FROM rows10()
CREATE FUNCTION rows11() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id, n, word, word::varchar(5), flag FROM t; END $$
? SELECT * FROM rows11()
CREATE FUNCTION rows12() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id, n, word, coalesce(short, short), flag FROM t; END $$
? SELECT * FROM rows12()
CREATE FUNCTION rows13() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id, n, word, nullif(short, 'a'), flag FROM t; END $$
? SELECT * FROM rows13()
CREATE FUNCTION rows14() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id, n, word, CASE WHEN flag THEN short END, flag FROM t; END $$
? SELECT * FROM rows14()
CREATE FUNCTION rows15() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id, n, word, (SELECT short), flag FROM t; END $$
? SELECT * FROM rows15()
CREATE FUNCTION rows16() RETURNS TABLE (a text, b numeric) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT max(short), sum(id::bigint) FROM t; END $$
? SELECT * FROM rows16()
CREATE FUNCTION no_rows() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id FROM t WHERE false; END $$
? SELECT * FROM no_rows()
CREATE TYPE two AS (a int, b text)
CREATE FUNCTION row0() RETURNS two LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1, 'a'::text); END $$
? SELECT to_jsonb(row0())
CREATE FUNCTION row1() RETURNS two LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1::bigint, 'a'::text); END $$
? SELECT to_jsonb(row1())
CREATE FUNCTION row2() RETURNS two LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1); END $$
? SELECT to_jsonb(row2())
CREATE FUNCTION row3() RETURNS two LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1, 'a'); END $$
? SELECT to_jsonb(row3())
CREATE FUNCTION row4() RETURNS two LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1, NULL); END $$
? SELECT to_jsonb(row4())
CREATE FUNCTION row5() RETURNS two LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$
? SELECT to_jsonb(row5())
CREATE FUNCTION row6() RETURNS two LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
? SELECT to_jsonb(row6())
CREATE FUNCTION row7() RETURNS two LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT s FROM (SELECT 1 AS x, word AS y FROM t WHERE id = 1) s); END $$
? SELECT to_jsonb(row7())
CREATE FUNCTION row8() RETURNS two LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT t FROM t WHERE false); END $$
? SELECT to_jsonb(row8())
CREATE FUNCTION row_variable(x int) RETURNS t LANGUAGE plpgsql AS $$ DECLARE v t; BEGIN IF x > 0 THEN SELECT * INTO v FROM t WHERE id = x; END IF; RETURN v; END $$
? SELECT row_variable(1), row_variable(0), row_variable(9)
CREATE FUNCTION in_turn(x int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN IF x > 0 THEN RETURN QUERY SELECT id FROM t ORDER BY id DESC; END IF; RETURN QUERY SELECT n FROM t ORDER BY n NULLS FIRST; END $$
? SELECT array_agg(r) FROM in_turn(1) r
? SELECT * FROM in_turn(1) LIMIT 1

-- A row of one column is a row.
CREATE FUNCTION ones() RETURNS SETOF one LANGUAGE sql AS 'SELECT * FROM one'
CREATE FUNCTION whole_ones() RETURNS SETOF one LANGUAGE sql AS 'SELECT one FROM one'
CREATE FUNCTION an_one() RETURNS one LANGUAGE sql AS 'SELECT * FROM one'
CREATE FUNCTION whole_t(x int) RETURNS t LANGUAGE sql AS 'SELECT t FROM t WHERE id = x'
CREATE FUNCTION a_two() RETURNS two LANGUAGE sql AS $$ SELECT ROW(1, 'a'::text) $$
CREATE FUNCTION names() RETURNS TABLE (name text) LANGUAGE sql AS 'SELECT * FROM one'
CREATE FUNCTION a_name(OUT name text) LANGUAGE sql AS 'SELECT * FROM one'
CREATE FUNCTION name_of(o one) RETURNS text LANGUAGE sql AS 'SELECT o.name'
CREATE FUNCTION anonymous() RETURNS record LANGUAGE sql AS 'SELECT ROW(1, 2)'
? SELECT o, o.name, to_jsonb(o), name_of(o) FROM ones() o
? SELECT ones(), an_one(), (an_one()).name, name_of(an_one())
? SELECT whole_ones()
? SELECT o, name FROM an_one() o
? SELECT whole_t(1), whole_t(9), to_jsonb(a_two())
? SELECT o, name, to_jsonb(o) FROM names() o
? SELECT names(), o, name FROM a_name() o
CREATE FUNCTION cast_two() RETURNS two LANGUAGE sql AS $$ SELECT ROW(1.5, 2) $$
? SELECT to_jsonb(cast_two())
? SELECT anonymous()
! fields are not known ? SELECT * FROM anonymous()
? SELECT * FROM unnest(ARRAY(SELECT t FROM t))

-- RAISE.
CREATE FUNCTION raise0() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE unique_violation; END $$
? SELECT raise0()
CREATE FUNCTION raise1() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE SQLSTATE '22012'; END $$
? SELECT raise1()
CREATE FUNCTION raise2() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'a' USING ERRCODE = 'no_data_found'; END $$
? SELECT raise2()
CREATE FUNCTION raise3() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'a' USING ERRCODE = 'AB' || '123'; END $$
? SELECT raise3()
CREATE FUNCTION raise4() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'a' USING ERRCODE = 'nonsense'; END $$
? SELECT raise4()
CREATE FUNCTION raise5() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'a' USING ERRCODE = '00000'; END $$
? SELECT raise5()
CREATE FUNCTION raise6() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'a' USING MESSAGE = 'b'; END $$
? SELECT raise6()
CREATE FUNCTION raise7() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE unique_violation USING ERRCODE = '22012'; END $$
? SELECT raise7()
CREATE FUNCTION raise8() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE USING MESSAGE = NULL; END $$
? SELECT raise8()
CREATE FUNCTION raise9() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE USING HINT = 'a', HINT = 'b'; END $$
? SELECT raise9()
CREATE FUNCTION raise10() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE '%', 1 / 0; END $$
? SELECT raise10()
CREATE FUNCTION raise11() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE ; END $$
? SELECT raise11()
CREATE FUNCTION raise12() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION USING DETAIL = 'd'; END $$
? SELECT raise12()

-- What is not modelled is refused.
CREATE TABLE rec (a numeric(3, 1))
CREATE FUNCTION prefix() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r rec; BEGIN SELECT 1.25 INTO r; RETURN r.a; END $$
! type rec ? SELECT prefix()
CREATE FUNCTION part() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r one; BEGIN r.name := 'a'; RETURN r.name; END $$
? SELECT part()
CREATE FUNCTION cursored() RETURNS int LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT 1; BEGIN RETURN 1; END $$
! cursor ? SELECT cursored()
CREATE FUNCTION caught() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 2; END $$
? SELECT caught()
CREATE FUNCTION asserted() RETURNS int LANGUAGE plpgsql AS $$ BEGIN ASSERT false; RETURN 1; END $$
? SELECT asserted()
CREATE FUNCTION dynamic() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE 'SELECT 1'; END $$
? SELECT dynamic()
CREATE FUNCTION nexts() RETURNS TABLE (a int) LANGUAGE plpgsql AS $$ BEGIN a := 1; RETURN NEXT; END $$
? SELECT nexts()
CREATE FUNCTION preset() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE r record NOT NULL := ROW(1); BEGIN RETURN r IS NULL; END $$
! record variable ? SELECT preset()

-- PostgreSQL computes a column that nothing reads only if it is volatile, or its query runs by itself.
CREATE FUNCTION no(x int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$
CREATE FUNCTION stable_no(x int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN RAISE 'no'; END $$
CREATE VIEW loud AS SELECT id, no(id) FROM t; CREATE VIEW quiet AS SELECT id, stable_no(id) FROM t
? SELECT id FROM loud
? SELECT id FROM quiet
? SELECT id FROM (SELECT id, no(id) FROM t) s
? SELECT id FROM (SELECT id, stable_no(id) FROM t) s
? SELECT id FROM (SELECT id, no(id) FROM t UNION ALL SELECT 1, true) s
? WITH g AS (SELECT no(1)) SELECT id FROM g, t
? WITH g AS (SELECT stable_no(1)) SELECT id FROM g, t
? WITH g AS MATERIALIZED (SELECT stable_no(1)) SELECT id FROM g, t
? WITH g AS (SELECT stable_no(1)) SELECT id FROM g a, g b, t
? WITH g AS (SELECT no(1)) SELECT id FROM t
? SELECT id FROM stable_no(1), t
? SELECT id FROM t, (VALUES (no(1))) v
? SELECT id FROM t, (VALUES (no(1)), (true)) v
? SELECT EXISTS (SELECT no(id) FROM t)

-- A setting that no claim is mapped to may guard a function, and is refused where its value is read.
CREATE FUNCTION tenant(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE a text := current_setting('app.a', true); b text; BEGIN IF x = 1 THEN b := current_setting('app.b'); END IF; RETURN 1; END $$
CREATE FUNCTION tenant_read() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE a text := current_setting('app.a', true); BEGIN RETURN a IS NULL; END $$
CREATE FUNCTION tenant_out(OUT a text) LANGUAGE plpgsql AS $$ BEGIN a := current_setting('app.a', true); END $$
CREATE FUNCTION own_default(a int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE a int := a + 1; BEGIN RETURN a; END $$
? SELECT tenant(0), own_default(1)
? SELECT tenant(1)
! app.a ? SELECT tenant_read()
! app.a ? SELECT tenant_out()

-- Guards that depend on the row, in policies.
CREATE TABLE seats (org int, who text, level int, PRIMARY KEY (org, who)); INSERT INTO seats VALUES (7, 'ann', 2); INSERT INTO docs VALUES (2, 8)
CREATE FUNCTION seated(o int) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE held int NOT NULL := 0; BEGIN SELECT level INTO held FROM seats WHERE org = o AND who = auth.jwt() ->> 'sub'; RETURN held > 1; END $$
CREATE FUNCTION assert_seat(o int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF NOT EXISTS (SELECT FROM seats WHERE org = o) THEN RAISE 'no seat'; END IF; END $$
CREATE FUNCTION is_seven(o int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN PERFORM assert_seat(o); RETURN o = 7; END $$
ALTER POLICY org ON docs USING (seated(org))
? SELECT id FROM docs
? SELECT id FROM docs WHERE org = 8
ALTER POLICY org ON docs USING (is_seven(org))
? SELECT id FROM docs
? SELECT id FROM docs WHERE org = 8
INSERT INTO seats VALUES (8, 'ann', 0)
? SELECT id FROM docs

-- A strict function is not entered with NULL, and a function that may not be called is not run.
CREATE FUNCTION strict_rows(x int) RETURNS SETOF int LANGUAGE plpgsql STRICT AS $$ BEGIN IF x IS NULL THEN RAISE 'no'; END IF; RETURN QUERY SELECT id FROM t WHERE id = x; END $$
? SELECT * FROM strict_rows(NULL)
? SELECT * FROM t, strict_rows(n)
CREATE FUNCTION forbidden() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$; REVOKE EXECUTE ON FUNCTION forbidden FROM PUBLIC
CREATE FUNCTION calls_forbidden() RETURNS int LANGUAGE plpgsql AS $$ DECLARE v int := forbidden(); BEGIN RETURN 1; END $$
? SELECT calls_forbidden()

-- Calls within calls do not grow exponentially.
CREATE FUNCTION step(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE y int NOT NULL := x + 1; BEGIN IF y > 500 THEN RAISE 'large'; END IF; RETURN greatest(y, x, -y); END $$
CREATE FUNCTION steps(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE y int := step(step(x)); BEGIN RETURN step(y) + 0 * (SELECT count(*) FROM t WHERE id < y); END $$
? SELECT step(step(step(step(step(step(step(step(step(step(1))))))))))
? SELECT steps(steps(steps(steps(id)))) FROM t
? SELECT id FROM t WHERE steps(steps(steps(id * 200))) > 0

-- What a subquery rules out does not fail.
CREATE FUNCTION member_first(o int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN IF NOT EXISTS (SELECT FROM seats WHERE who = auth.jwt() ->> 'sub') THEN RAISE 'no'; END IF; RETURN o = 7; END $$
CREATE FUNCTION member_else(o int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN IF EXISTS (SELECT FROM seats WHERE who = auth.jwt() ->> 'sub') THEN RETURN o = 7; END IF; RAISE 'no'; END $$
CREATE FUNCTION member_or_number(o int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN IF EXISTS (SELECT FROM seats WHERE who = auth.jwt() ->> 'sub') THEN RETURN true; END IF; RETURN o = (auth.jwt() ->> 'sub')::int; END $$
CREATE FUNCTION number_if_member(o int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN IF NOT EXISTS (SELECT FROM seats WHERE who = auth.jwt() ->> 'sub') THEN RETURN o = (auth.jwt() ->> 'sub')::int; END IF; RETURN o = 8; END $$
CREATE FUNCTION nested_rows(x int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN IF EXISTS (SELECT FROM seats WHERE level = 9) THEN IF 1 / x > 0 THEN RETURN QUERY SELECT id FROM t; END IF; RETURN QUERY SELECT id FROM t WHERE id = 1 / x; END IF; END $$
CREATE FUNCTION raise_first(x int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN IF x = 0 THEN RAISE 'no'; END IF; RETURN QUERY SELECT id FROM t WHERE id = 1 / x; END $$
? SELECT id FROM t WHERE member_first(id + 6)
? SELECT id FROM t WHERE member_first(n)
? SELECT id FROM t WHERE NOT member_first(n)
? SELECT id FROM t WHERE member_else(n)
? SELECT id FROM t WHERE member_or_number(id)
? SELECT org FROM seats WHERE number_if_member(org)
? SELECT * FROM nested_rows(0)
? SELECT * FROM raise_first(0) r ORDER BY r LIMIT 1
? SELECT id FROM t WHERE CASE WHEN EXISTS (SELECT FROM seats) THEN true ELSE id = (auth.jwt() ->> 'sub')::int END
? SELECT id FROM t WHERE CASE WHEN NOT EXISTS (SELECT FROM seats) THEN (auth.jwt() ->> 'sub')::int = 1 ELSE id = 2 END
? SELECT * FROM t, raise_first(n + 9 * (id % 2)) r
? SELECT * FROM t, raise_first(id) r
? SELECT * FROM t LEFT JOIN raise_first(id - 3) r ON r = 9
? SELECT t.id, to_jsonb(r) FROM t, broken_rows(t.id) r
CREATE FUNCTION wrong_rows(x int) RETURNS TABLE (a int, b int) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT word FROM t WHERE id = x; END $$
? SELECT t.id, to_jsonb(r) FROM t, wrong_rows(t.id) r
? SELECT 1 FROM t, wrong_rows(t.id) r WHERE t.id = 9
