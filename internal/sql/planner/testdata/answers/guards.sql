CREATE FUNCTION must(o int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN IF NOT EXISTS (SELECT FROM members WHERE org_id = o AND user_id = me()) THEN RAISE insufficient_privilege; END IF; RETURN true; END $$
-- A guard runs although nothing reads its column.
CREATE FUNCTION into_sorted(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE n int; BEGIN SELECT 1 INTO n FROM projects WHERE org_id <= o ORDER BY must(org_id); RETURN o; END $$
CREATE FUNCTION into_window(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE ok boolean; BEGIN SELECT bool_and(must(org_id)) OVER () INTO ok FROM projects WHERE org_id <= o; RETURN o; END $$
CREATE FUNCTION by_distinct(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM DISTINCT must(org_id) FROM projects WHERE org_id <= o; RETURN o; END $$
CREATE FUNCTION by_key(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM 1 FROM projects WHERE org_id <= o GROUP BY must(org_id); RETURN o; END $$
CREATE FUNCTION by_having(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM 1 FROM projects WHERE org_id <= o GROUP BY org_id HAVING bool_and(must(org_id)); RETURN o; END $$
CREATE FUNCTION by_partition(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM count(*) OVER (PARTITION BY must(org_id)) FROM projects WHERE org_id <= o; RETURN o; END $$
CREATE FUNCTION by_filter(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM count(*) FILTER (WHERE must(org_id)) FROM projects WHERE org_id <= o; RETURN o; END $$
CREATE FUNCTION by_rollup(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM bool_and(must(org_id)) FROM projects WHERE org_id <= o GROUP BY ROLLUP (open); RETURN o; END $$
CREATE FUNCTION by_full_join(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM g FROM orgs FULL JOIN (SELECT org_id AS id, must(org_id) g FROM projects WHERE org_id <= o) x USING (id); RETURN o; END $$
CREATE FUNCTION by_except(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM true EXCEPT SELECT must(o); RETURN o; END $$
CREATE FUNCTION by_subquery(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM count(*) FROM (SELECT id FROM projects WHERE org_id <= o ORDER BY must(org_id)) x; RETURN o; END $$
CREATE FUNCTION by_inner_order(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM count(id ORDER BY must(org_id)) FROM projects WHERE org_id <= o; RETURN o; END $$
CREATE FUNCTION by_division(o int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM sum(1 / (2 - org_id)) FROM projects WHERE org_id <= o; RETURN o; END $$
CREATE FUNCTION by_field(o int, OUT ok boolean, OUT name text) LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT bool_and(must(org_id)), max(name) FROM projects WHERE org_id = o $$
CREATE FUNCTION by_count(o int) RETURNS TABLE (ok bigint, name text) LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT (SELECT 1 / count(*) FROM members WHERE org_id = o AND user_id = me()), name FROM orgs WHERE id = o $$
CREATE FUNCTION by_parts(o int) RETURNS TABLE (ok boolean, n int) LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY SELECT true, 1; RETURN QUERY SELECT must(o), 2; END $$
CREATE FUNCTION ignored(b boolean) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 1; END $$
? SELECT into_sorted(1), into_window(1), by_distinct(1), by_key(1), by_having(1), by_partition(1), by_filter(1), by_rollup(1), by_full_join(1), by_except(1), by_subquery(1), by_inner_order(1), by_division(1), (by_field(1)).name
= into_sorted:integer, into_window:integer, by_distinct:integer, by_key:integer, by_having:integer, by_partition:integer, by_filter:integer, by_rollup:integer, by_full_join:integer, by_except:integer, by_subquery:integer, by_inner_order:integer, by_division:integer, name:text | 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, beta
? SELECT into_sorted(2)
= error 42501
? SELECT into_window(2)
= error 42501
? SELECT by_distinct(2)
= error 42501
? SELECT by_key(2)
= error 42501
? SELECT by_having(2)
= error 42501
? SELECT by_partition(2)
= error 42501
? SELECT by_filter(2)
= error 42501
? SELECT by_rollup(2)
= error 42501
? SELECT by_full_join(2)
= error 42501
? SELECT by_except(2)
= error 42501
? SELECT by_subquery(2)
= error 42501
? SELECT by_inner_order(2)
= error 42501
? SELECT by_division(2)
= error 22012
? SELECT (by_field(2)).name
= error 42501
? SELECT name FROM by_field(2)
= error 42501
? SELECT name FROM by_count(1)
= name:text | one
? SELECT name FROM by_count(2)
= error 22012
? SELECT n FROM by_parts(1)
= n:integer | 1 | 2
? SELECT n FROM by_parts(2)
= error 42501
? SELECT ignored(bool_and(must(org_id))) FROM projects
= error 42501
-- Whether a definer's function fails does not depend on the caller's conditions.
CREATE FUNCTION project(n int) RETURNS SETOF projects LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT * FROM projects WHERE id = n AND must(org_id) $$
CREATE FUNCTION projects_of(o int) RETURNS SETOF projects LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT * FROM projects WHERE org_id = o AND must(o) $$
CREATE FUNCTION all_projects() RETURNS SETOF projects LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN RETURN QUERY SELECT * FROM projects WHERE must(org_id); END $$
CREATE FUNCTION shares(n int) RETURNS SETOF tasks LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT * FROM tasks WHERE 10 / points > n $$
? SELECT name FROM project(10) WHERE name > 'a'
= name:text | alpha
? SELECT name FROM project(20) WHERE name > 'a'
= error 42501
? SELECT name FROM project(20) WHERE name > 'z'
= error 42501
? SELECT name FROM projects_of(2) WHERE name > 'z'
= error 42501
? SELECT p.name FROM orgs o JOIN project(20) p ON p.org_id = o.id WHERE o.id = 1
= error 42501
? SELECT name FROM all_projects() WHERE id = 10
= error 42501
? SELECT name FROM all_projects() LIMIT 1
= error 42501
? SELECT EXISTS (SELECT FROM all_projects())
= error 42501
? SELECT title FROM shares(1) WHERE id = 1
= error 22012
-- A function's settings are part of what a policy means.
CREATE TABLE days (id int PRIMARY KEY, at timestamptz)
INSERT INTO days VALUES (1, '2020-01-01 12:00Z'), (2, '2020-01-01 23:00Z')
GRANT SELECT ON days TO authenticated
ALTER TABLE days ENABLE ROW LEVEL SECURITY
CREATE POLICY first ON days USING (at::date = '2020-01-01')
CREATE FUNCTION days_in_tokyo() RETURNS bigint LANGUAGE sql STABLE SET timezone = 'Asia/Tokyo' AS $$ SELECT count(*) FROM days $$
CREATE FUNCTION days_here() RETURNS bigint LANGUAGE sql STABLE AS $$ SELECT count(*) FROM days $$
? SELECT max(days_in_tokyo()) AS a, max(days_here()) AS b FROM orgs
= a:bigint, b:bigint | 1, 2
-- What PostgreSQL drops needs no privilege.
CREATE FUNCTION secret() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 1; END $$
REVOKE EXECUTE ON FUNCTION secret FROM PUBLIC
CREATE TABLE vault (id int PRIMARY KEY, code int)
CREATE TABLE partly (id int PRIMARY KEY, code int)
GRANT SELECT (id) ON partly TO authenticated
CREATE VIEW with_secret AS SELECT id, secret() AS s FROM orgs
GRANT SELECT ON with_secret TO authenticated
CREATE FUNCTION count_with_secret() RETURNS bigint LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT count(*) FROM with_secret); END $$
? SELECT id FROM with_secret
= id:integer | 1 | 2 | 3
? SELECT count_with_secret()
= count_with_secret:bigint | 3
? SELECT s FROM with_secret WHERE id = 0
= error 42501
? SELECT count(w) FROM with_secret w
= error 42501
? SELECT id FROM with_secret ORDER BY s
= error 42501
? SELECT o.id FROM orgs o LEFT JOIN with_secret w USING (id)
= id:integer | 1 | 2 | 3
? SELECT id FROM (SELECT id, s + 1 AS t FROM with_secret) x
= id:integer | 1 | 2 | 3
? SELECT t FROM (SELECT id, s + 1 AS t FROM with_secret) x WHERE id = 0
= error 42501
? SELECT id FROM (SELECT id, (SELECT max(code) FROM vault) FROM orgs) x
= id:integer | 1 | 2 | 3
? SELECT id FROM (SELECT id, secret() FROM orgs ORDER BY 2) x
= error 42501
? SELECT id FROM (SELECT id, secret() AS s FROM orgs GROUP BY id, s) x
= error 42501
? SELECT id FROM (SELECT DISTINCT id, secret() FROM orgs) x
= error 42501
? SELECT id FROM (SELECT id, code FROM partly) x
= error 42501
? SELECT id FROM (SELECT id, (SELECT p.code) FROM partly p) x
= error 42501
? WITH x AS (SELECT id, secret() FROM orgs) SELECT id FROM x
= id:integer | 1 | 2 | 3
? WITH x AS MATERIALIZED (SELECT id, secret() FROM orgs) SELECT id FROM x
= error 42501
? WITH x AS (SELECT id, secret() FROM orgs) SELECT a.id FROM x a, x b WHERE a.id = 0
= error 42501
-- A window function computes only the arguments that it takes, and an aggregate those that pass its filter.
? SELECT id, lag(10 / points) OVER (ORDER BY id) FROM tasks WHERE id <= 5 ORDER BY id
= id:bigint, lag:integer | 1, NULL | 2, 3 | 3, 2 | 4, NULL | 5, 2
? SELECT id, lead(10 / points) OVER (ORDER BY id) FROM tasks ORDER BY id
= error 22012
? SELECT id, lead(points, 1, 10 / points) OVER (ORDER BY id) FROM tasks ORDER BY id
= id:bigint, lead:integer | 1, 5 | 2, NULL | 3, 5 | 4, 0 | 5, 8 | 6, 1
? SELECT id, last_value((SELECT body FROM notes WHERE task_id = id)) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM tasks ORDER BY id
= id:bigint, last_value:text | 1, y | 2, NULL | 3, NULL | 4, NULL | 5, NULL | 6, NULL
? SELECT id, nth_value(10 / points, 2) OVER (ORDER BY id) FROM tasks ORDER BY id
= id:bigint, nth_value:integer | 1, NULL | 2, 2 | 3, 2 | 4, 2 | 5, 2 | 6, 2
? SELECT array_agg(DISTINCT (SELECT body FROM notes WHERE task_id = id)) FILTER (WHERE id > 1) FROM tasks
= array_agg:text[] | {y,NULL}
? SELECT array_agg(id ORDER BY (SELECT body FROM notes WHERE task_id = id), id) FILTER (WHERE id > 1) FROM tasks
= array_agg:bigint[] | {2,3,4,5,6}
? SELECT project_id, sum(10 / sum(points)) FILTER (WHERE sum(points) > 0) OVER () FROM tasks WHERE id < 6 GROUP BY project_id ORDER BY 1
= error 42803
-- A lateral subquery keeps its order for each row before it.
? SELECT array_agg(t.id) FROM projects p, LATERAL (SELECT id FROM tasks WHERE project_id = p.id ORDER BY title LIMIT 5) t
= array_agg:bigint[] | {2,1,3,4,5,6}
? SELECT array_agg(t.id) FROM unnest(ARRAY[20, 10]) p, LATERAL (SELECT id FROM tasks WHERE project_id = p ORDER BY title DESC LIMIT 5) t
= array_agg:bigint[] | {6,5,3,1,2}
? SELECT array_agg(t.id) FROM (SELECT id FROM projects ORDER BY name DESC) p LEFT JOIN LATERAL (SELECT id FROM tasks WHERE project_id = p.id ORDER BY 100 / coalesce(id, 0) LIMIT 5) t ON true
= array_agg:bigint[] | {6,5,NULL,4,3,2,1}
-- Records compare only as far as their fields are of one type.
? SELECT x = y FROM (SELECT ROW(id) x, ROW(cost) y FROM tasks) z
= error 42804
? SELECT x < y FROM (SELECT ROW(id, id) x, ROW(id + 1, cost) y FROM tasks) z
= ?column?:boolean | t | t | t | t | t | t
? SELECT x = y FROM (SELECT ROW(id, id) x, ROW(id) y FROM tasks) z
= error 42804
? SELECT x = y FROM (SELECT ROW(id, 'a'::text) x, ROW(id, name) y FROM orgs) z
= ?column?:boolean | f | f | f
? SELECT prefs[id::smallint], prefs[email] FROM users
= prefs:jsonb, prefs:jsonb | NULL, NULL | NULL, NULL | NULL, NULL | NULL, NULL
? SELECT prefs[id::bigint] FROM users
= error 42804
? SELECT id FROM orgs WINDOW w AS (GROUPS 1 PRECEDING)
= error 42P20
? SELECT count(*) OVER (w GROUPS 1 PRECEDING) FROM orgs WINDOW v AS (ORDER BY id), w AS (v)
= count:bigint | 1 | 2 | 2
? SELECT 1 FROM orgs a JOIN orgs b USING (id) AS b
= error 42712
? SELECT x.id FROM orgs x JOIN (users x CROSS JOIN (SELECT 1 AS one) y) j ON j.one = x.id
= id:integer | 1 | 1 | 1 | 1
? SELECT 1 FROM orgs x, (users x CROSS JOIN (SELECT 1) y)
= error 42712
-- A column is computed only for the rows that its query keeps.
CREATE FUNCTION ratios() RETURNS TABLE (id bigint, ratio int) LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT id, 10 / points FROM tasks WHERE NOT EXISTS (SELECT FROM users u WHERE u.id = owner_id AND email IS NULL) $$
? SELECT id FROM ratios()
= id:bigint | 1 | 2 | 3 | 4 | 6
? WITH r AS MATERIALIZED (SELECT id, 10 / points FROM tasks WHERE NOT EXISTS (SELECT FROM users u WHERE u.id = owner_id AND email IS NULL)) SELECT id FROM r
= id:bigint | 1 | 2 | 3 | 4 | 6
-- An argument of a definer's function fails before the body runs.
CREATE FUNCTION due_at(n int, at timestamptz) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN IF EXISTS (SELECT FROM tasks WHERE points = n) THEN RETURN at IS NULL; END IF; RETURN false; END $$
? SELECT due_at(3, date_trunc(current_user, now()))
= error 22023
? SELECT due_at(4, date_trunc(current_user, now()))
= error 22023
? SELECT due_at(3, date_trunc('day', now())), due_at(4, current_date)
= due_at:boolean, due_at:boolean | f, f
CREATE FUNCTION tasks_worth(n int, m int) RETURNS SETOF tasks LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT t.* FROM tasks t JOIN users u ON u.id = owner_id WHERE points = n AND u.id = m + 1 $$
? SELECT t.id FROM orgs o, tasks_worth(99, 1 / (o.id - 1)) t
= error 22012
? SELECT t.id FROM orgs o, tasks_worth(5, 1 / o.id) t ORDER BY 1
= id:bigint | 2 | 4 | 4
? SELECT id FROM tasks_worth(99, 1 / (me() - 1))
= error 22012

-- The keys of a window are computed even if nothing reads its calls.
CREATE TABLE window_vault (n int); CREATE FUNCTION window_peek() RETURNS int LANGUAGE sql STABLE AS 'SELECT n FROM window_vault'; CREATE TABLE window_rows (id int PRIMARY KEY); INSERT INTO window_rows VALUES (1), (2), (3); GRANT SELECT ON window_rows TO PUBLIC;
CREATE FUNCTION window_guard(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN IF n = 2 THEN RAISE EXCEPTION 'no'; END IF; RETURN n; END $$;
? SELECT id FROM (SELECT id, max(id) OVER (PARTITION BY window_peek()) FROM window_rows) x
= error 42501
? SELECT id FROM (SELECT id, rank() OVER (order by window_guard(id)) FROM window_rows) x
= error P0001
? SELECT id FROM (SELECT id, rank() OVER (order by window_guard(id)) FROM window_rows WHERE id <> 2) x
= id:integer | 1 | 3
? SELECT * FROM (SELECT id, rank() OVER (PARTITION BY id order by window_guard(id)) FROM window_rows) x WHERE id <> 2
= id:integer, rank:bigint | 1, 1 | 3, 1
? SELECT id FROM (SELECT id, rank() OVER (PARTITION BY id order by window_guard(id)) FROM window_rows) x WHERE id = 1
= id:integer | 1
? SELECT n, rank() OVER (ORDER BY window_guard(count(*)::int)) FROM (SELECT id * 2 AS n FROM window_rows) x GROUP BY n ORDER BY n LIMIT 2
= n:integer, rank:bigint | 2, 1 | 4, 1
? SELECT id, rank() OVER (ORDER BY window_guard(id)) FROM window_rows WHERE id <> 2 ORDER BY 2 LIMIT 1
= id:integer, rank:bigint | 1, 1
? SELECT * FROM (SELECT id, rank() OVER (PARTITION BY id order by window_guard(id)) FROM window_rows) x WHERE id + 1 = 2
= id:integer, rank:bigint | 1, 1
? SELECT * FROM (SELECT id, rank() OVER (PARTITION BY id order by window_guard(id)) FROM window_rows) x WHERE id::text::int % 2 = 1
= id:integer, rank:bigint | 1, 1 | 3, 1
