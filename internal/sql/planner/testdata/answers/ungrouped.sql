-- A column must be grouped even where its value cannot matter.
? SELECT points > 1 OR true FROM tasks GROUP BY id > 1
= error 42803
? SELECT points > 1 OR true, count(*) FROM tasks
= error 42803
? SELECT count(*) FROM tasks GROUP BY stage HAVING points > 1 AND false
= error 42803
? SELECT count(*) FROM tasks GROUP BY stage ORDER BY CASE WHEN true THEN 1 ELSE points END
= error 42803
? SELECT coalesce(1, points) FROM tasks GROUP BY ROLLUP (id)
= error 42803
? SELECT points > 1 OR true FROM tasks GROUP BY 1
= ?column?:boolean | t
? SELECT points > 1 OR true AS k, NOT (points > 1 OR true) FROM tasks GROUP BY k
= k:boolean, ?column?:boolean | t, f
? SELECT points > 1 OR true FROM tasks GROUP BY points > 1 OR true
= ?column?:boolean | t
? SELECT pg_catalog.abs(points) > 1 OR true FROM tasks GROUP BY abs(points) > 1 OR true
= ?column?:boolean | t
? SELECT DISTINCT points > 1 OR true FROM tasks GROUP BY id
= ?column?:boolean | t
? SELECT DISTINCT points > 1 OR true FROM tasks GROUP BY ROLLUP (points)
= ?column?:boolean | t
? SELECT sum(points) > 1 OR true, bool_and(points > 1 OR true) FILTER (WHERE id > 1 OR true) FROM tasks WHERE cost > 1 OR true
= ?column?:boolean, bool_and:boolean | t, t
? SELECT DISTINCT id > 1 OR true FROM tasks t JOIN projects p USING (id) GROUP BY t.id
= ?column?:boolean
? SELECT DISTINCT t.id > 1 OR true FROM tasks t JOIN projects p USING (id) GROUP BY id
= ?column?:boolean
? SELECT *, n > 1 OR true FROM (SELECT id + 1 AS n FROM tasks WHERE id = 1) x GROUP BY 1
= n:bigint, ?column?:boolean | 2, t
? SELECT DISTINCT (SELECT t.points > 1 OR count(*) > 0 OR true FROM projects) FROM tasks t
= ?column?:boolean | t
? SELECT id = 7 OR true FROM tasks GROUP BY id > 1
= error 42803
? SELECT id = 7 OR true FROM tasks GROUP BY id > 1 OR true
= error 42803
? SELECT (SELECT t.points > 1 OR true) FROM tasks t GROUP BY id > 1
= error 42803
? SELECT EXISTS (SELECT t.points) FROM tasks t GROUP BY stage
= error 42803
? SELECT count(*) FROM tasks GROUP BY stage WINDOW w AS (PARTITION BY points)
= error 42803
? SELECT k, count(*) FROM (SELECT 1 AS k) x
= error 42803
? SELECT sum(points) > 1 OR true FROM tasks GROUP BY 1
= error 42803
? SELECT rank() OVER () > 1 OR true FROM tasks GROUP BY 1
= error 42P20
CREATE FUNCTION first_of(a int, b int) RETURNS int LANGUAGE sql STABLE AS 'SELECT a';
? SELECT first_of(owner_id, points) FROM tasks GROUP BY owner_id
= error 42803
? SELECT first_of(owner_id, points) FROM tasks t GROUP BY public.first_of(t.owner_id, points)
= first_of:integer | 1 | 2 | 3 | NULL

-- An expression is no key for having the value of one, and nor is a row for having only keys.
? SELECT points <= 1 FROM tasks GROUP BY NOT (points > 1)
= error 42803
? SELECT points FROM tasks GROUP BY points::bigint
= error 42803
? SELECT points FROM tasks t GROUP BY (SELECT t.points)
= error 42803
? SELECT n FROM notes n GROUP BY task_id, body
= error 42803

-- A key may be spelled in another way, or be a part that the text does not show.
? SELECT points BETWEEN 1 AND 4 OR true FROM tasks GROUP BY points >= 1, points <= 4
= ?column?:boolean | t | t | t | t
? SELECT points IS NOT DISTINCT FROM 5 FROM tasks GROUP BY NOT (points IS DISTINCT FROM 5)
= ?column?:boolean | f | t
? SELECT points + 1.5 FROM tasks GROUP BY points::numeric
= ?column?:numeric | 1.5 | 4.5 | 6.5 | 9.5 | NULL
? SELECT lower(email) FROM users GROUP BY email::text
= lower:text | NULL | ann@x | bob@x | dee@x
? SELECT (SELECT (t).points) FROM tasks t GROUP BY points
= points:integer | 0 | 3 | 5 | 8 | NULL
? SELECT p.name FROM orgs o LEFT JOIN projects p ON p.org_id = o.id AND p.id < 30 GROUP BY (p).name
= name:text | NULL | alpha | beta | gamma
? SELECT percentile_disc(0.5) WITHIN GROUP (order by points) FROM tasks GROUP BY stage
= percentile_disc:integer | 0 | 3 | 5
? SELECT j.title FROM (tasks CROSS JOIN (SELECT 1 AS one) o) j GROUP BY j.id
= title:text | build | draw | paint | plan | ship | test

