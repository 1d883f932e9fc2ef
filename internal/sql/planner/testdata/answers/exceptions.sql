-- Errors of values, of claims and of queries.
CREATE FUNCTION to_int(t text) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN t::int; EXCEPTION WHEN invalid_text_representation THEN RETURN -1; WHEN data_exception THEN RETURN -2; END $$
? SELECT to_int('7'), to_int('x'), to_int('99999999999'), to_int(NULL)
= to_int:integer, to_int:integer, to_int:integer, to_int:integer | 7, -1, -2, NULL
? SELECT id, to_int(name), to_int(id::text) FROM users
= id:integer, to_int:integer, to_int:integer | 1, -1, 1 | 2, -1, 2 | 3, -1, 3 | 4, -1, 4
? SELECT to_int($1) <- x
= to_int:integer | -1
CREATE FUNCTION late(t text) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN t; EXCEPTION WHEN OTHERS THEN RETURN -1; END $$
-- The result is converted after the block has ended.
? SELECT late('1')
= late:integer | 1
? SELECT late('x')
= error 22P02
CREATE FUNCTION early(t text) RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE n int := t; BEGIN RETURN n; EXCEPTION WHEN OTHERS THEN RETURN -1; END $$
CREATE FUNCTION inner_early(t text) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN DECLARE n int := t; BEGIN RETURN n; EXCEPTION WHEN OTHERS THEN RETURN -1; END; EXCEPTION WHEN OTHERS THEN RETURN -2; END $$
? SELECT early('x')
= error 22P02
? SELECT inner_early('x'), inner_early('4')
= inner_early:integer, inner_early:integer | -2, 4
CREATE FUNCTION org_claim() RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE org int; BEGIN BEGIN org := auth.jwt() ->> 'sub'; EXCEPTION WHEN invalid_text_representation THEN org := 3; END; RETURN org; END $$
? SELECT id FROM projects WHERE org_id = org_claim()
= id:integer | 10 | 11
CREATE FUNCTION project_of(org int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE p text; BEGIN SELECT name INTO STRICT p FROM projects WHERE org_id = org; RETURN p; EXCEPTION WHEN no_data_found THEN RETURN 'none ' || SQLSTATE; WHEN too_many_rows OR SQLSTATE '22012' THEN RETURN coalesce(p, 'many'); END $$
? SELECT n, project_of(n) FROM generate_series(1, 4) n
= n:integer, project_of:text | 1, many | 2, gamma | 3, delta | 4, none P0002
CREATE FUNCTION ratio(task bigint) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT 10 / points FROM tasks WHERE id = task); EXCEPTION WHEN division_by_zero THEN RETURN -1; END $$
CREATE FUNCTION owner_of(p int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT owner_id FROM tasks WHERE project_id = p); EXCEPTION WHEN cardinality_violation THEN RETURN -1; END $$
? SELECT id, ratio(id) FROM tasks
= id:bigint, ratio:integer | 1, 3 | 2, 2 | 3, NULL | 4, 2 | 5, -1 | 6, 1
? SELECT id, owner_of(id) FROM projects
= id:integer, owner_of:integer | 10, -1 | 11, 1 | 20, -1 | 30, NULL

