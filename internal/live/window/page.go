package window

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// page runs the commonest window: some rows of one table in their order, with or without a limit.
// It keeps no rows. Its result is a view of its source's list, as two lists of bits, and a change's
// place in the result comes from counting bits. So a root has one sorted list to search, and a
// child has none.
//
// A row that leaves or changes becomes an edit at once. Rows that enter, and those that they push
// out, wait for the end of the commit, so that no row is sent that was in the result only midway.
type page struct {
	tap *tap
	// passing has a bit for each of the source's rows, set if it is the tap's. shown has a bit for
	// each of those, set if the client holds it once it has the edits.
	passing, shown bitList
	bounds
	// decides is the columns that say whether a row is the tap's, and visible those of the result.
	decides, visible entry.ColumnSet
	edits            []delivery.Edit
	// shuffled is set if the edits do more than change rows where they stand. overtaken is set if
	// they change a row that a later edit takes out.
	shuffled, overtaken bool

	window *Window
	limit  *plan.Limit
}

// maxPagedRows bounds a page's source, since each change moves all the bits that follow it.
const maxPagedRows = 1 << 14

// errOutgrown gives up on a commit that brings a page very many rows. A fresh start is quicker.
var errOutgrown = errors.New("window: a page's source has grown too large")

// pageOf gives a query's scan and its limit, if it has any, provided that a page can run it.
func pageOf(q *plan.Query) (*plan.Scan, *plan.Limit) {
	node := q.Root.Node
	limit, limited := node.(*plan.Limit)
	if limited {
		node = limit.Input
	}
	scan, ok := node.(*plan.Scan)
	if !ok || len(scan.Table.Key) == 0 {
		return nil, nil
	}
	r := recipeOf(scan)
	if limited && limit.Streamed && slices.Equal(limit.Order, q.Order) && slices.Equal(r.byOrder, q.Order) ||
		!limited && len(r.withKey(q.Order)) == len(q.Order) {
		return scan, limit
	}
	return nil, nil
}

// keys is the order of the result.
func (g *page) keys() *[]value.Order { return &g.window.spec.Query.Order }

// moveTo finds the tap's rows in another source of the same order, which has them all.
func (g *page) moveTo(s *source) {
	s.pages++
	mine := make([]item, g.tap.rows)
	for n := range mine {
		mine[n] = g.item(n)
	}
	g.passing.clearFrom(0)
	rank := 0
	for it := range s.rows.from(place{}) {
		if len(mine) == 0 {
			break
		}
		if it.digest == mine[0].digest && g.tap.rowFrom(s, it.row) == mine[0].row {
			g.passing.set(rank)
			mine = mine[1:]
		}
		rank++
	}
	if len(mine) > 0 {
		panic("window: a page has moved to a source that lacks its rows")
	}
}

func (g *page) unmarkFrom(at place) {
	t := g.tap
	rank := t.source.rows.rank(at)
	for n := g.passing.before(rank); t.rows > n; {
		t.count(change{Old: g.item(t.rows - 1).row})
	}
	g.passing.clearFrom(rank)
}

// item is the tap's row with n others before it.
func (g *page) item(n int) item {
	rows := &g.tap.source.rows
	it := rows.itemAt(rows.placeOf(g.passing.nth(n)))
	return item{it.digest, g.tap.own(it.row)}
}

// receive follows a change to the source. A row that it fails on counts as not passing.
func (g *page) receive(p *Pass, m *shift) (err error) {
	t := g.tap
	if t.source.hasSurplusFor(t) {
		m = &shift{change{Old: t.own(m.Old), New: t.own(m.New)}, m.same, m.digest, m.from, m.to}
	}
	was := m.Old != "" && g.passing.has(m.from)
	is := was
	if m.New == "" || m.Old == "" || !m.same.Covers(g.decides) {
		if is = m.New != "" && t.extent.covers(t.order, item{m.digest, m.New}); is {
			is, err = t.passes(p, m.New)
		}
	}
	if m.Old != "" && m.New != "" && m.from == m.to && was == is {
		if was {
			g.changeInPlace(p, m)
		}
		return err
	}
	var e delivery.Edit
	matters := false // Spare rows may come and go unnoticed.
	if was {
		n := g.passing.before(m.from)
		if g.shown.has(n) {
			e.From, e.Old = g.shown.before(n), m.Old
		}
		matters = e.Old != "" || n < g.end
		g.shown.remove(n)
		t.count(change{Old: m.Old})
	}
	if m.Old != "" {
		g.passing.remove(m.from)
	}
	if m.New != "" {
		g.passing.insert(m.to)
	}
	if is {
		g.passing.set(m.to)
		n := g.passing.before(m.to)
		matters = matters || n < g.end
		if g.shown.insert(n); e.Old != "" && g.offset <= n && n < g.end {
			g.shown.set(n)
			e.To, e.New = g.shown.before(n), m.New
		}
		t.count(change{New: m.New})
	}
	if e.Old != "" && (e.New == "" || e.From != e.To || g.differ(m)) {
		g.shuffled = true
		g.edit(p, e)
	}
	if matters || is && t.rows > g.end+2*g.slack() {
		t.wake()
	}
	return err
}

