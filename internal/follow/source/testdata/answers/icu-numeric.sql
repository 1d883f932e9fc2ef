CREATE COLLATION natural_order (provider = icu, locale = 'en-u-kn-true'); CREATE COLLATION older (provider = icu, locale = 'sv@colNumeric=yes')
CREATE TABLE t (name text COLLATE natural_order PRIMARY KEY)
INSERT INTO t WITH parts (p) AS (SELECT unnest('{"",0,00,1,01,9,10,255,1000000,123456789012345678901,a,A,ä,z,.,-," ",$,€,日}'::text[]) UNION SELECT chr(769) UNION SELECT chr(173)) SELECT DISTINCT a.p || b.p || c.p FROM parts a, parts b, parts c
? SELECT md5(string_agg(name, '|' ORDER BY name)), md5(string_agg(name, '|' ORDER BY name COLLATE older)), count(*) FILTER (WHERE name < 'a10') FROM t
! numerals beyond ASCII ? SELECT name || '²' FROM t ORDER BY 1
