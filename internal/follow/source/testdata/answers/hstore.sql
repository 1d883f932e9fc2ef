CREATE EXTENSION hstore; CREATE TABLE items (id serial PRIMARY KEY, attrs hstore); INSERT INTO items (attrs) VALUES (''), (NULL), ('a=>1'), ('a => 1, "b c"=>NULL'), ('ab=>"NULL",b=>"é\"\\"'), ('""=>x, a=>2'), ('b=>null, a=>1')
? SELECT id, attrs, attrs::text, attrs -> 'a', attrs['b'], attrs -> ARRAY['b', NULL, 'a'], attrs ? 'b', exist(attrs, ''), defined(attrs, 'b'), attrs ?| '{b,ab,NULL}', attrs ?& '{a,b,NULL}', akeys(attrs), avals(attrs) FROM items
? SELECT id, attrs - 'a'::text, attrs - ARRAY['a', 'b'], delete(attrs, 'b'), slice(attrs, '{b,a,z}'), attrs || hstore('a', NULL), hstore(NULL, 'a'), attrs || 'z=>"1 2"' FROM items
? SELECT a.id, b.id, a.attrs @> b.attrs, a.attrs <@ b.attrs, a.attrs = b.attrs, a.attrs <> b.attrs, a.attrs || b.attrs FROM items a, items b
? SELECT id, skeys(attrs), svals(attrs), each(attrs) FROM items
? SELECT key, count(value), min(value) FROM items, each(attrs) GROUP BY key
? SELECT id FROM items WHERE attrs @> 'a=>1' AND 'a=>1, 3=>x, 4=>y'::hstore ? id::text
? SELECT to_json(attrs), to_jsonb(attrs), attrs::json, attrs::jsonb, hstore_to_json(attrs), json_build_object('k', attrs), to_json('a=>1'::hstore), row_to_json(items), to_jsonb(ROW(1, ROW(attrs))) FROM items
? SELECT json_agg(i ORDER BY n), jsonb_agg(attrs ORDER BY n), json_agg(attrs ORDER BY n), json_object_agg(n, attrs ORDER BY n) FROM generate_series(0, 4) n LEFT JOIN items i ON id = n
? SELECT json_build_object(attrs, 1) FROM items WHERE id = 3
! inside JSON ? SELECT to_json(array_agg(attrs)) FROM items
! hstore ? SELECT DISTINCT attrs FROM items
! hstore ? SELECT attrs IS DISTINCT FROM 'a=>1' FROM items
! hstore ? SELECT 'a=>1, a=>2'::hstore
! hstore_to_json_loose ? SELECT hstore_to_json_loose(attrs) FROM items
CREATE VIEW shown AS SELECT id, attrs::jsonb AS doc, attrs['a'] FROM items WHERE attrs ? 'a'
? TABLE shown
REVOKE EXECUTE ON FUNCTION fetchval FROM PUBLIC
? SELECT attrs -> 'a' FROM items
