package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The rows' identity holds the order of a union or a list. Beside a hidden key, and among copies that have no key, rows tie by
// their values first. So each also gets columns that hold its order, which are computed only there.

// maxLeading bounds the columns that a long union gathers. Past it, the rows that a side's function gives for its rows take turns.
const maxLeading = 8

func sideNumber(sides int) *logical.Var {
	return &logical.Var{Ordinal: true, Leads: true, Sides: sides}
}

func position(n int) expr { return &plan.Const{Value: value.Int(int64(n))} }

// numberParts adds those to the rows of VALUES.
func (b *Binder) numberParts(r logical.Rel) {
	switch r := r.(type) {
	case *logical.Union:
		b.numberSides(r)
	case *logical.Values:
		r.Vars = append(r.Vars, sideNumber(len(r.Rows)))
		for i := range r.Rows {
			r.Rows[i] = append(r.Rows[i], position(i))
		}
	}
}

// numberSides adds the number of the side, and what holds an order within a side. A union of many sides nests to the left, and has one number.
func (b *Binder) numberSides(union *logical.Union) {
	b.addDigest(union)
	added, sides := []*logical.Var{nil}, 0
	values := make([][]expr, len(union.Branches))
	for i, branch := range union.Branches {
		own := b.leadingColumns(branch)
		if i == 0 && len(own) > 0 && own[0].Sides > 0 {
			values[i], sides, own = []expr{own[0]}, own[0].Sides, own[1:]
		} else {
			values[i], sides = []expr{position(sides)}, sides+1
		}
		for _, v := range own {
			if i > 0 && !v.Ordinal && len(added) >= maxLeading {
				continue
			}
			// Numbers share their columns. Any other may be a secret in one side alone.
			for len(values[i]) < len(added) && (!v.Ordinal || !added[len(values[i])].Ordinal) {
				values[i] = append(values[i], logical.Null)
			}
			if values[i] = append(values[i], v); len(values[i]) > len(added) {
				added = append(added, b.standFor(&logical.Var{Ordinal: v.Ordinal, Leads: true, Secret: v.Secret}, v))
			}
		}
	}
	added[0], union.Vars = sideNumber(sides), slices.Clip(union.Vars)
	union.Vars = append(union.Vars, added...)
	for i, branch := range union.Branches {
		b.budget.Spend(len(added) / 8)
		union.Branches[i].Exprs = slices.Concat(branch.Exprs, values[i], slices.Repeat([]expr{logical.Null}, len(added)-len(values[i])))
	}
}

// leadingColumns lists the numbers of a branch, each after the columns that keep its rows together.
func (b *Binder) leadingColumns(branch logical.Branch) (leading []*logical.Var) {
	numbers, sources := logical.Numbering(branch.Rel)
	if len(numbers) == 0 {
		return nil
	}
	var pending []*logical.Var
	given := logical.Summarize(branch.Exprs...).Reads
	for _, v := range logical.InTurnOfRows(branch.Rel) {
		if numbers[v] && !v.Secret {
			leading, pending = append(append(leading, pending...), v), nil
		} else if (sources[v] || given[v]) && !v.Ordinal && !b.mayFail(v) {
			pending = append(pending, v)
		}
	}
	return leading
}
