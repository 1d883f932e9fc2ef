CREATE TABLE folders AS SELECT i AS id, nullif(i / 2, 0) AS parent, 'f' || i AS name, CASE i WHEN 3 THEN 'ann' END AS owner FROM generate_series(1, 40) i; ALTER TABLE folders ADD PRIMARY KEY (id)
CREATE FUNCTION path_of(f int) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE r folders; BEGIN SELECT * INTO r FROM folders WHERE id = f; IF r.parent IS NULL THEN RETURN r.name; END IF; RETURN path_of(r.parent) || '/' || r.name; END $$
CREATE FUNCTION size_of(f int) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT 1 + coalesce(sum(size_of(id)), 0) FROM folders WHERE parent = f'
CREATE FUNCTION below(f int) RETURNS SETOF int LANGUAGE sql AS 'SELECT f UNION ALL SELECT b FROM folders, below(id) b WHERE parent = f'
CREATE FUNCTION product(n int) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT CASE WHEN n <= 1 THEN 1 ELSE n * product(n - 1) END'
CREATE FUNCTION shares(n int) RETURNS int LANGUAGE sql STABLE AS 'SELECT CASE WHEN n = 0 THEN 0 ELSE 60 / n + shares(n - 1) END'
CREATE FUNCTION fibonacci(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN IF n < 2 THEN RETURN n; END IF; RETURN fibonacci(n - 1) + fibonacci(n - 2); END $$
CREATE FUNCTION merged(a jsonb, b jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE AS $$ SELECT jsonb_object_agg(key, CASE WHEN jsonb_typeof(x.value) = 'object' AND jsonb_typeof(y.value) = 'object' THEN merged(x.value, y.value) ELSE coalesce(y.value, x.value) END) FROM jsonb_each(a) x FULL JOIN jsonb_each(b) y USING (key) $$
CREATE FUNCTION is_even(n int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN IF n = 0 THEN RETURN true; END IF; RETURN is_odd(n - 1); END $$; CREATE FUNCTION is_odd(n int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN n <> 0 AND is_even(n - 1); END $$
? SELECT id, path_of(id) FROM folders
? SELECT id, size_of(id) FROM folders
? SELECT * FROM below(2)
? SELECT product(id), product(5) FROM folders WHERE id <= 32
? SELECT shares(id), shares(3) FROM folders WHERE id <= 20
? SELECT fibonacci(id) FROM folders WHERE id <= 8
? SELECT merged('{"a": {"b": {"c": 1}, "d": 2}, "e": 3}', jsonb_build_object('a', jsonb_build_object('b', to_jsonb(f)), 'e', id)) FROM folders f WHERE id < 4
? SELECT id, is_even(id) FROM folders
CREATE FUNCTION may_open(f int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT coalesce((SELECT owner = current_setting('request.jwt.claims')::jsonb ->> 'sub' OR may_open(parent) FROM folders WHERE id = f), false) $$
ALTER TABLE folders ENABLE ROW LEVEL SECURITY; CREATE POLICY inherited ON folders USING (may_open(id))
? SELECT id, 1 / (id - 2) FROM folders
ALTER FUNCTION may_open SECURITY INVOKER
! calls itself ? SELECT id FROM folders
