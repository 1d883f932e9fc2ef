-- Floats in a stated order are rounded at each row.
CREATE TABLE moves (id int PRIMARY KEY, amount float8, small real)
INSERT INTO moves VALUES (1, 0.1, 16777216), (2, 0.2, 1), (3, 0.3, 1), (4, NULL, NULL), (5, 1e-9, 0.1), (6, 7.7, 3)
GRANT SELECT ON moves TO authenticated
? SELECT sum(amount ORDER BY id), sum(amount ORDER BY id DESC), sum(small ORDER BY id), avg(small ORDER BY id), sum(DISTINCT amount) FROM moves
= sum:double precision, sum:double precision, sum:real, avg:double precision, sum:double precision | 8.300000001, 8.300000000999999, 1.677722e+07, 3355444.22, 8.300000001
? SELECT stddev(amount ORDER BY id), var_pop(amount ORDER BY id DESC), variance(small ORDER BY id), stddev_pop(small ORDER BY id) FROM moves
= stddev:double precision, var_pop:double precision, variance:double precision, stddev_pop:double precision | 3.378313188437389, 9.130399999336, 56294986785752.49, 6710885.890000067
? SELECT sum(amount), avg(amount) FROM (SELECT amount FROM moves ORDER BY id LIMIT 3) x
= sum:double precision, avg:double precision | 0.6000000000000001, 0.20000000000000004
? SELECT sum(amount) OVER w, avg(amount) OVER w, stddev(amount) OVER w, sum(small) OVER w FROM moves WINDOW w AS (ORDER BY id) ORDER BY id
= sum:double precision, avg:double precision, stddev:double precision, sum:real | 0.1, 0.1, NULL, 1.6777216e+07 | 0.30000000000000004, 0.15000000000000002, 0.07071067811865474, 1.6777216e+07 | 0.6000000000000001, 0.20000000000000004, 0.09999999999999996, 1.6777216e+07 | 0.6000000000000001, 0.20000000000000004, 0.09999999999999996, 1.6777216e+07 | 0.6000000010000001, 0.15000000025000002, 0.12909944448628222, 1.6777216e+07 | 8.300000001, 1.6600000002000002, 3.378313188437389, 1.677722e+07
? SELECT sum(amount) OVER w, var_pop(amount) FILTER (WHERE id <> 2) OVER w FROM moves WINDOW w AS (ORDER BY id ROWS BETWEEN 2 PRECEDING AND CURRENT ROW) ORDER BY id
= sum:double precision, var_pop:double precision | 0.1, 0 | 0.30000000000000004, 0 | 0.6000000000000001, 0.009999999999999995 | 0.5, 0 | 0.300000001, 0.022499999850000004 | 7.700000001, 14.82249999615
? SELECT sum(x ORDER BY x DESC) FROM unnest('{1.7e308,1.7e308,-1.7e308}'::float8[]) x
= error 22003
? SELECT sum(x ORDER BY x), avg(x ORDER BY x), variance(x ORDER BY x) FROM unnest('{1,Infinity}'::float8[]) x
= sum:double precision, avg:double precision, variance:double precision | Infinity, Infinity, NaN
? SELECT sum(x ORDER BY x), avg(x ORDER BY x), var_pop(x ORDER BY x) FROM unnest('{-0}'::float8[]) x
= sum:double precision, avg:double precision, var_pop:double precision | -0, 0, 0
-- Ignoring case takes a letter's upper and lower forms, and no others.
? SELECT U&'\212A' ~* 'k', U&'\017F' ~* 's', U&'\212A' ~* '[a-z]', U&'\212A' ~* '[^k]', 'k' ~* U&'\212A', 'K' ~* 'k', 'É' ~* 'é', 'Q' ~* '[a-z]', 'Q' ~* '[^a-z]', 'É' ~* '[à-ü]', 'A' ~* '\x61'
= ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean | f, f, f, t, t, t, t, t, f, t, t
? SELECT regexp_match('a Sunday', '(sun|mon|kit)(day)', 'i'), regexp_replace('Kk', 'k', 'x', 'gi')
= regexp_match:text[], regexp_replace:text | {Sun,day}, xx
? SELECT '-' ~ '[a-]', '-' ~ '[-a]', '.' ~ '[--a]', ',' ~ '[+--]', '-' ~ '[a-c-]', '-' ~ '[\d-]', ']' ~ '[]-a]', '-' ~ '[^-a]', 'b' ~ '[a\-c]'
= ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean | t, t, t, t, t, t, t, f, f
? SELECT name ~ '[a-b-c]' FROM orgs
= error 2201B
? SELECT name ~ '[\d-z]' FROM orgs
= error 2201B
? SELECT name ~ '[a-\d]' FROM orgs
= error 2201B
? SELECT name ~ '[[:alpha:]-z]' FROM orgs
= error 2201B
-- A long separator is found in linear time.
? SELECT strpos(t, s), replace(t, s, '-'), split_part(t, s, 2), split_part(t, s, -1), string_to_array(t, s), strpos(s, t), strpos(t, s || 'c') FROM (SELECT 'é' || repeat('ab', 45) || 'x' || repeat('ab', 19) || 'y' AS t, repeat('ab', 20) AS s) x
= strpos:integer, replace:text, split_part:text, split_part:text, string_to_array:text[], strpos:integer, strpos:integer | 2, é--abababababxabababababababababababababababababababy, , abababababxabababababababababababababababababababy, {é,"",abababababxabababababababababababababababababababy}, 0, 0
? SELECT strpos('', ''), strpos('a', 'a'), strpos('', 'a'), string_to_array('ab', NULL), string_to_array('ab', ''), split_part('a,b', ',', -2)
= strpos:integer, strpos:integer, strpos:integer, string_to_array:text[], string_to_array:text[], split_part:text | 1, 1, 0, {a,b}, {ab}, a
-- Templates and last digits.
? SELECT to_char(date '2020-01-05', 'TMMonth TMDD TMDay TMHH24 FMDD Month|'), to_char(0, 'FM9,.9'), to_char(5, 'FM9,.9'), to_char(0, 'FM9,'), to_char(0, 'FM0,.9')
= to_char:text, to_char:text, to_char:text, to_char:text, to_char:text | January 05 Sunday 00 5 January  |, 0., 5,., 0,, 0,.
? SELECT exp(-2.3025850929940457), exp(2.302585092994046), width_bucket(0, 0, 5e-324::float8, 4), width_bucket(0, -1.7e308::float8, 1.7e308, 4)
= exp:numeric, exp:numeric, width_bucket:integer, width_bucket:integer | 0.10000000000000000, 10.000000000000003, 1, 3
? SELECT (name || '2562047788:00:54.775807')::interval::interval second(2) FROM (SELECT '' AS name) x
= error 22008
? SELECT id FROM tasks WHERE due < date '5000000-01-01' AND timestamp 'infinity' > date '5000000-01-01' AND date '5000000-01-01' <> ALL (ARRAY[due])
= id:bigint | 1 | 2 | 3 | 5 | 6
-- A json value is read whole.
? SELECT '{"a": "\u0000", "b": 1}'::json #> '{b}'
= error 22P05
? SELECT '{"a": "\ud800", "b": 1}'::json -> 'b'
= error 22P02
? SELECT '{"a": "\\u0000", "b": "\ud83d\ude00"}'::json ->> 'b'
= ?column?:text | 😀
? SELECT json_object_keys('{"a": "\u0000"}')
= error 22P05
? SELECT json_array_elements('["\u0000"]'), json_array_length('["\u0000"]')
= json_array_elements:json, json_array_length:integer | "\u0000", 1
? SELECT json_array_elements_text('[["\u0000"]]')
= error 22P05
? SELECT jsonb_set(prefs, '{{a,b}}', '1') FROM users
= error 2202E
? SELECT prefs #- '{{a,b}}' FROM users
= error 2202E
? SELECT '[2:1]={}'::int[]
= error 2202E
? SELECT '-9223372036854775808 us'::interval, '-0 days'::interval, '-3 hours'::interval
= interval:interval, interval:interval, interval:interval | -2562047788:00:54.775808, 00:00:00, -03:00:00
