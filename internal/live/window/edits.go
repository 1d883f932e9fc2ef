package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// finish makes what was pulled the window's result, and gives the edits that a client needs. They
// are lent by p.editLists.
func (w *Window) finish(p *Pass) (o Outcome) {
	o = Outcome{Window: w, Output: w.spec.Query.Output}
	shuffled, overtaken := true, false
	if g := w.page; w.paged() {
		o.Edits, shuffled, overtaken = g.edits, g.shuffled, g.overtaken
		g.edits, g.shuffled, g.overtaken = nil, false, false
	} else {
		o.Edits = w.applyPulled(p)
	}
	for i := range o.Edits {
		if row := o.Edits[i].New; row != "" && w.resultBytes <= w.set.config.ResultBytes {
			w.resultBytes += row.TextBound(o.Output)
		}
	}
	switch {
	case len(o.Edits) == 0:
		return o
	case overtaken || shuffled && mayLookTheSame(o.Edits, o.Output):
		after := w.Result()
		before := delivery.Result{Output: o.Output, Rows: undo(slices.Clone(after.Rows), o.Edits)}
		if overtaken {
			o.Output, o.Edits = Diff(before, after)
		} else if slices.EqualFunc(before.Rows, after.Rows, func(a, b value.Row) bool { return value.SameCells(a, b, o.Output) }) {
			clear(o.Edits)
			o.Edits = o.Edits[:0]
		}
	}
	o.Err = w.measure()
	return o
}

// applyPulled nets the changes first, which keeps a row that existed only midway from being sent.
func (w *Window) applyPulled(p *Pass) []delivery.Edit {
	edits := p.editLists.take()
	if _, netted := w.op.(*limitOp); !netted {
		w.pulled = net(w.pulled)
	}
	for _, c := range pair(w.pulled, w.spec.Query.Identity) {
		from, to := w.rows.apply(c)
		if c.Old == "" || c.New == "" || from != to || !value.SameCells(c.Old, c.New, w.spec.Query.Output) {
			edits = append(edits, delivery.Edit{From: from, To: to, Old: c.Old, New: c.New})
		}
	}
	p.recycle(w.pulled)
	w.pulled = nil
	return edits
}

// mayLookTheSame is false unless edits might only swap rows for others with the same visible
// columns. Such a step would tell the client of a change to something that it cannot see.
func mayLookTheSame(edits []delivery.Edit, output []int) bool {
	added, first := 0, value.Row("")
	for _, e := range slices.Backward(edits) {
		added += rowsAdded(change{Old: e.Old, New: e.New})
		if e.New != "" {
			first = e.New
		}
	}
	return added == 0 && slices.ContainsFunc(edits, func(e delivery.Edit) bool { return e.Old != "" && value.SameCells(e.Old, first, output) })
}

// undo turns rows back into what they were before some edits, in place.
func undo(rows []value.Row, edits []delivery.Edit) []value.Row {
	for _, e := range slices.Backward(edits) {
		if e.New != "" && e.Old != "" && e.From == e.To {
			rows[e.From] = e.Old
			continue
		}
		if e.New != "" {
			rows = slices.Delete(rows, e.To, e.To+1)
		}
		if e.Old != "" {
			rows = slices.Insert(rows, e.From, e.Old)
		}
	}
	return rows
}
