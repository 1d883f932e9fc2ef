CREATE EXTENSION citext; CREATE TABLE people (id int PRIMARY KEY, name citext, names citext[]); CREATE TABLE tags (name citext PRIMARY KEY, n int)
INSERT INTO people VALUES (1, 'Émile', '{Émile}'), (2, 'émile', '{émile}'), (3, 'ÉMILE', NULL), (4, 'ΟΔΟΣ', '{}'), (5, 'οδος', '{}'), (6, 'Zoe', '{ZOE}'), (7, NULL, NULL)
INSERT INTO tags VALUES ('ÉMILE', 1), ('zoe', 2)
? SELECT id, name = 'émile', name <> 'οδος', name IN ('émile', 'ZOE'), name = ANY ('{éMILE}'), 'émile' = ANY (names), names @> '{émile}', name IS DISTINCT FROM 'Émile' FROM people
? SELECT id FROM people WHERE name = 'éMILE' OR name = 'zOE'::text::citext
? SELECT id, name LIKE 'é%', name ~ 'MILE', name < 'f', lower(name), upper(name), name::text, to_json(name) FROM people
? SELECT min(id), count(*) FROM people GROUP BY name
? SELECT count(DISTINCT name), (SELECT count(*) FROM (SELECT name FROM people UNION SELECT name FROM tags) u) FROM people
? SELECT id, n FROM people JOIN tags USING (name)
? SELECT id FROM people WHERE name IN (SELECT name FROM tags)
? SELECT id, dense_rank() OVER (ORDER BY name), count(*) OVER (PARTITION BY name) FROM people
? SELECT name, n FROM tags GROUP BY name
CREATE FUNCTION is_called(who citext) RETURNS SETOF int LANGUAGE sql AS $$ SELECT id FROM people WHERE name = who $$
? SELECT * FROM is_called('Émile')

-- Text search and trigrams find letters by LC_CTYPE. From release 18 their case follows the provider.
CREATE EXTENSION pg_trgm; CREATE TABLE signs (id int PRIMARY KEY, w text); INSERT INTO signs VALUES (1, 'İSTANBUL ΟΔΟΣ, Éclairs—naïve'), (2, 'STRAßE 😀 ǅ x٣')
? SELECT id, to_tsvector(w), websearch_to_tsquery(w), to_tsvector('simple', w) @@ 'οδοσ | straße', w @@ 'éclairs', similarity(w, 'istanbul οδος'), to_jsonb(w) @? '$ ? (@ like_regex "stanbul" flag "i")' FROM signs
