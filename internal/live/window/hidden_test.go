package window

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// newSecretive has 200 notes that user 1 may see, and some that it may not. The policy needs a cell
// for each note, and narrows no read.
func newSecretive(t *testing.T, hidden int) *harness {
	return newHarness(t,
		`CREATE TABLE bans (note int PRIMARY KEY)`, `CREATE TABLE notes (id int PRIMARY KEY, kind int, body text)`,
		`GRANT SELECT ON bans, notes TO authenticated`, `ALTER TABLE notes ENABLE ROW LEVEL SECURITY`,
		`CREATE POLICY allowed ON notes USING (NOT EXISTS (SELECT FROM bans WHERE note = id) AND body <> repeat('a', 200))`,
		`INSERT INTO notes SELECT n, n % 4, 'a' FROM generate_series(1, 200) n`, hiddenNotes(1, hidden))
}

func hiddenNotes(from, to int) string {
	return fmt.Sprintf(`INSERT INTO notes SELECT -n, n %% 4, repeat('a', 200) FROM generate_series(%d, %d) n`, from, to)
}

// The least limit under which some queries start is what a user could tune them to.
func TestHiddenRowsDoNotMoveALimit(t *testing.T) {
	limits := map[string]func(*Config) *int{
		"rows":  func(c *Config) *int { return &c.ExaminedRows },
		"bytes": func(c *Config) *int { return &c.HeldBytes },
	}
	for _, queries := range [][]string{
		{`SELECT count(*) FROM notes`},
		{`SELECT id FROM notes ORDER BY id LIMIT 50`},
		{`SELECT a.id, (SELECT count(*) FROM notes WHERE kind = a.id) FROM notes a`},
		{`SELECT count(*) FROM notes a, notes b WHERE a.id < 9 AND b.kind <> a.kind AND b.body <> a.body`},
		// It asks for the cells that the policy made for hidden rows.
		{`SELECT count(*) FROM notes WHERE NOT EXISTS (SELECT FROM bans WHERE note = -id)`},
		// These get a common parent only where few rows are hidden.
		{`SELECT id FROM notes WHERE kind = 1 AND id < 100`, `SELECT id FROM notes WHERE kind = 1 AND body > ''`, `SELECT id FROM notes WHERE kind = 1 AND id > 5`},
	} {
		for name, limitOf := range limits {
			start := func(h *harness, limit int) bool {
				*limitOf(h.config) = limit
				defer h.closeAll()
				return !slices.ContainsFunc(queries, func(sql string) bool { return h.try(user(1), sqlgen.Query{SQL: sql}).err != nil })
			}
			plain, secretive := newSecretive(t, 0), newSecretive(t, 8000)
			least := 1 + sort.Search(1<<19, func(limit int) bool { return start(plain, limit+1) })
			if least == 1 || !start(secretive, least) || start(secretive, least-1) {
				t.Errorf("%s needs %d %s, and not just as many beside hidden rows", queries, least, name)
			}
		}
	}
}

func TestVisibleRowsThatAScanDropsCount(t *testing.T) {
	h := newSecretive(t, 100)
	h.config.ExaminedRows = 20_000
	r := h.try(user(1), sqlgen.Query{SQL: `SELECT count(*) FROM notes a, notes b WHERE b.id <> a.id AND b.body <> a.body`})
	if r.err == nil || !strings.Contains(r.err.Error(), "limit of 20000 rows") {
		t.Errorf("got error %v", r.err)
	}
	h.closeAll()
}

func TestACommitOfHiddenRowsPassesNoLimit(t *testing.T) {
	h := newSecretive(t, 0)
	h.config.ExaminedRows, h.config.HeldBytes = 2000, 200<<10
	list, count := h.open(user(1), `SELECT id FROM notes ORDER BY id LIMIT 1`), h.open(user(1), `SELECT count(*) FROM notes`)
	h.commit(hiddenNotes(1, 10_000))
	h.commit(`INSERT INTO bans VALUES (1)`)
	list.want(t, "2")
	if count.want(t, "199"); h.config.Counts.Rebuilds.Load() > 0 {
		t.Error("the windows were computed afresh")
	}
}

// slowReader takes a millisecond for each row.
type slowReader struct{ access.Reader }

func (s slowReader) Read(request *access.Request, yield func(value.Row) bool) error {
	return s.Reader.Read(request, func(row value.Row) bool {
		time.Sleep(time.Millisecond)
		return yield(row)
	})
}

func TestHiddenRowsCostTurnsButNoTimeOfTheLimit(t *testing.T) {
	for hidden, refused := range map[int]bool{5000: false, 20_000: true} {
		h, pauses := newSecretive(t, hidden), 0
		h.config.Time, h.reader, h.worker.pause = time.Second, slowReader{h}, func() { pauses++ }
		spec, err := h.spec(user(1), sqlgen.Query{SQL: `SELECT count(*) FROM notes`})
		if err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(*testing.T) { _, err = h.router.newSet(h.config).Open(&h.pass, h.job(Start), spec) })
		if (err != nil) != refused || refused && !IsRefusal(err) || pauses < 10 {
			t.Errorf("with %d hidden rows: error %v after %d pauses", hidden, err, pauses)
		}
	}
}

func TestAStartThatNobodyWaitsForEnds(t *testing.T) {
	h := newSecretive(t, 20_000)
	h.worker.abandoned = func() error { return context.Canceled }
	if r := h.try(user(1), sqlgen.Query{SQL: `SELECT count(*) FROM notes`}); !errors.Is(r.err, context.Canceled) {
		t.Errorf("got error %v", r.err)
	}
	h.closeAll()
}
