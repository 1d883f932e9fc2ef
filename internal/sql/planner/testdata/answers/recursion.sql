-- Folders form a tree, and links a graph with cycles.
CREATE TABLE folders (id int PRIMARY KEY, parent_id int, name varchar(20) NOT NULL, size numeric)
CREATE TABLE links (source int, target int, PRIMARY KEY (source, target))
CREATE TABLE shares (folder_id int, user_id int, PRIMARY KEY (folder_id, user_id))
CREATE TABLE docs (id int PRIMARY KEY, folder_id int)
INSERT INTO folders VALUES (1, NULL, 'root', 1), (9, 1, 'a', 1.0), (3, 1, 'b', 2), (4, 9, 'c', NULL), (2, 4, 'd', 3), (6, NULL, 'other', 0), (7, 6, 'e', 5)
INSERT INTO links VALUES (1, 2), (2, 3), (3, 1), (3, 4), (1, 4), (5, 5)
INSERT INTO shares VALUES (9, 1), (2, 1), (7, 2), (1, 3)
INSERT INTO docs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 7), (6, NULL), (7, 9)
GRANT SELECT ON folders, links, shares, docs TO authenticated
? WITH RECURSIVE t(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM t WHERE n < 100) SELECT sum(n), count(*) FROM t
= sum:bigint, count:bigint | 5050, 100
? WITH RECURSIVE t AS (SELECT id, name::text AS path, 0 AS depth FROM folders WHERE parent_id IS NULL UNION ALL SELECT f.id, t.path || '/' || f.name, depth + 1 FROM folders f JOIN t ON f.parent_id = t.id) SELECT * FROM t ORDER BY path
= id:integer, path:text, depth:integer | 6, other, 0 | 7, other/e, 1 | 1, root, 0 | 9, root/a, 1 | 4, root/a/c, 2 | 2, root/a/c/d, 3 | 3, root/b, 1
? WITH RECURSIVE t AS (SELECT * FROM folders WHERE id = $1 UNION ALL SELECT f.* FROM t, folders f WHERE f.parent_id = t.id) SELECT * FROM t <- 9
= id:integer, parent_id:integer, name:character varying, size:numeric | 2, 4, d, 3 | 4, 9, c, NULL | 9, 1, a, 1.0
? WITH RECURSIVE t AS (SELECT id, ARRAY[id] AS path FROM folders WHERE id = 1 UNION ALL SELECT f.id, path || f.id FROM t JOIN folders f ON f.parent_id = t.id) SELECT * FROM t ORDER BY path LIMIT 4
= id:integer, path:integer[] | 1, {1} | 3, {1,3} | 9, {1,9} | 4, {1,9,4}
? WITH RECURSIVE t AS (SELECT id, parent_id FROM folders WHERE id = 2 UNION ALL SELECT f.id, f.parent_id FROM t LEFT JOIN folders f ON f.id = t.parent_id WHERE t.id IS NOT NULL) TABLE t
= id:integer, parent_id:integer | 1, NULL | 2, 4 | 4, 9 | 9, 1 | NULL, NULL
? WITH RECURSIVE t(id) AS (SELECT 2 UNION ALL SELECT (SELECT parent_id FROM folders WHERE folders.id = t.id) FROM t WHERE id IS NOT NULL) TABLE t
= id:integer | 1 | 2 | 4 | 9 | NULL
? WITH RECURSIVE t(id) AS (SELECT 1 UNION ALL SELECT c.id FROM (SELECT id FROM t WHERE id <> 4) p, LATERAL (SELECT id FROM folders WHERE parent_id = p.id ORDER BY id DESC LIMIT 1) c) select * from t
= id:integer | 1 | 9 | 4
? WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT unnest(ARRAY[n + 1, n + 1]) FROM t WHERE n < 4) SELECT n, count(*) FROM t GROUP BY n
= n:integer, count:bigint | 1, 1 | 2, 2 | 3, 4 | 4, 8
? WITH RECURSIVE t(id) AS (SELECT 9 UNION SELECT 6 UNION ALL SELECT f.id FROM folders f JOIN t ON f.parent_id = t.id) SELECT count(*) FROM t a JOIN t b ON a.id <= b.id
= count:bigint | 15
? WITH RECURSIVE t(id) AS (WITH roots AS (SELECT id FROM folders WHERE parent_id IS NULL) TABLE roots UNION SELECT f.id FROM folders f JOIN t ON f.parent_id = t.id AND t.id IN (TABLE roots)) TABLE t
= id:integer | 1 | 3 | 6 | 7 | 9
? WITH RECURSIVE t(id) AS (SELECT 1 UNION ALL (WITH x AS (SELECT 5 AS id) SELECT t.id + x.id FROM t, x WHERE t.id < 9)) TABLE t
= id:integer | 1 | 11 | 6
? WITH RECURSIVE t(id) AS (WITH t AS (SELECT 5) SELECT 1 UNION ALL TABLE t) TABLE t
= id:integer | 1 | 5
? SELECT id, (WITH RECURSIVE t AS (SELECT o.id, o.size UNION ALL SELECT f.id, f.size FROM folders f JOIN t ON f.parent_id = t.id) SELECT sum(size) FROM t) FROM folders o
= id:integer, sum:numeric | 1, 7.0 | 2, 3 | 3, 2 | 4, 3 | 6, 5 | 7, 5 | 9, 4.0
? WITH RECURSIVE a(n) AS (SELECT max(n) FROM b UNION ALL SELECT n - 1 FROM a WHERE n > 1), b(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM b WHERE n < 3) TABLE a
= n:integer | 1 | 2 | 3

