package host

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// These are the only two changes to a table that PostgreSQL refuses because it is published. The guide lists both.
func TestTheGuidesWaysAroundTheRulesForAPublishedTable(t *testing.T) {
	t.Parallel()
	s := startSite(t, "")
	refused := func(statement, code string) {
		t.Helper()
		_, err := s.try(s.owner, statement)
		if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != code {
			t.Errorf("%s: got %v, want %s", statement, err, code)
		}
	}
	s.view(notesQuery)
	if s.sql("SELECT current_setting('server_version_num')::int >= 180000") == "t" {
		s.sql("ALTER TABLE notes ADD twice int GENERATED ALWAYS AS (id * 2) VIRTUAL")
		refused("ALTER TABLE notes ALTER twice SET EXPRESSION AS (id * 3)", "0A000")
		s.sql("ALTER TABLE notes DROP twice, ADD twice int GENERATED ALWAYS AS (id * 3) VIRTUAL")
		s.view("SELECT id, twice FROM notes")
	}
	refused("ALTER TABLE notes SET UNLOGGED", "55000")
	s.fanlight("setup", "--db", s.owner, "--leave-out", "public.notes")
	eventually(t, "the table to be left out", func() bool {
		_, err := s.try(s.owner, "ALTER TABLE notes SET UNLOGGED")
		return err == nil
	})
}
