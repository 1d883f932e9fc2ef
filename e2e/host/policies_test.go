package host

import (
	"slices"
	"testing"
)

const foldersSchema = `
	CREATE TABLE folders (id int PRIMARY KEY, parent_id int); INSERT INTO folders SELECT n, nullif(n - 1, 0) FROM generate_series(1, 40) n;
	CREATE TABLE shares (folder_id int, login text, PRIMARY KEY (folder_id, login)); INSERT INTO shares VALUES (30, 'ann'), (1, 'bob');
	CREATE TABLE docs (id int PRIMARY KEY, folder_id int, team name); INSERT INTO docs VALUES (1, 5, 'readers'), (2, 35, 'writers'), (3, 40, 'readers');
	CREATE ROLE readers NOINHERIT; CREATE ROLE writers; CREATE ROLE api LOGIN NOINHERIT; GRANT authenticated TO api;
	CREATE FUNCTION me() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN auth.uid(); EXCEPTION WHEN invalid_text_representation THEN RETURN auth.jwt() ->> 'sub'; END $$;
	GRANT SELECT ON docs TO authenticated; ALTER TABLE docs ENABLE ROW LEVEL SECURITY;`

// Only the policy's function reads the tree, so that must also get its tables published.
func TestAccessFollowsATreeAtEachCommit(t *testing.T) {
	t.Parallel()
	for name, body := range map[string]string{
		"a recursion": `sql AS $$ WITH RECURSIVE up(id) AS (SELECT folder UNION SELECT parent_id FROM folders JOIN up USING (id))
			SELECT EXISTS (SELECT FROM up JOIN shares ON folder_id = id WHERE login = me()) $$`,
		"a loop": `plpgsql AS $$ BEGIN WHILE folder IS NOT NULL LOOP
			IF EXISTS (SELECT FROM shares WHERE folder_id = folder AND login = me()) THEN RETURN true; END IF;
			SELECT parent_id INTO folder FROM folders WHERE id = folder; END LOOP; RETURN false; END $$`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const head = "CREATE OR REPLACE FUNCTION may_open(folder int) RETURNS boolean STABLE SECURITY DEFINER LANGUAGE "
			s := startSite(t, foldersSchema+head+body+"; CREATE POLICY shared ON docs USING (may_open(folder_id))")
			docs := s.view("SELECT id FROM docs ORDER BY id")
			for _, write := range []string{
				"UPDATE folders SET parent_id = 2 WHERE id = 37", "INSERT INTO shares VALUES (2, 'ann')", "DELETE FROM shares WHERE folder_id = 2", "DELETE FROM folders WHERE id = 31",
			} {
				s.sql(write)
			}
			docs.agree()
			if sent, resets := docs.history(); !slices.Equal(sent, []string{"2; 3", "2", "1; 2; 3", "2", ""}) || resets != nil {
				t.Errorf("got the results %q and the resets %q", sent, resets)
			}
			s.sql(head + "sql RETURN folder < 10")
			docs.agree()
		})
	}
}

func TestPoliciesFollowMemberships(t *testing.T) {
	t.Parallel()
	s := startSite(t, foldersSchema+"CREATE POLICY team ON docs USING (pg_has_role(team, 'MEMBER'))")
	docs, login := s.view("SELECT id FROM docs ORDER BY id"), s.subscribe("SELECT session_user")
	for _, change := range []string{"GRANT readers TO authenticated", "GRANT writers TO readers", "REVOKE writers FROM readers"} {
		s.sql(change)
		docs.agree()
	}
	s.sql("ALTER ROLE api RENAME TO gateway")
	if got, _ := login.reach(patience); got != "gateway" {
		t.Errorf("session_user is %q", got)
	}
	s.sql("DROP ROLE writers")
	if got, _ := docs.reach(patience); got != "1; 3" && got != "error 42704" {
		t.Errorf("with a row whose role is gone, got %q", got)
	}
}
