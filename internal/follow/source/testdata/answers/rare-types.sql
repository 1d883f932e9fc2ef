CREATE TABLE t (id int PRIMARY KEY, flags bit(4), more varbit, hex text, n int8); INSERT INTO t VALUES (1, '1010', '1', '018f3a2b4c5d', -2), (2, '0001', '10', 'FFFFFFFF', 300), (3, NULL, '', '', NULL)
? SELECT ('x' || hex)::bit(48)::bigint, ('x' || hex)::bit(32)::int, ('x' || lpad(hex, 16, 'f'))::bit(64)::int8, ('x' || hex)::varbit(5), n::bit(70), id::bit(2), id::bit, n::"bit" FROM t
? SELECT flags & B'0110', flags | X'3', flags # B'1100', ~flags, flags << id, flags >> id, flags << -9, flags || more, length(more), bit_count(flags), get_bit(flags, 2), flags::int FROM t
? SELECT flags = B'1010', more < flags, more::bit(3), flags::text, to_json(flags), array_agg(id) OVER (ORDER BY more) FROM t
? SELECT flags & more FROM t
? SELECT n::bit(33)::int FROM t
? SELECT hex::varbit FROM t
? SELECT get_bit(flags, 4) FROM t
? SELECT id::varbit FROM t
CREATE VIEW masked AS SELECT flags & B'0010' <> '0000'::bit(4) AS has, ('x' || hex)::bit(8)::int AS first FROM t; CREATE DOMAIN octet AS bit(8)
? TABLE masked
! modifier ? SELECT flags::octet FROM t

CREATE TABLE hosts (id serial PRIMARY KEY, ip inet, net cidr); INSERT INTO hosts (ip, net) VALUES ('10.0.0.9', '10.0.0.0/8'), ('10.0.0.10', '10.0.0.9/32'), ('10.0.0.10/8', '0.0.0.0/0'), ('10.128.0.1/9', '10.0.0.0/9'), ('::1', '::/0'), ('::ffff:10.0.0.9', '::ffff:10.0.0.0/120'), ('2001:db8::1/64', '2001:db8::/32'), ('9.0.0.1', NULL), ('10.0.0.9', NULL), ('::1.2.3.4', NULL)
? SELECT a.id, b.id, a.ip = b.ip, a.ip < b.ip, a.ip = b.net, a.net <= b.net, a.ip << b.net, a.ip <<= b.net, a.net >> b.ip, a.net >>= b.net, a.ip && b.ip FROM hosts a, hosts b
? SELECT host(ip), masklen(ip), family(ip), host(net), net::inet, ip IN ('10.0.0.9', '::1'), ip << '10.0.0.0/8' FROM hosts
? SELECT array_agg(DISTINCT ip), array_agg(id ORDER BY net, id) FROM hosts
? SELECT ip, count(*) FROM hosts WHERE ip > '9.0.0.1' GROUP BY ip ORDER BY ip LIMIT 3

CREATE TYPE hours AS RANGE (subtype = time); CREATE TYPE ids AS RANGE (subtype = uuid); CREATE TYPE steps AS RANGE (subtype = int); CREATE TYPE words AS RANGE (subtype = text)
CREATE TABLE shops (id int PRIMARY KEY, open hours, s steps, w words); INSERT INTO shops VALUES (1, '[9:00,17:00)', '(1,2)', '[a,b]'), (2, '[17:00,)', '[2,5]', NULL), (3, 'empty', '(,1]', NULL), (4, NULL, NULL, NULL)
? SELECT a.id, b.id, a.open && b.open, a.open -|- b.open, a.open * b.open, a.open = b.open, a.s < b.s, a.s -|- b.s, a.s <@ b.s FROM shops a, shops b
? SELECT open @> time '12:00', time '17:00' <@ open, open && '[16:00, 18:00]', lower(open), upper_inf(open), isempty(s), upper(s), s @> 2, to_json(open) FROM shops
? SELECT hours('8:00', '9:30', '(]'), steps(id, 4, '[]'), steps(NULL, id), ' [1, 3] '::steps, ids(md5('a')::uuid, NULL) @> md5(id::text)::uuid FROM shops
? SELECT steps(id, 0) FROM shops
? SELECT steps(id, 9, '[[') FROM shops
? SELECT s + '[8,9]' FROM shops
? SELECT '[1'::steps
! words ? SELECT lower(w) FROM shops
! steps ? SELECT range_agg(s) FROM shops

? SELECT version(), current_database(), concat_ws('-', VARIADIC string_to_array(hex, 'F') || NULL::text), concat(VARIADIC ARRAY[id] || n::int), concat_ws(',', VARIADIC NULL::int[]) FROM t
? SELECT format('%I', name), quote_ident(name) FROM unnest('{a,A,"a b",1a,a1_,é,"",user,select,name,between,a$,"a\"b"}'::text[]) name
? SELECT format('%I', NULL)
