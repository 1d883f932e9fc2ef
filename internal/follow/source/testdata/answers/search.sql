-- Text search, trigrams and unaccent, with the extensions where Supabase has them.
CREATE SCHEMA extensions; GRANT USAGE ON SCHEMA extensions TO authenticated
CREATE EXTENSION pg_trgm SCHEMA extensions; CREATE EXTENSION unaccent SCHEMA extensions
CREATE TABLE posts (id int PRIMARY KEY, title text, body text, tags jsonb, kept tsvector, wish tsquery, lang regconfig, search tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', coalesce(title, '')), 'A') || setweight(to_tsvector('english', coalesce(body, '')), 'B')) STORED); CREATE INDEX ON posts USING gin (search)
INSERT INTO posts VALUES (1, 'Running cats', 'The cats added a well-known café, see example.com/menu', '["cat", "Cafés"]', 'cat:1 it''s:2B', 'cat & !dog', 'english'), (2, 'Dogs', NULL, '{}', '', '', 'simple'), (3, NULL, 'Crème brûlée for dogs and cats', NULL, NULL, NULL, NULL)
? SELECT id, search, kept, wish, to_tsvector(tags), length(search), strip(kept) FROM posts
? SELECT id FROM posts WHERE search @@ to_tsquery('english', 'cat & run:*')
? SELECT id, ts_rank(search, q), ts_rank_cd(search, q, 32) FROM posts, websearch_to_tsquery('english', 'dog or "cats added" -fish') q WHERE search @@ q ORDER BY 2 DESC
? SELECT id, search @@ wish, kept @@ 'cat', body @@ 'dogs', body @@ plainto_tsquery('cat'), to_tsvector(lang, title) FROM posts
? SELECT phraseto_tsquery('pg_catalog.simple', 'The cats') && !!'a'::tsquery, numnode(plainto_tsquery('the')), 'b a:3'::tsvector::text, to_json(kept), ARRAY[kept] FROM posts
? SELECT json_agg(p) FROM (SELECT id, search FROM posts ORDER BY id) p
? SELECT ts_headline('english', body, q, 'StartSel=<mark>, StopSel=</mark>, MaxWords=4, MinWords=2'), ts_headline(title, q) FROM posts, to_tsquery('cats') q
? SELECT to_tsquery('two words')
? SELECT title::tsquery FROM posts
? SELECT id FROM posts WHERE search @@ 'a &'
! french ? SELECT to_tsvector('french', title) FROM posts WHERE false
! regconfig ? SELECT 'english'::regconfig
! tsvector ? SELECT id FROM posts ORDER BY kept
? SELECT DISTINCT kept FROM posts

CREATE FUNCTION find(words text) RETURNS SETOF posts LANGUAGE plpgsql STABLE AS $$ DECLARE q tsquery := websearch_to_tsquery('english', words); BEGIN RETURN QUERY SELECT * FROM posts WHERE search @@ q; END $$
CREATE FUNCTION plain(text) RETURNS text LANGUAGE sql IMMUTABLE STRICT AS $$ SELECT extensions.unaccent('extensions.unaccent', $1) $$
CREATE VIEW alike AS SELECT id, extensions.unaccent('extensions.unaccent'::regdictionary, body) FROM posts WHERE title OPERATOR(extensions.%) 'dog'
? SELECT id FROM find('dogs')
? SELECT id, plain(body) FROM posts WHERE plain(body) ILIKE plain('%crême%')
? SELECT * FROM alike
? SELECT similarity(title, 'dog') FROM posts
? SELECT id FROM posts WHERE title % 'dog'
! regdictionary ? SELECT extensions.unaccent('unaccent', body) FROM posts
! regdictionary ? SELECT extensions.unaccent('simple', body) FROM posts

DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET search_path = public, extensions', current_database()); END $$
? SELECT id, similarity(title, 'dog'), title <-> 'cat', word_similarity('cat', body), 'cafe' <% unaccent(body), body %>> 'cats', unaccent('unaccent', body) FROM posts
? SELECT id FROM posts WHERE title % ANY (ARRAY['dog', 'run'])
! show_trgm ? SELECT show_trgm(title) FROM posts
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET pg_trgm.similarity_threshold = 0.1', current_database()); END $$
? SELECT id, title % 'run' FROM posts
CREATE FUNCTION strictly(a text) RETURNS boolean LANGUAGE sql STABLE SET pg_trgm.similarity_threshold = 0.9 AS $$ SELECT a % 'dog' $$
? SELECT id, strictly(title), title % 'dog' FROM posts

DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET default_text_search_config = simple', current_database()); END $$
? SELECT to_tsvector(title), title @@ 'cats' FROM posts
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET default_text_search_config = german', current_database()); END $$
! german ? SELECT to_tsvector(title) FROM posts WHERE false
? SELECT to_tsvector('simple', title) FROM posts

CREATE TEXT SEARCH CONFIGURATION public.simple (COPY = english)
! simple ? SELECT to_tsvector('simple', title) FROM posts
DROP TEXT SEARCH CONFIGURATION public.simple
? SELECT to_tsvector('simple', title) FROM posts
CREATE TEXT SEARCH DICTIONARY public.unaccent (TEMPLATE = simple)
! unaccent ? SELECT unaccent(body) FROM posts
DROP TEXT SEARCH DICTIONARY public.unaccent
? SELECT unaccent(body) FROM posts

ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR word WITH unaccent, english_stem
! english ? SELECT to_tsvector('english', body) FROM posts
ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR word WITH english_stem
? SELECT to_tsvector('english', body) FROM posts
ALTER TEXT SEARCH DICTIONARY english_stem (StopWords)
! english ? SELECT id FROM posts WHERE kept @@ to_tsquery('english', 'the')
? SELECT to_tsvector('simple', body), kept @@ 'cat' FROM posts
ALTER TEXT SEARCH DICTIONARY simple (StopWords = english)
! simple ? SELECT to_tsvector('simple', body) FROM posts
