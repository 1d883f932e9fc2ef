-- Joins.
? SELECT * FROM projects JOIN (SELECT id AS org_id, name AS org FROM orgs) o USING (org_id)
= org_id:integer, id:integer, name:text, open:boolean, org:text | 1, 10, alpha, t, one | 1, 11, beta, f, one | 2, 20, gamma, t, two | 3, 30, delta, t, three
? SELECT * FROM members NATURAL JOIN projects
= org_id:integer, user_id:integer, role:text, id:integer, name:text, open:boolean | 1, 1, admin, 10, alpha, t | 1, 1, admin, 11, beta, f | 1, 2, member, 10, alpha, t | 1, 2, member, 11, beta, f | 2, 2, admin, 20, gamma, t | 2, 3, member, 20, gamma, t
? SELECT t.id, u.name FROM tasks t RIGHT JOIN users u ON u.id = t.owner_id AND t.points > 3
= id:bigint, name:text | 2, bob | 4, ann | 6, bob | NULL, Dee | NULL, cy
? SELECT t.id, u.name, coalesce(t.title, 'none') FROM tasks t FULL JOIN users u ON u.id = t.owner_id
= id:bigint, name:text, coalesce:text | 1, ann, plan | 2, bob, build | 3, NULL, ship | 4, ann, test | 5, cy, draw | 6, bob, paint | NULL, Dee, none
? SELECT * FROM (SELECT id, 1 AS a FROM orgs) x FULL JOIN (SELECT id + 2 AS id, 2 AS b FROM users) y USING (id) WHERE id > 1
= id:integer, a:integer, b:integer | 2, 1, NULL | 3, 1, 2 | 4, NULL, 2 | 5, NULL, 2 | 6, NULL, 2
? SELECT j.* FROM (orgs o JOIN members m ON m.org_id = o.id) j WHERE j.role = 'admin'
= id:integer, name:text, org_id:integer, user_id:integer, role:text | 1, one, 1, 1, admin | 2, two, 2, 2, admin
? SELECT o.id, p.id, t.id FROM orgs o LEFT JOIN (projects p JOIN tasks t ON t.project_id = p.id AND t.points > 3) ON p.org_id = o.id
= id:integer, id:integer, id:bigint | 1, 10, 2 | 1, 11, 4 | 2, 20, 6 | 3, NULL, NULL
? SELECT o.id, p.id, t.id FROM orgs o LEFT JOIN projects p ON p.org_id = o.id LEFT JOIN tasks t ON t.project_id = p.id WHERE t.owner_id = 2
= id:integer, id:integer, id:bigint | 1, 10, 2 | 2, 20, 6
? SELECT u.id, b.name FROM users u LEFT JOIN users b ON b.id = u.boss_id WHERE b.id IS NULL OR b.name > 'b'
= id:integer, name:text | 1, NULL | 4, bob
? SELECT u.id, s.one, s.mine, s FROM users u LEFT JOIN LATERAL (SELECT 1 AS one, u.id AS mine FROM tasks WHERE owner_id = u.id order by id, 2 LIMIT 1) s ON true
= id:integer, one:integer, mine:integer, s:text | 1, 1, 1, (1,1) | 2, 1, 2, (1,2) | 3, 1, 3, (1,3) | 4, NULL, NULL, NULL
? SELECT a.id, b.id FROM users a JOIN users b ON lower(a.email) = lower(b.name) || '@x'
= id:integer, id:integer | 1, 1 | 2, 2 | 4, 4
? SELECT t.id, n FROM tasks t LEFT JOIN notes n ON n.task_id = t.id
= id:bigint, n:text | 1, (1,x) | 1, (1,x) | 2, (2,y) | 3, NULL | 4, NULL | 5, NULL | 6, NULL
? SELECT t.id, p.name FROM tasks t JOIN projects p ON p.id = t.project_id JOIN orgs o ON o.id = p.org_id WHERE o.name = 'one' AND o.id = $1 ORDER BY t.due DESC, t.id LIMIT 3 <- 1
= id:bigint, name:text | 4, beta | 3, alpha | 2, alpha
? SELECT u.id, tag, n FROM users u, unnest(u.tags) WITH ORDINALITY AS x(tag, n)
= id:integer, tag:text, n:bigint | 1, a, 1 | 1, b, 2 | 2, b, 1
? SELECT u.id, e.key, e.value FROM users u LEFT JOIN jsonb_each(u.prefs) e ON true
= id:integer, key:text, value:jsonb | 1, n, [1, 2] | 1, theme, "dark" | 2, theme, "light" | 3, NULL, NULL | 4, NULL, NULL
? SELECT g, g.g FROM generate_series(1, 3) g
= g:integer, g:integer | 1, 1 | 2, 2 | 3, 3
? SELECT * FROM unnest('{1,2}'::int[], '{a}'::text[]) x(a, b), lower('A') l
= a:integer, b:text, l:text | 1, a, a | 2, NULL, a
? SELECT id, unnest(tags) FROM users ORDER BY 1, 2 DESC LIMIT 2
= id:integer, unnest:text | 1, b | 1, a
? SELECT unnest(tags) AS tag, count(*) FROM users GROUP BY 1
= tag:text, count:bigint | a, 1 | b, 2
? SELECT * FROM (VALUES (1, 'a'), (2.5, NULL), ((SELECT max(id) FROM orgs), 'c')) v(n) ORDER BY 1
= n:numeric, column2:text | 1, a | 2.5, NULL | 3, c
? VALUES (2), (1) ORDER BY column1 LIMIT 1
= column1:integer | 1
? VALUES (2), (1) ORDER BY "*VALUES*".column1 DESC LIMIT 1
= column1:integer | 2
? SELECT FROM orgs
=  |  |  | 
? TABLE orgs
= id:integer, name:text | 1, one | 2, two | 3, three