-- Rows come round by round, so the nearest ancestor is first.
? WITH RECURSIVE up AS (SELECT * FROM folders WHERE id = 2 UNION ALL SELECT f.* FROM folders f JOIN up ON f.id = up.parent_id) SELECT string_agg(name, '<'), json_agg(id), ARRAY(SELECT id FROM up), (SELECT id FROM up WHERE id <> 2 LIMIT 1) FROM up
= string_agg:text, json_agg:json, array:integer[], id:integer | d<c<a<root, [2, 4, 9, 1], {2,4,9,1}, 4

-- Cycles.
? WITH RECURSIVE t(id) AS (SELECT 1 UNION SELECT target FROM links JOIN t ON source = id) TABLE t
= id:integer | 1 | 2 | 3 | 4
? WITH RECURSIVE t(id) AS (SELECT 5 UNION SELECT DISTINCT target FROM links JOIN t ON source = id) TABLE t
= id:integer | 5
? WITH RECURSIVE t AS (SELECT source, target FROM links UNION SELECT t.source, l.target FROM t JOIN links l ON l.source = t.target) SELECT source, count(*) FROM t GROUP BY 1
= source:integer, count:bigint | 1, 4 | 2, 4 | 3, 4 | 5, 1
? WITH RECURSIVE t(n) AS (SELECT 1.00 UNION SELECT NULL UNION SELECT round(n) FROM t) TABLE t
= n:numeric | 1.00 | NULL
? WITH RECURSIVE t(id, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT target, path || target FROM links JOIN t ON source = id WHERE target <> ALL (path)) TABLE t
= id:integer, path:integer[] | 1, {1} | 2, {1,2} | 3, {1,2,3} | 4, {1,2,3,4} | 4, {1,4}
? WITH RECURSIVE t(id) AS (SELECT 1 UNION ALL SELECT target FROM links JOIN t ON source = id) CYCLE id SET looped USING path SELECT id, looped, path::text FROM t
= id:integer, looped:boolean, path:text | 1, f, {(1)} | 1, t, {(1),(2),(3),(1)} | 2, f, {(1),(2)} | 3, f, {(1),(2),(3)} | 4, f, {(1),(2),(3),(4)} | 4, f, {(1),(4)}
? WITH RECURSIVE t AS (SELECT * FROM links WHERE source > 2 UNION ALL SELECT l.* FROM links l JOIN t ON l.source = t.target) CYCLE source, target SET looped TO 7 DEFAULT 0 USING path SELECT source, target, looped, cardinality(path) FROM t
= source:integer, target:integer, looped:integer, cardinality:integer | 1, 2, 0, 2 | 1, 4, 0, 2 | 2, 3, 0, 3 | 3, 1, 0, 1 | 3, 1, 7, 4 | 3, 4, 0, 1 | 3, 4, 0, 4 | 5, 5, 0, 1 | 5, 5, 7, 2
? WITH RECURSIVE t AS (SELECT id, name FROM folders WHERE parent_id IS NULL UNION ALL SELECT f.id, f.name FROM folders f JOIN t ON f.parent_id = t.id) SEARCH DEPTH FIRST BY id SET place SELECT id, place::text AS shown FROM t ORDER BY place
= id:integer, shown:text | 1, {(1)} | 3, {(1),(3)} | 9, {(1),(9)} | 4, {(1),(9),(4)} | 2, {(1),(9),(4),(2)} | 6, {(6)} | 7, {(6),(7)}
? WITH RECURSIVE t AS (SELECT id, name FROM folders WHERE parent_id IS NULL UNION ALL SELECT f.id, f.name FROM folders f JOIN t ON f.parent_id = t.id) SEARCH BREADTH FIRST BY name, id SET place CYCLE id SET looped USING path SELECT id, place::text AS shown, looped FROM t ORDER BY place
= id:integer, shown:text, looped:boolean | 6, (0,other,6), f | 1, (0,root,1), f | 9, (1,a,9), f | 3, (1,b,3), f | 7, (1,e,7), f | 4, (2,c,4), f | 2, (3,d,2), f

