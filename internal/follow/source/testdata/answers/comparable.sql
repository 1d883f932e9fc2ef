CREATE DOMAIN flow_id AS macaddr8; CREATE DOMAIN slug AS text CHECK (VALUE IS NFKC NORMALIZED)
CREATE TABLE hosts (id flow_id PRIMARY KEY, parent flow_id, card macaddr, peers macaddr8[], nets cidr[], opens timetz, words tsvector, price money, name slug)
INSERT INTO hosts VALUES ('0a00000000000001', NULL, '08:00:2b:01:02:03', '{0900000000000002}', '{10.0.0.0/8,::1/128}', '23:30-02', 'a:1 b:2A', 1.5, 'é'), ('0900000000000002', '0a00000000000001', 'ff:00:2b:01:02:03', '{}', '{10.1.2.3/32,NULL}', '12:00:00.5+05:30', 'a:1 b:2', 1.5, 'fi')
INSERT INTO hosts VALUES ('08002bfffe010203', '0a00000000000001', NULL, NULL, NULL, '06:30:00.5+00', 'b:2 a:1', 20, NULL), ('f000000000000004', NULL, NULL, NULL, NULL, '24:00-00:00:07', NULL, NULL, NULL)
? SELECT a.id, b.id, a.id < b.id FROM hosts a JOIN hosts b ON a.parent = b.id OR a.id = ANY (b.peers)
? SELECT array_agg(id ORDER BY id), array_agg(card ORDER BY card DESC), count(DISTINCT parent), json_agg(id ORDER BY opens) FROM hosts
? SELECT id, id IN ('0A-00-00-00-00-00-00-01', '08002b:010203'), card = '0800.2b01.0203', id = ANY ('{0900.0000.0000.0002}'), coalesce(parent, '00:00:00:00:00:00:00:00'::flow_id) FROM hosts
? SELECT '08002b-010203'::macaddr, '0800-2b01-0203'::macaddr, '08002B010203'::macaddr, '08002b:0102030405'::macaddr8, id::text::macaddr8 FROM hosts
! macaddr ? SELECT '8:0:2b:1:2:3'::macaddr
? SELECT nets, nets::text[], cardinality(nets), nets[1], '10.1.2.3'::inet <<= ANY (nets), to_json(peers), peers @> ARRAY[id::macaddr8], array_to_string(nets, ' ') FROM hosts
? SELECT coalesce(lag(nets) OVER (ORDER BY id), nets), coalesce(nets, nets || nets), nets < lag(nets) OVER (ORDER BY id) FROM hosts
? SELECT min(net), max(net) FROM hosts, unnest(nets) net
? SELECT a.opens::time, b.opens, a.opens < b.opens, a.opens = b.opens, a.opens >= '07:00:00+01' FROM hosts a, hosts b
? SELECT DISTINCT words, price FROM hosts
? SELECT nets, count(*), nets = '{10.1.2.3/32,NULL}', nets IN (SELECT nets || '{}'::cidr[] FROM hosts) FROM hosts GROUP BY nets
? SELECT DISTINCT nets FROM hosts
? SELECT nets FROM hosts UNION SELECT nets || nets[1:0] FROM hosts
? SELECT id, words FROM hosts UNION SELECT id, words FROM hosts WHERE words = 'b:2 a:1'
! ordering ? SELECT id FROM hosts ORDER BY words
! ordering ? SELECT greatest(price, price) FROM hosts
! ordering ? SELECT id FROM hosts WHERE (words, 1) < ANY (SELECT words, 2 FROM hosts)
? SELECT normalize(name, NFD), normalize(name || 'ﬁ'), name IS NFD NORMALIZED, (name || 'x')::slug, hashtext(name) FROM hosts
? SELECT (name || 'ﬁ')::slug FROM hosts
! marks ? SELECT normalize('a' || repeat(U&'\0301', 40))
? SELECT jsonb_extract_path('{"fi": [1]}', VARIADIC string_to_array(name, ',')), json_extract_path_text('{"é": "x"}', VARIADIC string_to_array(name, ',')), jsonb_set_lax('{"a": 1}', '{a}', to_jsonb(name), null_value_treatment => 'delete_key') FROM hosts

ALTER TABLE hosts ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON hosts USING (parent IS NOT NULL OR ctid = '(4294967295,0)'::tid AND name = 'é')
? SELECT id FROM hosts
ALTER POLICY own ON hosts USING ('(4294967295,0)' <> ctid AND name = 'é')
? SELECT id FROM hosts
! ctid ? SELECT id FROM hosts WHERE ctid = '(4294967295,0)'::tid
ALTER POLICY own ON hosts USING (ctid = '(0,1)')
! ctid ? SELECT id FROM hosts
