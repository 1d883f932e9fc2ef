CREATE TABLE orders (id int PRIMARY KEY, j jsonb, note text)
INSERT INTO orders VALUES (0, NULL, NULL), (1, '{"lines": [{"sku": "abc", "n": 2, "tags": ["x", "y"]}, {"sku": null, "n": "many", "tags": []}, {"n": 1.26, "a b": true}, 7]}', '[1]'), (2, '{"lines": []}', ' {"a": 1} '), (3, '{"lines": {"n": [1]}}', '12'), (4, '5', '{x')
!16 JSON_TABLE ? SELECT id, t.* FROM orders, json_table(j, '$.lines[*]' COLUMNS (i FOR ORDINALITY, sku varchar(2), n int, exact numeric(4, 1) PATH '$.n', "a b" boolean, tags jsonb, tagged boolean EXISTS PATH '$.tags[0]')) t
!16 JSON_TABLE ? SELECT id, t.* FROM orders LEFT JOIN json_table(j, 'strict $.lines[*]' AS p COLUMNS (NESTED '$.tags[*]' COLUMNS (k FOR ORDINALITY, tag text PATH '$' DEFAULT 'none' ON EMPTY), n int DEFAULT 0 ON EMPTY DEFAULT -1 ON ERROR)) t (a) ON true
!16 JSON_TABLE ? SELECT json_table.* FROM orders, json_table(j, '$.lines[*]' COLUMNS (tags json PATH '$.tags[*]' WITH WRAPPER, one jsonb PATH '$.tags[*]' EMPTY OBJECT ON EMPTY EMPTY ARRAY ON ERROR, sku jsonb))
!16 JSON_TABLE ? SELECT t.* FROM orders, json_table(j, 'strict $.lines[*].n' COLUMNS (n text PATH '$')) t
!16 JSON_TABLE ? SELECT t.* FROM orders, json_table(j, 'strict $.lines' COLUMNS (i FOR ORDINALITY) ERROR ON ERROR) t
!16 JSON_TABLE ? SELECT t.* FROM orders, json_table(j, '$.lines[*]' COLUMNS (n int) ERROR ON ERROR) t
!16 JSON_TABLE ? SELECT count(*) FROM orders, json_table(j, '$.lines[*]' COLUMNS (n int ERROR ON ERROR)) t WHERE id = 1
!16 JSON_TABLE ? SELECT t.* FROM orders, json_table(j, '$.lines[*]' COLUMNS (sku text ERROR ON EMPTY)) t
!16 JSON_TABLE ? SELECT * FROM json_table('[]', '$' AS n COLUMNS (n int))
!16 JSON_TABLE ? SELECT * FROM json_table('[]', '$' COLUMNS (n int) NULL ON ERROR)
! JSON_TABLE ? SELECT * FROM json_table('[]', '$' COLUMNS (NESTED '$' COLUMNS (a int), NESTED '$' COLUMNS (b int)))
CREATE VIEW lines AS SELECT 1 AS id, 2 AS n, NULL::jsonb AS tags
DO $$ BEGIN EXECUTE 'CREATE OR REPLACE VIEW lines AS SELECT id, n, tags FROM orders, json_table(j, ''$.lines[*]'' COLUMNS (n int DEFAULT 0 ON EMPTY, tags jsonb)) t'; EXCEPTION WHEN syntax_error THEN NULL; END $$
? SELECT * FROM lines
!16 JSON_VALUE ? SELECT json_value(j, '$.lines[1].n' RETURNING int DEFAULT 1 ON EMPTY DEFAULT 2 ON ERROR), json_value(j, 'strict $.lines[1].sku' DEFAULT 'a' ON EMPTY), json_exists(j, 'strict $.x' TRUE ON ERROR), json_query(j, '$.lines[*].n' WITH ARRAY WRAPPER) FROM orders
!16 JSON_VALUE ? SELECT json_value(j, '$.lines[*].n' ERROR ON ERROR) FROM orders WHERE id = 1
!16 JSON_VALUE ? SELECT json_value(j, '$.lines' ERROR ON ERROR) FROM orders
!15 JSON_ARRAYAGG ? SELECT json_arrayagg(note ORDER BY id), json_arrayagg(j ORDER BY id DESC NULL ON NULL), json_arrayagg(nullif(ARRAY[id], '{0}') ORDER BY id), json_arrayagg(note RETURNING jsonb) FILTER (WHERE id = 0) FROM orders
!15 JSON_OBJECTAGG ? SELECT id, json_objectagg(id: note), json_objectagg('k' VALUE j), json_arrayagg(count(*)) OVER (ORDER BY id) FROM orders GROUP BY id
!15 JSON_ARRAYAGG ? SELECT note, json_arrayagg(id) FROM orders
!15 IS JSON ? SELECT note IS JSON, note IS NOT JSON OBJECT, note IS JSON ARRAY, j IS JSON SCALAR, '' IS JSON FROM orders
CREATE VIEW valid AS SELECT true AS whole, true AS document
DO $$ BEGIN CREATE OR REPLACE VIEW valid AS SELECT pg_input_is_valid(note, 'integer') AS whole, pg_input_is_valid(note, 'jsonb') AS document FROM orders; EXCEPTION WHEN undefined_function THEN NULL; END $$
? SELECT * FROM valid
