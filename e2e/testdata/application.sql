-- An application with policies as people write them, and the changes that it lives through.
CREATE EXTENSION citext;
CREATE ROLE support; CREATE ROLE probation; CREATE ROLE helper BYPASSRLS; CREATE ROLE nobody_special;
CREATE SCHEMA private;
CREATE TYPE rank AS ENUM ('guest', 'member', 'admin');
CREATE DOMAIN title AS varchar(40) CHECK (VALUE <> '');
CREATE TABLE profiles (id uuid PRIMARY KEY, email citext UNIQUE, seen inet, tags text[] DEFAULT '{}');
CREATE TABLE members (team int, who uuid, rank rank NOT NULL DEFAULT 'member');
CREATE TABLE docs (
  id serial PRIMARY KEY, team int, owner uuid, title title, level smallint DEFAULT 0, meta jsonb DEFAULT '{}',
  state varchar(10) DEFAULT 'draft', due date, search tsvector GENERATED ALWAYS AS (to_tsvector('simple', title)) STORED);
CREATE TABLE events (team int, at timestamptz, what text) PARTITION BY RANGE (at);
CREATE TABLE events_30 PARTITION OF events FOR VALUES FROM ('2030-01-01') TO ('2031-01-01');
CREATE TABLE events_31 (what text, at timestamptz, team int);
CREATE FUNCTION private.my_teams(least_rank rank DEFAULT 'guest') RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER SET search_path = ''
  AS $$ SELECT team FROM public.members WHERE who = auth.uid() AND rank >= least_rank $$;
