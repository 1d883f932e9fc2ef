package summary

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Total is some rows of a range, added up. It never changes.
type Total struct {
	// Sample stands for the rows: the scan's conditions and policy, the group's keys and any Filter that
	// is left to the user all give for it what they give for each of them. Nothing else may read it.
	Sample  value.Row
	Rows    int
	Verdict Verdict
	// Parts has one for each aggregate, if the rows Passed.
	Parts []Part
}

// Part is one aggregate of a Total.
type Part struct {
	// Accumulator is nil for an aggregate with DISTINCT, whose inputs the sample gives.
	Accumulator builtin.Divisible
	// Inputs and InputBytes measure what an aggregate over the rows themselves would keep of them.
	Inputs, InputBytes int
}

// Change is what a commit did to a total. Old is nil for a new one, and New for one that has gone.
type Change struct{ Old, New *Total }

// Roughly what things take, besides their rows and keys.
const (
	summaryBytes = 1024
	totalBytes   = 96
	partBytes    = 96
	inputBytes   = 48
)

// tally is the running state of a Summary.
type tally struct {
	*Bound
	groups  map[string]*group
	touched []*group
	// rows counts those in the range, also if the conjuncts drop them.
	rows  int
	bytes int

	env plan.Env
	// slow is set once the piece of work in progress has evaluated expressions for a millisecond.
	slow               bool
	untimed            bool
	pieceStart         time.Time
	pieceRows, strikes int
	key                []byte
	values             []value.Value
	inputs             [][]value.Value
}

type group struct {
	key     string
	running Total
	// shown is the total after the last whole commit, or nil.
	shown   *Total
	touched bool
}

// Others may be waiting during a piece of work, and nobody's limits count it. So expressions are not
// shared if one piece passes these bounds, or if maxStrikes more pieces are costly than are not.
const (
	maxPieceTime  = 200 * time.Millisecond
	maxPieceBytes = 1 << 20
	pieceRows     = 512
	// A piece is costly if it takes a millisecond, and costlyRow for each row.
	costlyRow  = 50 * time.Microsecond
	maxStrikes = 4
)

func (t *tally) startPiece() {
	t.slow, t.pieceStart, t.pieceRows = false, time.Now(), 0
	t.env.Args, t.env.Meter = t.args, plan.Meter{MaxTime: maxPieceTime, MaxBytes: maxPieceBytes, Pause: func() { t.slow = true }}
}

// endPiece reports whether the expressions are still cheap enough.
func (t *tally) endPiece() bool {
	if time.Since(t.pieceStart) > time.Millisecond+time.Duration(t.pieceRows)*costlyRow {
		t.strikes++
	} else if t.pieceRows > 0 {
		t.strikes = max(t.strikes-1, 0)
	}
	return t.strikes < maxStrikes || t.untimed
}

// count adds a row of the range, or with sign -1 takes it back. It reports whether the tally is still right.
func (t *tally) count(row value.Row, sign int) bool {
	t.rows, t.pieceRows = t.rows+sign, t.pieceRows+1
	t.env.Row = row
	verdict := t.judge(&t.env)
	if verdict == Passed && t.evaluate() != nil {
		verdict = Failed
	}
	t.env.Row = ""
	if t.env.Meter.Err() != nil {
		return false
	}
	if verdict != excluded {
		t.add(t.find(row, verdict), sign)
	}
	return true
}

// evaluate computes the row's keys and inputs. The inputs of an aggregate that skips the row are nil.
func (t *tally) evaluate() (err error) {
	t.inputs = t.inputs[:0]
	if t.values, err = t.env.AppendValues(t.values[:0], t.keys); err != nil {
		return err
	}
	for i := range t.aggregates {
		var inputs []value.Value
		switch keep, err := t.env.Holds(t.aggregates[i].Filter); {
		case err != nil:
			return err
		case keep:
			start := len(t.values)
			if t.values, err = t.env.AppendValues(t.values, t.aggregates[i].Inputs); err != nil {
				return err
			}
			inputs = t.values[start:]
		}
		t.inputs = append(t.inputs, inputs)
	}
	return nil
}

