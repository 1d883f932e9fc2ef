-- Ranges.
CREATE EXTENSION btree_gist
CREATE DOMAIN seats AS int4range CHECK (NOT isempty(VALUE))
CREATE TABLE stays (id int PRIMARY KEY, room int, during tstzrange, nights daterange, price numrange, ages seats, gaps int8range[], spans int4multirange, EXCLUDE USING gist (room WITH =, during WITH &&))
INSERT INTO stays VALUES (1, 1, '[2020-01-01,2021-01-01)', '[2020-01-01,2020-01-05]', '[1.0,2.50]', '[6,12]', '{"[1,2]",empty}', '{[1,3)}'), (2, 1, '[2021-01-01,)', '(,2020-01-02)', '[1.00,2.5]', '(,)', '{}', '{}'), (3, 2, 'empty', NULL, '(0,)', '[1,2)', NULL, NULL), (4, 3, '(,2999-01-01]', 'empty', NULL, NULL, NULL, NULL)
? SELECT * FROM stays
? SELECT id, during @> '2020-06-01'::timestamptz, nights @> date '2020-01-05', ages @> 7, price @> 2.0 FROM stays
? SELECT id FROM stays WHERE during && tstzrange('2020-12-31', '2021-01-02') AND NOT nights -|- '[2020-01-06,2020-02-01)'
? SELECT id FROM stays WHERE during @> '2020-06-01'
? SELECT id FROM stays WHERE ages @> 7::bigint
? SELECT id, lower(during), upper(nights) - lower(nights), upper_inf(during), isempty(nights), ages * '[0,8)', range_merge(price, '[9,10)'), gaps[1] FROM stays
? SELECT ages - '[7,8)' FROM stays
? SELECT int4range(id, 2) FROM stays
? SELECT 'empty'::seats
? SELECT array_agg(id ORDER BY during), array_agg(ages ORDER BY ages DESC), count(DISTINCT price) FROM stays
? SELECT a.id, b.id FROM stays a JOIN stays b USING (price)
? SELECT id FROM stays WHERE ages IN ('[6,13)', '[1,1]') OR nights < 'empty' OR during && ANY (ARRAY[tstzrange(NULL, '2000-01-01')])
? SELECT to_json(s), during::text, concat(nights) FROM (SELECT during, nights, gaps FROM stays) s
? SELECT max(ages) FROM stays
? SELECT id, spans @> 1, spans && ages, spans + ages::int4multirange, int4multirange(ages, '[20,30)'), int4multirange(), multirange(nights), lower(spans) FROM stays
? SELECT room, range_agg(nights), range_agg(during)::text FROM stays GROUP BY room
? SELECT unnest(datemultirange(daterange('2019-12-01', '2020-02-01')) - range_agg(nights)) FROM stays WHERE id = 1
? SELECT array_agg(id ORDER BY spans, id) FROM stays
! numrange ? SELECT range_agg(price) FROM stays
! nummultirange ? SELECT price::nummultirange FROM stays

CREATE TABLE shifts (during int4range PRIMARY KEY, who text); INSERT INTO shifts VALUES ('[1,2]', 'ann'), ('[3,9]', 'bob'), ('empty', 'cy')
UPDATE shifts SET during = '[0,2]' WHERE who = 'ann'; DELETE FROM shifts WHERE who = 'cy'
? SELECT * FROM shifts WHERE during = '[0,3)' OR during > '[3,4)'
CREATE TYPE hours AS RANGE (subtype = time); CREATE TABLE opening (id int PRIMARY KEY, open hours); INSERT INTO opening VALUES (1, '[09:00,17:00)')
? SELECT * FROM opening
! hours ? SELECT lower(open) FROM opening
! hours ? SELECT open && open FROM opening
