package primary

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func differsFromPostgreSQL(got, want int64) error {
	if got == want {
		return nil
	}
	return fmt.Errorf("got %d, where PostgreSQL gives %d", got, want)
}

// 5b3f869 made the table copied by CREATE TABLE AS, from a column with the collation "C" that held 'é'.
func TestAnEarlierCopyOfATableKeepsItsCollation(t *testing.T) {
	s := connect(t, open(t, releasedDirectory(t, "copied-5b3f869")))
	testkit.KnownBug(t, "user-8", differsFromPostgreSQL(number(t, s, "SELECT count(*) FROM copied WHERE upper(word) = word"), 1))
}

func TestALockedRowThatChangedFindsNoNewPartner(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE states (id int PRIMARY KEY); INSERT INTO states VALUES (1), (2)", "",
		"CREATE TABLE tasks (id int PRIMARY KEY, state int); INSERT INTO tasks VALUES (1, 1)", "")
	const sql = "WITH found AS (SELECT s.id FROM tasks t LEFT JOIN states s ON s.id = t.state WHERE hook() FOR UPDATE OF t) SELECT count(id) FROM found"
	testkit.KnownBug(t, "known-41", differsFromPostgreSQL(number(t, overtaken(t, db, "UPDATE tasks SET state = 2"), sql), 0))
}
