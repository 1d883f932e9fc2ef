package window

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// What a user is charged for one query decides whether the next passes the limit.
func TestHiddenRowsDoNotMoveWhatAUserIsCharged(t *testing.T) {
	charged := func(hidden int) int {
		h := newSecretive(t, hidden)
		h.commit(`CREATE TABLE tags (id int PRIMARY KEY, note int)`, `GRANT SELECT ON tags TO authenticated`,
			`INSERT INTO tags SELECT n, n FROM generate_series(1, 400) n`)
		return h.open(user(1), `SELECT n.id, t.id FROM notes n JOIN tags t ON t.note = n.id`).window.set.heldBytes
	}
	var wrong error
	if alone, crowded := charged(0), charged(60_000); alone != crowded {
		wrong = fmt.Errorf("the query is charged %d bytes alone, and %d among hidden rows", alone, crowded)
	}
	testkit.KnownBug(t, "known-29", wrong)
}
