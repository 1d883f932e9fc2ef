package primary

import (
	"fmt"
	"testing"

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