-- Subqueries.
? SELECT id, id IN (SELECT boss_id FROM users), id NOT IN (SELECT boss_id FROM users), boss_id IN (SELECT id FROM orgs), boss_id > ALL (SELECT id FROM orgs WHERE false), id >= ANY (SELECT points FROM tasks WHERE points > 0) FROM users
= id:integer, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean | 1, t, f, NULL, t, f | 2, t, f, t, t, f | 3, NULL, NULL, t, t, t | 4, NULL, NULL, t, t, t
? SELECT id FROM users WHERE boss_id NOT IN (SELECT id FROM orgs WHERE id > 1)
= id:integer | 2 | 3
? SELECT id, (owner_id, project_id) IN (SELECT user_id, org_id * 10 FROM members), (id, points) = (SELECT 1, 3) FROM tasks
= id:bigint, ?column?:boolean, ?column?:boolean | 1, t, t | 2, t, f | 3, NULL, f | 4, f, f | 5, t, f | 6, t, f
? SELECT id FROM tasks WHERE id IN (SELECT id FROM tasks order by points DESC NULLS LAST, id LIMIT 2)
= id:bigint | 2 | 6
? SELECT id FROM users u WHERE NOT EXISTS (SELECT 1 FROM tasks t WHERE t.owner_id = u.id AND EXISTS (SELECT 1 FROM members m WHERE m.user_id = u.id AND m.org_id * 10 = t.project_id))
= id:integer | 4
? SELECT id, (SELECT count(*) FROM tasks WHERE owner_id = u.id) AS n FROM users u ORDER BY n DESC, id LIMIT 3
= id:integer, n:bigint | 1, 2 | 2, 2 | 3, 1
? WITH big AS (SELECT * FROM tasks WHERE points > 3), n(total) AS (SELECT count(*) FROM big) SELECT a.id, b.id, total FROM big a JOIN big b ON a.points = b.points AND a.id < b.id, n
= id:bigint, id:bigint, total:bigint | 2, 4, 3
? WITH users AS (SELECT id + 1 AS id FROM users) SELECT id FROM users WHERE id IN (WITH users AS (SELECT 2) SELECT * FROM users)
= id:integer | 2
? SELECT * FROM (SELECT id FROM tasks ORDER BY title) s LIMIT 3
= id:bigint | 2 | 5 | 6

