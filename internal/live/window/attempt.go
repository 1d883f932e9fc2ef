package window

import (
	"cmp"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// attemptOp keeps the outcome of a statement that an EXCEPTION block protects.
//
// A cell that fails at its start is closed, and so cannot say when it would succeed. In its place the
// operator watches all of every table that the cell may read, and tries again after any change. That is
// dear, but only while a subquery fails. A cell that fails later ends the commit's work, as anywhere else.
type attemptOp struct {
	*host
	node      *plan.Attempt
	dependent dependent
	row       value.Row
	watches   []*scanner
	clock     *clockOp
}

// everyCommit is a clock that each commit moves.
var everyCommit = &plan.Clock{Step: time.Microsecond}

func (a *attemptOp) suspect() { a.parent.markDirty() }

func (a *attemptOp) pull(p *Pass, dst []change) ([]change, error) {
	changed, err := a.dependent.changed(p)
	if err != nil || a.row != "" && !changed && a.watches == nil && a.clock == nil {
		return dst, err
	}
	a.close()
	env := p.at(a.args, "")
	noted := &failedSubplans{Subqueries: env.Subqueries}
	a.dependent.owner, p.dependent, env.Subqueries = a, &a.dependent, noted
	seeksLeast := p.seeksLeast
	p.seeksLeast = false // Which error a handler gets decides a result, so it must not depend on the window that asks.
	outcome, err := a.node.Caught.Eval(env)
	env.Subqueries, p.seeksLeast = noted.Subqueries, seeksLeast
	if err = cmp.Or(p.broken, err); err == nil && noted.last != nil {
		err = a.watch(p, noted.last)
	}
	before := a.row
	a.row = value.NewRow(outcome)
	return appendChange(dst, change{Old: before, New: a.row}), err
}

// failedSubplans notes the last subquery that fails. An error ends the evaluation, so that is the outermost.
type failedSubplans struct {
	plan.Subqueries
	last *plan.Subplan
}

// First implements plan.Subqueries.
func (f *failedSubplans) First(sub *plan.Subplan, args []value.Value) (value.Row, int, error) {
	row, count, err := f.Subqueries.First(sub, args)
	f.last = nil
	if err != nil {
		f.last = sub
	}
	return row, count, err
}

func (a *attemptOp) watch(p *Pass, failed *plan.Subplan) error {
	scans, clocked := plan.Inputs(failed)
	for _, scan := range scans {
		if slices.ContainsFunc(a.watches, func(s *scanner) bool { return s.scan.Table == scan.Table }) {
			continue
		}
		s := new(scanner)
		s.open(p, a.host, recipeOf(&plan.Scan{Table: scan.Table, Probes: []plan.Probe{{}}}))
		a.watches = append(a.watches, s)
		if a.resize(sourceBytes); s.findRanges(p) == nil {
			s.setRoutes(nil, wholeExtent)
		}
	}
	if !clocked {
		return nil
	}
	a.clock = &clockOp{host: a.host, node: everyCommit}
	_, err := a.clock.pull(p, nil)
	return err
}

func (a *attemptOp) close() {
	a.dependent.unlink(a.set)
	for _, s := range a.watches {
		s.close()
		a.resize(-sourceBytes)
	}
	if a.clock != nil {
		a.clock.close()
	}
	a.watches, a.clock = nil, nil
}
