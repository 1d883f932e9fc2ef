package builtin

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Window is one overload of a window function, or an aggregate, over a frame.
type Window struct {
	// Name and Args identify it, frame included.
	Name   string
	Args   []value.Type
	Result value.Type
	// Infallible is set if nothing but a limit, or an argument, can end it.
	Infallible bool
	// Eval gives a result for each row of a sorted partition. inputs[i] holds the arguments of row
	// i, and peers[i] reports whether row i ties with the row before it. An argument may be a
	// value.Failed, which is raised or becomes a result only if the function looks at it.
	Eval WindowFunc
}

// WindowFunc computes a partition. It calls charge as it goes, with the bytes that it has worked on and
// those of the results that it has added, and stops if that fails.
type WindowFunc func(inputs [][]value.Value, peers []bool, charge func(work, kept int) error) ([]value.Value, error)

// Frame is the part of a partition that a function sees from a row.
type Frame struct {
	// Rows makes the offsets count rows. Otherwise they count groups of peers.
	Rows bool
	// Start and End are inclusive offsets from the current row. Negative ones precede it.
	Start, End int
	// Direction, if not zero, is that of the sort key by which RANGE finds the ends that are not Unbounded. Each row's
	// inputs then end with its key, and with the keys at which its frame starts and ends.
	Direction int
}

func (f Frame) String() string {
	if f.Direction == 0 {
		return fmt.Sprintf("{%t %d %d}", f.Rows, f.Start, f.End)
	}
	return fmt.Sprintf("{by keys %+d %d %d}", f.Direction, f.Start, f.End)
}

// Unbounded is the offset of a partition's end, and its opposite that of the start.
const Unbounded = math.MaxInt32

// DefaultFrame runs from the first row to the last peer of the current one.
var DefaultFrame = Frame{Start: -Unbounded}

// partition is the rows of one call of Window.Eval.
type partition struct {
	// leadingNulls counts the first rows whose argument ntile has found to be NULL.
	leadingNulls int
	frame        Frame
	inputs       [][]value.Value
	group        []int // of peers, for each row
	charge       func(work, kept int) error
	starts       []int // the first row of each group, and then the number of rows
	// spans has each row's frame, if that goes by keys.
	spans [][2]int
}

type windowBody func(p *partition, row int) (value.Value, error)

func newPartition(frame Frame, inputs [][]value.Value, peers []bool, charge func(work, kept int) error) *partition {
	p := &partition{charge: charge, frame: frame, inputs: inputs, group: make([]int, len(inputs))}
	for row := range inputs {
		if row == 0 || !peers[row] {
			p.starts = append(p.starts, row)
		}
		p.group[row] = len(p.starts) - 1
	}
	p.starts = append(p.starts, len(inputs))
	if frame.Direction != 0 {
		p.findSpans()
	}
	return p
}

// findSpans takes the keys off the inputs. A row whose key is NULL has only its peers within reach.
func (p *partition) findSpans() {
	keys, count := make([][]value.Value, len(p.inputs)), len(p.inputs)
	p.inputs, p.spans = slices.Clone(p.inputs), make([][2]int, count)
	for row, input := range p.inputs {
		p.inputs[row], keys[row] = input[:len(input)-3], input[len(input)-3:]
	}
	for side, edge := range []int{p.frame.Start, p.frame.End} {
		at := 0
		for row, own := range keys {
			passed := func(key value.Value) bool {
				if key.IsNull() {
					return at < row
				}
				return p.frame.Direction*value.Compare(key, own[1+side]) < side
			}
			switch {
			case edge != 0:
				at = max(0, min(edge, count))
			case own[0].IsNull():
				at = p.starts[p.group[row]+side]
			default:
				for at < count && passed(keys[at][0]) {
					at++
				}
			}
			p.spans[row][side] = at
		}
	}
}

// bounds gives a row's frame as start:end. Neither goes back as the row advances.
func (p *partition) bounds(row int) (start, end int) {
	if p.spans != nil {
		return p.spans[row][0], max(p.spans[row][0], p.spans[row][1])
	}
	at := func(offset int) int {
		if p.frame.Rows {
			return max(0, min(row+offset, len(p.inputs)))
		}
		return p.starts[max(0, min(p.group[row]+offset, len(p.starts)-1))]
	}
	start = at(p.frame.Start)
	return start, max(start, at(p.frame.End+1))
}

