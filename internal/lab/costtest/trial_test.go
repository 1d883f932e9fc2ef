package costtest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
)

// The bounds. A node looks at a row once for each operator, so about 2,000 such rows take a millisecond,
// and PostgreSQL's rows are worth several.
const (
	rowsPerReferenceRow = 8
	spareRows           = 3000
	// The first to ask may build what later ones share, from every row of the query's tables.
	firstRowsPerStoredRow = 8

	spareBytes         = 256 << 10
	bytesPerResultByte = 4

	commitRowsPerSubscriber = 100
	commitRowsPerEdit       = 100

	spellingFactor     = 3
	spellingSpareBytes = 64 << 10
)

// check is one of the bounds.
type check string

const (
	checkFirst    check = "first"    // rows for the first subscriber with some parameters
	checkOpen     check = "open"     // rows for a further one
	checkBytes    check = "bytes"    // bytes for a further one
	checkIdle     check = "idle"     // rows for a commit that changes no result
	checkChange   check = "change"   // rows for one that does
	checkSpelling check = "spelling" // rows and bytes against the cheapest spelling
)

var checks = []check{checkFirst, checkOpen, checkBytes, checkIdle, checkChange, checkSpelling}

// excess is a cost beyond its bound.
type excess struct {
	got, bound int
	what       string
}

func (e excess) factor() float64 { return float64(e.got) / float64(max(e.bound, 1)) }

// verdict has the worst excess for each check that fails.
type verdict map[check]excess

func (v verdict) note(c check, got, bound int, format string, args ...any) {
	if e := (excess{got: got, bound: bound}); got > bound && e.factor() > v[c].factor() {
		e.what = fmt.Sprintf(format, args...)
		v[c] = e
	}
}

// bench is a world in both databases.
type bench struct {
	t         testing.TB
	world     *world
	db        *sqltest.DB
	reference *reference
	pairs     []pair
}

func newBench(t testing.TB, seed uint64) *bench {
	w := newWorld(seed)
	b := &bench{t: t, world: w, reference: newReference(t, w), db: sqltest.Open(t, slices.Concat(w.schema, w.seeds)...)}
	b.pairs = b.reference.pairs(w)
	return b
}

// trial is a query's costs in all its spellings.
type trial struct {
	*bench
	verdict
	wanted     []check
	statements []statement
	writes     []write
	storedRows int
	// These have an element for each pair. needed is the fewest rows that PostgreSQL reads for any spelling.
	answers [][]string
	needed  []int
	opens   [][]cost
}

// judge applies some of the checks to a query. It leaves the rows as they were.
func (b *bench) judge(q *query, wanted []check) verdict {
	tables := q.tables(b.world)
	tr := &trial{bench: b, verdict: verdict{}, wanted: wanted, statements: q.statements(b.world), opens: make([][]cost, len(b.pairs))}
	tr.writes = b.reference.writes(b.world, tables, b.pairs[1].second)
	for _, name := range tables {
		tr.storedRows += b.reference.count(`SELECT count(*) FROM %s`, name)
	}
	for _, p := range b.pairs {
		answer, needed := b.reference.ask(p.second, tr.statements[0])
		for _, st := range tr.statements[1:] {
			if st.role == usualRole && needed*rowsPerReferenceRow > spareRows {
				_, rows := b.reference.ask(p.second, st)
				needed = min(needed, rows)
			}
		}
		tr.answers, tr.needed = append(tr.answers, answer), append(tr.needed, needed)
	}
	for _, st := range tr.statements {
		tr.run(st)
	}
	tr.compareSpellings()
	maps.DeleteFunc(tr.verdict, func(c check, _ excess) bool { return !slices.Contains(wanted, c) })
	return tr.verdict
}

func (tr *trial) run(st statement) {
	n := newNode(tr.t, tr.db)
	defer n.engine.Close()
	for i, p := range tr.pairs {
		_, first := n.open(p.first, st)
		tr.note(checkFirst, first.rows, firstRowsPerStoredRow*tr.storedRows, "rows for %s, from tables of %d rows, in:\n%s", p.first, tr.storedRows, st.show(p.first))
		c, second := n.open(p.second, st)
		if !slices.Equal(c.first, tr.answers[i]) {
			tr.t.Fatalf("WRONG for %s: %s\n got %q\nwant %q", p.second, st.show(p.second), c.first, tr.answers[i])
		}
		if second.rows+first.rows == 0 || second.bytes <= 0 {
			tr.t.Fatalf("the metrics show no cost for: %s", st.sql)
		}
		tr.opens[i] = append(tr.opens[i], second)
		tr.note(checkOpen, second.rows, rowsPerReferenceRow*tr.needed[i]+spareRows, "rows for %s, where PostgreSQL reads %d, in:\n%s", p.second, tr.needed[i], st.show(p.second))
		size := len(strings.Join(c.first, ""))
		tr.note(checkBytes, second.bytes, bytesPerResultByte*size+spareBytes, "bytes for %s, whose result has %d, in:\n%s", p.second, size, st.show(p.second))
	}
	for _, w := range tr.writes {
		if tr.undecided(checkIdle) || tr.undecided(checkChange) {
			tr.write(n, st, w)
		}
	}
}

// undecided spares further commits, which can take long once one has failed.
func (tr *trial) undecided(c check) bool {
	return slices.Contains(tr.wanted, c) && tr.verdict[c].got == 0 && max(tr.verdict[checkIdle].factor(), tr.verdict[checkChange].factor()) < 100
}

// write judges a write and its undoing by the cheaper of two goes, since a window may now and then
// refill what it keeps in reserve.
func (tr *trial) write(n *node, st statement, w write) {
	for _, last := range []bool{false, true} {
		failed := false
		for _, sql := range []string{w.do, w.undo} {
			spent, edits := n.commit(sql, st)
			c, bound := checkChange, commitRowsPerSubscriber*len(n.connections)+commitRowsPerEdit*edits
			if edits == 0 {
				c = checkIdle
			}
			failed = failed || spent.rows > bound
			if last {
				tr.note(c, spent.rows, bound, "rows for %d subscribers and %d edits, at:\n%s\nunder:\n%s", len(n.connections), edits, sql, st.show(tr.pairs[1].second))
			}
		}
		if !failed {
			return
		}
	}
}

func (tr *trial) compareSpellings() {
	for i, costs := range tr.opens {
		s := tr.pairs[i].second
		for a, costly := range costs {
			for b, cheap := range costs {
				const format = "%s for %s, in:\n%s\nagainst %d in:\n%s"
				one, other := tr.statements[a].show(s), tr.statements[b].show(s)
				tr.note(checkSpelling, costly.rows, spellingFactor*cheap.rows+spareRows, format, "rows", s, one, cheap.rows, other)
				tr.note(checkSpelling, costly.bytes, spellingFactor*cheap.bytes+spellingSpareBytes, format, "bytes", s, one, cheap.bytes, other)
			}
		}
	}
}

func (st statement) show(s *subscriber) string {
	text := st.sql + "  -- " + st.spelling
	for i, param := range s.params(st) {
		text += fmt.Sprintf(", $%d = %s", i+1, *param)
	}
	return text
}
