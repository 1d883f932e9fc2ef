CREATE DOMAIN stay AS daterange CHECK (NOT isempty(VALUE)); CREATE TYPE floats AS RANGE (subtype = float8); CREATE EXTENSION btree_gist
CREATE TABLE bookings (id int PRIMARY KEY, room int, slot tstzrange, nights stay, price numrange, free tstzmultirange, seats int4range[], own floats, odd nummultirange, EXCLUDE USING gist (room WITH =, slot WITH &&))
INSERT INTO bookings VALUES (1, 1, '[2024-03-01 10:00+01,2024-03-01 11:30+01)', '[2024-03-01,2024-03-04]', '[1.0,5)', '{[2024-01-01,2024-02-01),[2025-01-01,)}', '{"[1,3]",NULL,empty}', '[1,2]', '{[1,2]}'), (2, 1, '[2024-03-01 11:30+01,)', '(,2024-01-01)', '[1.00,5)', '{}', '{}'  , NULL, NULL), (3, 2, 'empty', NULL, '(10,20]', NULL, NULL, NULL, NULL), (4, 2, NULL, '[2024-03-04,infinity]', NULL, '{(,)}', '{"[9,10)","[10,)"}', NULL, NULL), (5, 3, '(-infinity,"0044-03-15 BC"]', NULL, '[9,10]', NULL, NULL, NULL, NULL)
? SELECT * FROM bookings
? SELECT id, lower(slot), upper(slot), isempty(slot), upper_inf(slot), upper(nights), slot::text, nights::text FROM bookings
? SELECT id FROM bookings WHERE slot && tstzrange('2024-03-01 10:00Z', '2024-03-01 10:30Z', '[]')
? SELECT id, r @> now(), now() <@ r, free @> now() FROM bookings, unnest(ARRAY[slot, '(1990-01-01,)', '[1990-01-01,2999-01-01]', '(2999-01-01,infinity]']) r WHERE id > 2
? SELECT id, nights @> '2024-03-04'::date, price @> 2.5, slot <@ free FROM bookings
? SELECT a.id, b.id, a.slot -|- b.slot, a.nights && b.nights, a.nights * b.nights, a.price = b.price, a.slot < b.slot FROM bookings a, bookings b
? SELECT a.id, b.id FROM bookings a JOIN bookings b USING (price)
? SELECT a.id, b.id, slot FROM bookings a FULL JOIN bookings b USING (slot)
? SELECT id FROM bookings WHERE price = '[1,5)' OR price IN (SELECT numrange(id * 2, 20, '(]') FROM bookings)
? SELECT array_agg(id ORDER BY slot), array_agg(id ORDER BY price DESC, id), count(DISTINCT price), array_agg(id ORDER BY free, id), array_agg(id ORDER BY seats, id) FROM bookings
? SELECT id FROM bookings WHERE lower(slot) > '2024-01-01' ORDER BY lower(slot) DESC LIMIT 1
? SELECT id FROM bookings ORDER BY slot LIMIT 2
? SELECT slot, lower(slot), count(*) FROM bookings GROUP BY slot
? SELECT room, range_agg(slot), tstzmultirange(tstzrange('2024-03-01', '2024-03-02')) - range_agg(slot) FROM bookings GROUP BY room
? SELECT id, unnest(free), unnest(seats), 2 <@ ANY (seats), seats[1] FROM bookings
? SELECT to_json(b), b::text FROM (SELECT id, slot, nights, free, seats FROM bookings) b
? SELECT daterange('2024-01-01', '2024-01-01')::stay
? SELECT int4range(id, 3) FROM bookings
CREATE FUNCTION in_paris(slot tstzrange) RETURNS text LANGUAGE sql STABLE SET timezone = 'Europe/Paris' AS 'SELECT slot::text'
? SELECT in_paris(slot) FROM bookings
? SELECT lower(own) FROM bookings
! lower ? SELECT lower(odd) FROM bookings
! range_agg ? SELECT range_agg(price) FROM bookings
ALTER TABLE bookings ADD COLUMN ages int4range DEFAULT '[0,99]'; ALTER TABLE bookings ENABLE ROW LEVEL SECURITY; CREATE POLICY present ON bookings USING (slot @> now() OR nights << '[2024-03-10,)')
? SELECT id, upper(ages) FROM bookings
CREATE TABLE shifts (during int4range PRIMARY KEY, starts int, span int8range GENERATED ALWAYS AS (int8range(starts, starts + 8)) STORED); INSERT INTO shifts VALUES ('[9,12)', 1), ('[10,11)', 2)
? SELECT during, starts, span, upper(span) FROM shifts WHERE during = '[9,11]' OR during > '[9,13)' GROUP BY during
