package pgtest

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestDatabaseSurvivesCrash(t *testing.T) {
	server := Start(t)
	url := server.NewDatabase(t)
	Exec(t, url, "CREATE TABLE notes AS SELECT coalesce(auth.role(), 'nobody') AS author")
	server.Crash(t)
	server.Restart(t)
	var author string
	testkit.Check(t, Connect(t, url).QueryRow(t.Context(), "SELECT author FROM notes").Scan(&author))
	if author != "nobody" {
		t.Errorf("author = %q, want nobody", author)
	}
}
