CREATE TABLE admins (who text PRIMARY KEY); INSERT INTO admins VALUES ('9')
CREATE TABLE offers (id int PRIMARY KEY, pay text, owner text); INSERT INTO offers VALUES (1, 'a car', NULL), (2, '5', '1')
CREATE TABLE tickets (id int PRIMARY KEY, number int, title text); INSERT INTO tickets VALUES (1, 17, 'printer'), (2, 18, '12'), (3, 19, NULL); GRANT SELECT ON tickets TO authenticated
CREATE FUNCTION is_admin() RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT EXISTS (SELECT FROM admins WHERE who = auth.jwt() ->> 'sub') $$
-- Nothing behind a guard runs, whatever kind of relation it is.
CREATE FUNCTION payroll() RETURNS SETOF numeric LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN IF NOT is_admin() THEN RETURN; END IF; RETURN QUERY SELECT sum(pay::numeric) FROM offers; RETURN QUERY SELECT pay::numeric FROM offers ORDER BY 1 LIMIT 3; RETURN QUERY SELECT sum(pay::numeric) OVER () FROM offers; RETURN QUERY SELECT 1.0 FROM offers WHERE (SELECT max(pay::int) FROM offers) > 0; END $$
? SELECT * FROM payroll()
= payroll:numeric
CREATE VIEW best_offers WITH (security_barrier) AS WITH best AS (SELECT id, pay::numeric FROM offers ORDER BY 2 DESC LIMIT 10) SELECT * FROM best WHERE is_admin(); GRANT SELECT ON best_offers TO authenticated
? SELECT * FROM best_offers
= id:integer, pay:numeric
CREATE FUNCTION find(word text, k int) RETURNS SETOF tickets LANGUAGE plpgsql STABLE AS $$ BEGIN IF k < 0 THEN RETURN; ELSIF word ~ '^[0-9]+$' THEN RETURN QUERY SELECT * FROM tickets WHERE number = word::int ORDER BY id LIMIT k; ELSE RETURN QUERY SELECT * FROM tickets WHERE title = word ORDER BY id LIMIT k; END IF; END $$
? SELECT id FROM find('printer', 20)
= id:integer | 1
? SELECT id FROM find('18', 20)
= id:integer | 2
? SELECT id FROM find('18', -1)
= id:integer
CREATE FUNCTION numbers(code text) RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ BEGIN IF code !~ '^[0-9]+$' THEN RETURN; END IF; RETURN NEXT code::int; END $$
? SELECT id, n FROM tickets, numbers(title) n WHERE n > 9
= id:integer, n:integer | 2, 12
? SELECT n FROM numbers('torn') n WHERE n > 9
= n:integer
? SELECT id FROM tickets JOIN numbers('torn') n ON n = id
= id:integer
CREATE FUNCTION either(code text) RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ BEGIN IF code ~ '^[0-9]+$' THEN RETURN NEXT code::int; ELSE RETURN NEXT 10; END IF; END $$
? SELECT id, n FROM tickets, either(title) n WHERE n > 9
= id:integer, n:integer | 1, 10 | 2, 12 | 3, 10
CREATE FUNCTION digits(code text) RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$ BEGIN IF code ~ '^[0-9]+$' THEN RETURN NEXT code; END IF; END $$
? SELECT id FROM tickets, digits(title) n WHERE n::int > 9
= id:integer | 2
-- A guard that is NULL guards too.
CREATE FUNCTION nested(asked boolean, code text) RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ BEGIN IF asked THEN IF code::int > 0 THEN RETURN NEXT 1; END IF; END IF; END $$
? SELECT * FROM nested(NULL, 'torn')
= nested:integer
? SELECT id FROM tickets WHERE upper(title) = 'PRINTER' AND 6 / (19 - number) > 0
= id:integer | 1
-- A function of the select list runs only for the rows of the query.
CREATE VIEW my_seats WITH (security_barrier) AS SELECT o.id, generate_series(1, o.pay::int) AS seat FROM offers o JOIN tickets t ON t.number - 16 = o.id WHERE t.title = '12'; GRANT SELECT ON my_seats TO authenticated
? SELECT seat FROM my_seats WHERE id = 1
= seat:integer
? SELECT count(*) FROM my_seats
= count:bigint | 5
CREATE VIEW all_seats AS SELECT generate_series(1, (SELECT max(pay::int) FROM offers)) AS seat FROM admins WHERE who LIKE '%1'; GRANT SELECT ON all_seats TO authenticated
? SELECT * FROM all_seats
= seat:integer
? WITH RECURSIVE parts (part) AS (SELECT '[["tea"], "cake"]'::jsonb UNION ALL SELECT jsonb_array_elements(part) FROM parts WHERE jsonb_typeof(part) = 'array') SELECT count(*) FROM parts
= count:bigint | 4
-- A probe raises nothing for a branch that is not reached.
CREATE FUNCTION pay_of(offer int) RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE p text; BEGIN SELECT pay INTO STRICT p FROM offers WHERE id = offer; IF p ~ 'car' THEN RAISE '% is no pay', p; END IF; RETURN p; END $$
CREATE FUNCTION is_paid(n int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN IF NOT is_admin() THEN RAISE insufficient_privilege; END IF; RETURN n = pay_of(1); END $$
? SELECT id FROM tickets WHERE is_paid(number)
= error 42501
CREATE FUNCTION may_read(n int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN IF NOT is_admin() THEN RETURN true; END IF; IF pay_of(7) > 0 THEN RETURN true; END IF; RETURN n = 17; END $$
? SELECT id FROM tickets WHERE may_read(number)
= id:integer | 1 | 2 | 3
-- A loop raises nothing that no round reaches.
CREATE FUNCTION split_bill(total int, ids int[]) RETURNS TABLE (who text, part int) LANGUAGE plpgsql STABLE AS $$ DECLARE r record; BEGIN FOR r IN SELECT title FROM tickets WHERE id = ANY (ids) ORDER BY id LOOP who := r.title; part := total / cardinality(ids); RETURN NEXT; END LOOP; END $$
? SELECT * FROM split_bill(100, '{}')
= who:text, part:integer
? SELECT * FROM split_bill(100, '{1,2}')
= who:text, part:integer | 12, 50 | printer, 50
CREATE FUNCTION reaches(n int, zero int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM tickets WHERE number > n LOOP IF r.id = 6 / zero THEN RETURN true; END IF; END LOOP; RETURN false; END $$
? SELECT reaches(99, 0), reaches(0, 3)
= reaches:boolean, reaches:boolean | f, t
? SELECT reaches(0, 0)
= error 22012
-- Handlers catch the errors of aggregates, limits and window functions.
CREATE FUNCTION titles() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT jsonb_object_agg(title, id) FROM tickets); EXCEPTION WHEN OTHERS THEN RETURN '{}'; END $$
CREATE FUNCTION page(skipped int) RETURNS int[] LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN ARRAY(SELECT id FROM tickets ORDER BY id LIMIT 5 OFFSET skipped); EXCEPTION WHEN OTHERS THEN RETURN '{}'; END $$
CREATE FUNCTION tiles(n int) RETURNS int[] LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN ARRAY(SELECT ntile(n) OVER (ORDER BY id) FROM tickets); EXCEPTION WHEN OTHERS THEN RETURN '{}'; END $$
? SELECT titles()
= titles:jsonb | {}
? SELECT page(-5), page(1)
= page:integer[], page:integer[] | {}, {2,3}
? SELECT tiles(0), tiles(2)
= tiles:integer[], tiles:integer[] | {}, {1,1,2}
-- They catch whatever the application raises, though Fanlight has errors of that class too.
CREATE FUNCTION throw(code text) RETURNS void LANGUAGE plpgsql STABLE AS $$ BEGIN RAISE 'no' USING ERRCODE = code; END $$
CREATE FUNCTION others(code text) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM throw(code); RETURN 'none'; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$
CREATE FUNCTION canceled() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN others('57014'); EXCEPTION WHEN query_canceled THEN RETURN 'named'; END $$
? SELECT others(code) FROM unnest('{53400,53000,54000,0A000,57000,58030,XX000}'::text[]) code
= others:text | 0A000 | 53000 | 53400 | 54000 | 57000 | 58030 | XX000
? SELECT others('53400'), canceled()
= others:text, canceled:text | 53400, named
? SELECT others('57014')
= error 57014
-- An argument is computed whether or not the body gets to it.
CREATE FUNCTION is_offer(who text, guess int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT EXISTS (SELECT FROM offers WHERE owner = who AND id <> guess) $$
? SELECT is_offer('nobody', (SELECT id FROM tickets LIMIT 1 OFFSET -1))
= error 2201X
-- A climb ends at its bound.
CREATE TABLE folders (id int PRIMARY KEY, parent_id int); INSERT INTO folders VALUES (1, 2), (2, 1), (3, NULL); CREATE TABLE trash (folder_id int PRIMARY KEY)
CREATE FUNCTION is_lost(folder int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ DECLARE depth int := 0; BEGIN LOOP IF EXISTS (SELECT FROM trash WHERE folder_id = folder) THEN RETURN true; END IF; SELECT parent_id INTO folder FROM folders WHERE id = folder; EXIT WHEN NOT FOUND; depth := depth + 1; IF depth > 20 THEN RETURN true; END IF; END LOOP; RETURN false; END $$
? SELECT id FROM tickets WHERE NOT is_lost(id)
= id:integer | 3
-- These fail before any row or round.
CREATE DOMAIN words AS text[]; CREATE DOMAIN mark AS char(4)
CREATE FUNCTION first_of(lists text[]) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE list text[]; BEGIN FOREACH list IN ARRAY lists LOOP RETURN list; END LOOP; RETURN 'none'; END $$
CREATE FUNCTION first_words(lists text[]) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE list words; BEGIN FOREACH list IN ARRAY lists LOOP RETURN list; END LOOP; RETURN 'none'; END $$
? SELECT first_of(ARRAY['{a}'])
= error 42804
? SELECT first_of('{}')
= error 42804
? SELECT first_words(ARRAY['{a}'])
= first_words:text | {a}
CREATE FUNCTION mark_of(ticket int) RETURNS mark LANGUAGE sql STABLE AS $$ SELECT 'overdue'::text FROM tickets WHERE id = ticket $$
? SELECT mark_of(9)
= error 22001
