package bind

import (
	"errors"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Besides keys and ORDER BY, two things order rows: their places in a list or a recursion, and a window's keys. Inside an enclosure
// each gets a veil. Once the whole is bound, that is lifted only on proof that the places rank nothing hidden. Whatever
// this file does not know therefore stays hashed. journal/hidden-orders.md has the argument.

// writtenList stands for all lists of VALUES and of UNION ALL.
const writtenList = "VALUES"

// numberedRows stands for all rows that a window has counted.
const numberedRows = "OVER"

type windowKey struct {
	of    *pg.SelectStmt
	index int
}

// places gives a veil, or nil outside an enclosure. Those that are alike stay together, so that their lists pair.
func (s *scope) places(alike any) *logical.Veil {
	if !s.encloses() {
		return nil
	}
	veil := logical.NewVeil(s.enclosure.secret, s.enclosure.name+" places")
	s.enclosure.places[veil] = alike
	return veil
}

// asList is for the rows of a built-in function, where nothing has defined their order.
func (s *scope) asList(q *query) *query {
	rows := q.Rel.(*logical.Expand)
	rows.Places = s.places(rows.Func.Name)
	return q
}

// isList reports whether a relation's rows come from no table.
func isList(r logical.Rel) bool {
	switch r := r.(type) {
	case *logical.Values, *logical.Expand:
		return true
	case *logical.Compute:
		return isList(r.Input)
	case *logical.Limit:
		return isList(r.Input)
	case *logical.Select:
		return !slices.ContainsFunc(r.Items, func(item logical.Item) bool { return !isList(item.Rel) })
	case *logical.Union:
		return r.Places != nil || !slices.ContainsFunc(r.Branches, func(branch logical.Branch) bool { return !isList(branch.Rel) })
	}
	return false
}

// ordinalityName is the name of a function's numbers, if the text can read them.
const ordinalityName = "ordinality"

// placing decides the veils of one enclosure.
type placing struct {
	*showing
	// hidden has all that depends on a hidden table, and plain the columns that are shown as they are.
	hidden, plain logical.Set
	// tainted has the lists that meet a hidden value, also through other lists.
	tainted []*list
}

// settlePlaces also reports whether a value that a window has from the order of its rows meets a hidden one.
func (b *Binder) settlePlaces(e *enclosure, r logical.Rel, readable []expr) (windowsLookUp bool) {
	if len(e.places) == 0 && !e.sequenced {
		return false
	}
	p := newPlacing(traceFlow(b.budget, r, readable).show(readable))
	mayRank, ranks := map[*logical.Veil]bool{}, map[any]bool{}
	note := func(veil *logical.Veil, hides func() bool) {
		if alike, isOwn := e.places[veil]; isOwn {
			mayRank[veil], ranks[alike] = true, ranks[alike] || hides()
		}
	}
	var labelled []*list
	for _, l := range p.lists {
		note(l.veil, func() bool {
			if !p.givesRows(l.block, l) || !p.ranks(l) {
				return false
			}
			apart, decided := p.toldApart(l)
			if !decided {
				labelled = append(labelled, l)
			}
			return decided && !apart
		})
	}
	for _, block := range p.blocks {
		for _, w := range block.windows {
			note(w.NumbersVeil, func() bool { return p.looksUpBy(w.Numbers, p.plain) && p.givesRows(block, nil) })
			for i, veil := range w.Places {
				note(veil, func() bool {
					key := w.Order[i].Expr
					isTold := (p.knows(key) || p.showsRanks(w) || p.followsLabels(key)) && !slices.ContainsFunc(p.carried, veil.Made)
					return !isTold && !p.isStoredOrder(key) && p.givesRows(block, p.listOf(key))
				})
			}
		}
	}
	later := p.labelsByVeil(labelled)
	for veil, alike := range e.places {
		switch {
		case mayRank[veil] && ranks[alike]:
		case later[veil] != nil:
			veil.LiftWhere(later[veil])
		default:
			veil.Lift()
		}
	}
	return slices.ContainsFunc(p.blocks, func(b *block) bool { return slices.ContainsFunc(b.windows, p.looksUpByOrder) })
}

func (p *placing) looksUpByOrder(w *logical.Window) bool {
	others := slices.DeleteFunc(slices.Clone(w.Sequenced), func(v *logical.Var) bool { return slices.Contains(w.Numbers, v) })
	return len(w.Sequenced) > 0 && (p.looksUpBy(w.Numbers, p.plain) || p.looksUpBy(others, nil))
}

func newPlacing(s *showing) *placing {
	p := &placing{showing: s, hidden: s.spread(slices.Concat(slices.Concat(s.scans...), s.counts)), plain: s.shownVars()}
	for before := -1; len(s.scans) > 0 && before < len(p.tainted); {
		before = len(p.tainted)
		for _, l := range p.lists {
			if !slices.Contains(p.tainted, l) && p.meetsHidden(l, l.vars(), nil) {
				p.tainted = append(p.tainted, l)
			}
		}
	}
	return p
}

// otherLists gives the columns of the tainted lists but one.
func (p *placing) otherLists(l *list) (vars []*logical.Var) {
	for _, other := range p.tainted {
		if l == nil || other.veil != l.veil || other.veil == nil && other != l {
			vars = append(vars, other.vars()...)
		}
	}
	return vars
}

// givesRows reports whether a block gives anything but totals of hidden rows, and the values of one list, which may be nil.
// If not, it is a histogram, whose order is its meaning and names no row.
func (p *placing) givesRows(b *block, l *list) bool {
	return anyIn(b.gives, p.spread(slices.Concat(slices.Concat(p.scans...), p.otherLists(l)), p.totals, b.around))
}

// listOf gives the list whose columns are all that e reads, or nil.
func (p *placing) listOf(e expr) *list {
	sum := logical.Summarize(e)
	for _, l := range p.lists {
		if _, isRecursion := l.rel.(*logical.Recursive); !isRecursion && !sum.Subquery && len(sum.Reads) > 0 && sum.Reads.Within(logical.SetOf(l.vars())) {
			return l
		}
	}
	return nil
}

// stops gives the columns by which a list may be looked up freely, since the user sees them beside each row.
func (p *placing) stops(l *list) logical.Set {
	if l.carriesOver {
		return nil
	}
	return p.plain
}

// ranks reports whether something that is not shown could decide which hidden rows a place has.
func (p *placing) ranks(l *list) bool {
	stops, unsafe := p.stops(l), l.vars()
	switch r := l.rel.(type) {
	case *logical.Recursive:
		return p.roundsRank(l, r)
	case *logical.Expand:
		switch {
		case stops[l.place], isSeries(r) && (stops[r.Vars[0]] || all(r.Args[:2], p.isCallers)):
			return false
		case !counts(r) && p.sortsHiddenRows(l, r):
			return true
		}
	}
	// The order of a stored list is data, and the caller's tells them nothing that single calls would not. Their numbers still count.
	unsafe = slices.DeleteFunc(slices.Clone(unsafe), func(v *logical.Var) bool { return v != l.place && p.sourceOf(v) == asStored })
	return p.meetsHidden(l, unsafe, stops)
}

func isSeries(r *logical.Expand) bool { return strings.HasPrefix(r.Func.Name, "generate_series") }

// isCallers reports whether e is a value that the caller passes, as it is.
func (p *placing) isCallers(e expr) bool {
	sum := logical.Summarize(e)
	return p.sourceOf(e) == asStored && !sum.Subquery && all(varsOf(sum.Reads), func(v *logical.Var) bool { return p.origins[v] == nil })
}

// sortsHiddenRows reports whether a function may take apart a value of many hidden rows in an order of its own, by keys that are not shown.
func (p *placing) sortsHiddenRows(l *list, r *logical.Expand) bool {
	if !anyIn(l.args, p.hidden) {
		return false
	} else if givesElements(r) {
		source := p.sourceOf(listArgs(r)...)
		return (source == computed || source == byValue && !p.plain[r.Vars[0]]) && anyIn(l.args, p.spread(varsOf(p.gathered), p.totals, p.looped))
	}
	name := r.Func.Name
	byFirst := !strings.Contains(name, " beside ") && (strings.Contains(name, "each") || strings.Contains(name, "keys") || strings.Contains(name, "unnest"))
	return anyIn(l.args, p.spread(varsOf(p.merged), p.totals)) && (!byFirst || !p.plain[r.Vars[0]])
}

// meetsHidden reports whether some columns of a list go into one operation with a hidden value, other than through those that stop them.
// The rows that the list is made for do not count, since they go before its places in every order.
func (p *placing) meetsHidden(l *list, columns []*logical.Var, stops logical.Set) bool {
	return len(p.meetingsWithHidden(l, columns, stops)) > 0
}

func (p *placing) meetingsWithHidden(l *list, columns []*logical.Var, stops logical.Set) (found []meeting) {
	others := slices.Concat(p.counts, p.otherLists(l))
	_, isRecursion := l.rel.(*logical.Recursive)
	for _, scan := range p.scans {
		if isRecursion || len(l.madeFrom) == 0 || !anyIn(l.madeFrom, p.spread(scan, p.totals, p.merged)) {
			others = append(others, scan...)
		}
	}
	own := logical.SetOf(l.vars())
	if isRecursion {
		own = logical.SetOf(columns)
	}
	listed, hidden := p.spread(columns, stops), p.spread(others, own)
	varying := p.spread(slices.Concat(p.counts, p.otherLists(l), p.ofManyRows()), own)
	p.budget.Spend(len(p.meetings) / 16)
	for _, m := range p.meetings {
		if !isRecursion && isOffset(m.expr) && !anyIn(m.reads, varying) {
			continue // One row's value moves all places alike, as the first day of a schedule does. The results show by how much.
		}
		if anyIn(m.reads, listed) && anyIn(m.reads, hidden) && (!own[m.adds] || anyIn(m.reads, p.spread(columns, stops, logical.Set{m.adds: true}))) {
			found = append(found, m)
		}
	}
	return found
}

// isOffset reports whether e adds or subtracts numbers or times, or takes the date of a time that is made so.
func isOffset(e expr) bool {
	call, _ := e.(*plan.Call)
	if isNamed(e, "cast") {
		return call.Func.Result.Base == value.BaseDate && isOffset(call.Args[0])
	}
	bases := []value.Base{value.BaseNumeric, value.BaseDate, value.BaseTimestamp, value.BaseTimestampTZ}
	return isNamed(e, "+", "-") && (isInteger(call.Func.Result) || slices.Contains(bases, call.Func.Result.Base))
}

// looksUpBy reports whether some of a window's values go into one operation with a hidden value, other than through those that stop them.
func (p *placing) looksUpBy(numbers []*logical.Var, stops logical.Set) bool {
	listed, hidden := p.spread(numbers, stops), p.spread(slices.Concat(slices.Concat(p.scans...), p.counts, p.otherLists(nil)), logical.SetOf(numbers))
	return slices.ContainsFunc(p.meetings, func(m meeting) bool { return anyIn(m.reads, listed) && anyIn(m.reads, hidden) })
}

// toldApart reports whether what is shown of a list differs in each of its rows. It is undecided for a series that must be computed first.
func (p *placing) toldApart(l *list) (apart, decided bool) {
	if _, isRecursion := l.rel.(*logical.Recursive); isRecursion || l.carriesOver {
		return false, true
	}
	if r, ok := l.rel.(*logical.Expand); ok {
		labels := p.labels(r.Vars)
		if labels.None() {
			return false, true
		}
		args := logical.Each(r.Args, func(e expr) value.Value { v, isFixed := fixed(e); ok = ok && isFixed; return v })
		if !ok || len(labels.Times) > 0 {
			return false, !canBeLabelled(r)
		}
		return labels.TellApart(nil, func(yield func([]value.Value) error) error { return r.Func.Eval(args, yield) }), true
	}
	return p.writtenApart(l.rel), true
}

// followsLabels reports whether e reads only a fixed list, whose row can be told from what is shown.
func (p *placing) followsLabels(e expr) bool {
	l := p.listOf(e)
	if l == nil || !logical.Summarize(e).Plain() {
		return false
	}
	apart, decided := p.toldApart(l)
	return apart && decided
}

// writtenApart is toldApart for a list that is written out. Only the columns count that are fixed in every row.
func (p *placing) writtenApart(r logical.Rel) bool {
	rows, isWritten := writtenRows(r)
	var columns []*logical.Var
	values := make([][]value.Value, len(rows))
	for i, v := range r.Exposed() {
		if all(rows, func(row []expr) bool { _, ok := fixed(row[i]); return ok }) {
			columns = append(columns, v)
			for j, row := range rows {
				cell, _ := fixed(row[i])
				values[j] = append(values[j], cell)
			}
		}
	}
	labels := p.labels(columns)
	return isWritten && len(labels.Times) == 0 && labels.TellApart(nil, func(yield func([]value.Value) error) error {
		return errors.Join(logical.Each(values, yield)...)
	})
}

func canBeLabelled(r *logical.Expand) bool {
	return isSeries(r) && r.Vars[len(r.Vars)-1].Name != ordinalityName
}

// labelsByVeil gives the labels that decide while a query runs. They go for all copies of a series, so that a chart's lists pair.
func (p *placing) labelsByVeil(labelled []*list) map[*logical.Veil][]logical.Labels {
	later := map[*logical.Veil][]logical.Labels{}
	for _, l := range labelled {
		series, labels := l.rel.(*logical.Expand), p.labels(l.rel.Exposed())
		for _, other := range p.lists {
			r, ok := other.rel.(*logical.Expand)
			if ok && canBeLabelled(r) && slices.Equal(r.Func.Args, series.Func.Args) &&
				(other == l || len(l.madeFrom) > 0 && len(other.madeFrom) > 0 || slices.EqualFunc(r.Args, series.Args, p.budget.Equal)) {
				later[other.veil] = append(later[other.veil], labels)
			}
		}
	}
	return later
}

// writtenRows gives the rows of VALUES, or of a UNION ALL of single rows.
func writtenRows(r logical.Rel) (rows [][]expr, ok bool) {
	switch r := r.(type) {
	case *logical.Values:
		return r.Rows, true
	case *logical.Select:
		return [][]expr{nil}, len(r.Items) == 0
	case *logical.Union:
		for _, b := range r.Branches {
			inner, ok := writtenRows(b.Rel)
			if !ok {
				return nil, false
			}
			for _, row := range inner {
				values := map[*logical.Var]expr{}
				for i, e := range row {
					values[b.Rel.Exposed()[i]] = e
				}
				rows = append(rows, logical.Each(b.Exprs, func(e expr) expr { return logical.Substitute(e, values) }))
			}
		}
		return rows, true
	}
	return nil, false
}

// isStoredOrder reports whether e reads only the numbers of stored lists, or of the caller's, in which nothing hidden is looked up.
// Those of a list that each hidden row has would order the rows by where an element stands in theirs.
func (p *placing) isStoredOrder(e expr) bool {
	kept := logical.Set{}
	for _, l := range p.lists {
		r, ok := l.rel.(*logical.Expand)
		if ok && logical.Summarize(e).Reads[l.place] && !counts(r) && p.sourceOf(listArgs(r)...) >= inOrder &&
			!anyIn(l.madeFrom, p.spread(p.ofManyRows(), p.totals, p.merged)) {
			kept[l.place] = !p.ranks(&list{rel: r, veil: l.veil, place: l.place, madeFrom: l.madeFrom, args: l.args})
		}
	}
	sum := logical.Summarize(e)
	return !sum.Subquery && sum.Reads.Within(kept)
}

func (p *placing) showsRanks(w *logical.Window) bool {
	for i, call := range w.Calls {
		if name, _, _ := strings.Cut(call.Name, " "); (name == "row_number" || name == "cume_dist" || strings.HasSuffix(name, "rank")) && p.plain[w.Vars[i]] {
			return true
		}
	}
	return false
}
