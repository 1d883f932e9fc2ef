-- Orders and probes on computed values, prefixes and NULLs, and limits over window functions.
CREATE TABLE words (id int PRIMARY KEY, word text COLLATE "en-US-x-icu", code varchar(20), stage stage, a int, b int, doc jsonb, at timestamptz, hidden boolean NOT NULL DEFAULT false)
INSERT INTO words VALUES (1, 'b', 'a%b', 'done', 1, 2, '{"k": "x", "n": "1"}', '2020-01-01 10:00'), (2, 'É', 'a_b', 'todo', 5, 1, '{"k": "y", "n": "2"}', '2020-01-02'), (3, 'a', 'Ab', NULL, NULL, 3, '{}', NULL), (4, NULL, NULL, 'doing', 5, 5, NULL, '2020-01-01 23:00'), (5, 'Z', 'a\b', 'todo', 2, 0, '{"k": "x", "n": "2"}', '2020-01-03'), (6, 'e', '', 'done', 5, 1, '{"k": null}', NULL), (7, 'B', 'éa', 'doing', 0, 7, '[1]', '2020-01-02')
INSERT INTO words VALUES (8, 'A', 'ab', 'todo', -2147483648, 1, '{"n": "secret"}', NULL, true)
GRANT SELECT ON words TO authenticated
ALTER TABLE words ENABLE ROW LEVEL SECURITY
CREATE POLICY shown ON words USING (NOT hidden OR auth.jwt() ->> 'sub' = '2')
? SELECT id FROM words ORDER BY word LIMIT 3
= id:integer | 3 | 1 | 7
? SELECT id FROM words ORDER BY word DESC LIMIT 3
= id:integer | 4 | 5 | 2
? SELECT id FROM words ORDER BY word DESC NULLS LAST LIMIT 2 OFFSET 1
= id:integer | 2 | 6
? SELECT id FROM words WHERE (word, id) > ($1, 1) ORDER BY word, id LIMIT 3 <- b
= id:integer | 7 | 6 | 2
? SELECT id FROM words WHERE word BETWEEN 'B' AND 'É'
= id:integer | 2 | 6 | 7
? SELECT id FROM words ORDER BY stage, word DESC LIMIT 4
= id:integer | 5 | 2 | 4 | 7
? SELECT id FROM words WHERE stage > 'todo' ORDER BY stage DESC, id LIMIT 3
= id:integer | 1 | 6 | 4
? SELECT id FROM words ORDER BY a, lower(word), id LIMIT 5
= id:integer | 7 | 1 | 5 | 6 | 2
? SELECT id FROM words ORDER BY a - b DESC NULLS LAST, id LIMIT 3
= id:integer | 2 | 6 | 5
? SELECT id FROM words ORDER BY coalesce(a, b, 0), id LIMIT 4
= id:integer | 7 | 1 | 5 | 3
? SELECT id FROM words ORDER BY CASE stage WHEN 'doing' THEN 0 WHEN 'todo' THEN 1 ELSE 2 END, id LIMIT 3
= id:integer | 4 | 7 | 2
? SELECT id FROM words ORDER BY at IS NULL, at DESC, id LIMIT 6
= id:integer | 5 | 2 | 7 | 4 | 1 | 3
? SELECT w.id FROM users u JOIN words w ON w.b = u.id ORDER BY w.word LIMIT 3
= id:integer | 3 | 1 | 6
? SELECT u.id, w.id FROM users u LEFT JOIN words w ON lower(w.word) = left(u.name, 1)
= id:integer, id:integer | 1, 3 | 2, 1 | 2, 7 | 3, NULL | 4, NULL
? SELECT id FROM words WHERE lower(word) = $1 <- b
= id:integer | 1 | 7
? SELECT id FROM words WHERE upper(code) IN ('AB', 'A_B') OR lower(word) = ANY ('{z,é}')
= id:integer | 2 | 3 | 5
? SELECT id FROM words WHERE doc ->> 'k' = 'x' AND doc ->> 'n' = '2'
= id:integer | 5
? SELECT id FROM words WHERE doc ->> 'k' IS NULL
= id:integer | 3 | 4 | 6 | 7
? SELECT id FROM words WHERE (doc ->> 'n')::int = 2
= id:integer | 2 | 5
? SELECT id FROM words WHERE at::date = '2020-01-01'
= id:integer | 1 | 4
? SELECT id FROM words WHERE coalesce(a, 9) > 5
= id:integer | 3
? SELECT id FROM words WHERE a IS NULL OR a = 1
= id:integer | 1 | 3
? SELECT id FROM words WHERE a IS NULL AND a = 1
= id:integer
? SELECT id FROM words WHERE a IS NULL AND a < 9
= id:integer
? SELECT id FROM words WHERE at IS NULL ORDER BY at, id DESC LIMIT 1
= id:integer | 6
? SELECT u.id, b.id FROM users u LEFT JOIN users b ON b.id = u.boss_id WHERE b.id IS NULL OR coalesce(b.name, 'none') = 'none'
= id:integer, id:integer | 1, NULL
? SELECT (SELECT id FROM users WHERE email IS NULL)
= id:integer | 3
? SELECT id FROM words WHERE code LIKE 'a%'
= id:integer | 1 | 2 | 5
? SELECT id FROM words WHERE code LIKE 'a\%b'
= id:integer | 1
? SELECT id FROM words WHERE code LIKE 'a\\%'
= id:integer | 5
? SELECT id FROM words WHERE code LIKE 'a_b'
= id:integer | 1 | 2 | 5
? SELECT id FROM words WHERE code LIKE 'a#_%' ESCAPE '#'
= id:integer | 2
? SELECT id FROM words WHERE code LIKE '%b' OR code LIKE ''
= id:integer | 1 | 2 | 3 | 5 | 6
? SELECT id FROM words WHERE code LIKE NULL
= id:integer
? SELECT id FROM words WHERE code NOT LIKE 'a%'
= id:integer | 3 | 6 | 7
? SELECT id FROM words WHERE code ILIKE $1 || '%' <- A
= id:integer | 1 | 2 | 3 | 5
? SELECT id FROM words WHERE code ILIKE 'É%' AND word LIKE 'B%'
= id:integer | 7
? SELECT id FROM words WHERE starts_with(code, 'a%') OR lower(word) ^@ 'z'
= id:integer | 1 | 5
? SELECT id FROM words WHERE code LIKE 'a%' AND code = 'a_b' ORDER BY code DESC LIMIT 1
= id:integer | 2
? SELECT min(a), max(a), max(at) FROM words WHERE b < 6
= min:integer, max:integer, max:timestamp with time zone | 1, 5, 2020-01-03 00:00:00+00
? SELECT u.id, (SELECT min(a) + max(b) FROM words WHERE b = u.id) FROM users u
= id:integer, ?column?:integer | 1, 6 | 2, 3 | 3, NULL | 4, NULL
? SELECT id, rank() OVER (ORDER BY a DESC NULLS LAST), dense_rank() OVER (ORDER BY a DESC NULLS LAST) FROM words ORDER BY a DESC NULLS LAST, id LIMIT 3 OFFSET 2
= id:integer, rank:bigint, dense_rank:bigint | 6, 1, 1 | 5, 4, 2 | 1, 5, 3
? SELECT id, rank() OVER (ORDER BY b) AS r FROM words ORDER BY r, id DESC LIMIT 2
= id:integer, r:bigint | 5, 1 | 6, 2
? SELECT id, row_number() OVER (ORDER BY word) AS r FROM words ORDER BY r LIMIT 2 OFFSET 2
= id:integer, r:bigint | 7, 3 | 6, 4
? SELECT id, rank() OVER (ORDER BY b) AS r FROM words ORDER BY r DESC, id LIMIT 2
= id:integer, r:bigint | 7, 7 | 4, 6
? SELECT id, rank() OVER (ORDER BY b), count(*) OVER () FROM words ORDER BY b, id LIMIT 2
= id:integer, rank:bigint, count:bigint | 5, 1, 7 | 2, 2, 7
? SELECT id, count(*) OVER (), sum(a) OVER () FROM words WHERE b > 0 ORDER BY word LIMIT 2
= id:integer, count:bigint, sum:bigint | 3, 6, 16 | 1, 6, 16
? SELECT id, a - avg(a) OVER () AS d FROM words ORDER BY d, id LIMIT 2
= id:integer, d:numeric | 7, -3.0000000000000000 | 1, -2.0000000000000000
? SELECT w.id, count(*) OVER () FROM words w JOIN users u ON u.id = w.b WHERE u.id < 3 ORDER BY w.id DESC LIMIT 2
= id:integer, count:bigint | 6, 3 | 2, 3
? SELECT id, count(*) OVER () FROM words WHERE b > 99 ORDER BY id LIMIT 2
= id:integer, count:bigint
? SELECT u.id, t.n FROM users u, LATERAL (SELECT count(*) OVER () AS n FROM words WHERE b <= u.id ORDER BY id LIMIT 1) t
= id:integer, n:bigint | 1, 3 | 2, 4 | 3, 5 | 4, 5
? SELECT id, a IN (3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39), a NOT IN (3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, NULL) FROM words
= id:integer, ?column?:boolean, ?column?:boolean | 1, f, NULL | 2, t, f | 3, NULL, NULL | 4, t, f | 5, f, NULL | 6, t, f | 7, f, NULL
? SELECT id, a = ANY ($1), a <> ALL ($1), a = ANY ('{}'), a <> ALL ('{}'), a = ANY (NULL::int[]), a = ANY ('{{1,2},{7,NULL}}') FROM words <- {5,0,5}
= id:integer, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean | 1, f, t, f, t, NULL, t | 2, t, f, f, t, NULL, NULL | 3, NULL, NULL, f, t, NULL, NULL | 4, t, f, f, t, NULL, NULL | 5, f, t, f, t, NULL, t | 6, t, f, f, t, NULL, NULL | 7, t, f, f, t, NULL, NULL
? SELECT id, cost = ANY ('{7,10.500}'), title = ANY ('{plan,pla,""}'), points::float8 = ANY ('{-0,5}') FROM tasks
= id:bigint, ?column?:boolean, ?column?:boolean, ?column?:boolean | 1, t, t, f | 2, f, f, t | 3, NULL, f, NULL | 4, f, f, t | 5, t, f, t | 6, t, f, f
? SELECT id FROM words WHERE a IS NOT DISTINCT FROM $1 <- 5
= id:integer | 2 | 4 | 6
? SELECT id FROM words WHERE a IS NOT DISTINCT FROM nullif($1, 5) <- 5
= id:integer | 3
? SELECT id FROM words WHERE a IS NOT DISTINCT FROM b
= id:integer | 4
? SELECT id FROM words WHERE a = coalesce($1, a) AND b < coalesce(nullif($1, 5), a) <- 5
= id:integer | 2 | 6
? SELECT id FROM words WHERE a = 5.0 OR b = 2.5
= id:integer | 2 | 4 | 6
? SELECT id FROM words WHERE id IN (SELECT points FROM tasks WHERE title > 'c') ORDER BY word LIMIT 2
= id:integer | 3 | 5
? SELECT id FROM words WHERE b IN (SELECT task_id FROM notes)
= id:integer | 1 | 2 | 6
? SELECT w.id, t.id FROM tasks t JOIN words w ON w.a = t.points WHERE t.title = 'build' ORDER BY w.id DESC LIMIT 2
= id:integer, id:bigint | 6, 2 | 4, 2
? SELECT p.id, p.name, count(t.id) FROM projects p LEFT JOIN tasks t ON t.project_id = p.id GROUP BY p.id ORDER BY p.name DESC, p.id LIMIT 2 OFFSET 1
= id:integer, name:text, count:bigint | 30, delta, 0 | 11, beta, 1
? SELECT p.id, sum(t.points) FROM tasks t JOIN projects p ON t.project_id = p.id WHERE t.points < 5 GROUP BY p.id ORDER BY p.id DESC LIMIT 1
= id:integer, sum:bigint | 20, 0
? SELECT p.id, t.stage, count(*) FROM projects p JOIN tasks t ON t.project_id = p.id GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 4
= id:integer, stage:text, count:bigint | 10, todo, 1 | 10, doing, 1 | 10, done, 1 | 11, todo, 1
? SELECT p.id, t.stage FROM projects p JOIN tasks t ON t.project_id = p.id GROUP BY 1, 2 ORDER BY 2 DESC, 1 DESC LIMIT 1
= id:integer, stage:text | 20, done
? SELECT p.id FROM projects p LEFT JOIN tasks t ON t.project_id = p.id WHERE t.id IS NULL GROUP BY p.id ORDER BY p.id LIMIT 1
= id:integer | 30
? SELECT p.id FROM projects p LEFT JOIN tasks t ON t.project_id = p.id GROUP BY p.id HAVING count(*) = 1 ORDER BY p.id LIMIT 1
= id:integer | 11
? SELECT DISTINCT u.id, u.name FROM users u JOIN tasks t ON t.owner_id = u.id WHERE t.stage = 'doing' ORDER BY u.id LIMIT 1
= id:integer, name:text | 2, bob
? SELECT t.id FROM tasks t LEFT JOIN users u ON u.id = t.owner_id WHERE t.project_id = 11 OR u.boss_id = $1 <- 1
= id:bigint | 2 | 4 | 5 | 6
? SELECT t.id FROM tasks t LEFT JOIN users u ON u.id = t.owner_id WHERE t.project_id = 11 OR u.boss_id IS NULL
= id:bigint | 1 | 3 | 4
? SELECT t.id FROM users u JOIN tasks t ON u.id = t.owner_id WHERE u.id = 3 OR t.project_id = 10 AND u.name <> 'ann' ORDER BY t.id DESC LIMIT 3
= id:bigint | 5 | 2
-- A row that fails raises its error only for a user who can see it.
as authenticated {"sub": "2"}
? SELECT id FROM words ORDER BY a - b DESC, id LIMIT 1
= error 22003
? SELECT id FROM words ORDER BY a - b, id LIMIT 1
= error 22003
? SELECT id FROM words WHERE (doc ->> 'n')::int = 2
= error 22P02
? SELECT id FROM words WHERE (doc ->> 'n')::int > 1
= error 22P02
