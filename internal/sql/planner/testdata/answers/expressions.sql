? SELECT 1, 'a', NULL, true, 1.50, 3000000000, -2147483648, 1::text, 'x'::varchar(1), (1 + 2) * 3 AS n
= ?column?:integer, ?column?:text, ?column?:text, ?column?:boolean, ?column?:numeric, ?column?:bigint, ?column?:integer, text:text, varchar:character varying, n:integer | 1, a, NULL, t, 1.50, 3000000000, -2147483648, 1, x, 9
? SELECT id::text, coalesce(boss_id, 0), nullif(id, 1), CASE id WHEN 1 THEN 'a' END, CASE WHEN id > 1 THEN 0 ELSE id END, greatest(id, boss_id, 2), least(name, 'b'), ARRAY[id], (id, name), tags[1], tags[2:], current_user FROM users ORDER BY users.id
= id:text, coalesce:integer, nullif:integer, case:text, id:integer, greatest:integer, least:text, array:integer[], row:text, tags:text, tags:text[], current_user:name | 1, 0, NULL, a, 1, 2, ann, {1}, (1,ann), a, {b}, authenticated | 2, 1, 2, NULL, 0, 2, b, {2}, (2,bob), b, {}, authenticated | 3, 1, 3, NULL, 0, 3, b, {3}, (3,cy), NULL, NULL, authenticated | 4, 2, 4, NULL, 0, 4, Dee, {4}, (4,Dee), NULL, {}, authenticated
? SELECT (SELECT name FROM orgs WHERE id = 1), EXISTS (SELECT 1), ARRAY(SELECT id FROM orgs ORDER BY name), ARRAY(SELECT 1 WHERE false)
= name:text, exists:boolean, array:integer[], array:integer[] | one, t, {1,3,2}, {}
? SELECT $1, $2 + 1, $3::date, $4 = 'x' <- a 2 2020-01-01 x
= ?column?:text, ?column?:integer, date:date, ?column?:boolean | a, 3, 2020-01-01, t
? SELECT id FROM tasks WHERE stage = $1 AND cost > $2 <- done 7.5
= id:bigint | 1
? SELECT id FROM tasks WHERE stage = $1 <- nope
= error 22P02
? SELECT id FROM tasks WHERE stage = 'nope'
= error 22P02
? SELECT id FROM tasks WHERE id = 'x'
= error 22P02
? SELECT id FROM tasks WHERE id = ANY($1) AND title <> ALL($2) <- {1,2,3} {plan}
= id:bigint | 2 | 3
? SELECT id, stage FROM tasks WHERE stage > 'todo' ORDER BY stage DESC, id
= id:bigint, stage:text | 1, done | 6, done | 2, doing | 5, doing
? SELECT min(stage), max(stage), greatest('done'::stage, 'todo') FROM tasks
= min:text, max:text, greatest:text | todo, done, done
? SELECT id FROM tasks WHERE stage >= ANY('{done,doing}')
= id:bigint | 1 | 2 | 5 | 6
? SELECT id, doubled FROM tasks WHERE doubled > 6 ORDER BY doubled, id
= id:bigint, doubled:integer | 2, 10 | 4, 10 | 6, 16
? SELECT id, points IN (3, NULL), points NOT IN (3, 5), points BETWEEN 3 AND 5, points NOT BETWEEN SYMMETRIC 5 AND 3, points IS DISTINCT FROM 5, (points > 3) IS NOT TRUE, (points > 3) IS FALSE, (points > 3) IS UNKNOWN FROM tasks ORDER BY id
= id:bigint, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean | 1, t, f, t, f, t, t, t, f | 2, NULL, f, t, f, f, f, f, f | 3, NULL, NULL, NULL, NULL, t, t, f, t | 4, NULL, f, t, f, f, f, f, f | 5, NULL, t, f, t, t, t, t, f | 6, NULL, t, f, t, t, f, f, f
? SELECT id, (points, id) < (5, 4), (points, id) >= (5, 4), (points, id) = (5, 4), (points, id) <> (5, 4), (points, owner_id) IN ((5, 1), (3, 1)), (points, due) IS NULL, (points, due) IS NOT NULL FROM tasks ORDER BY id
= id:bigint, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean | 1, t, f, f, t, t, f, t | 2, t, f, f, t, f, f, t | 3, NULL, NULL, f, t, NULL, f, f | 4, f, t, t, f, t, f, f | 5, t, f, f, t, f, f, t | 6, f, t, f, t, f, f, t
? SELECT id FROM tasks WHERE (due, id) > ($1, $2) ORDER BY due, id LIMIT 2 <- 2020-01-02 2
= id:bigint | 6 | 3
? SELECT id FROM tasks WHERE due > $1 OR (due = $1 AND id > $2) ORDER BY due, id LIMIT 2 <- 2020-01-02 2
= id:bigint | 6 | 3
? SELECT id FROM tasks WHERE points IN (3.0, 5) OR points = 8.0
= id:bigint | 1 | 2 | 4 | 6
? SELECT id FROM tasks WHERE points <> 0 AND 10 / points = 2
= id:bigint | 2 | 4
? SELECT id FROM tasks WHERE CASE WHEN $1 = 0 THEN false ELSE points = 10 / $1 END <- 0
= id:bigint
? SELECT id FROM tasks WHERE CASE WHEN $1 = 0 THEN true ELSE points > 10 / $1 END <- 0
= id:bigint | 1 | 2 | 3 | 4 | 5 | 6
? SELECT id FROM tasks WHERE ($1::int IS NULL OR owner_id = $1) <- 2
= id:bigint | 2 | 6
? SELECT name FROM users WHERE name ILIKE 'd%' OR email LIKE 'a!_%' ESCAPE '!' OR name SIMILAR TO 'b(o|a)b' OR name ~ '^c' OR name LIKE ANY('{zz%}')
= name:text | Dee | bob | cy
? SELECT name FROM users ORDER BY name COLLATE "C" DESC
= name:text | cy | bob | ann | Dee
? SELECT prefs ->> 'theme', prefs['n'][0], prefs @> '{"n": [1]}', 'b' = ANY(tags), tags && '{a}' FROM users ORDER BY id
= ?column?:text, prefs:jsonb, ?column?:boolean, ?column?:boolean, ?column?:boolean | dark, 1, t, t, t | light, NULL, f, t, f | NULL, NULL, NULL, NULL, NULL | NULL, NULL, f, f, f
? SELECT extract(year FROM due), date(due), due AT TIME ZONE 'UTC', trim(BOTH 'p' FROM title), substring(title FROM 2 FOR 2), position('a' IN title), due + make_interval(days => 2) FROM tasks WHERE id = 1
= extract:numeric, date:date, timezone:timestamp without time zone, btrim:text, substring:text, position:integer, ?column?:timestamp with time zone | 2020, 2020-01-01, 2020-01-01 00:00:00, lan, la, 3, 2020-01-03 00:00:00+00
? SELECT ARRAY[]::int[], ARRAY['1', '2']::int[], ARRAY[[1, 2], [3, 4]], ARRAY[1, 2.5], 'abcd'::varchar(2), 1.256::numeric(3, 1), interval '1' day
= array:integer[], array:integer[], array:integer[], array:numeric[], varchar:character varying, numeric:numeric, interval:interval | {}, {1,2}, {{1,2},{3,4}}, {1,2.5}, ab, 1.3, 1 day
? SELECT id, due > now(), due <= now() - interval '1 day', now() + interval '1 hour' < due, due::date < current_date, due > now() - interval '1 month' FROM tasks ORDER BY id
= id:bigint, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean | 1, f, t, f, t, f | 2, f, t, f, t, f | 3, t, f, t, f, t | 4, NULL, NULL, NULL, NULL, NULL | 5, t, f, t, f, t | 6, f, t, f, t, f
? SELECT id FROM tasks WHERE due > now() - interval '7 days'
= id:bigint | 3 | 5
? SELECT id FROM tasks WHERE due < now() AND due >= date_trunc('year', now()) - interval '100 years'
= id:bigint | 1 | 2 | 6
? SELECT (SELECT max(due) FROM tasks) > now(), now() = now(), now() IS NULL
= ?column?:boolean, ?column?:boolean, ?column?:boolean | t, t, f
? SELECT id FROM tasks WHERE due > (SELECT due FROM tasks WHERE id = 1)
= id:bigint | 2 | 3 | 5 | 6
? SELECT u FROM users u WHERE id = 3
= u:text | (3,cy,,1,,)
? SELECT current_setting('request.jwt.claim.missing', true), auth.jwt(), me()
= current_setting:text, jwt:jsonb, me:integer | NULL, {"sub": "1"}, 1