CREATE FUNCTION is_admin(of_team int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = public
  AS $$ BEGIN RETURN EXISTS (SELECT 1 FROM members m WHERE m.team = of_team AND m.who = auth.uid() AND m.rank = 'admin'); END $$;
CREATE FUNCTION my_level() RETURNS int LANGUAGE sql STABLE RETURN coalesce((auth.jwt() #>> '{app,level}')::int, 0);
CREATE FUNCTION team_size(t int) RETURNS bigint LANGUAGE sql STABLE BEGIN ATOMIC SELECT count(*) FROM members WHERE team = t; END;
CREATE FUNCTION caption(m members, mark text DEFAULT '!') RETURNS text LANGUAGE sql STABLE STRICT AS $$ SELECT m.rank || mark $$;
CREATE FUNCTION caption(profiles) RETURNS text LANGUAGE sql STABLE RETURN ($1).email || ' ' || cardinality(($1).tags);
CREATE FUNCTION may_read(m members) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER
  AS $$ BEGIN CASE m.rank WHEN 'admin' THEN RETURN m.who = auth.uid(); ELSE RETURN true; END CASE; END $$;
CREATE VIEW all_titles AS SELECT d.id, upper(d.title) || ' (' || d.state || ')' AS label FROM docs d WHERE d.state IN ('public', 'review');
CREATE VIEW my_counts WITH (security_invoker) AS
  SELECT team, count(*) FILTER (WHERE state <> 'draft') AS shown, max(due) AS last, extract(year FROM min(due)) AS since
  FROM docs LEFT JOIN profiles p ON p.id = docs.owner GROUP BY team;
GRANT USAGE ON SCHEMA private TO authenticated;
GRANT USAGE ON SCHEMA auth TO PUBLIC;
GRANT SELECT ON ALL TABLES IN SCHEMA public TO authenticated, helper, nobody_special;
ALTER FUNCTION private.my_teams OWNER TO helper;
ALTER TABLE profiles ENABLE ROW LEVEL SECURITY;
ALTER TABLE members ENABLE ROW LEVEL SECURITY;
ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
ALTER TABLE events ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON profiles USING (email = (auth.jwt() ->> 'email')::citext OR id = (SELECT auth.uid()) OR 'open' = ANY (tags));
CREATE POLICY teams ON members TO authenticated USING (team IN (SELECT private.my_teams()));
CREATE POLICY by_row ON members AS RESTRICTIVE USING (may_read(members));
CREATE POLICY shared ON docs USING (state IN ('public', 'archived') OR meta @> '{"shared": true}' OR title LIKE 'FAQ%');
CREATE POLICY teams ON docs FOR SELECT TO authenticated
  USING (CASE WHEN state = 'draft' THEN owner IS NOT DISTINCT FROM auth.uid() OR is_admin(team) ELSE team = ANY (ARRAY(SELECT private.my_teams('member'))) END);
CREATE POLICY cleared ON docs AS RESTRICTIVE USING (level BETWEEN -1 AND my_level());
CREATE POLICY everything ON docs TO support USING (true);
CREATE POLICY recent ON docs AS RESTRICTIVE TO probation USING (due > date '2030-06-01' - interval '1 month');
CREATE POLICY teams ON events USING (EXISTS (SELECT FROM members m WHERE m.team = events.team));
INSERT INTO profiles VALUES
  ('00000000-0000-0000-0000-000000000001', 'ann@example.com', '10.0.0.1'), ('00000000-0000-0000-0000-000000000002', 'Bob@example.com', NULL),
  ('00000000-0000-0000-0000-000000000003', 'cy@example.com', '::1');
INSERT INTO members SELECT 1, id, 'admin' FROM profiles WHERE email = 'ann@example.com';
INSERT INTO members SELECT team, id FROM profiles, generate_series(1, 2) team WHERE email = 'bob@example.com';
INSERT INTO docs (team, owner, title, level, state, due)
SELECT i % 3, ('00000000-0000-0000-0000-00000000000' || i % 4)::uuid, 'Doc ' || i, i % 5 / 2, (ARRAY['draft', 'review', 'public', 'draft'])[i % 7 % 4 + 1], date '2030-01-01' + 9 * i
FROM generate_series(1, 40) i;
INSERT INTO events SELECT i % 3, timestamptz '2030-01-01' + i * interval '1 day', 'event ' || i FROM generate_series(1, 9) i;
INSERT INTO events_31 VALUES ('later', '2031-05-01', 1), ('elsewhere', '2031-05-02', 0);
-- queries
SELECT * FROM profiles ORDER BY email
SELECT team, who, rank, team_size(team) FROM members ORDER BY rank DESC, team, who
SELECT id, title, state FROM docs ORDER BY due DESC LIMIT 8
SELECT * FROM all_titles
SELECT * FROM my_counts
SELECT team, at, what FROM events ORDER BY at DESC, what LIMIT 3
SELECT count(*) FROM events_30
SELECT p.caption, caption(m), caption(m.*, '?') FROM profiles p LEFT JOIN members m ON m.who = p.id
SELECT team, percentile_cont(0.3) WITHIN GROUP (ORDER BY id), mode() WITHIN GROUP (ORDER BY state), enum_range(NULL::rank) FROM docs GROUP BY team
-- step
UPDATE profiles SET tags = '{open}' WHERE email = 'CY@example.com'; UPDATE docs SET meta = '{"shared": true}' WHERE id = 39
-- step
GRANT support TO authenticated
-- step
GRANT probation TO support
-- step
INSERT INTO docs (team, title, due) VALUES (0, 'For support', '2031-01-01')
-- step
REVOKE support FROM authenticated; INSERT INTO docs (team, title, due) VALUES (0, 'Secret', '2031-02-01')
-- step
ALTER TABLE events ATTACH PARTITION events_31 FOR VALUES FROM ('2031-01-01') TO ('2032-01-01')
-- step
ALTER TYPE rank RENAME VALUE 'member' TO 'staff'
-- step
UPDATE members SET rank = 'guest' WHERE team = 2
-- step
ALTER ROLE authenticated BYPASSRLS
-- step
ALTER ROLE authenticated NOBYPASSRLS
-- step
REASSIGN OWNED BY helper TO nobody_special
-- step
ALTER FUNCTION private.my_teams OWNER TO helper
-- step
ALTER ROLE helper NOBYPASSRLS
-- step
ALTER ROLE helper BYPASSRLS
-- step
ALTER TABLE events ALTER what TYPE varchar(20) USING upper(what)
-- step
ALTER TABLE members ADD PRIMARY KEY (team, who); DELETE FROM members WHERE rank = 'admin'
-- step
ALTER TABLE docs RENAME owner TO author; ALTER VIEW all_titles SET (security_invoker = true)
-- step
REVOKE ALL ON SCHEMA public FROM PUBLIC
-- step
GRANT pg_read_all_data TO authenticated
-- step
DROP TABLE events_30