-- What PostgreSQL rejects.
? WITH RECURSIVE t(n) AS (SELECT n FROM t) TABLE t
= error 42P19
? WITH RECURSIVE t(n) AS (SELECT 1 INTERSECT SELECT n FROM t) TABLE t
= error 42P19
? WITH RECURSIVE t(n) AS (SELECT n FROM t UNION ALL SELECT 1) TABLE t
= error 42P19
? WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT a.n FROM t a, t b) TABLE t
= error 42P19
? WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT id FROM folders WHERE parent_id IN (TABLE t)) TABLE t
= error 42P19
? WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT id FROM folders LEFT JOIN t ON n = parent_id) TABLE t
= error 42P19
? WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT max(n) FROM t) TABLE t
= error 42P19
? WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT n + 1::bigint FROM t WHERE n < 3) TABLE t
= error 42804
? WITH RECURSIVE t AS (SELECT id, name FROM folders UNION SELECT id, name || '' FROM t) TABLE t
= error 42804
? WITH RECURSIVE t(n) AS (SELECT NULL UNION SELECT 1 FROM t) TABLE t
= error 42804
? WITH RECURSIVE t(n) AS (SELECT 'a' UNION SELECT n COLLATE "C" FROM t) TABLE t
= error 42P21
? WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT n, n FROM t) TABLE t
= error 42601
? WITH RECURSIVE t(n, m) AS (SELECT 1 UNION SELECT n FROM t) TABLE t
= error 42P10
? WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT 2) CYCLE n SET c USING p SELECT n FROM t
= error 42601
? WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT n FROM t) CYCLE m SET c USING p SELECT n FROM t
= error 42601
? WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT n FROM t) CYCLE n SET c USING c SELECT n FROM t
= error 42601
? WITH t(n) AS (SELECT 1 UNION SELECT n FROM t) TABLE t
= error 42P01
? WITH RECURSIVE t(n) AS (SELECT 2 UNION ALL SELECT 2 / (n - 1) - 1 FROM t) TABLE t
= error 22012

