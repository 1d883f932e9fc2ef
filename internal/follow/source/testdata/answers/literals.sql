-- Literals and casts of types that are held as their text.
CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE EXTENSION citext; CREATE DOMAIN amounts AS int[]
CREATE TABLE held (id int PRIMARY KEY, ip inet, net cidr, ips inet[], at timetz, price money, o oid, c "char", b bit(2), v varbit, l pg_lsn, m macaddr8, p point, h hstore, path ltree, paths ltree[], lists amounts[])
INSERT INTO held (id, ip, net, c) VALUES (1, '10.0.0.1', '10.0.0.0/8', 'x')
? SELECT text(ip), text(net), text(c) FROM held
? SELECT coalesce(ips, '{10.0.0.1,10.0.0.0/8}'), coalesce(paths, '{a.b,c}'), coalesce(lists, NULL), CASE WHEN id = 1 THEN lists END FROM held
? SELECT coalesce(at, '02:03:00+00'), coalesce(at, '23:59:59-05:30'), coalesce(price, '$0.00'), coalesce(price, '-$1,234.50') FROM held
? SELECT coalesce(o, '0'), coalesce(o, '3999999999'), coalesce(NULL::"char", 'a'), coalesce(b, '011'), coalesce(v, '') FROM held
? SELECT coalesce(l, '0/16B3748'), coalesce(m, '08:00:2b:01:02:03:04:05'), coalesce(p, '(1.5,-0.001)') FROM held
? SELECT coalesce(h, '"b"=>"1", "aa"=>NULL'), coalesce(h, ''), coalesce(path, 'Top.a_1'), coalesce(path, '') FROM held
! reading ? SELECT coalesce(ips, '{10.0.0.1/32}') FROM held
! reading ? SELECT coalesce(ips, '{ 10.0.0.1}') FROM held
! reading ? SELECT coalesce(at, '02:03:00-00') FROM held
! reading ? SELECT coalesce(price, '$1234.50') FROM held
! reading ? SELECT coalesce(o, '01') FROM held
! reading ? SELECT coalesce(p, '(1.50,0.00001)') FROM held
? SELECT coalesce(h, '"aa"=>"1", "b"=>"2"') FROM held
! reading ? SELECT coalesce(h, '"a"=>"1", "a"=>"2"') FROM held
? SELECT coalesce(path, 'a..b') FROM held
-- An implicit cast through the application's function.
CREATE TYPE level AS ENUM ('low', 'high'); CREATE FUNCTION caption(level) RETURNS text STABLE RETURN CASE $1 WHEN 'low' THEN 'Low' END
CREATE CAST (level AS text) WITH FUNCTION caption AS IMPLICIT; CREATE TABLE alarms (id int PRIMARY KEY, level level); INSERT INTO alarms VALUES (1, 'low'), (2, 'high'), (3, NULL)
CREATE VIEW loud AS SELECT upper(level), level = 'Low' AS low FROM alarms
? SELECT level = 'low', level = 'Low', nullif(level, 'Low'), upper(level), level LIKE 'L%' FROM alarms
? TABLE loud
-- Only an immutable cast or function is folded.
? SELECT 'x'::text::int4range FROM alarms WHERE id < 0
? SELECT int4range(2, 1) FROM alarms WHERE id < 0
? SELECT '&'::text::tsquery FROM alarms WHERE id < 0
? SELECT '&'::text::jsonpath FROM alarms WHERE id < 0
? SELECT to_tsquery('a b') FROM alarms WHERE id < 0
? SELECT to_tsquery('english', 'a b') FROM alarms WHERE id < 0
? SELECT coalesce(NULL::daterange, '[2020-01-01,2020-02-01)'), coalesce(NULL::numrange, '[1.5,2)'), coalesce(NULL::tsvector, 'a')
