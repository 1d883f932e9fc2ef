CREATE TABLE trips (id int PRIMARY KEY, site int, start text, goal text); INSERT INTO trips VALUES (1, 1, 'Oslo', 'Bern'), (2, 1, 'Graz', 'Rome'); GRANT SELECT ON trips TO authenticated
CREATE TABLE votes (id int PRIMARY KEY, trip int, n int); INSERT INTO votes SELECT i, 1 + i % 2, i FROM generate_series(1, 6) i; GRANT SELECT ON votes TO authenticated
-- A function's rows come in its order, for each row in turn.
CREATE FUNCTION best_first(t int) RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT n FROM votes WHERE trip = t ORDER BY n DESC'
? SELECT id, best_first(id) FROM trips ORDER BY id LIMIT 4
= id:integer, best_first:integer | 1, 6 | 1, 4 | 1, 2 | 2, 5
? SELECT id, best_first(id) FROM trips ORDER BY id DESC
= id:integer, best_first:integer | 2, 5 | 2, 3 | 2, 1 | 1, 6 | 1, 4 | 1, 2
? SELECT id, best_first(id) FROM trips ORDER BY site
= id:integer, best_first:integer | 1, 6 | 1, 4 | 1, 2 | 2, 5 | 2, 3 | 2, 1
CREATE FUNCTION stops(a text, b text) RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$ DECLARE s text; BEGIN RETURN NEXT a; RETURN NEXT b; FOREACH s IN ARRAY ARRAY[b, a] LOOP RETURN NEXT lower(s); END LOOP; END $$
? SELECT id, stop FROM (SELECT * FROM trips ORDER BY id DESC LIMIT 5) t, stops(start, goal) stop
= id:integer, stop:text | 2, Graz | 2, Rome | 2, rome | 2, graz | 1, Oslo | 1, Bern | 1, bern | 1, oslo
? SELECT id, stop FROM (SELECT * FROM trips ORDER BY id DESC LIMIT 5) t, LATERAL (VALUES (start), (goal)) v (stop)
= id:integer, stop:text | 2, Graz | 2, Rome | 1, Oslo | 1, Bern
? SELECT id, stop FROM (SELECT * FROM trips ORDER BY id DESC LIMIT 5) t, LATERAL (SELECT start UNION ALL SELECT goal) v (stop)
= id:integer, stop:text | 2, Graz | 2, Rome | 1, Oslo | 1, Bern
? SELECT id, stops(start, goal) FROM trips ORDER BY id DESC
= id:integer, stops:text | 2, Graz | 2, Rome | 2, rome | 2, graz | 1, Oslo | 1, Bern | 1, bern | 1, oslo
CREATE FUNCTION passages() RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$ DECLARE r record; BEGIN FOR r IN SELECT id FROM trips WHERE site = 1 LOOP RETURN NEXT 'in'; RETURN NEXT 'out'; END LOOP; END $$
? SELECT ARRAY(SELECT * FROM passages())
= array:text[] | {in,out,in,out}
-- So do the rounds of rows that no key tells apart.
CREATE TABLE taps (gate text); INSERT INTO taps VALUES ('a'), ('a'); GRANT SELECT ON taps TO authenticated
CREATE FUNCTION twins() RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$ DECLARE r record; BEGIN FOR r IN SELECT gate FROM taps LOOP RETURN NEXT 'in'; RETURN NEXT 'out'; END LOOP; END $$
? SELECT ARRAY(SELECT * FROM twins())
= array:text[] | {in,out,in,out}
CREATE FUNCTION hidden_twins() RETURNS SETOF text LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ DECLARE r record; BEGIN FOR r IN SELECT gate FROM taps ORDER BY gate DESC LOOP RETURN NEXT 'in'; RETURN NEXT 'out'; END LOOP; END $$
? SELECT ARRAY(SELECT * FROM hidden_twins())
= array:text[] | {in,out,in,out}
CREATE FUNCTION sides() RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$ DECLARE r record; BEGIN FOR r IN SELECT id FROM trips WHERE id = 1 UNION ALL SELECT id FROM trips WHERE id = 1 LOOP RETURN NEXT 'in'; RETURN NEXT 'out'; END LOOP; END $$
? SELECT ARRAY(SELECT * FROM sides())
= array:text[] | {in,out,in,out}
CREATE FUNCTION listed() RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$ DECLARE r record; BEGIN FOR r IN VALUES (1), (2) LOOP RETURN NEXT 'in'; RETURN NEXT 'out'; END LOOP; END $$
? SELECT ARRAY(SELECT * FROM listed())
= array:text[] | {in,out,in,out}
? SELECT v.n FROM (SELECT site FROM trips ORDER BY site LIMIT 2) t, LATERAL (SELECT n FROM votes WHERE trip = t.site ORDER BY n LIMIT 2) v
= n:integer | 2 | 4 | 2 | 4
-- All readers of rows with a hidden key get them in one order.
CREATE TABLE staff (id int PRIMARY KEY, name text, phone text); INSERT INTO staff VALUES (1, 'ann', '3'), (2, 'bob', '1'), (3, 'cy', '2')
CREATE VIEW directory AS SELECT name, phone FROM staff; GRANT SELECT ON directory TO authenticated
? SELECT string_agg(n || p, ' ' ORDER BY n) FROM (SELECT unnest(array_agg(name)) n, unnest(array_agg(phone)) p FROM directory) d
= string_agg:text | ann3 bob1 cy2
CREATE FUNCTION lists(OUT names text[], OUT phones text[]) LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN SELECT array_agg(name), array_agg(phone) INTO names, phones FROM staff; END $$
? SELECT string_agg(names[n] || phones[n], ' ' ORDER BY names[n]) FROM lists(), generate_series(1, 3) n
= string_agg:text | ann3 bob1 cy2
CREATE FUNCTION anyone() RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE who text; number text; BEGIN SELECT name, phone INTO who, number FROM directory; RETURN who || number; END $$
? SELECT anyone() IN ('ann3', 'bob1', 'cy2') AS paired
= paired:boolean | t
