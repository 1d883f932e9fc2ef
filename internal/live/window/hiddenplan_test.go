package window

import (
	"fmt"
	"sort"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Among hidden notes this join starts from the tags, and then holds more.
const taggedNotes = `SELECT n.id, t.id FROM notes n JOIN tags t ON t.note = n.id`

// moveOfLimit finds the least limit on memory under which a user's work passes, and tries that beside hidden rows.
func moveOfLimit(t *testing.T, passes func(h *harness, limit int) bool) error {
	among := func(hidden int) func(limit int) bool {
		h := newSecretive(t, hidden)
		h.commit(`CREATE TABLE tags (id int PRIMARY KEY, note int)`, `CREATE TABLE files (id int PRIMARY KEY, body text)`,
			`GRANT SELECT ON tags, files TO authenticated`, `INSERT INTO tags SELECT n, n FROM generate_series(1, 400) n`,
			`INSERT INTO files SELECT n, repeat('f', 20000) FROM generate_series(1, 50) n`)
		return func(limit int) bool {
			defer h.closeAll()
			h.config.HeldBytes = 1 << 30
			h.open(user(1), taggedNotes)
			return passes(h, limit)
		}
	}
	least, crowded := sort.Search(1<<21, among(0)), among(8000)
	if !crowded(least) || crowded(least-1) {
		return fmt.Errorf("the user needs %d bytes, and not just as many beside hidden rows", least)
	}
	return nil
}

func starts(sql string) func(*harness, int) bool {
	return func(h *harness, limit int) bool {
		h.config.HeldBytes = limit
		return h.try(user(1), sqlgen.Query{SQL: sql}).err == nil
	}
}

func TestThePlanThatHiddenRowsChooseLeavesTheSameRoom(t *testing.T) {
	testkit.Check(t, moveOfLimit(t, starts(`TABLE files`)))
}

func TestThePlanThatHiddenRowsChooseEndsNoQueryThatGrows(t *testing.T) {
	testkit.Check(t, moveOfLimit(t, func(h *harness, limit int) bool {
		files := h.open(user(1), `SELECT * FROM files WHERE id < 0`)
		h.config.HeldBytes = limit
		for range 2 {
			for _, c := range h.db.Exec(`UPDATE files SET id = -id`) {
				h.apply(c)
			}
		}
		return files.err == nil
	}))
}

// Only one plan of the join has the cells that the second query needs too.
func TestThePlanThatHiddenRowsChooseSharesTheSameCells(t *testing.T) {
	testkit.KnownBug(t, "known-29", moveOfLimit(t, func(h *harness, limit int) bool {
		h.open(user(1), `SELECT n.id, t.id FROM notes n LEFT JOIN tags t ON t.note = n.id`)
		return starts(`TABLE files`)(h, limit)
	}))
}
