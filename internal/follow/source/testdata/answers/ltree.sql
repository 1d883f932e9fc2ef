CREATE SCHEMA extensions; GRANT USAGE ON SCHEMA extensions TO PUBLIC; CREATE EXTENSION ltree SCHEMA extensions; DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET search_path = public, extensions', current_database()); END $$
SET search_path = public, extensions; CREATE TABLE nodes (id serial PRIMARY KEY, path ltree, links ltree[], pattern lquery); CREATE INDEX ON nodes USING gist (path); INSERT INTO nodes (path) SELECT unnest('{"",a,a.b,a_b,ab,a.b.c,a.bc,A.b,a_1.2,a.b.c.d.e,b.a.b,a0,b_x_a.c,NULL}'::ltree[]); UPDATE nodes SET links = ARRAY[path, 'b'], pattern = '*.b|c@*{1,2}.*{,3}' WHERE id % 3 = 0
? SELECT * FROM nodes
? SELECT id, path::text, nlevel(path), ltree2text(path), to_json(nodes), path || 'x.y', 'z'::text || path, links[1] FROM nodes
? SELECT array_agg(path ORDER BY path), array_agg(id ORDER BY path DESC), array_agg(id ORDER BY links, id), count(DISTINCT path) FROM nodes
? SELECT array_agg(DISTINCT path), array_agg(id ORDER BY ROW(path, id)) FROM nodes
? SELECT a.id, b.id, a.path @> b.path, a.path <@ b.path, NOT a.path <@ b.path, a.path = b.path, a.path < b.path, a.path >= b.path, greatest(a.path, b.path), a.path || b.path, index(a.path, b.path) FROM nodes a, nodes b
? SELECT a.id, b.id, a.links @> b.path, a.links <@ b.path, b.path @> a.links, b.path <@ a.links, b.path <@ ANY (a.links), b.path = ANY (a.links), b.path ~ a.pattern FROM nodes a, nodes b
? SELECT id FROM nodes WHERE path <@ 'a.b' ORDER BY path LIMIT 2
? SELECT id FROM nodes WHERE '' @> path AND path IN ('a', 'ab') OR path BETWEEN 'a.b.c' AND 'a0'
? SELECT subpath(path, 0, 1), count(*) FROM nodes WHERE nlevel(path) > 0 GROUP BY 1
? SELECT i, j, subpath('a.b.c.d', i, j), subpath('a.b.c.d', i) FROM generate_series(-4, 2) i, generate_series(-1, 5) j
? SELECT subltree('a.b.c', 1, 2), subltree('a.b.c', 1, 9), subltree('a.b.c', 1, 1), text2ltree('a.b'), 'x'::text::ltree
? SELECT subpath('a.b', 2)
? SELECT 'a..b'::ltree
? SELECT 'a-b'::ltree < 'a.b', 'a.b'::ltree || 'c-d'::text
? SELECT path || 'a b'::text FROM nodes
? SELECT id, q, path ~ q, q ~ path FROM nodes, unnest(ARRAY['*', 'a.*', '*.b', '*.b.*', 'a.*{1}', '*{1,2}', '*{2,}.c', '*{,1}.b*', '*{,}', 'a@.b', '!a.*', '*.!b|c', '!a{0,}', 'a|b{2,3}.*', 'a*@.*{0}', 'a_b%.*', 'A_x%*@.*', '*.!c{2}.*', 'a{1}', 'x{,2}.a.*']::lquery[]) q
? SELECT id FROM nodes WHERE path ? ARRAY['a.*{2}', 'b.*']::lquery[] OR path ~ ANY ('{ab,a0}'::lquery[])
? SELECT 'a.'::lquery
? SELECT '*{2,1}'::lquery
? SELECT '*{}'::lquery
! lca ? SELECT lca(path, 'a.b.c') FROM nodes
! beyond ASCII ? SELECT 'é'::ltree
SET search_path = public, extensions; CREATE TABLE grants (who text, root ltree, PRIMARY KEY (who, root)); INSERT INTO grants VALUES ('ann', 'a.b'), ('bob', 'a'); ALTER TABLE nodes ENABLE ROW LEVEL SECURITY; CREATE POLICY below ON nodes USING (EXISTS (SELECT FROM grants WHERE who = auth.jwt() ->> 'sub' AND root @> path) OR path ~ 'b.*')
? SELECT id FROM nodes
? SELECT who FROM grants JOIN nodes ON root = path
