package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A scan may ask of each row whether a column's value is in a list, such as the folders below the user's.
// It reads the list's own cell for that, and needs none for each value. When the list changes, the values
// that came or went say which rows to judge again.

// listTest finds the test of a list that a scanner is asking, if that is what a subplan is. One that is short is not the plan's own.
func (p *Pass) listTest(sub *plan.Subplan) (test *plan.ListTest, short bool) {
	if p.dependent == nil || p.env.Row == "" {
		return nil, false
	}
	switch owner := p.dependent.owner.(type) {
	case *scanner:
		return testAsking(owner.scan.lists, sub), false
	case *tracer:
		if test = testAsking(owner.scanner.scan.lists, sub); test != nil || owner.lists == nil {
			return test, false
		}
		return testAsking(owner.lists.tests, sub), true
	}
	return nil, false
}

func testAsking(tests []*plan.ListTest, sub *plan.Subplan) *plan.ListTest {
	for _, test := range tests {
		if test.Asked == sub {
			return test
		}
	}
	return nil
}

// countListed gives 1 if the list has the value among the test's arguments, and otherwise 0.
func (p *Pass) countListed(test *plan.ListTest, args []value.Value) (int, error) {
	env := plan.Env{Args: args}
	wanted, err := test.Values[0].Eval(&env)
	if err != nil || wanted.IsNull() {
		return 0, err
	}
	inThePast := p.inThePast
	p.inThePast, p.values = false, env.AppendArgs(p.values[:0], test.From.Args)
	list, err := p.read(test.From.Plan, p.cellKey(test.From.Plan, p.values))
	p.inThePast = inThePast
	if err != nil {
		return 0, err
	}
	index := list.lookupIndex(test.Columns)
	p.key = value.AppendKey(p.key[:0], wanted)
	count := index.count(p.key)
	if inThePast {
		count -= index.gainsFrom(list.delta)[string(p.key)].rows
	}
	return min(count, 1), nil
}

func (x *lookupIndex) count(key []byte) int {
	if rows := x.rows[string(key)]; rows != nil {
		return rows.len
	}
	return 0
}

// gain is how many rows with one value the commit in progress has added to a list.
type gain struct {
	value value.Value
	rows  int
}

// gainsFrom gives the gains by their key, for an index of one column.
func (x *lookupIndex) gainsFrom(delta []change) map[string]gain {
	if len(delta) == 0 {
		x.gains = nil
	} else if x.gains == nil {
		x.gains = map[string]gain{}
		note := func(row value.Row, rows int) {
			if row != "" {
				key := string(appendKey(nil, row, x.columns))
				x.gains[key] = gain{row.Value(x.columns[0]), x.gains[key].rows + rows}
			}
		}
		for _, c := range delta {
			note(c.Old, -1)
			note(c.New, +1)
		}
	}
	return x.gains
}

// relisted gives the values that have come into a list or left it, if that is known.
func (c *cell) relisted(test *plan.ListTest) (pins []access.Equal, known bool) {
	if c == nil || len(c.delta) == 0 {
		return nil, false
	}
	index := c.lookupIndex(test.Columns)
	for key, gained := range index.gainsFrom(c.delta) {
		after := index.count([]byte(key))
		if isListed, wasListed := after > 0, after > gained.rows; isListed != wasListed && !gained.value.IsNull() {
			pins = append(pins, access.Equal{Column: test.Column, Value: gained.value})
		}
	}
	slices.SortFunc(pins, func(a, b access.Equal) int { return value.Compare(a.Value, b.Value) })
	return pins, true
}

// lists is the tests that the scanner answers from a list.
func (s *scanner) lists() []*plan.ListTest {
	if r, ok := s.dependent.owner.(*tracer); ok && r.lists != nil {
		return slices.Concat(s.scan.lists, r.lists.tests)
	}
	return s.scan.lists
}

// isList reports whether the cell with a key may be one of the scan's lists.
func (r *recipe) isList(key string) bool {
	return slices.ContainsFunc(r.lists, func(test *plan.ListTest) bool { return runBy(key)(test.From.Plan) })
}
