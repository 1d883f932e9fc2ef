package bind

import (
	"errors"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Besides keys and ORDER BY, two things order rows: their places in a list or a recursion, and a window's keys. Inside an enclosure
// each gets a veil. Once the whole is bound, that is lifted unless the places would rank what the user cannot read.

// writtenList stands for all lists of VALUES and of UNION ALL.
const writtenList = "VALUES"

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

// list is a relation whose rows have places that nothing stored and no caller chose.
type list struct {
	veil *logical.Veil
	// vars tell its rows apart, and madeFrom has the columns that it reads.
	vars, madeFrom []*logical.Var
}

// placing decides the veils of one enclosure.
type placing struct {
	*flow
	shown []expr
	// stored has what is computed from hidden tables, and chosen what is from the caller's values.
	stored, chosen logical.Set
}

func (b *Binder) settlePlaces(e *enclosure, r logical.Rel, readable []expr) {
	if len(e.places) == 0 {
		return
	}
	f := traceFlow(b.budget, r, readable)
	p := placing{flow: f, shown: f.shown(readable), stored: f.spread(slices.Concat(f.scans...)), chosen: f.chosen()}
	mayRank, ranks := map[*logical.Veil]bool{}, map[any]bool{}
	for _, block := range f.blocks {
		note := func(veil *logical.Veil, hides func() bool) {
			if alike, isOwn := e.places[veil]; isOwn {
				mayRank[veil], ranks[alike] = true, ranks[alike] || hides() && f.givesRows(block)
			}
		}
		for _, rel := range block.rels {
			if l := p.listOf(rel); l != nil {
				note(l.veil, func() bool { return f.compares(l.vars, l.madeFrom) && !p.showsPlaces(rel, l) })
			} else if w, ok := rel.(*logical.Window); ok {
				for i, veil := range w.Places {
					note(veil, func() bool { return !p.knows(w.Order[i].Expr) && !p.showsRanks(w) && !p.isCallers(w.Order[i].Expr) })
				}
			}
		}
	}
	for veil, alike := range e.places {
		if !mayRank[veil] || !ranks[alike] {
			veil.Lift()
		}
	}
}

// listOf leaves out a stored list, whose order is data, and the caller's, which tells them nothing that single calls would not.
func (p placing) listOf(r logical.Rel) *list {
	l, counts := &list{vars: r.Exposed()}, false
	var sum logical.Summary
	switch r := r.(type) {
	case *logical.Expand:
		l.veil, sum, counts = r.Places, logical.SummarizeRel(r), strings.Contains(r.Func.Name, "generate_series")
	case *logical.Values:
		l.veil, sum = r.Places, logical.SummarizeRel(r)
	case *logical.Union:
		if l.veil = r.Places; l.veil != nil {
			sum = logical.SummarizeRel(r)
		}
	case *logical.Recursive:
		l.veil, l.vars = r.Places, counters(r)
	}
	for v := range sum.Reads {
		l.madeFrom = append(l.madeFrom, v)
		if p.stored[v] && !counts {
			return nil
		}
	}
	if l.veil == nil || sum.Input && !counts || len(l.vars) == 0 || anyIn(l.vars, p.chosen) {
		return nil
	}
	return l
}

// counters lists the columns that a recursion computes from their last values, and from no other row.
func counters(r *logical.Recursive) (vars []*logical.Var) {
	for i, previous := range r.Previous {
		if reads := logical.Summarize(r.Step.Exprs[i]).Reads; r.Step.Exprs[i] != expr(previous) && reads[previous] && reads.Within(logical.SetOf(r.Previous)) {
			vars = append(vars, r.Vars[i])
		}
	}
	return vars
}

// isCallers reports whether e reads only lists that keep their order whatever is looked up in them.
func (p placing) isCallers(e expr) bool {
	kept := logical.Set{}
	for _, block := range p.blocks {
		for _, rel := range block.rels {
			if rows, ok := rel.(*logical.Expand); ok && p.listOf(rows) == nil {
				kept[rows.Vars[len(rows.Vars)-1]] = true
			}
		}
	}
	sum := logical.Summarize(e)
	return !sum.Subquery && sum.Reads.Within(kept)
}

// knows reports whether the user can compute e from what is shown.
func (p placing) knows(e expr) bool {
	if slices.ContainsFunc(p.shown, func(shown expr) bool { return p.budget.Equal(e, shown) }) {
		return true
	}
	switch e.(type) {
	case *logical.Var, *logical.Subquery, *logical.Let:
		return false
	}
	return !slices.ContainsFunc(logical.Operands(e), func(operand expr) bool { return !p.knows(operand) })
}

func (p placing) showsRanks(w *logical.Window) bool {
	for i, call := range w.Calls {
		if name, _, _ := strings.Cut(call.Name, " "); (name == "row_number" || name == "cume_dist" || strings.HasSuffix(name, "rank")) && p.knows(w.Vars[i]) {
			return true
		}
	}
	return false
}

// showsPlaces reports whether what is shown of a list tells its rows apart, as a calendar's dates do.
func (p placing) showsPlaces(r logical.Rel, l *list) bool {
	known := func(v *logical.Var) bool { return p.knows(v) }
	columns := l.vars
	switch r.(type) {
	case *logical.Recursive:
		return slices.ContainsFunc(columns, known)
	case *logical.Expand:
		if columns = columns[:len(columns)-1]; known(l.vars[len(columns)]) {
			return true
		}
	}
	if !slices.ContainsFunc(columns, func(v *logical.Var) bool { return !known(v) }) {
		return true
	}
	own := logical.SetOf(l.vars)
	labels := slices.DeleteFunc(slices.Clone(p.shown), func(e expr) bool {
		reads := logical.Summarize(e).Reads
		return len(reads) == 0 || !reads.Within(own)
	})
	seen := map[value.Row]bool{}
	return len(labels) > 0 && sampleRows(r, func(row map[*logical.Var]expr) error {
		label := value.NewRow(logical.Each(labels, func(e expr) value.Value { v, _ := sample(logical.Substitute(e, row)); return v })...)
		if seen[label] || len(seen) == maxSampled {
			return errNoSample
		}
		seen[label] = true
		return nil
	}) == nil && len(seen) > 0
}

// maxSampled is more than the days of ten years.
const maxSampled = 4096

var errNoSample = errors.New("the list cannot be computed ahead")

// sampledMillis is the start of the year 2000.
const sampledMillis = 946_684_800_000

// sample computes e as of that moment.
func sample(e expr) (value.Value, error) {
	e = logical.Replace(e, func(e expr) expr {
		switch e.(type) {
		case *logical.Time, *plan.Now:
			return &plan.Const{Value: value.TimestampTZ(time.UnixMilli(sampledMillis))}
		}
		return nil
	})
	if sum := logical.Summarize(e); !sum.Plain() || sum.Input || sum.Session || sum.Loop || len(sum.Reads) > 0 {
		return value.Null, errNoSample
	}
	return e.Eval(&plan.Env{})
}

// sampleRows computes a list. A calendar whose ends are stored counts as one of a year.
func sampleRows(r logical.Rel, yield func(map[*logical.Var]expr) error) error {
	give := func(exprs []expr, from map[*logical.Var]expr) error {
		row := map[*logical.Var]expr{}
		for i, e := range exprs {
			row[r.Exposed()[i]] = logical.Substitute(e, from)
		}
		return yield(row)
	}
	switch r := r.(type) {
	case *logical.Values:
		return errors.Join(logical.Each(r.Rows, func(row []expr) error { return give(row, nil) })...)
	case *logical.Union:
		return errors.Join(logical.Each(r.Branches, func(b logical.Branch) error {
			return sampleRows(b.Rel, func(row map[*logical.Var]expr) error { return give(b.Exprs, row) })
		})...)
	case *logical.Select:
		if len(r.Items) == 0 {
			return yield(nil)
		}
	case *logical.Expand:
		args, err := sampleArgs(r)
		if err != nil {
			return err
		}
		number := 0
		return r.Func.Eval(args, func(values []value.Value) error {
			number++
			return give(logical.Each(append(slices.Clip(values), value.Int(int64(number))), func(v value.Value) expr { return &plan.Const{Value: v} }), nil)
		})
	}
	return errNoSample
}

func sampleArgs(r *logical.Expand) (args []value.Value, err error) {
	failures := make([]error, len(r.Args))
	for i, arg := range r.Args {
		args = append(args, value.Null)
		args[i], failures[i] = sample(arg)
	}
	if strings.HasPrefix(r.Func.Name, "generate_series") && len(args) == 3 && r.Func.Args[2].Base == value.BaseInterval && errors.Join(failures[:2]...) != nil {
		day := func(n int64) value.Value { return logical.Must(value.Timestamp(r.Func.Args[0].Kind(), n, 0)) }
		return []value.Value{day(0), day(364), args[2]}, failures[2]
	}
	return args, errors.Join(failures...)
}
