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

// PostgreSQL makes a join of the EXISTS, and checks the row that changed against its old partner alone.
func TestALockedRowThatChangedFindsNoNewPartnerInExists(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE states (id int PRIMARY KEY); INSERT INTO states VALUES (1), (2)", "",
		"CREATE TABLE tasks (id int PRIMARY KEY, state int); INSERT INTO tasks VALUES (1, 1)", "")
	got := number(t, overtaken(t, db, "UPDATE tasks SET state = 2"),
		"WITH locked AS (SELECT id FROM tasks WHERE EXISTS (SELECT FROM states WHERE states.id = state) AND hook() FOR UPDATE) SELECT count(*) FROM locked")
	testkit.KnownBug(t, "known-41", differsFromPostgreSQL(got, 0))
}
