package host

import "testing"

func TestAPolicyThatAsksForRolesFollowsMemberships(t *testing.T) {
	t.Parallel()
	s := startSite(t, `CREATE ROLE first NOINHERIT; CREATE ROLE second; INSERT INTO notes VALUES (2, 'second');
		ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY team ON notes USING (pg_has_role(body::name, 'MEMBER'))`)
	notes := s.view(notesQuery)
	for _, change := range []string{"GRANT first TO authenticated", "GRANT second TO first", "REVOKE second FROM first"} {
		s.sql(change)
		notes.agree()
	}
}
