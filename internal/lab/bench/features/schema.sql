CREATE ROLE features_plain;
CREATE ROLE features_owner;
CREATE ROLE features_claim;
CREATE ROLE features_in;
CREATE ROLE features_exists;
CREATE ROLE features_definer;
CREATE ROLE features_plpgsql;
CREATE ROLE features_either;
CREATE ROLE features_chain;
CREATE ROLE features_recursive;
CREATE ROLE features_loop;
CREATE ROLE features_handler;
CREATE ROLE features_execute;
CREATE ROLE features_long;

CREATE EXTENSION IF NOT EXISTS pg_trgm;
CREATE EXTENSION IF NOT EXISTS unaccent;

CREATE TYPE level AS ENUM ('urgent', 'high', 'normal', 'low');

CREATE TABLE items (
  id        bigint PRIMARY KEY,
  group_id  int    NOT NULL,
  owner_id  int    NOT NULL,
  parent_id bigint,
  level     level  NOT NULL,
  name      text COLLATE "en-US-x-icu" NOT NULL,
  code      text COLLATE "C" NOT NULL,
  n         int    NOT NULL,
  m         int    NOT NULL,
  amount    numeric(12, 2) NOT NULL,
  tags      text[] NOT NULL,
  data      jsonb  NOT NULL,
  at        timestamptz NOT NULL,
  edited_at timestamptz
);
CREATE INDEX ON items (group_id, at);
CREATE INDEX ON items (owner_id);

CREATE TABLE notes (id bigint PRIMARY KEY, item_id bigint NOT NULL, body text NOT NULL);
CREATE INDEX ON notes (item_id);

CREATE TABLE groups (id int PRIMARY KEY, team_id int NOT NULL, title text NOT NULL);
CREATE TABLE members (user_id int NOT NULL, group_id int NOT NULL, active boolean NOT NULL, PRIMARY KEY (user_id, group_id));
CREATE TABLE team_members (user_id int NOT NULL, team_id int NOT NULL, PRIMARY KEY (user_id, team_id));
CREATE TABLE folders (id int PRIMARY KEY, parent_id int);

-- Every user also watches this row, so a commit that changes it shows when each has got that far.
CREATE TABLE tick (id int PRIMARY KEY, n bigint NOT NULL);

GRANT SELECT ON items, notes, groups, members, team_members, folders, tick TO PUBLIC;

CREATE FUNCTION viewer() RETURNS int LANGUAGE sql STABLE AS $$ SELECT (auth.jwt() ->> 'sub')::int $$;
CREATE FUNCTION is_member(wanted int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER
  AS $$ SELECT EXISTS (SELECT 1 FROM members WHERE user_id = viewer() AND group_id = wanted AND active) $$;
CREATE FUNCTION may_read(wanted int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
BEGIN
  IF auth.jwt() ->> 'admin' = 'true' THEN
    RETURN true;
  END IF;
  RETURN EXISTS (SELECT 1 FROM members WHERE user_id = viewer() AND group_id = wanted AND active);
END $$;
CREATE FUNCTION walks_up(wanted int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER AS $$
  WITH RECURSIVE up (id) AS (SELECT wanted UNION SELECT parent_id FROM folders JOIN up USING (id))
  SELECT EXISTS (SELECT 1 FROM up JOIN members ON group_id = id WHERE user_id = viewer() AND active) $$;
CREATE FUNCTION folders_below(top int) RETURNS numeric LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(sum(1 + folders_below(id)), 0) FROM folders WHERE parent_id = top);
END $$;
CREATE FUNCTION newest_in(wanted int) RETURNS SETOF bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY EXECUTE format('SELECT id::bigint FROM items WHERE group_id = %L ORDER BY at DESC, items.id DESC LIMIT 20', wanted);
END $$;
CREATE FUNCTION loops_up(wanted int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
BEGIN
  WHILE wanted IS NOT NULL LOOP
    IF EXISTS (SELECT 1 FROM members WHERE user_id = viewer() AND group_id = wanted AND active) THEN
      RETURN true;
    END IF;
    SELECT parent_id INTO wanted FROM folders WHERE id = wanted;
  END LOOP;
  RETURN false;
END $$;
CREATE FUNCTION tries(wanted int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
BEGIN
  RETURN EXISTS (SELECT 1 FROM members WHERE user_id = viewer() AND group_id = wanted AND active);
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END $$;
CREATE FUNCTION listed_in(list text, wanted int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
DECLARE
  listed boolean;
BEGIN
  EXECUTE format('SELECT EXISTS (SELECT 1 FROM %I WHERE user_id = viewer() AND group_id = $1 AND active)', list) INTO listed USING wanted;
  RETURN listed;
END $$;
-- This has too many ways through it for any but a compact plan.
CREATE FUNCTION weighs(wanted int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
DECLARE
  rights int := 0;
BEGIN
  IF auth.jwt() ->> 'admin' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'auditor' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'billing' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'editor' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'exporter' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'guest' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'manager' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'moderator' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'owner' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'reviewer' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'sales' = 'true' THEN rights := rights + 1; END IF;
  IF auth.jwt() ->> 'support' = 'true' THEN rights := rights + 1; END IF;
  RETURN rights > 1 OR is_member(wanted);
END $$;
GRANT USAGE ON SCHEMA auth TO PUBLIC;

ALTER TABLE items ENABLE ROW LEVEL SECURITY;
CREATE POLICY plain ON items TO features_plain USING (true);
CREATE POLICY owner ON items TO features_owner USING (owner_id = viewer());
CREATE POLICY claim ON items TO features_claim USING (group_id::text = auth.jwt() ->> 'group');
CREATE POLICY listed ON items TO features_in, features_either
  USING (group_id IN (SELECT group_id FROM members WHERE user_id = viewer() AND active));
CREATE POLICY correlated ON items TO features_exists
  USING (EXISTS (SELECT 1 FROM members m WHERE m.user_id = viewer() AND m.group_id = items.group_id AND m.active));
CREATE POLICY definer ON items TO features_definer USING (is_member(group_id));
CREATE POLICY plpgsql ON items TO features_plpgsql USING (may_read(group_id));
CREATE POLICY either ON items TO features_either USING (owner_id = viewer() OR auth.jwt() ->> 'admin' = 'true');
CREATE POLICY chain ON items TO features_chain
  USING (group_id IN (SELECT g.id FROM groups g JOIN team_members t ON t.team_id = g.team_id WHERE t.user_id = viewer()));
CREATE POLICY walking ON items TO features_recursive USING (walks_up(group_id));
CREATE POLICY looping ON items TO features_loop USING (loops_up(group_id));
CREATE POLICY trying ON items TO features_handler USING (tries(group_id));
CREATE POLICY executing ON items TO features_execute USING (listed_in('members', group_id));
CREATE POLICY weighing ON items TO features_long USING (weighs(group_id));
