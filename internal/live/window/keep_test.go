package window

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"
	"weak"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// slabs hands out each row as a piece of a slab of its own, and watches those slabs.
type slabs struct {
	access.Reader
	made []weak.Pointer[byte]
}

func (s *slabs) place(row value.Row) value.Row {
	if row == "" {
		return ""
	}
	slab := string(row) + strings.Repeat(" ", 1024)
	s.made = append(s.made, weak.Make(unsafe.StringData(slab)))
	return value.Row(slab[:len(row)])
}

func (s *slabs) Read(request *access.Request, yield func(value.Row) bool) error {
	return s.Reader.Read(request, func(row value.Row) bool { return yield(s.place(row)) })
}

func (s *slabs) commit(h *harness, statements ...string) {
	for _, c := range h.db.Exec(statements...) {
		c.Changes = slices.Clone(c.Changes)
		for i := range c.Changes {
			change := &c.Changes[i]
			change.Old, change.New = s.place(change.Old), s.place(change.New)
		}
		h.apply(c)
	}
	for _, r := range h.held {
		h.check(r)
	}
}

func TestWindowsKeepNoSlabAlive(t *testing.T) {
	h := newHarness(t,
		`CREATE TABLE teams (name text PRIMARY KEY, user_id int)`,
		`CREATE TABLE notes (id int PRIMARY KEY, team text, title text, body text)`,
		`GRANT SELECT ON teams, notes TO authenticated`,
		`ALTER TABLE notes ENABLE ROW LEVEL SECURITY`,
		`CREATE POLICY team ON notes USING (NOT EXISTS (SELECT 1 FROM teams WHERE name = team AND user_id <> 1))`,
		`INSERT INTO teams SELECT 'team ' || n, n % 2 FROM generate_series(0, 5) n`,
		`INSERT INTO notes SELECT n, 'team ' || n % 7, 'title ' || n, 'body ' || n FROM generate_series(1, 100) n`)
	s := &slabs{Reader: h}
	h.reader = s
	for _, sql := range []string{
		`SELECT * FROM notes ORDER BY title LIMIT 5`,
		`SELECT id FROM notes WHERE team = 'team 1' ORDER BY title LIMIT 2`,
		`SELECT team, min(title), max(body), count(DISTINCT title), string_agg(body, ',' ORDER BY id) FROM notes GROUP BY team`,
		`SELECT n.id, t.name FROM notes n LEFT JOIN teams t ON t.name = n.team`,
		`SELECT id, (SELECT count(*) FROM teams WHERE name > notes.team), rank() OVER (PARTITION BY team ORDER BY title) FROM notes`,
		`SELECT id FROM notes WHERE team IN (SELECT name FROM teams)`,
	} {
		h.open(user(1), sql)
	}
	s.commit(h, `UPDATE notes SET body = body || '!' WHERE id % 3 = 0`, `INSERT INTO notes VALUES (0, 'new', 'a', 'b')`)
	s.commit(h, `UPDATE teams SET user_id = 1 - user_id`)
	s.commit(h, `DELETE FROM notes WHERE title < 'title 3'`, `UPDATE notes SET team = 'other' WHERE id > 90`)

	// The scratch space of these two may hold the last few rows that they saw.
	h.tick(0)
	h.pass = Pass{}
	runtime.GC()
	if alive := len(slices.DeleteFunc(slices.Clone(s.made), func(p weak.Pointer[byte]) bool { return p.Value() == nil })); alive > 0 || len(s.made) < 100 {
		t.Errorf("%d of %d slabs are alive", alive, len(s.made))
	}
	h.closeAll()
}

func TestUsersShareTheCopyOfAChange(t *testing.T) {
	h := newBoard(t, 3)
	a, b := h.open(user(1), topOf("", 1)), h.open(user(2), topOf("", 1))
	h.commit(`INSERT INTO jobs VALUES (9, 1, 0, 9, 0)`)
	address := func(r *held) *byte { return unsafe.StringData(string(r.window.Result().Rows[0])) }
	if address(a) != address(b) {
		t.Error("each user has a copy")
	}
}
