-- Ranges.
CREATE FUNCTION count_up(a int, b int, s int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE t text := ''; i text := 'kept'; BEGIN FOR i IN a..b BY s LOOP t := t || i; i := 0; END LOOP; t := t || FOUND; FOR j IN REVERSE b..a LOOP CONTINUE WHEN j = 2; t := t || j; END LOOP; RETURN t || i; END $$
? SELECT count_up(1, 5, 2), count_up(3, 1, 1), count_up(2147483646, 2147483647, 5)
= count_up:text, count_up:text, count_up:text | 135true5431kept, falsekept, 2147483646true21474836472147483646kept
? SELECT count_up(1, NULL, 1)
= error 22004
? SELECT count_up(1, 2, 0)
= error 22023
? SELECT count_up(1, 2, NULL)
= error 22004
? SELECT id, count_up(1, points, 3) FROM tasks WHERE points IS NOT NULL
= id:bigint, count_up:text | 1, 1true31kept | 2, 14true5431kept | 4, 14true5431kept | 5, falsekept | 6, 147true8765431kept
CREATE FUNCTION grid(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE total int := 0; BEGIN <<a>> FOR i IN 1..n LOOP <<b>> FOR j IN 1..n LOOP CONTINUE a WHEN j > i; EXIT a WHEN total > 50; IF i = 9 THEN RETURN -a.i; END IF; total := total + i * b.j; END LOOP; total := total + 1000; END LOOP; RETURN total; END $$
? SELECT n, grid(n) FROM generate_series(0, 6) n
= n:integer, grid:integer | 0, 0 | 1, 1001 | 2, 1007 | 3, 1025 | 4, 1065 | 5, 65 | 6, 65

-- WHILE and LOOP.
CREATE FUNCTION collatz(n bigint, OUT steps int, OUT peak bigint) LANGUAGE plpgsql STABLE AS $$ BEGIN steps := 0; peak := n; WHILE n <> 1 LOOP n := CASE WHEN n % 2 = 0 THEN n / 2 ELSE 3 * n + 1 END; steps := steps + 1; peak := greatest(peak, n); END LOOP; END $$
? SELECT c.* FROM unnest(ARRAY[1, 27, NULL]) n, collatz(n) c
= steps:integer, peak:bigint | 0, 1 | 0, NULL | 111, 9232
CREATE FUNCTION reports_to(who int, boss int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN WHILE who IS NOT NULL LOOP IF who = boss THEN RETURN true; END IF; SELECT boss_id INTO who FROM users WHERE id = who; END LOOP; RETURN false; END $$
CREATE FUNCTION top_boss(who int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE u record; BEGIN LOOP SELECT * INTO u FROM users WHERE id = who; EXIT WHEN NOT FOUND OR u.boss_id IS NULL; who := u.boss_id; END LOOP; RETURN concat(u.name, FOUND); END $$
CREATE FUNCTION chain(who int) RETURNS text[] LANGUAGE plpgsql STABLE AS $$ DECLARE u users%ROWTYPE; names text[]; BEGIN u.boss_id := who; WHILE u.boss_id IS NOT NULL LOOP SELECT * INTO u FROM users WHERE id = u.boss_id; names := u.name || names; END LOOP; RETURN names; END $$
? SELECT id, reports_to(id, 2), top_boss(id), top_boss(id + 3), chain(id) FROM users
= id:integer, reports_to:boolean, top_boss:text, top_boss:text, chain:text[] | 1, f, annt, annt, {ann} | 2, t, annt, f, {ann,bob} | 3, f, annt, f, {ann,cy} | 4, t, annt, f, {ann,bob,Dee}
CREATE FUNCTION kinds(n int) RETURNS numeric LANGUAGE plpgsql STABLE AS $$ BEGIN LOOP IF n = 1 THEN RETURN '1.50'; ELSIF n = 2 THEN RETURN n * 2; ELSIF n = 3 THEN RETURN n / 2.0; ELSIF n = 4 THEN RETURN NULL; ELSIF n = 5 THEN EXIT; END IF; n := n - 5; END LOOP; END $$
? SELECT n, kinds(n) FROM generate_series(6, 9) n
= n:integer, kinds:numeric | 6, 1.50 | 7, 4 | 8, 1.5000000000000000 | 9, NULL
? SELECT kinds(10)
= error 2F005

-- Queries.
CREATE FUNCTION titles(p int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE t record; s text := ''; BEGIN FOR t IN SELECT * FROM tasks WHERE project_id = p ORDER BY title DESC LOOP s := s || t.title || ';'; END LOOP; RETURN concat(s, t.id, FOUND); END $$
CREATE FUNCTION last_pair(p int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE a text := 'x'; b numeric(4, 1) := 1; BEGIN FOR a, b IN SELECT id, cost FROM tasks WHERE project_id = p ORDER BY id LOOP EXIT WHEN b > 15; END LOOP; RETURN concat(a, '/', b, FOUND); END $$
CREATE FUNCTION strict_last(p int) RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE a int NOT NULL := 0; BEGIN FOR a IN SELECT id FROM tasks WHERE project_id = p ORDER BY id LOOP END LOOP; RETURN a; END $$
? SELECT id, titles(id), last_pair(id) FROM projects
= id:integer, titles:text, last_pair:text | 10, ship;plan;build;2t, 2/20.0t | 11, test;4t, 4/1.3t | 20, paint;draw;5t, 6/7.0t | 30, f, /f
? SELECT strict_last(10)
= strict_last:integer | 3
? SELECT strict_last(30)
= error 22004
CREATE FUNCTION in_org(org int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ DECLARE m record; BEGIN FOR m IN SELECT * FROM members WHERE user_id = me() LOOP IF m.org_id = org THEN RETURN true; END IF; END LOOP; RETURN false; END $$
CREATE FUNCTION first_over(n int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE t tasks; BEGIN FOR t IN SELECT * FROM tasks ORDER BY id DESC LOOP IF t.points > n THEN RETURN t.title; END IF; END LOOP; RETURN 'none'; END $$
CREATE FUNCTION stops_in_time(n int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ DECLARE t record; BEGIN FOR t IN SELECT points FROM tasks ORDER BY id LOOP IF 15 / t.points = n THEN RETURN true; END IF; END LOOP; RETURN false; END $$
CREATE FUNCTION all_done(p int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ DECLARE t record; BEGIN FOR t IN SELECT * FROM tasks WHERE project_id = p LOOP IF t.points IS NULL THEN RAISE 'unpointed'; END IF; END LOOP; RETURN FOUND; END $$
? SELECT id, in_org(id), first_over(id * 3) FROM orgs
= id:integer, in_org:boolean, first_over:text | 1, t, paint | 2, f, paint | 3, f, none
? SELECT stops_in_time(3)
= stops_in_time:boolean | t
? SELECT stops_in_time(4)
= error 22012
? SELECT all_done(20), all_done(30)
= all_done:boolean, all_done:boolean | t, f
? SELECT all_done(10)
= error P0001

-- Arrays.
CREATE FUNCTION joined(a int[]) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE e text := 'none'; s text := ''; BEGIN FOREACH e IN ARRAY a LOOP s := concat(s, e, '.'); END LOOP; RETURN concat(s, e, FOUND); END $$
CREATE FUNCTION has_tag(tags text[], wanted text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ DECLARE tag text; BEGIN FOREACH tag IN ARRAY coalesce(tags, '{}') LOOP IF tag = wanted THEN RETURN true; END IF; END LOOP; RETURN false; END $$
CREATE FUNCTION not_array() RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE e int; BEGIN FOREACH e IN ARRAY 1 LOOP END LOOP; RETURN 1; END $$
? SELECT joined('{{1,2},{NULL,4}}'::int[]), joined('{}')
= joined:text, joined:text | 1.2..4.4t, nonef
? SELECT joined(NULL::int[])
= error 22004
? SELECT id, has_tag(tags, 'a') FROM users
= id:integer, has_tag:boolean | 1, t | 2, f | 3, f | 4, f
? SELECT not_array()
= error 42804

-- Errors in a loop.
CREATE FUNCTION sum_valid(a text[]) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE e text; total int := 0; bad int := 0; BEGIN FOREACH e IN ARRAY a LOOP BEGIN total := total + e::int; EXCEPTION WHEN OTHERS THEN bad := bad + 1; CONTINUE WHEN bad < 2; EXIT; END; total := total + 100; END LOOP; RETURN total || '/' || bad; END $$
CREATE FUNCTION sum_until(a text[]) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE e int; total int := 0; BEGIN FOR i IN 1..2 LOOP FOREACH e IN ARRAY a LOOP total := total + 10 / e; END LOOP; END LOOP; RETURN total; EXCEPTION WHEN division_by_zero THEN RETURN 'zero at ' || total; WHEN OTHERS THEN RETURN SQLSTATE || ' at ' || total; END $$
? SELECT sum_valid('{1,x,2}'), sum_valid('{1,x,y,2}'), sum_until('{1,2}'), sum_until('{1,0}'), sum_until('{5,x}')
= sum_valid:text, sum_valid:text, sum_until:text, sum_until:text, sum_until:text | 203/1, 101/2, 30, zero at 10, 22P02 at 2

-- RETURN NEXT.
CREATE FUNCTION words(n int) RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN NEXT 'z'; IF n > 0 THEN RETURN NEXT n; END IF; RETURN QUERY SELECT name FROM orgs ORDER BY name; FOR i IN 1..n LOOP RETURN NEXT i; EXIT WHEN i = 2; RETURN QUERY SELECT name FROM users WHERE boss_id = i ORDER BY id DESC; FOR j IN 1..2 LOOP RETURN NEXT 'j' || j; END LOOP; END LOOP; RETURN NEXT NULL; END $$
? SELECT array_agg(w) FROM words(0) w
= array_agg:text[] | {z,one,three,two,NULL}
? SELECT array_agg(w) FROM words(5) w
= array_agg:text[] | {z,5,one,three,two,1,cy,bob,j1,j2,2,NULL}
? SELECT id, count(w) FROM orgs, words(id) w GROUP BY id
= id:integer, count:bigint | 1, 10 | 2, 11 | 3, 11
CREATE FUNCTION open_projects() RETURNS SETOF projects LANGUAGE plpgsql STABLE AS $$ DECLARE p projects%ROWTYPE; BEGIN FOR p IN SELECT * FROM projects ORDER BY name DESC LOOP IF p.open THEN p.name := upper(p.name); RETURN NEXT p; END IF; END LOOP; RETURN; END $$
CREATE FUNCTION all_orgs() RETURNS SETOF orgs LANGUAGE plpgsql STABLE AS $$ DECLARE o record; BEGIN FOR o IN SELECT * FROM orgs LOOP RETURN NEXT o; END LOOP; END $$
CREATE FUNCTION wrong_rows() RETURNS SETOF orgs LANGUAGE plpgsql STABLE AS $$ DECLARE o record; BEGIN FOR o IN SELECT name, id FROM orgs LOOP RETURN NEXT o; END LOOP; END $$
CREATE FUNCTION running(p int) RETURNS TABLE (task bigint, total int) LANGUAGE plpgsql STABLE AS $$ DECLARE n int; BEGIN total := 0; FOR task, n IN SELECT id, points FROM tasks WHERE project_id = p ORDER BY id LOOP total := total + coalesce(n, 0); RETURN NEXT; END LOOP; END $$
CREATE FUNCTION sized() RETURNS TABLE (project text, size bigint) LANGUAGE plpgsql STABLE AS $$ DECLARE p record; BEGIN FOR p IN SELECT * FROM projects LOOP project := p.name; SELECT count(*) INTO size FROM tasks WHERE project_id = p.id; RETURN NEXT; END LOOP; END $$
CREATE FUNCTION until_error() RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ BEGIN FOR i IN REVERSE 2..-2 LOOP RETURN NEXT 4 / i; END LOOP; EXCEPTION WHEN OTHERS THEN RETURN NEXT 0; END $$
CREATE FUNCTION with_error() RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ BEGIN FOR i IN REVERSE 2..-2 LOOP RETURN NEXT 4 / i; END LOOP; END $$
CREATE FUNCTION bosses(who int) RETURNS SETOF int LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN LOOP SELECT boss_id INTO who FROM users WHERE id = who; IF who IS NULL THEN RETURN; END IF; RETURN NEXT who; END LOOP; END $$
? SELECT json_agg(p)::jsonb FROM open_projects() p
= json_agg:jsonb | [{"id": 20, "name": "GAMMA", "open": true, "org_id": 2}, {"id": 30, "name": "DELTA", "open": true, "org_id": 3}, {"id": 10, "name": "ALPHA", "open": true, "org_id": 1}]
? SELECT * FROM all_orgs() WHERE id > 1
= id:integer, name:text | 2, two | 3, three
? SELECT * FROM wrong_rows()
= error 42804
? SELECT p.id, r.* FROM projects p, running(p.id) r
= id:integer, task:bigint, total:integer | 10, 1, 3 | 10, 2, 8 | 10, 3, 8 | 11, 4, 5 | 20, 5, 0 | 20, 6, 8
? SELECT * FROM sized()
= project:text, size:bigint | alpha, 3 | beta, 1 | delta, 0 | gamma, 2
? SELECT array_agg(n) FROM until_error() n
= array_agg:integer[] | {2,4,0}
? SELECT * FROM with_error()
= error 22012
? SELECT id, ARRAY(SELECT bosses(id)) FROM users
= id:integer, array:integer[] | 1, {} | 2, {1} | 3, {1} | 4, {2,1}

-- In policies.
ALTER TABLE projects ENABLE ROW LEVEL SECURITY
ALTER TABLE users ENABLE ROW LEVEL SECURITY
CREATE POLICY p ON projects USING (in_org(org_id))
CREATE POLICY p ON users USING (reports_to(id, me()) OR id IN (SELECT bosses(me())))
as authenticated {"sub": "3"}
? SELECT id FROM projects
= id:integer | 20
? SELECT id FROM users
= id:integer | 1 | 3
as authenticated {"sub": "2"}
? SELECT id FROM projects
= id:integer | 10 | 11 | 20
? SELECT id FROM users
= id:integer | 1 | 2 | 4

-- Loops that climb a tree become recursions, or must not.
INSERT INTO users VALUES (5, 'eve', NULL, 4), (6, 'fay', NULL, 9)
CREATE FUNCTION climb0(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN WHILE who IS NOT NULL LOOP IF EXISTS (SELECT FROM members WHERE user_id = who AND role = 'admin' AND org_id = 1) THEN RETURN true; END IF; SELECT boss_id INTO who FROM users WHERE id = who; END LOOP; RETURN false; END $$
? SELECT n, climb0(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb0:boolean | 1, t | 2, t | 3, t | 4, t | 5, t | 6, f | 7, f | NULL, f
ALTER POLICY p ON users USING (climb0(boss_id))
? SELECT id FROM users
= id:integer | 2 | 3 | 4 | 5
CREATE FUNCTION climb1(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN FOR i IN 1..3 LOOP IF EXISTS (SELECT FROM members WHERE user_id = who AND role = 'admin' AND org_id = 1) THEN RETURN true; END IF; SELECT boss_id INTO who FROM users WHERE id = who; END LOOP; RETURN NULL; END $$
? SELECT n, climb1(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb1:boolean | 1, t | 2, t | 3, t | 4, t | 5, NULL | 6, NULL | 7, NULL | NULL, NULL
ALTER POLICY p ON users USING (climb1(boss_id))
? SELECT id FROM users
= id:integer | 2 | 3 | 4 | 5
CREATE FUNCTION climb2(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ DECLARE n int := 0; BEGIN WHILE n < 2 LOOP IF EXISTS (SELECT FROM members WHERE user_id = who AND role = 'admin' AND org_id = 1) THEN RETURN true; END IF; SELECT boss_id INTO who FROM users WHERE id = who; n := n + 1; END LOOP; RETURN false; END $$
? SELECT n, climb2(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb2:boolean | 1, t | 2, t | 3, t | 4, f | 5, f | 6, f | 7, f | NULL, f
ALTER POLICY p ON users USING (climb2(boss_id))
? SELECT id FROM users
= id:integer | 2 | 3 | 4
CREATE FUNCTION climb3(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ DECLARE n int := 0; BEGIN LOOP n := n + 1; EXIT WHEN who IS NULL OR n > 3; IF EXISTS (SELECT FROM members WHERE user_id = who AND role = 'admin' AND org_id = 1) THEN RETURN true; END IF; SELECT boss_id INTO who FROM users WHERE id = who; END LOOP; RETURN who IS NULL; END $$
? SELECT n, climb3(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb3:boolean | 1, t | 2, t | 3, t | 4, t | 5, f | 6, t | 7, t | NULL, t
ALTER POLICY p ON users USING (climb3(boss_id))
? SELECT id FROM users
= id:integer | 1 | 2 | 3 | 4 | 5 | 6
CREATE FUNCTION climb4(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ DECLARE n int := 0; BEGIN LOOP IF EXISTS (SELECT FROM members WHERE user_id = who AND role = 'admin' AND org_id = 1) AND n > 1 THEN RETURN true; END IF; SELECT boss_id INTO who FROM users WHERE id = who; n := n + 1; EXIT WHEN who IS NULL; END LOOP; RETURN false; END $$
? SELECT n, climb4(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb4:boolean | 1, f | 2, f | 3, f | 4, t | 5, t | 6, f | 7, f | NULL, f
ALTER POLICY p ON users USING (climb4(boss_id))
? SELECT id FROM users
= id:integer | 5
CREATE FUNCTION climb5(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN LOOP IF who IS NULL THEN RETURN true; ELSIF who = 2 THEN RETURN false; END IF; SELECT boss_id INTO who FROM users WHERE id = who; END LOOP; END $$
? SELECT n, climb5(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb5:boolean | 1, t | 2, f | 3, t | 4, f | 5, f | 6, t | 7, t | NULL, t
ALTER POLICY p ON users USING (climb5(boss_id))
? SELECT id FROM users
= id:integer | 1 | 2 | 3 | 6
CREATE FUNCTION climb6(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN LOOP SELECT boss_id INTO who FROM users WHERE id = who; IF who = me() THEN RETURN true; END IF; EXIT WHEN who IS NULL; END LOOP; RETURN false; END $$
? SELECT n, climb6(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb6:boolean | 1, f | 2, f | 3, f | 4, t | 5, t | 6, f | 7, f | NULL, f
ALTER POLICY p ON users USING (climb6(boss_id))
? SELECT id FROM users
= id:integer | 5
CREATE FUNCTION climb7(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ DECLARE u users; BEGIN LOOP SELECT * INTO u FROM users WHERE id = who; EXIT WHEN NOT FOUND; IF u.email LIKE 'D%' THEN RETURN false; END IF; IF u.name = 'ann' THEN RETURN true; END IF; who := u.boss_id; END LOOP; RETURN false; END $$
? SELECT n, climb7(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb7:boolean | 1, t | 2, t | 3, t | 4, f | 5, f | 6, f | 7, f | NULL, f
ALTER POLICY p ON users USING (climb7(boss_id))
? SELECT id FROM users
= id:integer | 2 | 3 | 4
CREATE FUNCTION climb8(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ DECLARE u users; BEGIN WHILE who IS NOT NULL LOOP SELECT * INTO u FROM users WHERE id = who; IF u.name IS NULL THEN RETURN true; END IF; who := u.boss_id; END LOOP; RETURN false; END $$
? SELECT n, climb8(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb8:boolean | 1, f | 2, f | 3, f | 4, f | 5, f | 6, t | 7, t | NULL, f
ALTER POLICY p ON users USING (climb8(boss_id))
? SELECT id FROM users
= id:integer | 6
CREATE FUNCTION climb9(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN WHILE who IS NOT NULL LOOP IF who = 9 THEN RETURN true; END IF; SELECT boss_id INTO who FROM users WHERE id = who AND name <> 'eve'; END LOOP; RETURN false; END $$
? SELECT n, climb9(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb9:boolean | 1, f | 2, f | 3, f | 4, f | 5, f | 6, t | 7, f | NULL, f
ALTER POLICY p ON users USING (climb9(boss_id))
? SELECT id FROM users
= id:integer | 6
CREATE FUNCTION climb10(who int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN FOR i IN 1..2 LOOP IF who = 3 THEN RETURN false; END IF; IF who = 2 THEN RETURN true; END IF; SELECT boss_id INTO who FROM users WHERE id = who; END LOOP; RETURN NULL; END $$
? SELECT n, climb10(n) FROM unnest(ARRAY[1, 2, 3, 4, 5, 6, 7, NULL]) n
= n:integer, climb10:boolean | 1, NULL | 2, t | 3, f | 4, t | 5, NULL | 6, NULL | 7, NULL | NULL, NULL
ALTER POLICY p ON users USING (NOT climb10(id))
? SELECT id FROM users
= id:integer | 3

-- Functions that end by calling themselves.
CREATE FUNCTION under(who int, boss int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ DECLARE up int; BEGIN IF who IS NULL THEN RETURN false; ELSIF who = boss THEN RETURN true; END IF; SELECT boss_id INTO up FROM users WHERE id = who; RETURN under(up, boss); END $$
ALTER POLICY p ON users USING (under(id, me()))
? SELECT id, under(id, 1), under(id, 4), under(NULL, id) FROM users
= id:integer, under:boolean, under:boolean, under:boolean | 2, t, f, f | 4, t, t, f | 5, t, t, f
CREATE FUNCTION common(a bigint, b bigint) RETURNS text LANGUAGE plpgsql STRICT AS $$ DECLARE calls int := 0; BEGIN calls := calls + 1; IF b = 0 THEN RETURN concat(a, FOUND, calls); END IF; PERFORM 1; IF b > 0 THEN RETURN public.common(b, nullif(a % b, 7)); END IF; END $$
? SELECT common(84, 36), common(17, 10), common(3, 0)
= common:text, common:text, common:text | 12f1, NULL, 3f1
? SELECT common(1, -1)
= error 2F005
CREATE FUNCTION common(a text, b text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..3 LOOP IF length(a) < i THEN RETURN common(a || b, b); END IF; END LOOP; RETURN common(length(a), 2); END $$
? SELECT common('a'::text, 'b')
= common:text | 1f1
