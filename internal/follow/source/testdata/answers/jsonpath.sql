-- SQL/JSON paths.
CREATE TABLE docs (id int PRIMARY KEY, doc jsonb, path jsonpath); ALTER TABLE docs ENABLE ROW LEVEL SECURITY
CREATE POLICY shared ON docs USING (doc @? '$.tags[*] ? (@ == "open")' OR jsonb_path_exists(doc, '$.readers[*] ? (@.name == $sub && @.level + 1 >= 2)', auth.jwt()))
INSERT INTO docs VALUES (1, '{"tags": ["open"], "n": [1, 2.50]}', '$.n[last] * 2'), (2, '{"readers": [{"name": "ann", "level": 1}]}', 'strict $.n'), (3, '{"readers": [{"name": "bob", "level": 3}]}', '$')
? SELECT * FROM docs
? SELECT id, doc @@ '$.n[*] > 2', jsonb_path_query_array(doc, '$.**.name'), jsonb_path_query_first(doc, path, silent => true), jsonb_path_match(doc, 'exists($.tags ? (@ like_regex "^O" flag "i"))') FROM docs
? SELECT id, n FROM docs, jsonb_path_query(doc, '$.n[*] ? (@ > $min)', '{"min": 0}') n
? SELECT jsonb_path_query(doc, path) FROM docs
? SELECT 'lax $.a[1 TO 2]?(@<>1e1)'::jsonpath, ('$.' || id::text || 'a')::text, path::text FROM docs
? SELECT doc @? '$.' FROM docs WHERE false
? SELECT doc @? '$ ? (@ like_regex "(")' FROM docs WHERE false
? SELECT id FROM docs ORDER BY path
! datetime ? SELECT doc @? '$.at.datetime()' FROM docs
! keyvalue ? SELECT doc @? '$.keyvalue()' FROM docs
-- PostgreSQL prints this policy as it does one in which .abs() applies to @.b alone.
CREATE POLICY near ON docs USING (doc @? '$ ? ((@.a - @.b).abs() < 2)')
! jsonpath ? SELECT id FROM docs
