-- A sort key is computed even if its order decides nothing, for the rows that all conditions keep.
? SELECT id FROM (SELECT id FROM tasks order by 1 / (id - 3)) x ORDER BY id
= error 22012
? SELECT count(*) FROM (SELECT id FROM tasks order by 1 / (id - 3)) x
= error 22012
? WITH x AS (SELECT id FROM tasks order by 1 / (id - 3)) SELECT DISTINCT id FROM x
= error 22012
? (SELECT id FROM tasks order by 1 / (id - 3)) UNION SELECT 1
= error 22012
? SELECT id FROM orgs WHERE id IN (SELECT id FROM tasks order by 1 / (id - 3))
= error 22012
? SELECT (SELECT id FROM tasks WHERE id = 3 order by 1 / (id - 3))
= error 22012
? SELECT count(*) FROM (SELECT id FROM tasks order by 1 / (id - 3)) x WHERE id + 1 <> 4
= count:bigint | 5
? SELECT count(*) FROM (SELECT id FROM tasks WHERE owner_id IN (SELECT id FROM users) order by 1 / (id - 3)) x
= count:bigint | 5
? SELECT name, count(id) FROM (SELECT t.id, u.name FROM tasks t JOIN users u ON u.id = t.owner_id order by 1 / (t.id - 3)) x GROUP BY name
= name:text, count:bigint | ann, 2 | bob, 2 | cy, 1
? SELECT EXISTS (SELECT id FROM tasks order by 1 / (id - 3))
= exists:boolean | t
-- So is a guard in the key of a partition, or in the order of a subquery.
CREATE FUNCTION not_three(n bigint) RETURNS bigint LANGUAGE plpgsql STABLE AS $$ BEGIN IF n = 3 THEN RAISE 'three'; END IF; RETURN n; END $$
? SELECT id FROM (SELECT id, max(points) OVER (PARTITION BY not_three(id)) FROM tasks) x
= error P0001
? SELECT id FROM (SELECT id, max(points) OVER (PARTITION BY id, not_three(id)) FROM tasks) x WHERE id + 1 = 2
= id:bigint | 1
? SELECT id FROM orgs WHERE id IN (SELECT id FROM tasks order by not_three(id))
= error P0001
-- A subquery that is planned by itself keeps its unread columns under a false filter.
CREATE TABLE vault (n int)
? SELECT id FROM (SELECT id, (SELECT n FROM vault) FROM orgs order by id) x
= id:integer | 1 | 2 | 3
? SELECT id FROM (SELECT id, (SELECT n FROM vault) FROM orgs order by id) x WHERE 1 = 2
= error 42501
? SELECT id FROM (SELECT id, (SELECT n FROM vault) FROM orgs GROUP BY id) x WHERE id = NULL
= error 42501
? SELECT x.id FROM (SELECT id, (SELECT n FROM vault) FROM orgs OFFSET 0) x JOIN users ON false
= id:integer
? SELECT id FROM (SELECT id, (SELECT n FROM vault) FROM orgs OFFSET 0) x WHERE 1 = 1
= id:integer | 1 | 2 | 3
? SELECT id FROM (SELECT id, (SELECT n FROM vault) FROM orgs) x WHERE false
= id:integer
