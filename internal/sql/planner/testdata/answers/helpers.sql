-- CASE statements, with and without a subject.
CREATE FUNCTION rights(org int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r text; BEGIN SELECT role INTO r FROM members WHERE org_id = org AND user_id = 2; CASE r WHEN 'admin', 'owner' THEN RETURN 'all'; WHEN 'member' THEN r := 'some'; ELSE r := 'none'; END CASE; RETURN r || '!'; END $$
? SELECT id, rights(id) FROM orgs
= id:integer, rights:text | 1, some! | 2, all | 3, none!
CREATE FUNCTION size(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN CASE WHEN n < 4 THEN RETURN 'small'; WHEN n < 8 THEN RETURN 'large'; END CASE; END $$
? SELECT id, size(points) FROM tasks WHERE id IN (1, 2)
= id:bigint, size:text | 1, small | 2, large
? SELECT size(8)
= error 20000
? SELECT size(NULL)
= error 20000
CREATE FUNCTION urgency(s stage, cost numeric) RETURNS int LANGUAGE plpgsql AS $$ BEGIN CASE s WHEN 'todo' THEN CASE cost WHEN 1.25 THEN RETURN 3; ELSE END CASE; WHEN 'doing' THEN RETURN 1; ELSE NULL; END CASE; CASE s > 'todo' WHEN true THEN RETURN 0; ELSE RETURN 2; END CASE; END $$
? SELECT id, urgency(stage, cost) FROM tasks
= id:bigint, urgency:integer | 1, 0 | 2, 1 | 3, 2 | 4, 3 | 5, 1 | 6, 0
CREATE FUNCTION things(kind text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN CASE kind WHEN 'orgs' THEN RETURN QUERY SELECT id FROM orgs; WHEN 'projects' THEN RETURN QUERY SELECT id FROM projects; END CASE; END $$
? SELECT * FROM things($1) <- projects
= things:integer | 10 | 11 | 20 | 30
? SELECT * FROM things($1) <- others
= error 20000

-- A nested block without declarations.
CREATE FUNCTION nested(n int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE alias int := CASE WHEN n = 1 THEN 10 ELSE 20 END; BEGIN BEGIN IF n > 2 THEN RETURN 0; END IF; alias := alias + n; END; RETURN alias; END $$
? SELECT id, nested(id) FROM orgs
= id:integer, nested:integer | 1, 11 | 2, 22 | 3, 0

-- INTO STRICT fails on no row or several, even if nothing reads the variable.
CREATE FUNCTION only_project(org int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE p int; BEGIN SELECT id INTO STRICT p FROM projects WHERE org_id = org; RETURN p; END $$
CREATE FUNCTION has_one(org int) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE p record; BEGIN SELECT * INTO STRICT p FROM projects WHERE org_id = org; RETURN true; END $$
? SELECT only_project(2), has_one(3)
= only_project:integer, has_one:boolean | 20, t
? SELECT only_project(1)
= error P0003
? SELECT only_project(4)
= error P0002
? SELECT has_one(1)
= error P0003
? SELECT has_one(4)
= error P0002
? SELECT id, CASE WHEN id > 1 THEN only_project(id) END FROM orgs
= id:integer, case:integer | 1, NULL | 2, 20 | 3, 30

-- Aggregates WITHIN GROUP.
? SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY points), percentile_cont(0.9) WITHIN GROUP (ORDER BY cost DESC), percentile_cont($1) WITHIN GROUP (ORDER BY id) FROM tasks <- 0.33
= percentile_cont:double precision, percentile_cont:double precision, percentile_cont:double precision | 5, 3.5499999999999994, 2.6500000000000004
? SELECT project_id, percentile_disc(0) WITHIN GROUP (ORDER BY title), percentile_disc(0.5) WITHIN GROUP (ORDER BY stage), percentile_disc(1) WITHIN GROUP (ORDER BY due), percentile_disc(0.6) WITHIN GROUP (ORDER BY cost) FROM tasks GROUP BY 1
= project_id:integer, percentile_disc:text, percentile_disc:text, percentile_disc:timestamp with time zone, percentile_disc:numeric | 10, build, doing, 2999-01-01 00:00:00+00, 20.00 | 11, test, todo, NULL, 1.25 | 20, draw, doing, 2999-06-01 00:00:00+00, 7.00
? SELECT mode() WITHIN GROUP (ORDER BY points), mode() WITHIN GROUP (ORDER BY stage DESC), mode() WITHIN GROUP (ORDER BY owner_id) FILTER (WHERE id > 1) FROM tasks
= mode:integer, mode:text, mode:integer | 5, done, 2
? SELECT mode() WITHIN GROUP (ORDER BY email), percentile_disc(0.5) WITHIN GROUP (ORDER BY name COLLATE "en-US-x-icu") FROM users
= mode:character varying, percentile_disc:text | DEE@x, bob
? SELECT mode() WITHIN GROUP (ORDER BY points), percentile_cont(0.5) WITHIN GROUP (ORDER BY points) FROM tasks WHERE id IN (3, 99)
= mode:integer, percentile_cont:double precision | NULL, NULL
? SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY id), percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY id) FROM tasks WHERE false
= percentile_disc:bigint, percentile_cont:double precision | NULL, NULL
? SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY id) FROM tasks WHERE id = 99
= error 22003
? SELECT project_id FROM tasks GROUP BY 1 HAVING percentile_cont(project_id / 100.0) WITHIN GROUP (ORDER BY points) > 3
= project_id:integer | 10 | 11
? SELECT percentile_cont(id / 10.0) WITHIN GROUP (ORDER BY points) FROM tasks
= error 42803
? SELECT id FROM tasks WHERE mode() WITHIN GROUP (ORDER BY points) = 5
= error 42803

-- An enum's labels.
? SELECT s, count(t.id) FROM unnest(enum_range(NULL::stage)) s LEFT JOIN tasks t ON t.stage = s AND t.project_id = 11 GROUP BY s ORDER BY s
= s:text, count:bigint | todo, 1 | doing, 0 | done, 0
? SELECT enum_range(stage)::text FROM tasks WHERE id = 1
= enum_range:text | {todo,doing,done}

-- A parameter that is cast to a domain is read as one, wherever it is used.
CREATE DOMAIN code AS varchar(2); CREATE DOMAIN price AS numeric(4, 1) CHECK (VALUE > 0)
? SELECT $1::code::text <- ab
= text:text | ab
? SELECT $1::code::text <- abc
= error 22001
? SELECT $1::price + 0, $1 + 0 <- 1.26
= ?column?:numeric, ?column?:numeric | 1.3, 1.3
? SELECT $1::price + 0, $1 + 0 <- 0.01
= error 23514
