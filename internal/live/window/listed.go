package window

import (
	"github.com/fanlight/fanlight/internal/live/rangeset"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A scan may ask of each row whether a column's value is in a list, such as the folders below the user's.
// It reads the list's own cell for that, and needs none for each value. When the list changes, the values
// that came or went say which rows to judge again.

// isListed answers a plan.Listed test.
func (p *Pass) isListed(test *plan.RowTest, args []value.Value, inThePast bool) (bool, error) {
	env := plan.Env{Args: args}
	wanted, err := test.List.Values[0].Eval(&env)
	if err != nil || wanted.IsNull() {
		return false, err
	}
	p.values = env.AppendArgs(p.values[:0], test.List.From.Args)
	list, err := p.read(test.List.From.Plan, p.cellKey(test.List.From.Plan, p.values))
	if err != nil {
		return false, err
	}
	index, count := list.lookupIndex(test.List.Columns), 0
	p.key = value.AppendKey(p.key[:0], wanted)
	if rows := index.rows[string(p.key)]; rows != nil {
		count = rows.Len
	}
	if inThePast {
		for _, c := range index.changesBy(list.delta)[string(p.key)] {
			count -= rowsAdded(c)
		}
	}
	return count > 0, nil
}

// appendRelisted appends the parts of some ranges whose values have come into a list or left it, if that is known.
func appendRelisted(dst, within []access.Range, test plan.RowTest, list *cell) (_ []access.Range, known bool) {
	if list == nil || len(list.delta) == 0 {
		return nil, false
	}
	index := list.lookupIndex(test.List.Columns)
	for key, changes := range index.changesBy(list.delta) {
		after, added := 0, 0
		if rows := index.rows[key]; rows != nil {
			after = rows.Len
		}
		for _, c := range changes {
			added += rowsAdded(c)
		}
		v := max(changes[0].Old, changes[0].New).Value(test.List.Columns[0])
		if v.IsNull() || after > 0 == (after > added) {
			continue
		}
		for _, r := range within {
			if narrowed, possible := rangeset.Pin(r, []access.Equal{{Column: test.Column, Value: v}}); possible {
				dst = append(dst, narrowed)
			}
		}
	}
	return dst, true
}