// find keeps apart equal values that differ in form, as 1.0 and 1.00 do, since an expression could tell.
func (t *tally) find(row value.Row, verdict Verdict) *group {
	var scratch [8]value.Value
	key := append(t.appendSplit(scratch[:0], row), value.Int(int64(verdict)))
	if verdict == Passed {
		key = append(key, t.values[:len(t.keys)]...)
	}
	t.key = value.AppendRow(t.key[:0], key)
	g := t.groups[string(t.key)]
	if g == nil {
		g = &group{key: string(t.key), running: Total{Sample: t.sample(row), Verdict: verdict}}
		if verdict == Passed {
			g.running.Parts = t.newParts()
		}
		t.groups[g.key] = g
		t.bytes += g.bytes()
	}
	if !g.touched {
		g.touched, t.touched = true, append(t.touched, g)
	}
	return g
}

func (g *group) bytes() int { return len(g.key) + len(g.running.Sample) + 2*g.running.bytes() }

func (t *Total) bytes() int { return totalBytes + partBytes*len(t.Parts) }

func (t *tally) sample(row value.Row) value.Row {
	var scratch [32]value.Value
	values := slices.Grow(scratch[:0], row.Len())[:row.Len()]
	for _, column := range t.sampled {
		values[column] = row.Value(column)
	}
	return value.NewRow(values...)
}

func (t *tally) newParts() []Part {
	parts := make([]Part, len(t.aggregates))
	for i, a := range t.aggregates {
		if a.Func != nil {
			parts[i].Accumulator = a.Func.New(false, a.Order).(builtin.Divisible)
		}
	}
	return parts
}

func (t *tally) add(g *group, sign int) {
	g.running.Rows += sign
	for i := range g.running.Parts {
		part, inputs := &g.running.Parts[i], t.inputs[i]
		if inputs == nil || part.Accumulator == nil {
			continue
		}
		for j := 0; j < len(inputs) && t.aggregates[i].KeepsInputs(); j++ {
			part.Inputs += sign
			part.InputBytes += sign * inputs[j].Size()
			t.bytes += sign * (inputBytes + inputs[j].Size())
			if sign > 0 {
				inputs[j] = inputs[j].Clone()
			}
		}
		if sign > 0 {
			part.Accumulator.Add(inputs)
		} else {
			part.Accumulator.Remove(inputs)
		}
	}
}

// show ends a commit, and gives what it did to the totals.
func (t *tally) show() []Change {
	changes := make([]Change, 0, len(t.touched))
	for _, g := range t.touched {
		c := Change{Old: g.shown}
		if g.running.Rows > 0 {
			c.New = t.freeze(g.running)
		} else {
			delete(t.groups, g.key)
			t.bytes -= g.bytes()
		}
		g.shown, g.touched = c.New, false
		if c != (Change{}) {
			changes = append(changes, c)
		}
	}
	clear(t.touched)
	clear(t.values[:cap(t.values)]) // They may point into the store's slabs.
	t.touched = t.touched[:0]
	return changes
}

func (t *tally) freeze(running Total) *Total {
	frozen := running
	frozen.Parts = slices.Clone(running.Parts)
	for i, part := range running.Parts {
		if a := &t.aggregates[i]; a.Func != nil {
			frozen.Parts[i].Accumulator = a.Func.New(false, a.Order).(builtin.Divisible)
			frozen.Parts[i].Accumulator.Merge(part.Accumulator, +1)
		}
	}
	return &frozen
}

// A range may have spareGroups, and one more for every rowsPerGroup. While it is read, rows are yet
// to come that will fall into the first earlyGroups.
const spareGroups, rowsPerGroup, earlyGroups, maxGroups = 16, 4, 4096, 1 << 16

// pays reports whether the totals are few enough, if they are allowed some more.
func (t *tally) pays(more int) bool {
	return len(t.groups) <= min(spareGroups+t.rows/rowsPerGroup+more, maxGroups)
}