-- Groups.
? SELECT p.id, p.name, count(t.id), sum(cost), avg(points), count(DISTINCT points), count(*) FILTER (WHERE stage = 'done'), string_agg(title, ',' ORDER BY title DESC) FROM projects p LEFT JOIN tasks t ON t.project_id = p.id GROUP BY p.id ORDER BY 1
= id:integer, name:text, count:bigint, sum:numeric, avg:numeric, count:bigint, count:bigint, string_agg:text | 10, alpha, 3, 30.50, 4.0000000000000000, 2, 1, ship,plan,build | 11, beta, 1, 1.25, 5.0000000000000000, 1, 0, test | 20, gamma, 2, 14.00, 4.0000000000000000, 2, 1, paint,draw | 30, delta, 0, NULL, NULL, 0, 0, NULL
? SELECT points % 2 AS odd, count(*) FROM tasks GROUP BY odd HAVING count(*) > 1 AND points % 2 IS NOT NULL
= odd:integer, count:bigint | 0, 2 | 1, 3
? SELECT count(*), max(id) FROM tasks WHERE false
= count:bigint, max:bigint | 0, NULL
? SELECT 1 FROM tasks HAVING count(*) > 100
= ?column?:integer
? SELECT owner_id, (SELECT name FROM users WHERE id = owner_id), array_agg(DISTINCT points) FROM tasks GROUP BY owner_id
= owner_id:integer, name:text, array_agg:integer[] | 1, ann, {3,5} | 2, bob, {5,8} | 3, cy, {0} | NULL, NULL, {NULL}
? SELECT u.name, s.n FROM users u LEFT JOIN (SELECT owner_id, count(*) AS n FROM tasks GROUP BY owner_id) s ON s.owner_id = u.id
= name:text, n:bigint | Dee, NULL | ann, 2 | bob, 2 | cy, 1
? SELECT u.name, s.owner_id FROM users u JOIN (SELECT owner_id, count(*) AS n FROM tasks GROUP BY owner_id) s ON s.n = u.id
= name:text, owner_id:integer | ann, 3 | ann, NULL | bob, 1 | bob, 2
? SELECT DISTINCT points, cost FROM tasks ORDER BY cost NULLS FIRST, points
= points:integer, cost:numeric | NULL, NULL | 5, 1.25 | 0, 7.00 | 8, 7.00 | 3, 10.50 | 5, 20.00
? SELECT DISTINCT ON (project_id) project_id, id FROM tasks ORDER BY project_id, points DESC NULLS LAST
= project_id:integer, id:bigint | 10, 2 | 11, 4 | 20, 6
? SELECT DISTINCT ON (project_id) id, cost FROM tasks
= id:bigint, cost:numeric | 1, 10.50 | 4, 1.25 | 5, 7.00
? SELECT array_agg(x) FROM unnest('{3,1,2}'::int[]) x
= array_agg:integer[] | {3,1,2}
? SELECT project_id, stage, sum(points), grouping(project_id, stage) FROM tasks GROUP BY ROLLUP (project_id, stage) ORDER BY 1, 2
= project_id:integer, stage:text, sum:bigint, grouping:integer | 10, todo, NULL, 0 | 10, doing, 5, 0 | 10, done, 3, 0 | 10, NULL, 8, 1 | 11, todo, 5, 0 | 11, NULL, 5, 1 | 20, doing, 0, 0 | 20, done, 8, 0 | 20, NULL, 8, 1 | NULL, NULL, 21, 3
? SELECT * FROM (SELECT owner_id, points % 2 AS odd, count(*), count(owner_id) AS n FROM tasks GROUP BY CUBE (owner_id, points % 2)) s WHERE owner_id IS NULL
= owner_id:integer, odd:integer, count:bigint, n:bigint | NULL, 0, 2, 2 | NULL, 1, 3, 3 | NULL, NULL, 1, 0 | NULL, NULL, 1, 0 | NULL, NULL, 1, 0 | NULL, NULL, 6, 5
? SELECT project_id, owner_id, stage, count(*) FROM tasks GROUP BY project_id, GROUPING SETS ((owner_id, stage), (), ROLLUP (stage)) HAVING project_id = 20 AND grouping(owner_id) = 1
= project_id:integer, owner_id:integer, stage:text, count:bigint | 20, NULL, NULL, 2 | 20, NULL, NULL, 2 | 20, NULL, doing, 1 | 20, NULL, done, 1
? SELECT count(*) FROM tasks WHERE false GROUP BY ()
= count:bigint | 0
? SELECT grouping(id) FROM tasks GROUP BY points
= error 42803
? SELECT title FROM tasks GROUP BY points
= error 42803
? SELECT id FROM tasks WHERE count(*) > 1
= error 42803
? SELECT sum(count(*)) FROM tasks
= error 42803
? SELECT count(*) FROM tasks GROUP BY 1
= error 42803
? SELECT DISTINCT points FROM tasks ORDER BY id
= error 42P10
? SELECT DISTINCT ON (points) id FROM tasks ORDER BY id
= error 42P10