func (g *page) changeInPlace(p *Pass, m *shift) {
	g.tap.count(m.change)
	if n := g.passing.before(m.from); g.shown.has(n) && g.differ(m) {
		at := g.shown.before(n)
		g.edit(p, delivery.Edit{From: at, To: at, Old: m.Old, New: m.New})
		g.tap.wake()
	}
}

// differ reports whether the client can tell a change's rows apart.
func (g *page) differ(m *shift) bool {
	if m.same.Covers(g.visible) {
		return false
	}
	derived := g.tap.scan.Derived
	return slices.ContainsFunc(g.window.spec.Query.Output, func(column int) bool {
		return (!m.same.Covers(entry.Columns(column)) || derived.Formula(column) != nil) && m.Old.Cell(column) != m.New.Cell(column)
	})
}

func (g *page) edit(p *Pass, e delivery.Edit) {
	if g.edits == nil {
		g.edits = p.editLists.take()
	}
	g.edits = append(g.edits, e)
}

// open takes the first rows. The tap may find a parent that the page does not fit.
func (g *page) open(p *Pass) (err error) {
	t := g.tap
	g.bounds = (bounds{end: allRows})
	if g.limit != nil {
		if g.bounds, err = boundsOf(p.at(t.args, ""), g.limit); err != nil {
			return err
		}
	}
	if err := g.fill(p); err != nil || t.page == nil {
		return err
	}
	for n := g.offset; n < min(g.end, t.rows); n++ {
		g.shown.set(n)
	}
	return p.hold(t.charged)
}

// fill brings the source up to date, and has it read on if the page has too few rows.
func (g *page) fill(p *Pass) error {
	t := g.tap
	if err := t.refresh(p); err != nil || t.page == nil || t.rows >= g.end {
		return err
	}
	return t.extend(p, min(g.end+g.slack()-t.rows, allRows))
}

// pull completes the edits of the commit in progress.
func (g *page) pull(p *Pass) error {
	t := g.tap
	if err := g.fill(p); err != nil || t.page == nil {
		return err
	}
	g.settle(p)
	if want := g.end + g.slack(); g.limit != nil && t.rows > want+g.slack() {
		return t.trim(p, extent{last: g.item(want - 1)})
	}
	return nil
}

// settle makes the edits after which the client holds the rows within the bounds.
func (g *page) settle(p *Pass) {
	first, end, changes := g.offset, min(g.end, g.tap.rows), len(g.edits)
	g.shown.reach(max(end-1, 0))
	within := func(w int) uint64 { return lowBits(end-64*w) &^ lowBits(first-64*w) }
	for w := len(g.shown.words) - 1; w >= 0; w-- {
		for word := &g.shown.words[w]; *word&^within(w) != 0; {
			n := 64*w + bits.Len64(*word&^within(w)) - 1
			*word &^= bitOf(n)
			row := g.item(n).row
			g.overtaken = g.overtaken || changes > fewChanges ||
				slices.ContainsFunc(g.edits[:changes], func(e delivery.Edit) bool { return e.New == row })
			g.edit(p, delivery.Edit{From: g.shown.before(n), Old: row})
		}
	}
	for w := range g.shown.words {
		for entering := within(w) &^ g.shown.words[w]; entering != 0; entering &= entering - 1 {
			n := 64*w + bits.TrailingZeros64(entering)
			g.edit(p, delivery.Edit{To: n - first, New: g.item(n).row})
		}
		g.shown.words[w] = within(w)
	}
	g.shuffled = g.shuffled || len(g.edits) > changes
}

// len is the number of rows in the result, between commits.
func (g *page) len() int { return max(0, min(g.end, g.tap.rows)-g.offset) }

// rows is what the client holds once it has the edits.
func (g *page) rows() []value.Row {
	rows, count := make([]value.Row, 0, g.len()), g.shown.before(allRows)
	if count == 0 {
		return rows
	}
	rank, n := 0, 0
	for it := range g.tap.source.rows.from(place{}) {
		if g.passing.has(rank) {
			if g.shown.has(n) {
				if rows = append(rows, g.tap.own(it.row)); len(rows) == count {
					break
				}
			}
			n++
		}
		rank++
	}
	return rows
}

// unfold has ordinary operators take over from the page. It must have no edits under way.
func (g *page) unfold() {
	t, w := g.tap, g.window
	w.op, w.rows = t, sortedRows{keys: g.keys()}
	for _, row := range g.rows() {
		w.rows.insert(row)
		w.resize(rowBytes(row))
	}
	if g.limit != nil {
		op := &limitOp{host: t.host, node: g.limit, input: t, driver: t, rows: sortedRows{keys: g.keys()}, bounds: g.bounds, started: true}
		for n := range t.rows {
			it := g.item(n)
			op.rows.insertItem(it)
			w.trackLent(change{New: it.row})
		}
		w.op = op
	}
	t.page = nil
	if t.source != nil {
		t.source.pages--
	}
}