-- Views, functions and policies.
CREATE VIEW subtrees AS WITH RECURSIVE t AS (SELECT id AS root, id FROM folders UNION ALL SELECT t.root, f.id FROM folders f JOIN t ON f.parent_id = t.id) TABLE t
GRANT SELECT ON subtrees TO authenticated
? SELECT id FROM subtrees WHERE root = 9
= id:integer | 2 | 4 | 9
? SELECT d.id, count(*) FROM docs d JOIN subtrees s ON s.id = d.folder_id GROUP BY d.id
= id:integer, count:bigint | 1, 1 | 2, 4 | 3, 2 | 4, 3 | 5, 2 | 7, 2
CREATE FUNCTION shared_below() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER AS $$ WITH RECURSIVE t(id) AS (SELECT folder_id FROM shares WHERE user_id = me() UNION SELECT f.id FROM folders f JOIN t ON f.parent_id = t.id) SELECT id FROM t $$
CREATE FUNCTION shared_above(folder int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER AS $$ WITH RECURSIVE up AS (SELECT id, parent_id FROM folders WHERE id = folder UNION ALL SELECT f.id, f.parent_id FROM folders f JOIN up ON f.id = up.parent_id) SELECT EXISTS (SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE s.user_id = me()) $$
CREATE FUNCTION shared_nearby(folder int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN RETURN EXISTS (WITH RECURSIVE up(id, steps) AS (SELECT folder, 0 UNION ALL SELECT f.parent_id, steps + 1 FROM folders f JOIN up USING (id) WHERE steps < 1) SELECT FROM shares WHERE user_id = me() AND folder_id IN (SELECT id FROM up)); END $$
ALTER TABLE docs ENABLE ROW LEVEL SECURITY
ALTER TABLE folders ENABLE ROW LEVEL SECURITY
CREATE POLICY shared ON docs USING (folder_id IN (SELECT shared_below()))
CREATE POLICY shared ON folders USING (shared_above(id))
? SELECT id FROM docs
= id:integer | 2 | 4 | 7
? SELECT id FROM folders
= id:integer | 2 | 4 | 9
? SELECT id, shared_nearby(folder_id) FROM docs
= id:integer, shared_nearby:boolean | 2, t | 4, t | 7, t
? WITH RECURSIVE up AS (SELECT * FROM folders WHERE id = 2 UNION ALL SELECT f.* FROM folders f JOIN up ON f.id = up.parent_id) SELECT id FROM up
= id:integer | 2 | 4 | 9
as authenticated {"sub": "3"}
? SELECT d.id, f.name FROM docs d JOIN folders f ON f.id = d.folder_id ORDER BY d.id DESC LIMIT 3
= id:integer, name:character varying | 7, a | 4, c | 3, b
ALTER POLICY shared ON docs USING (shared_nearby(folder_id))
? SELECT id FROM docs
= id:integer | 1 | 3 | 7
ALTER POLICY shared ON docs USING (NOT shared_above(folder_id))
? SELECT id FROM docs
= id:integer | 5 | 6
ALTER POLICY shared ON folders USING (id IN (WITH RECURSIVE t(id) AS (SELECT 1 UNION SELECT f.id FROM folders f JOIN t ON f.parent_id = t.id) TABLE t))
? SELECT id FROM folders
= error 42P17

-- Walks up that are turned around, with and without a bound on their steps.
ALTER TABLE folders DISABLE ROW LEVEL SECURITY
as authenticated {"sub": "3"}
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE up AS (SELECT id, parent_id, 0 AS n FROM folders WHERE id = docs.folder_id UNION ALL SELECT f.id, f.parent_id, n + 1 FROM folders f JOIN up ON f.id = up.parent_id WHERE n < 0) SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE user_id = me()))
? SELECT id FROM docs
= id:integer | 1
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE up AS (SELECT id, parent_id, 0 AS n FROM folders WHERE id = docs.folder_id UNION ALL SELECT f.id, f.parent_id, n + 1 FROM folders f JOIN up ON f.id = up.parent_id WHERE n < 2) SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE user_id = me()))
? SELECT id FROM docs
= id:integer | 1 | 3 | 4 | 7
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE up AS (SELECT id, parent_id, 0 AS n FROM folders WHERE id = docs.folder_id UNION ALL SELECT f.id, f.parent_id, n + 1 FROM folders f JOIN up ON f.id = up.parent_id WHERE n <= 2) SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE user_id = me()))
? SELECT id FROM docs
= id:integer | 1 | 2 | 3 | 4 | 7
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE up AS (SELECT id, parent_id, 0 AS n FROM folders WHERE id = docs.folder_id UNION ALL SELECT f.id, f.parent_id, n + 1 FROM folders f JOIN up ON f.id = up.parent_id WHERE n + 1 < 2) SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE user_id = me()))
? SELECT id FROM docs
= id:integer | 1 | 3 | 7
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE up AS (SELECT id, parent_id, 0 AS n FROM folders WHERE id = docs.folder_id UNION ALL SELECT f.id, f.parent_id, n + 1 FROM folders f JOIN up ON f.id = up.parent_id WHERE n <> 1) SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE user_id = me()))
? SELECT id FROM docs
= id:integer | 1 | 3 | 7
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE up AS (SELECT id, parent_id, 0 AS n FROM folders WHERE id = docs.folder_id UNION ALL SELECT f.id, f.parent_id, n + 1 FROM folders f JOIN up ON f.id = up.parent_id WHERE f.size > 0) SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE user_id = me()))
? SELECT id FROM docs
= id:integer | 1 | 3 | 4 | 7
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE up AS (SELECT id, parent_id, 0 AS n FROM folders WHERE id = docs.folder_id UNION ALL SELECT f.id, f.parent_id, n + 1 FROM folders f JOIN up ON f.id = up.parent_id WHERE up.id <> 4) SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE user_id = me()))
? SELECT id FROM docs
= id:integer | 1 | 3 | 7
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE up AS (SELECT id, parent_id, 0 AS n FROM folders WHERE id = docs.folder_id UNION ALL SELECT f.id, f.parent_id, n + 1 FROM folders f JOIN up ON f.id = up.parent_id) SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE user_id = me() AND n = 1))
? SELECT id FROM docs
= id:integer | 3 | 7
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE up AS (SELECT id, parent_id, 0 AS n FROM folders WHERE id = docs.folder_id UNION ALL SELECT f.id, f.parent_id, n + 1 FROM folders f JOIN up ON f.id = up.parent_id) SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE user_id = me() AND docs.id > 2))
? SELECT id FROM docs
= id:integer | 3 | 4 | 7
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE t(id) AS (SELECT docs.id UNION SELECT target FROM links JOIN t ON source = id) SELECT FROM t WHERE id = 4))
? SELECT id FROM docs
= id:integer | 1 | 2 | 3 | 4
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE t(id) AS (SELECT docs.id UNION SELECT target FROM links JOIN t ON source = id) SELECT FROM t WHERE id = docs.folder_id + 1))
? SELECT id FROM docs
= id:integer | 1 | 2 | 3
ALTER POLICY shared ON docs USING (EXISTS (WITH RECURSIVE t(id) AS (SELECT docs.id UNION SELECT target FROM links JOIN t ON source = id) SELECT FROM t LEFT JOIN folders USING (id) WHERE size IS NULL))
? SELECT id FROM docs
= id:integer | 1 | 2 | 3 | 4 | 5
? WITH RECURSIVE t AS (SELECT id, name COLLATE "en-x-icu" FROM users WHERE id IN (3, 4) UNION ALL SELECT u.id, u.name FROM users u JOIN t ON u.id + 2 = t.id) SEARCH DEPTH FIRST BY name SET place SELECT id FROM t ORDER BY place
= id:integer | 3 | 1 | 4 | 2