-- A handler finds the variables as the failing statement did.
CREATE FUNCTION progress(a int, b int, OUT step int, OUT note text) LANGUAGE plpgsql STABLE AS $$ BEGIN step := 1; step := step + 10 / a; IF 10 / b > 1 THEN step := step + 100; END IF; note := 'done'; EXCEPTION WHEN division_by_zero THEN note := 'stopped'; END $$
? SELECT a, b, p.* FROM generate_series(0, 1) a, generate_series(0, 1) b, progress(a, b) p
= a:integer, b:integer, step:integer, note:text | 0, 0, 1, stopped | 0, 1, 1, stopped | 1, 0, 11, stopped | 1, 1, 111, done
CREATE FUNCTION nested(n int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE trail text := ''; BEGIN BEGIN trail := trail || 'a'; IF n = 1 THEN RAISE 'one %', n; ELSIF n = 2 THEN RAISE check_violation; ELSIF n = 3 THEN RAISE SQLSTATE 'PT403'; ELSIF n = 4 THEN RAISE 'x' USING ERRCODE = 'unique_violation'; END IF; ASSERT n <> 5, 'five'; trail := trail || 'b'; EXCEPTION WHEN raise_exception THEN trail := trail || 'c'; RAISE DEBUG '%', SQLERRM; WHEN integrity_constraint_violation THEN trail := trail || 'd'; IF SQLSTATE = '23505' THEN RAISE; END IF; END; RETURN trail || 'e'; EXCEPTION WHEN OTHERS THEN RETURN trail || SQLSTATE; END $$
? SELECT n, nested(n) FROM generate_series(0, 4) n
= n:integer, nested:text | 0, abe | 1, ace | 2, ade | 3, aPT403 | 4, ad23505
? SELECT nested(5)
= error P0004
CREATE FUNCTION asserted(n int) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN BEGIN ASSERT n > 0; RETURN 'ok'; EXCEPTION WHEN OTHERS THEN RETURN 'others'; END; EXCEPTION WHEN assert_failure THEN RETURN 'assert'; END $$
? SELECT asserted(1), asserted(0), asserted(NULL)
= asserted:text, asserted:text, asserted:text | ok, assert, assert
CREATE FUNCTION again(n int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE code text; said text; hint text; BEGIN RETURN 1 / n; EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS code = RETURNED_SQLSTATE, said = MESSAGE_TEXT, hint = PG_EXCEPTION_HINT; RAISE DEBUG '% %', said, hint; IF code = '22012' THEN RAISE 'no: %', said USING ERRCODE = '28000'; END IF; RETURN code; END $$
? SELECT again(1)
= again:text | 1
? SELECT again(0)
= error 28000
CREATE FUNCTION unhandled(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM 1 / n; RETURN 1; EXCEPTION WHEN no_data_found THEN RETURN 2; END $$
CREATE FUNCTION bare() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RAISE; EXCEPTION WHEN division_by_zero THEN RETURN 1; END $$
CREATE FUNCTION silent(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 1 / n; EXCEPTION WHEN OTHERS THEN END $$
? SELECT unhandled(0)
= error 22012
? SELECT bare()
= error 0Z002
? SELECT silent(0)
= error 2F005
CREATE TABLE secrets (id int PRIMARY KEY)
CREATE FUNCTION peek() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM 1 FROM secrets; RETURN 'read'; EXCEPTION WHEN insufficient_privilege THEN BEGIN PERFORM 1 FROM absent; RETURN 'found'; EXCEPTION WHEN undefined_table THEN RETURN 'neither'; END; END $$
? SELECT peek()
= peek:text | neither
CREATE FUNCTION calls(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN unhandled(n) + to_int('x'); EXCEPTION WHEN division_by_zero THEN RETURN 9; END $$
? SELECT id, calls(points) FROM tasks
= id:bigint, calls:integer | 1, 0 | 2, 0 | 3, 0 | 4, 0 | 5, 9 | 6, 0

-- Blocks have variables of their own.
CREATE FUNCTION shadows(n int) RETURNS text LANGUAGE plpgsql STABLE AS $$ <<top>> DECLARE a int := n; t text; BEGIN <<low>> DECLARE a text := a + 1; n int := 7; BEGIN t := concat_ws(',', a, top.a, low.a, n, shadows.n); EXIT low WHEN top.a > 1; t := t || '!'; END; DECLARE id int := 1; BEGIN END; RETURN t || a || (SELECT max(id) FROM orgs); END $$
? SELECT shadows(1), shadows(2)
= shadows:text, shadows:text | 2,1,2,7,1!13, 3,2,3,7,223

-- Rows that were returned before an error stay.
CREATE FUNCTION listed(t text) RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ DECLARE org int; BEGIN RETURN NEXT 0; org := t; RETURN QUERY SELECT id FROM projects WHERE org_id = org ORDER BY id DESC; EXCEPTION WHEN OTHERS THEN RETURN NEXT -1; END $$
? SELECT array_agg(n) FROM listed('1') n
= array_agg:integer[] | {0,11,10}
? SELECT array_agg(n) FROM listed($1) n <- x
= array_agg:integer[] | {0,-1}
? SELECT u.id, n FROM users u, listed(CASE WHEN u.id < 3 THEN u.id::text ELSE name END) n
= id:integer, n:integer | 1, 0 | 1, 10 | 1, 11 | 2, 0 | 2, 20 | 3, -1 | 3, 0 | 4, -1 | 4, 0

-- In policies.
CREATE FUNCTION is_member(org int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN RETURN EXISTS (SELECT FROM members WHERE org_id = org AND user_id = me()); EXCEPTION WHEN OTHERS THEN RETURN false; END $$
CREATE FUNCTION is_mine(owner int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN owner = me(); EXCEPTION WHEN invalid_text_representation THEN RETURN owner = 3; END $$
CREATE FUNCTION first_org() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT org_id FROM members WHERE user_id = me()); EXCEPTION WHEN OTHERS THEN RETURN 3; END $$
ALTER TABLE projects ENABLE ROW LEVEL SECURITY
ALTER TABLE tasks ENABLE ROW LEVEL SECURITY
ALTER TABLE orgs ENABLE ROW LEVEL SECURITY
CREATE POLICY p ON projects USING (is_member(org_id))
CREATE POLICY p ON tasks USING (is_mine(owner_id))
CREATE POLICY p ON orgs USING (id = first_org())
as authenticated {"sub": "1", "org": "1"}
? SELECT id FROM projects
= id:integer | 10 | 11
? SELECT id FROM projects WHERE org_id = org_claim()
= id:integer | 10 | 11
? SELECT id FROM tasks
= id:bigint | 1 | 4
? SELECT id FROM orgs
= id:integer | 1
as authenticated {"sub": "2", "org": "1"}
? SELECT id FROM projects
= id:integer | 10 | 11 | 20
? SELECT id FROM projects WHERE org_id = org_claim()
= id:integer | 20
? SELECT id FROM tasks
= id:bigint | 2 | 6
? SELECT id FROM orgs
= id:integer | 3
as authenticated {"sub": "nobody", "org": "1"}
? SELECT id FROM projects
= id:integer
? SELECT id FROM projects WHERE org_id = org_claim()
= id:integer
? SELECT id FROM tasks
= id:bigint | 5
? SELECT id FROM orgs
= id:integer | 3
CREATE FUNCTION reported(n int) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN jsonb_build_object('n', 4 / n); EXCEPTION WHEN OTHERS THEN RETURN jsonb_build_object('error', SQLERRM); END $$
? SELECT reported(n) FROM generate_series(1, 2) n
= reported:jsonb | {"n": 2} | {"n": 4}

-- SELECT INTO sets FOUND once its query has run, also if STRICT or a conversion then fails.
CREATE TABLE codes (id int, code text); GRANT SELECT ON codes TO authenticated; INSERT INTO codes VALUES (1, '1'), (2, 'x'), (3, '3'), (3, '4')
CREATE FUNCTION finds(wanted int, before boolean, way int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ DECLARE n int; BEGIN PERFORM WHERE before; BEGIN CASE way WHEN 1 THEN SELECT id INTO STRICT n FROM codes WHERE id = wanted; WHEN 2 THEN SELECT code INTO n FROM codes WHERE id = wanted; ELSE SELECT code::int INTO n FROM codes WHERE id = wanted; END CASE; EXCEPTION WHEN OTHERS THEN NULL; END; RETURN FOUND; END $$
? SELECT n, b, finds(n, b, 1), finds(n, b, 2), finds(n, b, 3) FROM generate_series(1, 4) n, unnest(ARRAY[false, true]) b
= n:integer, b:boolean, finds:boolean, finds:boolean, finds:boolean | 1, f, t, t, t | 1, t, t, t, t | 2, f, t, t, f | 2, t, t, t, t | 3, f, t, t, t | 3, t, t, t, t | 4, f, f, f, f | 4, t, f, f, f
CREATE FUNCTION finds_each() RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE n int; t text := ''; BEGIN FOR i IN 1..4 LOOP BEGIN SELECT code::int INTO STRICT n FROM codes WHERE id = i; EXCEPTION WHEN OTHERS THEN t := t || FOUND; END; END LOOP; RETURN t; END $$
? SELECT finds_each()
= finds_each:text | truetruefalse
