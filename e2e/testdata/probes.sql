-- Each form of "Queries that scale" in docs/guide/scaling.md, over awkward values.
CREATE EXTENSION citext;
CREATE TYPE mood AS ENUM ('z', 'a', 'm');
CREATE FUNCTION me() RETURNS int LANGUAGE sql STABLE RETURN (auth.jwt() ->> 'sub')::int;
CREATE FUNCTION draw(n int) RETURNS int LANGUAGE sql RETURN floor(random() * n)::int;
CREATE FUNCTION word() RETURNS text LANGUAGE sql RETURN
  (ARRAY['a', 'A', 'ab', 'Ab', 'aB', 'a%', 'a_', 'a\', 'ä', 'Ä', 'z', 'K', U&'\212A', 'k', 'İ', 'i', 'ß', 'Σ', 'ς', U&'\+10FFFF', U&'\D7FF', ' ', ''])[1 + draw(23)];
CREATE FUNCTION words() RETURNS text LANGUAGE sql RETURN CASE WHEN draw(40) > 0 THEN word() || word() || word() END;
CREATE FUNCTION document() RETURNS jsonb LANGUAGE sql RETURN CASE draw(6)
  WHEN 0 THEN NULL WHEN 1 THEN '[1]'::jsonb WHEN 2 THEN '{"ref": null}' WHEN 3 THEN jsonb_build_object('ref', draw(50), 'in', jsonb_build_object('n', draw(900)))
  ELSE jsonb_build_object('ref', draw(50)::text, 'in', jsonb_build_object('n', draw(900))) END;
CREATE FUNCTION score() RETURNS float8 LANGUAGE sql RETURN CASE draw(2000)
  WHEN 0 THEN 'NaN'::float8 WHEN 1 THEN 'Infinity' WHEN 2 THEN '-Infinity' WHEN 3 THEN NULL ELSE draw(1000) / 4.0 - 100 END;
CREATE TABLE posts (
  id serial PRIMARY KEY, team_id int DEFAULT nullif(draw(12), 11), owner_id int DEFAULT nullif(draw(60), 0),
  title text DEFAULT words(), name varchar(12) COLLATE "en-US-x-icu" DEFAULT words(), swedish text COLLATE "sv-x-icu" DEFAULT words(),
  email citext DEFAULT words(), code char(6) DEFAULT word(), mood mood DEFAULT (enum_range(NULL::mood))[1 + draw(4)],
  likes int DEFAULT nullif(draw(300), 0), dislikes smallint DEFAULT draw(30), score float8 DEFAULT score(), data jsonb DEFAULT document(),
  at timestamptz DEFAULT timestamptz '2030-01-01' + draw(9000) * interval '1 hour', secret boolean DEFAULT draw(5) = 0);
CREATE TABLE tags (id serial PRIMARY KEY, post_id int DEFAULT nullif(draw(12000), 0), name text DEFAULT 't' || draw(8));
CREATE TABLE shares (post_id int DEFAULT draw(12000), user_id int DEFAULT draw(60));
CREATE TABLE members (team_id int, user_id int, admin boolean DEFAULT false, PRIMARY KEY (user_id, team_id));
SELECT setseed(0.5);
INSERT INTO posts SELECT FROM generate_series(1, 12000);
INSERT INTO tags SELECT FROM generate_series(1, 8000);
INSERT INTO shares SELECT FROM generate_series(1, 2000);
INSERT INTO members SELECT t, u FROM generate_series(0, 10) t, generate_series(1, 2) u WHERE t % (u + 1) <> 1;
CREATE INDEX ON posts (team_id, at); CREATE INDEX ON tags (post_id); CREATE INDEX ON shares (post_id);
CREATE FUNCTION is_admin() RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER RETURN EXISTS (SELECT FROM members WHERE user_id = me() AND admin);
GRANT SELECT ON posts, tags, shares, members TO authenticated;
ALTER TABLE posts ENABLE ROW LEVEL SECURITY;
ALTER TABLE members ENABLE ROW LEVEL SECURITY;
ALTER TABLE tags ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON members USING (user_id = me());
CREATE POLICY team ON posts USING ((SELECT is_admin()) OR team_id IS NULL OR team_id IN (SELECT team_id FROM members));
CREATE POLICY secret ON posts AS RESTRICTIVE USING (NOT secret OR owner_id = me());
CREATE POLICY most ON tags USING (id % 50 <> me());
CREATE VIEW feed AS SELECT p.* FROM members m JOIN posts p USING (team_id) WHERE m.user_id = me() AND NOT secret;
CREATE VIEW tagged AS SELECT p.id, p.at, p.title, t.id AS tag_id, t.name AS tag FROM posts p LEFT JOIN tags t ON t.post_id = p.id WHERE NOT secret;
CREATE VIEW authors AS SELECT owner_id, title, count(*) AS posts, sum(likes) AS likes FROM posts WHERE NOT secret GROUP BY 1, 2;
GRANT SELECT ON feed, tagged, authors TO authenticated;
ANALYZE;
-- queries
SELECT id, title FROM posts WHERE title LIKE 'ab%' ORDER BY id DESC LIMIT 15
SELECT id FROM posts WHERE title ILIKE 'k%' ORDER BY id
SELECT id FROM posts WHERE title ILIKE 'Iσ%' ORDER BY id
SELECT id FROM posts WHERE name ILIKE 'i%' ORDER BY id
SELECT id FROM posts WHERE name ILIKE 'aΣ%' ORDER BY id
SELECT id FROM posts WHERE name ILIKE 'ßk_' ORDER BY id
SELECT id FROM posts WHERE name LIKE 'a\%%' OR name LIKE 'a\\k%' ORDER BY id
SELECT id FROM posts WHERE title LIKE 'aa_%' ESCAPE 'a' ORDER BY id
SELECT id FROM posts WHERE title LIKE U&'\+10FFFF%' OR title LIKE U&'z\D7FF%' ORDER BY title DESC, id
SELECT id FROM posts WHERE starts_with(swedish, 'äa') ORDER BY swedish, id LIMIT 9
SELECT id FROM posts WHERE title NOT LIKE 'a%' AND owner_id = 3 ORDER BY id
SELECT id FROM posts WHERE email LIKE 'abk%' OR code LIKE 'k %' AND likes < 9 ORDER BY id
SELECT id FROM posts WHERE email IN ('ABAB', 'zzz') OR code = 'z' AND likes < 9 ORDER BY id
SELECT id FROM posts WHERE lower(title) = 'abab' ORDER BY id
SELECT id FROM posts WHERE upper(name) IN ('SSAB', 'ABSS') ORDER BY id
SELECT id FROM posts WHERE btrim(title) = '' OR length(title) = 6 ORDER BY id LIMIT 30
SELECT id, data FROM posts WHERE data ->> 'ref' = '7' ORDER BY at DESC, id LIMIT 10
SELECT id FROM posts WHERE data -> 'ref' = '7.0' ORDER BY id
SELECT id FROM posts WHERE data ->> 'ref' IS NULL AND likes = 5 ORDER BY id
SELECT id FROM posts WHERE (data #>> '{in,n}')::int BETWEEN 10 AND 14 ORDER BY (data #>> '{in,n}')::int DESC, id
SELECT id, name FROM posts ORDER BY name, id LIMIT 12
SELECT id, name FROM posts ORDER BY name DESC NULLS LAST, id LIMIT 12 OFFSET 5
SELECT id FROM posts WHERE swedish > 'z' ORDER BY swedish, id DESC LIMIT 12
SELECT id FROM posts WHERE (name, id) > ('Abab', 500) ORDER BY name, id LIMIT 12
SELECT id FROM posts WHERE name >= 'k' COLLATE "C" ORDER BY name, id LIMIT 12
SELECT id FROM posts WHERE name < 'K' ORDER BY name COLLATE "C" DESC, id LIMIT 12
SELECT id FROM posts WHERE team_id = 2 ORDER BY lower(name), id LIMIT 12
SELECT id FROM posts ORDER BY email DESC NULLS LAST, id LIMIT 12
SELECT id FROM posts ORDER BY code, at, id LIMIT 12
SELECT id, mood FROM posts ORDER BY mood, likes DESC NULLS LAST, id LIMIT 12
SELECT id, mood FROM posts WHERE mood > 'z' ORDER BY mood DESC, at, id LIMIT 12
SELECT id FROM posts ORDER BY likes - dislikes DESC NULLS LAST, id LIMIT 12
SELECT id FROM posts ORDER BY likes / nullif(dislikes, 0) NULLS FIRST, id DESC LIMIT 12
SELECT id FROM posts WHERE dislikes > 0 ORDER BY likes / dislikes DESC NULLS LAST, id LIMIT 12
SELECT id FROM posts ORDER BY CASE WHEN secret THEN 0 ELSE 1 END, coalesce(likes, 150), id LIMIT 40
SELECT id, score FROM posts ORDER BY abs(score) DESC, id LIMIT 25
SELECT id, score FROM posts WHERE score > 149 OR score = '-0' ORDER BY score DESC, id
SELECT id FROM posts WHERE date_trunc('day', at) = '2030-03-01' OR at::date = '2030-04-01' ORDER BY id
SELECT id FROM posts WHERE (at, id) < ('2030-06-01', 7) AND team_id IN (0, 2, 5) ORDER BY at DESC, id DESC LIMIT 12
SELECT id FROM posts WHERE (likes, id) > (298, 6000) ORDER BY likes, id LIMIT 100
SELECT id FROM posts WHERE owner_id IS NULL AND (team_id IS NULL OR team_id = 3) ORDER BY id
SELECT id FROM posts WHERE owner_id IS NOT DISTINCT FROM nullif(me(), 1) ORDER BY id DESC LIMIT 12
SELECT id FROM posts WHERE owner_id = coalesce(nullif(me(), 1), owner_id) ORDER BY id DESC LIMIT 12
SELECT id FROM posts WHERE (nullif(me(), 2) IS NULL OR owner_id = 9) ORDER BY at, id LIMIT 12
SELECT id FROM posts WHERE auth.jwt() -> 'owners' ? owner_id::text ORDER BY id
SELECT id FROM posts WHERE owner_id::text IN (auth.jwt() -> 'owners' ->> 0, auth.jwt() -> 'owners' ->> 1) ORDER BY id
SELECT id FROM posts WHERE is_admin() AND likes = 7 OR owner_id = me() ORDER BY id
SELECT id FROM posts WHERE id IN (SELECT post_id FROM tags WHERE name = 't1') ORDER BY at DESC, id LIMIT 12
SELECT id FROM posts WHERE id IN (SELECT post_id FROM tags WHERE name = 't2') ORDER BY id
SELECT id FROM posts WHERE id NOT IN (SELECT post_id FROM tags WHERE name = 't2') ORDER BY id LIMIT 12
SELECT id FROM posts p WHERE EXISTS (SELECT FROM tags WHERE post_id = p.id AND name = 't3') ORDER BY name, id LIMIT 12
SELECT p.id, t.id FROM posts p JOIN tags t ON t.post_id = p.id WHERE t.name = 't1' ORDER BY p.at, p.id, t.id LIMIT 12
SELECT count(*), sum(likes) FROM posts p JOIN tags t ON t.post_id = p.id WHERE t.name = 't1' AND p.team_id = 0
SELECT id FROM posts WHERE id IN (SELECT post_id FROM tags WHERE name = 't1') AND id IN (SELECT post_id FROM tags WHERE name = 't2') ORDER BY id LIMIT 12
SELECT p.id, s.user_id FROM posts p LEFT JOIN shares s ON s.post_id = p.id WHERE p.owner_id = me() OR s.user_id = me() ORDER BY 1, 2
SELECT p.id, s.user_id FROM posts p JOIN shares s ON s.post_id = p.id WHERE p.owner_id = 5 OR s.user_id = 5 ORDER BY p.at, 1, 2 LIMIT 12
SELECT p.id, s.user_id FROM posts p FULL JOIN shares s ON s.post_id = p.id WHERE p.owner_id = 5 OR s.user_id = 5 ORDER BY 1, 2
SELECT DISTINCT p.id, p.at FROM posts p LEFT JOIN shares s ON s.post_id = p.id WHERE p.owner_id = me() OR s.user_id = me() ORDER BY p.at DESC, p.id LIMIT 12
SELECT id FROM posts p WHERE owner_id = 4 OR EXISTS (SELECT FROM shares WHERE post_id = p.id AND user_id = 4) ORDER BY at, id LIMIT 12
SELECT p.id, count(t.id) FROM posts p LEFT JOIN tags t ON t.post_id = p.id GROUP BY p.id ORDER BY p.at DESC, p.id LIMIT 12
SELECT p.id, string_agg(t.name, ',' ORDER BY t.id) FROM posts p JOIN tags t ON t.post_id = p.id GROUP BY p.id HAVING count(*) > 2 ORDER BY p.name, p.id LIMIT 12 OFFSET 3
SELECT p.id, count(DISTINCT t.name), count(s.user_id) FROM posts p LEFT JOIN tags t ON t.post_id = p.id LEFT JOIN shares s ON s.post_id = p.id WHERE p.team_id = 0 GROUP BY p.id ORDER BY p.id DESC LIMIT 12
SELECT id, rank() OVER w, dense_rank() OVER w FROM posts WINDOW w AS (ORDER BY likes DESC NULLS LAST) ORDER BY likes DESC NULLS LAST, id LIMIT 30 OFFSET 20
SELECT id, row_number() OVER (ORDER BY name, id) FROM posts ORDER BY name, id LIMIT 12
SELECT id, count(*) OVER (), max(likes) OVER () FROM posts WHERE title LIKE 'a%' ORDER BY at, id LIMIT 12
SELECT DISTINCT ON (owner_id) owner_id, id FROM posts ORDER BY owner_id, name DESC, id
SELECT owner_id, id FROM (SELECT owner_id, id, rank() OVER (PARTITION BY owner_id ORDER BY dislikes) AS place FROM posts) r WHERE place <= 2 ORDER BY 1, 2
SELECT m.team_id, p.id FROM members m LEFT JOIN LATERAL (SELECT id FROM posts WHERE team_id = m.team_id ORDER BY name, id LIMIT 2) p ON true ORDER BY 1, 2
SELECT t.id, p.id FROM tags t JOIN posts p ON lower(p.title) = 'aa' || chr(97 + t.id % 11) WHERE t.post_id BETWEEN 1 AND 12 ORDER BY 1, 2
SELECT mood, count(*), min(name), max(score) FROM posts GROUP BY mood ORDER BY mood
(SELECT id, name FROM posts WHERE team_id = 0 UNION ALL SELECT id, name FROM posts WHERE owner_id = 8) ORDER BY name, id LIMIT 12
SELECT id FROM feed WHERE title ILIKE 'k%' ORDER BY id DESC LIMIT 15
SELECT id FROM feed WHERE data ->> 'ref' = '7' AND at > now() - interval '1 month' ORDER BY id
SELECT id FROM feed WHERE id IN (SELECT post_id FROM shares WHERE user_id = me()) ORDER BY id
SELECT id, tag_id FROM tagged WHERE upper(tag) = 'T1' AND lower(title) = 'aaa' ORDER BY id, tag_id
SELECT owner_id, title, posts, likes FROM authors WHERE lower(title) = 'aaa' ORDER BY owner_id, title COLLATE "C"
SELECT sum(posts), sum(likes) FROM authors WHERE owner_id IN (SELECT team_id FROM members)
-- writes
UPDATE posts SET title = DEFAULT, name = DEFAULT, swedish = DEFAULT, email = DEFAULT, code = DEFAULT WHERE draw(60) = 0
UPDATE posts SET likes = DEFAULT, dislikes = DEFAULT, score = DEFAULT, data = DEFAULT, mood = DEFAULT, at = DEFAULT WHERE draw(60) = 0
UPDATE posts SET team_id = DEFAULT, owner_id = DEFAULT, secret = DEFAULT WHERE draw(60) = 0
UPDATE posts SET name = DEFAULT, at = DEFAULT, likes = DEFAULT, owner_id = DEFAULT WHERE draw(3) = 0
UPDATE posts SET name = DEFAULT WHERE id IN (SELECT id FROM posts ORDER BY name, id LIMIT 1 + draw(80))
DELETE FROM posts WHERE id IN (SELECT id FROM posts ORDER BY at DESC, id LIMIT 1 + draw(80))
INSERT INTO posts SELECT FROM generate_series(0, draw(80))
UPDATE posts SET id = nextval('posts_id_seq') WHERE draw(200) = 0
UPDATE tags SET name = 't1' WHERE name = 't2' AND draw(6) = 0
UPDATE tags SET name = 't2' WHERE name = 't1' AND draw(6) = 0
UPDATE tags SET name = DEFAULT, post_id = DEFAULT WHERE draw(4) = 0
DELETE FROM shares WHERE draw(8) = 0; INSERT INTO shares SELECT FROM generate_series(1, 250)
UPDATE members SET admin = draw(12) = 0
DELETE FROM members WHERE draw(4) = 0; INSERT INTO members SELECT draw(11), 1 + draw(2) FROM generate_series(1, 6) ON CONFLICT DO NOTHING
