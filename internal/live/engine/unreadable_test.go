package engine

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestAnUnreadableValueFailsOnlyTheQueriesThatReadItsColumn(t *testing.T) {
	h := newNotes(t, time.Hour, `CREATE TABLE docs (id int PRIMARY KEY, n int, body jsonb)`, `GRANT SELECT ON docs TO authenticated`,
		`INSERT INTO docs VALUES (1, 1, '{"a": "x"}')`, `INSERT INTO numbers VALUES (2)`)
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

func TestAnUnreadableValueShowsOnlyToThoseWhoMayReadItsRow(t *testing.T) {
	h := newNotes(t, time.Hour, `CREATE TABLE docs (id int PRIMARY KEY, owner text, body jsonb)`, `GRANT SELECT ON docs TO authenticated`,
		`ALTER TABLE docs ENABLE ROW LEVEL SECURITY`, `CREATE POLICY own ON docs USING (owner = auth.jwt() ->> 'sub')`,
		`INSERT INTO docs SELECT i, '1', jsonb_build_object('a', i) FROM generate_series(1, 600) i`)
	write := func(kind entry.OpKind, owner, body string) {
		row := value.NewRow(value.Int(0), value.Text(owner), value.Stored(value.Of(value.BaseJSONB), body))
		commit, err := h.db.Store.Apply(&entry.Entry{
			Position: h.db.Store.Head() + 1, CommitMicros: h.db.Store.NowMicros(),
			Ops: []entry.Op{{Kind: kind, Table: h.db.Catalog().TableNamed("public", "docs").ID, New: row}},
		})
		testkit.Check(t, err)
		h.engine.Advance([]entry.Commit{commit})
	}
	readers := [][2]string{
		{`SELECT body ->> 'a' FROM docs ORDER BY id LIMIT 1`, "initial 1"},
		{`SELECT id FROM docs WHERE body ->> 'a' = '7'`, "initial 7"},
		{`SELECT id FROM docs WHERE body = '{"a": 8}'`, "initial 8"},
		{`SELECT id FROM docs ORDER BY body DESC LIMIT 1`, "initial 600"},
		{`SELECT count(d) FROM docs d`, "initial 600"},
		{`SELECT count(body) FROM docs`, "initial 600"},
		{`SELECT count(*) FROM (SELECT DISTINCT body FROM docs) d`, "initial 600"},
		{`SELECT sum((body ->> 'a')::int) FROM docs`, "initial 180300"},
		{`SELECT EXISTS (SELECT FROM docs WHERE body IS NULL)`, "initial f"},
	}
	other, owner := h.connect(user(1)), h.connect(user(2))
	var early, late []uint32
	for _, r := range readers {
		early = append(early, other.subscribe(r[0]))
	}
	other.sync()
	write(entry.Insert, "2", `{`)
	for _, r := range readers {
		late = append(late, other.subscribe(r[0]))
		owner.want(owner.subscribe(r[0]), "0A000")
	}
	write(entry.Update, "3", `{{`)
	owner.want(owner.subscribe(`SELECT count(body) FROM docs`), "initial 0")
	for i, r := range readers {
		other.want(early[i], r[1])
		other.want(late[i], r[1])
	}
	write(entry.Update, "1", `{{`)
	for i, r := range readers {
		other.want(early[i], r[1], "0A000")
		other.want(late[i], r[1], "0A000")
	}
}

func TestAnUnreadableValueMayHelpToNameItsRow(t *testing.T) {
	for _, key := range []string{``, `, PRIMARY KEY (body)`} {
		h := newNotes(t, time.Hour, `CREATE TABLE docs (body jsonb, n int`+key+`)`, `ALTER TABLE docs REPLICA IDENTITY FULL`,
			`GRANT SELECT ON docs TO authenticated`, `INSERT INTO docs VALUES ('{"a": 1}', 1), ('[2]', 1), ('3', 3)`)
		row := func(body string, n int64) value.Row {
			return value.NewRow(value.Stored(value.Of(value.BaseJSONB), body), value.Int(n))
		}
		write := func(op entry.Op) {
			op.Table = h.db.Catalog().TableNamed("public", "docs").ID
			commit, err := h.db.Store.Apply(&entry.Entry{Position: h.db.Store.Head() + 1, CommitMicros: h.db.Store.NowMicros(), Ops: []entry.Op{op}})
			testkit.Check(t, err)
			h.engine.Advance([]entry.Commit{commit})
		}
		c := h.connect(user(1))
		all, first := c.subscribe(`SELECT n FROM docs ORDER BY n`), c.subscribe(`SELECT n FROM docs ORDER BY n LIMIT 3`)
		pairs := c.subscribe(`SELECT count(*) FROM (SELECT row_number() OVER (ORDER BY a.n) FROM docs a JOIN docs b USING (n)) d WHERE row_number > 0`)
		write(entry.Op{Kind: entry.Insert, New: row(`{`, 1)})
		write(entry.Op{Kind: entry.Insert, New: row(`{{`, 1)})
		write(entry.Op{Kind: entry.Update, Old: row(`{`, 1), New: row(`{`, 2)})
		write(entry.Op{Kind: entry.Delete, Old: row(`{{`, 1)})
		c.want(all, "initial 1 1 3", "update 1 1 1 3", "update 1 1 1 1 3", "update 1 1 1 2 3", "update 1 1 2 3")
		c.want(first, "initial 1 1 3", "update 1 1 1", "update 1 1 2")
		c.want(pairs, "initial 5", "update 10", "update 17", "update 11", "update 6")
	}
}
