package engine

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestAnUnreadableValueFailsOnlyTheQueriesThatReadItsColumn(t *testing.T) {
	h := newNotes(t, time.Hour, `CREATE TABLE docs (id int PRIMARY KEY, n int, body jsonb)`, `GRANT SELECT ON docs TO authenticated`,
		`INSERT INTO docs VALUES (1, 1, '{"a": "x"}')`)
	write := func(kind entry.OpKind, n int64, body string) {
		row := value.NewRow(value.Int(2), value.Int(n), value.Stored(value.Of(value.BaseJSONB), body))
		commit, err := h.db.Store.Apply(&entry.Entry{
			Position: h.db.Store.Head() + 1, CommitMicros: h.db.Store.NowMicros(),
			Ops: []entry.Op{{Kind: kind, Table: h.db.Catalog().TableNamed("public", "docs").ID, New: row}},
		})
		testkit.Check(t, err)
		h.engine.Advance([]entry.Commit{commit})
	}
	readers := []string{
		`SELECT body ->> 'a' FROM docs ORDER BY id`,
		`SELECT id FROM docs WHERE body ->> 'a' = 'x' ORDER BY id`,
		`SELECT id FROM docs ORDER BY body LIMIT 1`,
		`SELECT count(d) FROM docs d`,
		`SELECT n FROM numbers WHERE EXISTS (SELECT FROM docs WHERE id = numbers.n AND body IS NULL)`,
	}
	c := h.connect(user(1))
	for _, sql := range readers {
		c.subscribe(sql)
	}
	other, sum := c.subscribe(`SELECT id, n FROM docs ORDER BY id`), c.subscribe(`SELECT sum(n) FROM docs`)

	write(entry.Insert, 2, `{`)
	write(entry.Update, 3, `{{`)
	c.sync()
	for i, sql := range readers {
		if events := c.eventsOf(uint32(i + 1)); len(events) != 2 || events[1].kind != "0A000" {
			t.Errorf("%s got %v", sql, events)
		}
		c.want(c.subscribe(sql), "0A000")
	}
	write(entry.Update, 4, `{"a": "y"}`)
	c.want(c.subscribe(readers[0]), "initial x y")
	c.want(other, "initial 1|1", "update 1|1 2|2", "update 1|1 2|3", "update 1|1 2|4")
	c.want(sum, "initial 1", "update 3", "update 4", "update 5")
}
