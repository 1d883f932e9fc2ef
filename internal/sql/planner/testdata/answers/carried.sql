-- The order of a subquery reaches the window functions that have none of their own.
CREATE VIEW by_title AS SELECT * FROM tasks ORDER BY title; GRANT SELECT ON by_title TO authenticated;
? SELECT id, lag(id) OVER (), lead(id) OVER () FROM (SELECT * FROM tasks ORDER BY title DESC LIMIT 4) x
= id:bigint, lag:bigint, lead:bigint | 4, NULL, 3 | 3, 4, 1 | 1, 3, 6 | 6, 1, NULL
? SELECT id, sum(points) OVER (ROWS UNBOUNDED PRECEDING), sum(points) OVER () FROM (SELECT * FROM tasks ORDER BY title) x
= id:bigint, sum:bigint, sum:bigint | 2, 5, 21 | 5, 5, 21 | 6, 13, 21 | 1, 16, 21 | 3, 16, 21 | 4, 21, 21
? SELECT id, first_value(id) OVER (), last_value(id) OVER (), ntile(2) OVER (), array_agg(id) OVER (), rank() OVER () FROM (SELECT * FROM tasks ORDER BY title) x
= id:bigint, first_value:bigint, last_value:bigint, ntile:integer, array_agg:bigint[], rank:bigint | 2, 2, 4, 1, {2,5,6,1,3,4}, 1 | 5, 2, 4, 1, {2,5,6,1,3,4}, 1 | 6, 2, 4, 1, {2,5,6,1,3,4}, 1 | 1, 2, 4, 2, {2,5,6,1,3,4}, 1 | 3, 2, 4, 2, {2,5,6,1,3,4}, 1 | 4, 2, 4, 2, {2,5,6,1,3,4}, 1
? SELECT id, row_number() OVER (), count(*) OVER (), dense_rank() OVER () FROM (SELECT * FROM tasks ORDER BY title) x LIMIT 3
= id:bigint, row_number:bigint, count:bigint, dense_rank:bigint | 2, 1, 6, 1 | 5, 2, 6, 1 | 6, 3, 6, 1
? SELECT id, row_number() OVER (), rank() OVER () FROM (SELECT * FROM tasks ORDER BY title) x LIMIT 3
= id:bigint, row_number:bigint, rank:bigint | 2, 1, 1 | 5, 2, 1 | 6, 3, 1
? SELECT id, lag(id) OVER (PARTITION BY project_id), first_value(id) OVER (PARTITION BY project_id) FROM (SELECT * FROM tasks ORDER BY project_id, title) x
= id:bigint, lag:bigint, first_value:bigint | 2, NULL, 2 | 1, 2, 2 | 3, 1, 2 | 4, NULL, 4 | 5, NULL, 5 | 6, 5, 5
? SELECT id, n FROM (SELECT id, rank() OVER () AS n, row_number() OVER () AS m FROM by_title) x WHERE m <= 2 ORDER BY id
= id:bigint, n:bigint | 2, 1 | 5, 1
? SELECT id, lag(id) OVER () FROM by_title ORDER BY id
= id:bigint, lag:bigint | 1, 6 | 2, NULL | 3, 1 | 4, 3 | 5, 2 | 6, 5
? SELECT id, lag(id) OVER (), rank() OVER (ORDER BY title) FROM tasks
= id:bigint, lag:bigint, rank:bigint | 2, NULL, 1 | 5, 2, 2 | 6, 5, 3 | 1, 6, 4 | 3, 1, 5 | 4, 3, 6
? SELECT count(*), max(n) FROM (SELECT stage, row_number() OVER () AS n FROM by_title GROUP BY stage) x
= count:bigint, max:bigint | 3, 3
? SELECT row_number() OVER (), count(*) FROM by_title
= row_number:bigint, count:bigint | 1, 6

-- UNION ALL has its sides in turn, each in its order.
? (SELECT id FROM tasks WHERE project_id = 10 ORDER BY title) UNION ALL (SELECT id FROM tasks WHERE project_id > 10 ORDER BY title DESC) LIMIT 4
= id:bigint | 2 | 1 | 3 | 4
? (SELECT id FROM tasks ORDER BY title DESC) UNION ALL (SELECT id FROM projects ORDER BY name DESC) LIMIT 4 OFFSET 4
= id:bigint | 5 | 2 | 20 | 30
? SELECT * FROM (SELECT id FROM tasks ORDER BY title LIMIT 2) a UNION ALL SELECT * FROM (SELECT id FROM tasks ORDER BY title DESC LIMIT 2) b
= id:bigint | 2 | 5 | 4 | 3
? SELECT unnest(ARRAY[3, 1, 2]) UNION ALL (SELECT id FROM users ORDER BY id DESC) UNION ALL VALUES (9), (8) UNION ALL (SELECT id FROM orgs ORDER BY name DESC)
= unnest:integer | 3 | 1 | 2 | 4 | 3 | 2 | 1 | 9 | 8 | 2 | 3 | 1
? SELECT array_agg(id) FROM ((SELECT id FROM tasks ORDER BY title LIMIT 3) UNION ALL (SELECT id FROM users ORDER BY id DESC)) x
= array_agg:bigint[] | {2,5,6,4,3,2,1}
? SELECT id, lag(id) OVER () FROM ((SELECT id FROM tasks ORDER BY title LIMIT 3) UNION ALL SELECT 0) x
= id:bigint, lag:bigint | 2, NULL | 5, 2 | 6, 5 | 0, 6
? (SELECT id FROM tasks ORDER BY title LIMIT 3) UNION ALL (SELECT id FROM users ORDER BY id DESC) ORDER BY 1
= id:bigint | 1 | 2 | 2 | 3 | 4 | 5 | 6
? SELECT u.id, x.id FROM (SELECT * FROM users ORDER BY id) u LEFT JOIN LATERAL ((SELECT id FROM tasks WHERE owner_id = u.id ORDER BY title DESC) UNION ALL SELECT org_id FROM members WHERE user_id = u.id AND role = 'admin') x ON true
= id:integer, id:bigint | 1, 4 | 1, 1 | 1, 1 | 2, 6 | 2, 2 | 2, 2 | 3, 5 | 4, NULL
? (SELECT id FROM tasks ORDER BY title DESC LIMIT 3) UNION ALL (SELECT id FROM users ORDER BY id DESC) UNION ALL (SELECT id FROM tasks ORDER BY points NULLS FIRST, title DESC) UNION ALL (SELECT id FROM orgs ORDER BY name) LIMIT 15
= id:bigint | 4 | 3 | 1 | 4 | 3 | 2 | 1 | 3 | 5 | 1 | 4 | 2 | 6 | 1 | 3
? ((SELECT id FROM tasks ORDER BY title LIMIT 3) UNION ALL (SELECT id FROM users ORDER BY id DESC) ORDER BY 1 DESC) UNION ALL (SELECT id FROM orgs ORDER BY name) UNION ALL ((SELECT id FROM users ORDER BY id) UNION ALL SELECT 0)
= id:bigint | 6 | 5 | 4 | 3 | 2 | 2 | 1 | 1 | 3 | 2 | 1 | 2 | 3 | 4 | 0
? ((SELECT id FROM tasks ORDER BY title LIMIT 3) UNION ALL (SELECT id FROM users ORDER BY id DESC) LIMIT 5) UNION ALL (SELECT id FROM orgs ORDER BY name)
= id:bigint | 2 | 5 | 6 | 4 | 3 | 1 | 3 | 2