-- The arguments of an aggregate need no key, also beside a function of its name.
CREATE FUNCTION sum(a text) RETURNS text LANGUAGE sql STABLE AS 'SELECT a';
? SELECT sum(points), sum(sum(points)::text) FROM tasks
= sum:bigint, sum:text | 21, 21
? SELECT sum(title) = '' OR true FROM tasks GROUP BY stage
= error 42803
? SELECT (SELECT id) FROM tasks t FULL JOIN projects p USING (id) GROUP BY id
= error 42803
? SELECT id FROM tasks t FULL JOIN projects p USING (id) GROUP BY id, t.id HAVING EXISTS (SELECT WHERE id > 1)
= error 42803
? SELECT (SELECT id) FROM tasks t FULL JOIN projects p USING (id) GROUP BY t.id, p.id
= id:bigint | 1 | 10 | 11 | 2 | 20 | 3 | 30 | 4 | 5 | 6
? SELECT (SELECT id) FROM tasks t FULL JOIN projects p USING (id) GROUP BY id, t.id, p.id
= id:bigint | 1 | 10 | 11 | 2 | 20 | 3 | 30 | 4 | 5 | 6
? SELECT id, (SELECT count(*) FROM orgs) FROM tasks t FULL JOIN projects p USING (id) WHERE EXISTS (SELECT WHERE id > 1) GROUP BY id
= id:bigint, count:bigint | 10, 3 | 11, 3 | 2, 3 | 20, 3 | 3, 3 | 30, 3 | 4, 3 | 5, 3 | 6, 3
? SELECT id, sum((SELECT id)) FROM tasks t FULL JOIN projects p USING (id) GROUP BY id
= id:bigint, sum:numeric | 1, 1 | 10, 10 | 11, 11 | 2, 2 | 20, 20 | 3, 3 | 30, 30 | 4, 4 | 5, 5 | 6, 6
? SELECT (SELECT id) FROM (SELECT id FROM tasks t FULL JOIN projects p USING (id)) x GROUP BY id
= id:bigint | 1 | 10 | 11 | 2 | 20 | 3 | 30 | 4 | 5 | 6
? SELECT (SELECT id) FROM (SELECT coalesce(owner_id, id) AS id FROM tasks) x GROUP BY id
= id:bigint | 1 | 2 | 3
? SELECT (SELECT id) FROM tasks t LEFT JOIN projects p USING (id) GROUP BY id
= id:bigint | 1 | 2 | 3 | 4 | 5 | 6
? SELECT (SELECT id) FROM tasks t FULL JOIN projects p USING (id) GROUP BY 1
= id:bigint | 1 | 10 | 11 | 2 | 20 | 3 | 30 | 4 | 5 | 6
? SELECT (SELECT id) FROM (SELECT coalesce(owner_id, id) AS id FROM tasks) x LEFT JOIN projects p USING (id) GROUP BY id
= id:bigint | 1 | 2 | 3
? SELECT (SELECT j.id) FROM (tasks FULL JOIN (SELECT id FROM projects) p USING (id)) j GROUP BY j.id
= error 42803
? SELECT j.id FROM (tasks FULL JOIN (SELECT id FROM projects) p USING (id)) j GROUP BY j.id
= id:bigint | 1 | 10 | 11 | 2 | 20 | 3 | 30 | 4 | 5 | 6
? SELECT (SELECT j.id) FROM (tasks FULL JOIN (SELECT id FROM projects) p USING (id)) j GROUP BY 1
= id:bigint | 1 | 10 | 11 | 2 | 20 | 3 | 30 | 4 | 5 | 6
? SELECT (SELECT j.title) FROM (tasks FULL JOIN (SELECT id FROM projects) p USING (id)) j WHERE id = 2 GROUP BY j.title
= title:text | build
? SELECT (SELECT id) FROM (SELECT * FROM tasks FULL JOIN (SELECT id FROM projects) p USING (id)) x GROUP BY id
= id:bigint | 1 | 10 | 11 | 2 | 20 | 3 | 30 | 4 | 5 | 6
? WITH x AS (SELECT j.* FROM (tasks FULL JOIN (SELECT id FROM projects) p USING (id)) j) SELECT (SELECT id) FROM x GROUP BY id
= id:bigint | 1 | 10 | 11 | 2 | 20 | 3 | 30 | 4 | 5 | 6
? SELECT (SELECT u.id) FROM tasks t FULL JOIN projects p USING (id) AS u GROUP BY t.id, p.id
= id:bigint | 1 | 10 | 11 | 2 | 20 | 3 | 30 | 4 | 5 | 6
? SELECT (SELECT u.id) FROM tasks t FULL JOIN projects p USING (id) AS u GROUP BY u.id
= error 42803
? SELECT (SELECT n) FROM (SELECT id + 1 AS n FROM tasks) t FULL JOIN (SELECT 2 AS n) p USING (n) GROUP BY t.n, p.n
= n:bigint | 2 | 3 | 4 | 5 | 6 | 7