-- Set operations.
? SELECT task_id FROM notes UNION SELECT 7 UNION ALL SELECT NULL ORDER BY 1
= task_id:bigint | 1 | 2 | 7 | 9 | NULL | NULL
? SELECT task_id FROM notes INTERSECT ALL SELECT owner_id FROM tasks
= task_id:bigint | 1 | 1 | 2 | NULL
? SELECT task_id FROM notes INTERSECT SELECT owner_id FROM tasks
= task_id:bigint | 1 | 2 | NULL
? SELECT owner_id FROM tasks EXCEPT ALL SELECT boss_id FROM users
= owner_id:integer | 2 | 3
? SELECT owner_id FROM tasks EXCEPT SELECT boss_id FROM users
= owner_id:integer | 3
? SELECT * FROM ((SELECT id, 'u' AS kind FROM users ORDER BY id LIMIT 2) UNION ALL SELECT id, 't' FROM tasks) x WHERE id = 2 ORDER BY kind
= id:bigint, kind:text | 2, t | 2, u
? SELECT * FROM (SELECT id, name FROM users UNION ALL SELECT id, name FROM orgs UNION ALL SELECT 2, 'x') s WHERE name <> 'bob' ORDER BY id DESC, name LIMIT 3 OFFSET 2
= id:integer, name:text | 3, three | 2, two | 2, x
? SELECT id, (SELECT max(points) FROM tasks WHERE owner_id = u.id), (SELECT min(due) FROM tasks WHERE project_id = u.id * 10) FROM users u
= id:integer, max:integer, min:timestamp with time zone | 1, 5, 2020-01-01 00:00:00+00 | 2, 8, 2020-01-02 00:00:00+00 | 3, 0, NULL | 4, NULL, NULL
? SELECT 1 UNION SELECT 1, 2
= error 42601

-- Window functions.
? SELECT id, row_number() OVER w, rank() OVER (PARTITION BY project_id ORDER BY cost), sum(points) OVER w, lag(title) OVER w, sum(points) OVER (w ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) FILTER (WHERE points > 3) OVER () FROM tasks WINDOW w AS (ORDER BY id) ORDER BY id
= id:bigint, row_number:bigint, rank:bigint, sum:bigint, lag:text, sum:bigint, count:bigint | 1, 1, 1, 3, NULL, 8, 3 | 2, 2, 2, 8, plan, 8, 3 | 3, 3, 3, 8, build, 10, 3 | 4, 4, 1, 13, ship, 5, 3 | 5, 5, 1, 13, test, 13, 3 | 6, 6, 1, 21, draw, 8, 3
? SELECT id FROM (SELECT id, project_id, row_number() OVER (PARTITION BY project_id order by id DESC) AS n FROM tasks) s WHERE n <= 2 AND project_id = 10 AND id < 3
= id:bigint | 2
? SELECT owner_id, rank() OVER (order by sum(points) DESC), sum(count(*)) OVER () FROM tasks GROUP BY owner_id
= owner_id:integer, rank:bigint, sum:numeric | 1, 3, 6 | 2, 2, 6 | 3, 4, 6 | NULL, 1, 6
? SELECT id FROM tasks WHERE row_number() OVER () = 1
= error 42P20