func (p *partition) each(body windowBody) (results []value.Value, err error) {
	results = make([]value.Value, len(p.inputs))
	for row := range results {
		if results[row], err = body(p, row); err == nil {
			err = p.charge(0, results[row].Size())
		}
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

var infallibleWindows = []string{"row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "lag", "lead", "first_value", "last_value"}

// LookupWindow is Function for a function that needs OVER.
func LookupWindow(name string, args []value.Type, frame Frame) (*Window, error) {
	m, err := builtins().windows.resolve(name, args)
	if err != nil {
		return nil, err
	}
	return &Window{
		Name: fmt.Sprintf("%s over %v", name, frame), Args: m.args, Result: m.results[0], Infallible: slices.Contains(infallibleWindows, name),
		Eval: func(inputs [][]value.Value, peers []bool, charge func(work, kept int) error) ([]value.Value, error) {
			return newPartition(frame, inputs, peers, charge).each(m.body)
		},
	}, nil
}

// Over is the aggregate as a window function. If it is filtered, each row's inputs end with the
// condition.
func (a *Aggregate) Over(frame Frame, filtered bool) *Window {
	return &Window{
		Name: fmt.Sprintf("%s over %v %t", a.Name, frame, filtered), Args: a.Args, Result: a.Result, Infallible: a.Infallible,
		Eval: func(inputs [][]value.Value, peers []bool, charge func(work, kept int) error) ([]value.Value, error) {
			width := len(a.Args)
			s := slidingFrame{accumulator: a.New(false, []value.Order{{Column: width}}), width: width, filtered: filtered, lists: a.Ordered}
			if a.slide != nil {
				s.accumulator, s.lists = a.slide(), false
			}
			return newPartition(frame, inputs, peers, charge).each(s.advance)
		},
	}
}

// slidingFrame holds the rows start:end in an accumulator, each with its number as its order.
type slidingFrame struct {
	accumulator Accumulator
	width       int
	filtered    bool
	lists       bool // each result is made from the whole frame
	start, end  int
	input       []value.Value
	result      value.Value
	// size is that of the results so far, and held that of the frame's inputs.
	size, held int
}

func (s *slidingFrame) advance(p *partition, row int) (_ value.Value, err error) {
	start, end := p.bounds(row)
	if row > 0 && start == s.start && end == s.end {
		return s.result, nil
	}
	for ; s.start < min(start, s.end) && err == nil; s.start++ {
		err = s.feed(p, s.start, s.accumulator.Remove, -1)
	}
	for s.start, s.end = start, max(s.end, start); s.end < end && err == nil; s.end++ {
		err = s.feed(p, s.end, s.accumulator.Add, 1)
	}
	if err == nil && s.lists {
		err = p.charge(s.held, 0)
	}
	if err != nil {
		return value.Null, err
	}
	s.result, err = s.accumulator.Result()
	if s.lists {
		s.size += s.result.Size() + 4*(end-start)
	}
	if s.size > value.MaxBytes { // A running list grows quadratically.
		return value.Null, value.ErrTooLarge
	}
	return s.result, err
}

func (s *slidingFrame) feed(p *partition, row int, change func([]value.Value), sign int) error {
	given, size := p.inputs[row], 0
	if s.filtered && !given[s.width].IsTrue() {
		return given[s.width].Err()
	}
	for _, v := range given {
		if err := v.Err(); err != nil {
			return err
		}
		size += v.Size()
	}
	s.input, s.held = append(append(s.input[:0], given[:s.width]...), integer(row)), s.held+sign*size
	change(s.input)
	return p.charge(size, 0)
}

func defineWindows(r *registry) {
	position := func(declaration string, f func(p *partition, row int) value.Value) {
		r.windows.add(declaration, func(p *partition, row int) (value.Value, error) { return f(p, row), nil })
	}
	position("row_number() int8", func(_ *partition, row int) value.Value { return integer(row + 1) })
	position("rank() int8", func(p *partition, row int) value.Value { return integer(p.starts[p.group[row]] + 1) })
	position("dense_rank() int8", func(p *partition, row int) value.Value { return integer(p.group[row] + 1) })
	position("percent_rank() float8", func(p *partition, row int) value.Value {
		return value.Float8(float64(p.starts[p.group[row]]) / float64(max(len(p.inputs)-1, 1)))
	})
	position("cume_dist() float8", func(p *partition, row int) value.Value {
		return value.Float8(float64(p.starts[p.group[row]+1]) / float64(len(p.inputs)))
	})
	for _, types := range []string{"(element) element", "(element, int4) element", "(compatible, int4, compatible) compatible"} {
		position("lag"+types, func(p *partition, row int) value.Value { return p.neighbour(row, -1) })
		position("lead"+types, func(p *partition, row int) value.Value { return p.neighbour(row, 1) })
	}
	position("first_value(element) element", func(p *partition, row int) value.Value { return p.inFrame(row, 0) })
	position("last_value(element) element", func(p *partition, row int) value.Value {
		start, end := p.bounds(row)
		return p.inFrame(row, max(end-start-1, 0))
	})
	r.windows.add("nth_value(element, int4) element", nthValue)
	r.windows.add("ntile(int4) int4", ntile)
}

func (p *partition) neighbour(row, direction int) value.Value {
	args := p.inputs[row]
	offset := optional(args, 1, value.Int(1))
	switch other := row + direction*int(offset.Int()); {
	case offset.IsNull() || offset.Err() != nil:
		return offset
	case other < 0 || other >= len(p.inputs):
		return optional(args, 2, value.Null)
	default:
		return p.inputs[other][0]
	}
}

func (p *partition) inFrame(row, index int) value.Value {
	if start, end := p.bounds(row); start+index < end {
		return p.inputs[start+index][0]
	}
	return value.Null
}

func nthValue(p *partition, row int) (value.Value, error) {
	switch n := p.inputs[row][1]; {
	case n.IsNull() || n.Err() != nil:
		return n, nil
	case n.Int() < 1:
		return value.Null, sqlerr.New("22016", "argument of nth_value must be greater than zero")
	default:
		return p.inFrame(row, int(n.Int())-1), nil
	}
}

// ntile makes buckets whose sizes differ by at most one, the larger first.
// ntile counts from the first row whose argument is not NULL.
func ntile(p *partition, row int) (value.Value, error) {
	for p.leadingNulls < len(p.inputs) && p.inputs[p.leadingNulls][0].IsNull() {
		p.leadingNulls++
	}
	if row -= p.leadingNulls; row < 0 {
		return value.Null, nil
	}
	given := p.inputs[p.leadingNulls][0]
	buckets := int(given.Int())
	switch {
	case given.Err() != nil:
		return given, nil
	case buckets < 1:
		return value.Null, sqlerr.New("22014", "argument of ntile must be greater than zero")
	}
	size, larger := len(p.inputs)/buckets, len(p.inputs)%buckets
	if row < larger*(size+1) {
		return integer(row/(size+1) + 1), nil
	}
	return integer((row-larger)/size + 1), nil
}

// FrameOffset passes on a number or an interval that is fit to be an offset of RANGE.
var FrameOffset = &Func{Name: "frame offset", Eval: unary(func(offset value.Value) (value.Value, error) {
	zero := map[value.Kind]value.Value{value.KindInt: value.Int(0), value.KindNumeric: value.Numeric(0, 0), value.KindInterval: value.Interval(value.Span{})}
	switch text := offset.String(); {
	case offset.IsNull():
		return value.Null, sqlerr.New("22004", "frame offset must not be null")
	case value.Compare(offset, zero[offset.Kind()]) < 0 || text == "NaN":
		return value.Null, sqlerr.New("22013", "invalid preceding or following size in window function")
	case strings.EqualFold(text, "infinity"):
		return value.Null, sqlerr.Unsupported("an infinite offset of RANGE")
	}
	return offset, nil
})}