-- Errors.
? SELECT nope FROM users
= error 42703
? SELECT u.nope FROM users u
= error 42703
? SELECT users.id FROM users u
= error 42P01
? SELECT id FROM users, orgs
= error 42702
? SELECT 1 FROM users, users
= error 42712
? SELECT 1 FROM nope
= error 42P01
? SELECT 1 FROM nope.users
= error 42P01
? SELECT nope(1)
= error 42883
? SELECT nope.f(1)
= error 3F000
? SELECT 1::nope
= error 42704
? SELECT 1 FROM users WHERE id
= error 42804
? SELECT 1 FROM users WHERE name = 1
= error 42883
? SELECT CASE WHEN true THEN 1 ELSE name END FROM users
= error 42804
? SELECT id FROM users ORDER BY 2
= error 42P10
? SELECT id FROM users LIMIT id
= error 42P10
? SELECT id FROM users LIMIT -1
= error 2201W
? SELECT id FROM users OFFSET -1
= error 2201X
? SELECT *
= error 42601
? SELECT (SELECT id FROM users)
= error 21000
? SELECT (SELECT id, name FROM users)
= error 42601
? SELECT 1 IN (SELECT id, name FROM users)
= error 42601
? SELECT to_json(id) FROM users ORDER BY 1
= error 42883
? SELECT DISTINCT to_json(id) FROM users
= error 42883
? SELECT 1 / 0
= error 22012
? SELEC 1
= error 42601

-- A scalar subquery has the name of its column, also of one that * stands for.
? SELECT (SELECT * FROM (SELECT 1 AS a) x), (SELECT x.* FROM (SELECT 2 AS b) x)::text, (SELECT * FROM generate_series(3, 3) n), (WITH w AS (SELECT 4 AS c) TABLE w)
= a:integer, b:text, n:integer, c:integer | 1, 2, 3, 4
? SELECT a FROM (SELECT (SELECT * FROM (SELECT 1 AS a) x)) y
= a:integer | 1
