package host

import (
	"net/url"
	"strings"
	"testing"
)

const dumpedSchema = `CREATE TABLE audit (line text); INSERT INTO audit VALUES ('a'); GRANT SELECT ON audit TO authenticated;
	CREATE TABLE slugs (slug text NOT NULL); CREATE UNIQUE INDEX by_slug ON slugs (slug); ALTER TABLE slugs REPLICA IDENTITY USING INDEX by_slug;
	INSERT INTO slugs VALUES ('a'); GRANT SELECT ON slugs TO authenticated;`

// The copy is on a server that has never seen Fanlight. Restoring stops at the first error.
func TestADumpRestoresElsewhere(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]string{
		"whole":                     nil,
		"without Fanlight's schema": {"--exclude-schema=fanlight"},
		"one table":                 {"--table=audit", "--table=notes", "--table=slugs"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, other := startSite(t, dumpedSchema), newSite(t, "")
			s.view("SELECT * FROM audit, slugs")
			dump := other.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", append(options, "--format=custom", s.owner)...))
			other.sql("CREATE DATABASE restored TEMPLATE template0")
			restored, err := url.Parse(other.owner)
			check(t, err)
			restored.Path = "restored"
			other.server.Run(t, "pg_restore", "--exit-on-error", "--no-owner", "--no-acl", "--dbname", restored.String(), dump)
			if got := other.sqlAs(restored.String(), `UPDATE notes SET body = 'b'; UPDATE audit SET line = 'b'; UPDATE slugs SET slug = 'b';
				ALTER TABLE notes ADD extra int; SELECT body, line, slug FROM notes, audit, slugs`); got != "b b b" {
				t.Errorf("the copy has %q", got)
			}
		})
	}
}

func TestABackupIsRestoredOverTheLiveDatabase(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"--clean --if-exists", "--clean --if-exists --single-transaction", "--clean --if-exists --jobs=3", "--clean --if-exists --schema=public"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, dumpedSchema+`ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY odd ON notes USING (id % 2 = 1)`)
			before := s.view(notesQuery)
			dump := s.server.WriteFile(t, "dump", s.server.Run(t, "pg_dump", "--format=custom", s.owner))
			s.sql("INSERT INTO notes VALUES (5, 'lost'); INSERT INTO audit VALUES ('lost')")
			s.server.Run(t, "pg_restore", append(strings.Fields(options), "--dbname", s.owner, dump)...)
			s.sql("INSERT INTO notes VALUES (3, 'later'), (4, 'hidden'); UPDATE audit SET line = 'later'")
			// A subscription may have ended when its table was dropped.
			if got, _ := before.reach(patience); !strings.HasPrefix(got, "error 42") {
				before.agree()
			}
			for _, query := range []string{notesQuery, "SELECT * FROM slugs", "SELECT * FROM audit"} {
				s.view(query)
			}
		})
	}
}
