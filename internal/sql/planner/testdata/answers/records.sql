-- The ways in which PostgREST has passed a function's arguments.
CREATE FUNCTION tasks_of(project int, stages stage[] DEFAULT '{todo,doing,done}') RETURNS SETOF tasks LANGUAGE sql STABLE AS $$ SELECT * FROM tasks WHERE project_id = project AND stage = ANY (stages) $$
? WITH pgrst_source AS (SELECT "pgrst_call".* FROM (SELECT $1::json AS json_data) pgrst_payload, LATERAL (SELECT "project", "stages" FROM json_to_record(pgrst_payload.json_data) AS _("project" integer, "stages" stage[]) LIMIT 1) pgrst_body, LATERAL "public"."tasks_of"("project" := pgrst_body."project", "stages" := pgrst_body."stages") pgrst_call) SELECT pg_catalog.count(_postgrest_t) AS page_total, coalesce(json_agg(_postgrest_t), '[]')::jsonb AS body FROM (SELECT "tasks"."id" FROM "pgrst_source" AS "tasks" order by id) _postgrest_t <- {"project":10,"stages":["todo","done"]}
= page_total:bigint, body:jsonb | 2, [{"id": 1}, {"id": 3}]
? WITH pgrst_payload AS (SELECT $1::json AS json_data), pgrst_body AS (SELECT CASE WHEN json_typeof(json_data) = 'array' THEN json_data ELSE json_build_array(json_data) END AS val FROM pgrst_payload), pgrst_args AS (SELECT * FROM json_to_recordset((SELECT val FROM pgrst_body)) AS _("project" integer)) SELECT id FROM "public"."tasks_of"("project" := (SELECT "project" FROM pgrst_args LIMIT 1)) <- {"project":"20"}
= id:bigint | 5 | 6
? SELECT c.id FROM (SELECT $1::jsonb AS json_data) p, LATERAL (SELECT CASE WHEN jsonb_typeof(p.json_data) = 'array' THEN p.json_data ELSE jsonb_build_array(p.json_data) END AS val) u, LATERAL (SELECT * FROM jsonb_to_recordset(u.val) AS _(project int) LIMIT 1) b, LATERAL tasks_of(b.project) c <- [{"project":11},{"project":10}]
= id:bigint | 4

-- Values are read by their types' input functions.
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)
? SELECT * FROM json_to_record('{"a": 1, "a": 2, "b": "x\ny", "c": true, "d": {"k":  [1]}, "e": "\u0041", "f": null, "g": 1.239, "h": "2020-01-02T03:04:05+01", "i": [1, "2"], "z": 0}') r(a int, b text, c text, d text, e json, f json, g numeric(4, 2), h timestamptz, i jsonb, j bool)
= a:integer, b:text, c:text, d:text, e:json, f:json, g:numeric, h:timestamp with time zone, i:jsonb, j:boolean | 2, x\ny, true, {"k":  [1]}, "A", NULL, 1.24, 2020-01-02 02:04:05+00, [1, "2"], NULL
? SELECT * FROM jsonb_to_record('{"a": "t", "b": "x", "d": {"k":  [1]}, "e": "A", "f": null, "g": 1e2, "s": "done"}') r(a bool, b char(3), d json, e jsonb, f jsonb, g int, s stage)
= a:boolean, b:character, d:json, e:jsonb, f:jsonb, g:integer, s:text | t, x  , {"k": [1]}, "A", NULL, 100, done
? SELECT * FROM json_to_record('{"a": [[1, null], ["3", 4]], "b": "{x,y}", "c": [], "d": ["q", {"k": 1}, [2], null], "e": ["q", 1, null], "f": null, "g": [[], []]}') r(a int[], b text[], c int[], d text[], e jsonb[], f int[], g int[])
= a:integer[], b:text[], c:integer[], d:text[], e:jsonb[], f:integer[], g:integer[] | {{1,NULL},{3,4}}, {x,y}, {}, {q,"{\"k\": 1}",[2],NULL}, {"\"q\"",1,NULL}, NULL, {}
? SELECT * FROM json_to_record('{"a": [[1], [2, 3]]}') r(a int[])
= error 22P02
? SELECT * FROM json_to_record('{"a": [[1], 2]}') r(a int[])
= error 22P02
? SELECT * FROM json_to_record('{"a": 1}') r(a int[])
= error 22P02
? SELECT * FROM jsonb_to_record('{"a": {}}') r(a int[])
= error 22P02
? SELECT * FROM json_to_record('{"a": 1.5}') r(a int)
= error 22P02
? SELECT * FROM json_to_record('{"a": "long"}') r(a varchar(2))
= error 22001
? SELECT * FROM json_to_record('{"a": "nope"}') r(a stage)
= error 22P02
? SELECT 1 FROM json_to_record($1) r(a int, b int) <- {"b":"x"}
= error 22P02
? SELECT * FROM json_to_record('{"a": 1}') r(a positive)
= a:integer | 1
? SELECT * FROM json_to_record('{"a": 0}') r(a positive)
= error 23514
? SELECT * FROM json_to_record('{}') r(a positive)
= error 23502
? SELECT * FROM json_to_record(NULL) r(a int, b positive)
= a:integer, b:integer | NULL, NULL
? SELECT * FROM json_to_record('[]') r(a int)
= error 22023
? SELECT * FROM jsonb_to_record('null') r(a int)
= error 22023
? SELECT * FROM json_to_recordset('{}') r(a int)
= error 22023
? SELECT * FROM jsonb_to_recordset('[{"a": 1}, 2]') r(a int)
= error 22023
? SELECT * FROM json_to_recordset(NULL) r(a int)
= a:integer
? SELECT array_agg(a), json_agg(r)::jsonb FROM json_to_recordset('[{"a": 3}, {}, {"a": 1}]') r(a int)
= array_agg:integer[], json_agg:jsonb | {3,NULL,1}, [{"a": 3}, {"a": null}, {"a": 1}]
? SELECT * FROM ROWS FROM (jsonb_to_recordset('[{"a": 3}, {"a": 1}]') AS (a int)) WITH ORDINALITY r(x, n)
= x:integer, n:bigint | 1, 2 | 3, 1
? SELECT u.id, p.* FROM users u, jsonb_to_record(prefs) AS p(theme text, n int[])
= id:integer, theme:text, n:integer[] | 1, dark, {1,2} | 2, light, NULL | 3, NULL, NULL | 4, NULL, NULL
? SELECT * FROM json_to_record('{}')
= error 42601
? SELECT * FROM json_to_record('{}') r(a int, a int)
= error 42701
? SELECT * FROM json_to_recordset('[]') WITH ORDINALITY r(a int)
= error 42601

-- Rows of tables.
? SELECT o.id, p.* FROM orgs o, jsonb_populate_record(o, '{"name": null, "other": 1}') p
= id:integer, id:integer, name:text | 1, 1, NULL | 2, 2, NULL | 3, 3, NULL
? SELECT (json_populate_record(o, json_build_object('id', id + 1))).id, jsonb_populate_record(o, NULL)::text FROM orgs o
= id:integer, jsonb_populate_record:text | 2, (1,one) | 3, (2,two) | 4, (3,three)
? SELECT p.* FROM orgs o, json_populate_recordset(o, '[{"id": 7}, {"name": "x"}]') p WHERE o.id = 1
= id:integer, name:text | 1, x | 7, one