-- As Drizzle writes it.
? select "projects"."id", "projects_tasks"."data" as "tasks" from "projects" "projects" left join lateral (select coalesce(json_agg(json_build_array("projects_tasks"."id", "projects_tasks_owner"."data") order by "projects_tasks"."title" desc), '[]'::json) as "data" from (select *, row_number() over (order by "projects_tasks"."title" desc) from "tasks" "projects_tasks" where "projects_tasks"."project_id" = "projects"."id" order by "projects_tasks"."title" desc limit $1) "projects_tasks" left join lateral (select json_build_array("projects_tasks_owner"."name") as "data" from (select * from "users" "projects_tasks_owner" where "projects_tasks_owner"."id" = "projects_tasks"."owner_id" limit $2) "projects_tasks_owner") "projects_tasks_owner" on true) "projects_tasks" on true ORDER BY "projects"."id" limit $3 <- 2 1 4
= id:integer, tasks:json | 10, [[3, null], [1, ["ann"]]] | 11, [[4, ["ann"]]] | 20, [[6, ["bob"]], [5, ["cy"]]] | 30, []
-- As Kysely writes it.
? select "id", (select coalesce(json_agg(agg), '[]') from (select "id", "title", (select to_json(obj) from (select "name" from "users" where "users"."id" = "tasks"."owner_id") as obj) as "owner" from "tasks" where "project_id" = "projects"."id" order by "title") as agg) as "tasks" from "projects"
= id:integer, tasks:json | 10, [{"id":2,"title":"build","owner":{"name":"bob"}}, \n {"id":1,"title":"plan","owner":{"name":"ann"}}, \n {"id":3,"title":"ship","owner":null}] | 11, [{"id":4,"title":"test","owner":{"name":"ann"}}] | 20, [{"id":5,"title":"draw","owner":{"name":"cy"}}, \n {"id":6,"title":"paint","owner":{"name":"bob"}}] | 30, []
-- As Prisma writes it.
? SELECT "t1"."id", "Project_tasks"."__prisma_data__" AS "tasks" FROM "public"."projects" AS "t1" LEFT JOIN LATERAL (SELECT COALESCE(JSONB_AGG("__prisma_data__"), '[]') AS "__prisma_data__" FROM (SELECT "t4"."__prisma_data__" FROM (SELECT JSONB_BUILD_OBJECT('id', "t3"."id", 'stage', "t3"."stage") AS "__prisma_data__", "t3"."title" FROM (SELECT "t2".* FROM "public"."tasks" AS "t2" WHERE "t1"."id" = "t2"."project_id" /* root select */) AS "t3" /* inner select */) AS "t4" order by "t4"."title" ASC LIMIT $1 /* middle select */) AS "t5" /* outer select */) AS "Project_tasks" ON true WHERE 1=1 OFFSET $2 <- 2 0
= id:integer, tasks:jsonb | 10, [{"id": 2, "stage": "doing"}, {"id": 1, "stage": "done"}] | 11, [{"id": 4, "stage": "todo"}] | 20, [{"id": 5, "stage": "doing"}, {"id": 6, "stage": "done"}] | 30, []
? SELECT "public"."tasks"."id", "public"."tasks"."stage"::text FROM "public"."tasks" LEFT JOIN "public"."users" AS "j0" ON ("j0"."id") = ("public"."tasks"."owner_id") WHERE ("j0"."email" = $1 AND ("j0"."id" IS NOT NULL) AND "public"."tasks"."stage" IN (CAST($2::text AS "public"."stage"), CAST($3::text AS "public"."stage")) AND ("public"."tasks"."project_id") IN (SELECT "t0"."id" FROM "public"."projects" AS "t0" WHERE "t0"."id" IS NOT NULL)) ORDER BY "public"."tasks"."id" ASC LIMIT $4 OFFSET $5 <- ann@x todo done 5 0
= id:bigint, stage:text | 1, done | 4, todo
? SELECT COUNT(*) AS "_count._all" FROM (SELECT "public"."tasks"."id" FROM "public"."tasks" WHERE 1=1 OFFSET $1) AS "sub" <- 0
= _count._all:bigint | 6
? SELECT "id" FROM "tasks" WHERE "id" >= (SELECT "id" FROM "tasks" WHERE ("id") = ($1)) ORDER BY "id" LIMIT $2 OFFSET $3 <- 3 2 1
= id:bigint | 4 | 5
-- As PostgREST writes it.
? WITH pgrst_source AS (SELECT "tasks"."id", row_to_json("tasks_users_1".*) AS "users" FROM "tasks" LEFT JOIN LATERAL (SELECT "users_1"."name" FROM "users" AS "users_1" WHERE "users_1"."id" = "tasks"."owner_id") AS "tasks_users_1" ON TRUE order by "tasks"."id" DESC LIMIT 4) SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total, coalesce(json_agg(_postgrest_t), '[]') AS body FROM (SELECT * FROM pgrst_source) _postgrest_t
= total_result_set:bigint, page_total:bigint, body:json | NULL, 4, [{"id":6,"users":{"name":"bob"}}, \n {"id":5,"users":{"name":"cy"}}, \n {"id":4,"users":{"name":"ann"}}, \n {"id":3,"users":null}]
