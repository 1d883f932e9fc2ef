-- A set function or a materialized WITH query fails or not, whatever the conditions around it.
CREATE TABLE samples (id int PRIMARY KEY, g int, n int, s text)
INSERT INTO samples VALUES (1, 1, 0, 'a'), (2, 1, 2, '12'), (3, 2, NULL, NULL), (4, 2, 4, 'b'), (5, 3, 1, 'c')
GRANT SELECT ON samples TO authenticated
CREATE FUNCTION first_only(o int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN IF o <> 1 THEN RAISE insufficient_privilege; END IF; RETURN true; END $$
CREATE FUNCTION ratio(a int, b int) RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT CASE WHEN b = 0 THEN NULL ELSE a / b END $$
CREATE FUNCTION ratio_pl(a int, b int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN IF b = 0 THEN RETURN NULL; END IF; RETURN a / b; END $$
CREATE FUNCTION as_int(t text) RETURNS int LANGUAGE sql STABLE AS $$ SELECT CASE WHEN t ~ '^[0-9]+$' THEN t::int END $$
CREATE FUNCTION find(t text) RETURNS SETOF samples LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT * FROM samples WHERE CASE WHEN t ~ '^[0-9]+$' THEN id = t::int ELSE s = t END $$
CREATE FUNCTION find_pl(t text) RETURNS SETOF samples LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN IF t ~ '^[0-9]+$' THEN RETURN QUERY SELECT * FROM samples WHERE id = t::int; ELSE RETURN QUERY SELECT * FROM samples WHERE s = t; END IF; END $$
CREATE FUNCTION guard_first(o int) RETURNS SETOF samples LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN PERFORM first_only(o); RETURN QUERY SELECT * FROM samples WHERE g = o; END $$
CREATE FUNCTION guard_in_text(o int) RETURNS TABLE (ok text, id int) LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT first_only(g) || 'x', id FROM samples WHERE g <= o $$
CREATE FUNCTION guard_in_json(o int) RETURNS TABLE (ok jsonb, id int) LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT jsonb_build_object('a', bool_and(first_only(g))), id FROM samples WHERE g <= o GROUP BY id $$
CREATE FUNCTION dividing(o int) RETURNS TABLE (ok text, id int) LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY SELECT max(1 / (2 - g)) || 'x', z.id FROM samples z WHERE g <= o GROUP BY z.id; END $$
CREATE FUNCTION guard_column(o int) RETURNS TABLE (ok boolean, id int) LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT first_only(o), id FROM samples $$
CREATE FUNCTION guard_in_with(o int) RETURNS TABLE (id int) LANGUAGE sql STABLE SECURITY DEFINER AS $$ WITH c AS MATERIALIZED (SELECT first_only(o)) SELECT id FROM samples, c $$
CREATE FUNCTION guard_last(o int) RETURNS TABLE (id int) LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN RETURN QUERY SELECT z.id FROM samples z; IF o <> 1 THEN RAISE insufficient_privilege; END IF; END $$
CREATE FUNCTION invoker_guard_last(o int) RETURNS TABLE (id int) LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY SELECT z.id FROM samples z; IF o <> 1 THEN RAISE insufficient_privilege; END IF; END $$
CREATE FUNCTION guard_found(o int) RETURNS TABLE (id int) LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN RETURN QUERY SELECT z.id FROM samples z; IF NOT FOUND OR o <> 1 THEN RAISE insufficient_privilege; END IF; END $$
? SELECT ratio(1, 0), ratio_pl(1, 0), as_int('x'), as_int('3')
= ratio:integer, ratio_pl:integer, as_int:integer, as_int:integer | NULL, NULL, NULL, 3
? SELECT id, ratio(10, n), ratio_pl(10, n), as_int(s) FROM samples
= id:integer, ratio:integer, ratio_pl:integer, as_int:integer | 1, NULL, NULL, NULL | 2, 5, 5, 12 | 3, NULL, NULL, NULL | 4, 2, 2, NULL | 5, 10, 10, NULL
? SELECT id FROM find('a')
= id:integer | 1
? SELECT id FROM find($1) WHERE id = 1 <- a
= id:integer | 1
? SELECT id FROM find($1) ORDER BY id LIMIT 1 <- 2
= id:integer | 2
? SELECT id FROM find_pl('a')
= id:integer | 1
? SELECT id FROM find_pl($1) WHERE id = 1 <- a
= id:integer | 1
? SELECT count(*) FROM find_pl($1) <- 2
= count:bigint | 1
? SELECT z.id, p.id FROM samples z, find_pl(z.s) p
= id:integer, id:integer | 1, 1 | 4, 4 | 5, 5
? SELECT z.id, p.id FROM samples z LEFT JOIN LATERAL find(z.s) p ON p.g = 1
= id:integer, id:integer | 1, 1 | 2, NULL | 3, NULL | 4, NULL | 5, NULL
? SELECT (find('a')).id
= id:integer | 1
? SELECT id FROM samples WHERE id IN (SELECT id FROM find('b'))
= id:integer | 4
? SELECT g, count(*) FROM find('b') GROUP BY g
= g:integer, count:bigint | 2, 1
? SELECT id FROM guard_first(1)
= id:integer | 1 | 2
? SELECT id FROM guard_first(2) WHERE id = 3
= error 42501
? SELECT id FROM guard_first(2) WHERE id = 99
= error 42501
? SELECT count(*) FROM guard_first(2)
= error 42501
? SELECT EXISTS (SELECT FROM guard_first(2))
= error 42501
? SELECT id FROM guard_in_text(2) WHERE id = 1
= error 42501
? SELECT id FROM guard_in_text(2) LIMIT 1
= error 42501
? SELECT id FROM guard_in_json(2) WHERE id = 1
= error 42501
? SELECT id FROM dividing(2) WHERE id = 1
= error 22012
? SELECT id FROM dividing(2) WHERE id = 99
= error 22012
? SELECT id FROM dividing(1) WHERE id = 1
= id:integer | 1
? SELECT id FROM guard_column(2) WHERE id = 1
= error 42501
? SELECT id FROM guard_column($1) WHERE id = 99 <- 2
= error 42501
? SELECT max(id) FROM guard_column(2)
= error 42501
? SELECT id FROM guard_column(1) WHERE id = 1
= id:integer | 1
? SELECT id FROM guard_in_with(2) WHERE id = 1
= error 42501
? SELECT id FROM guard_in_with(2) WHERE id = 99
= error 42501
? SELECT id FROM guard_last(2) WHERE id = 1
= error 42501
? SELECT id FROM guard_last(2) LIMIT 1
= error 42501
? SELECT id FROM guard_last(1) LIMIT 1
= id:integer | 1
? SELECT EXISTS (SELECT FROM guard_last(2))
= error 42501
? SELECT id FROM invoker_guard_last(2) LIMIT 1
= error 42501
? SELECT EXISTS (SELECT FROM invoker_guard_last(2))
= error 42501
? SELECT id FROM invoker_guard_last(2) WHERE id = 1
= error 42501
? SELECT id FROM guard_found(2) LIMIT 1
= error 42501
? SELECT z.id FROM samples z WHERE EXISTS (SELECT FROM guard_first(z.g) p WHERE p.id = z.id)
= error 42501
? SELECT z.id FROM samples z WHERE z.g = 1 AND EXISTS (SELECT FROM guard_first(z.g) p WHERE p.id = z.id)
= id:integer | 1 | 2
? SELECT id, CASE WHEN $1 = 0 THEN 0 ELSE n / $1 END FROM samples <- 0
= id:integer, case:integer | 1, 0 | 2, 0 | 3, 0 | 4, 0 | 5, 0
? SELECT id FROM samples WHERE $1 = '' OR id = nullif($1, '')::int <- 2
= id:integer | 2
? WITH a AS (SELECT id, s FROM samples WHERE s ~ '^[0-9]+$') SELECT a.id FROM a, a b WHERE a.s::int = b.s::int
= id:integer | 2
CREATE VIEW guarded_view WITH (security_barrier) AS WITH c AS MATERIALIZED (SELECT id, n, g, first_only(g) FROM samples) SELECT id, n FROM c WHERE g + 0 = 1
GRANT SELECT ON guarded_view TO authenticated
? SELECT id FROM guarded_view WHERE id = 5 AND n > 0
= error 42501
? SELECT id FROM guarded_view WHERE id = 5 AND n > 1
= error 42501
? SELECT id FROM guarded_view WHERE id = 1
= error 42501
? SELECT id FROM guarded_view ORDER BY id DESC LIMIT 1
= error 42501
? SELECT z.id FROM samples z JOIN guarded_view v ON v.id = z.id WHERE z.id = 1
= error 42501
? SELECT z.id FROM samples z JOIN guarded_view v ON v.n = z.id
= error 42501
? SELECT z.id FROM samples z LEFT JOIN guarded_view v ON v.id = z.id WHERE z.id = 1
= error 42501
? SELECT max(id) FROM guarded_view
= error 42501
? SELECT id FROM dividing(2) ORDER BY id LIMIT 1
= error 22012
? SELECT EXISTS (SELECT FROM dividing(2) WHERE id = 1)
= error 22012
? SELECT z.id FROM samples z JOIN dividing(2) v USING (id) WHERE z.id = 1
= error 22012
? SELECT z.id FROM samples z WHERE id IN (SELECT id FROM dividing(2)) AND id = 1
= error 22012
? SELECT z.id FROM samples z JOIN guard_in_text(2) v USING (id) WHERE z.id = 1
= error 42501
? SELECT z.id FROM samples z JOIN guard_column(2) v USING (id) WHERE z.id = 1
= error 42501
? SELECT z.id FROM samples z WHERE id IN (SELECT id FROM guard_last(2)) AND id = 1
= error 42501
? SELECT id FROM guarded_view WHERE n > 100 ORDER BY id LIMIT 1
= error 42501
? SELECT id FROM guarded_view WHERE id = $1 <- 99
= error 42501
? SELECT id FROM dividing(2) WHERE id > 99 ORDER BY id LIMIT 1
= error 22012
? SELECT id FROM dividing(2) WHERE id IS NOT NULL AND id IN (98, 99)
= error 22012
? SELECT z.id, v.id FROM samples z LEFT JOIN dividing(1) v USING (id)
= id:integer, id:integer | 1, 1 | 2, 2 | 3, NULL | 4, NULL | 5, NULL
? SELECT z.id, v FROM samples z LEFT JOIN LATERAL dividing(z.g - 1) v USING (id)
= error 22012
? WITH c AS (SELECT id, id + g AS t FROM samples) SELECT a.id, b.id, row_number() OVER (ORDER BY a.id) FROM c a LEFT JOIN c b ON b.id = a.t ORDER BY 1
= id:integer, id:integer, row_number:bigint | 1, 2, 1 | 2, 3, 2 | 3, 5, 3 | 4, NULL, 4 | 5, NULL, 5
? WITH c AS MATERIALIZED (SELECT id, id + g AS t FROM samples ORDER BY id DESC) SELECT array_agg(t) FROM c
= array_agg:integer[] | {8,6,5,3,2}
? WITH c AS MATERIALIZED (SELECT id, id + g AS t FROM samples) SELECT min(id), max(t), count(*) FROM c
= min:integer, max:integer, count:bigint | 1, 8, 5
