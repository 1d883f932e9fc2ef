package window

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Spec is a query with its arguments bound.
type Spec struct {
	Query *plan.Query
	Args  []value.Value
	// Variant keeps apart windows whose security contexts differ, though they are in one Set.
	Variant string
	// Plan, if positive, has a new window keep to that one of the query's Plans, counted from 1. The
	// result does not depend on it.
	Plan int
}

// key is the window's identity within its Set. The names of columns are no part of it.
func (s Spec) key() string {
	var scratch [256]byte
	key := value.AppendRow(append(scratch[:0], s.Query.Root.Fingerprint[:]...), s.Args)
	key = binary.AppendUvarint(key, uint64(len(s.Query.Output)))
	for _, column := range s.Query.Output {
		key = binary.AppendUvarint(key, uint64(column))
	}
	key = binary.AppendUvarint(key, uint64(len(s.Query.Order)))
	for _, o := range s.Query.Order {
		key = value.AppendRow(key, []value.Value{value.Int(int64(o.Column)), value.Bool(o.Descending), value.Bool(o.NullsFirst)})
	}
	return string(append(key, s.Variant...))
}

// Equal reports whether two specs name one window.
func (s Spec) Equal(other Spec) bool { return s.key() == other.key() }

// Window is the live result of one query in one security context.
type Window struct {
	// Tag is the caller's.
	Tag any
	// Beside is the caller's memory that a change to the result leads to.
	Beside [2]prefetch.Span

	// spec has the plan that the window runs.
	spec      Spec
	choice    choice
	nextDirty *Window
	dirty     bool
	// sortsAll says that a limit of the window can have a firstOp, and cramped that it must.
	sortsAll, cramped bool
	// resultBytes is at least the countedSize of the result's rows.
	resultBytes int
	// heldBytes is what the window, and the cells that it was the first to need, count for.
	heldBytes int
	host

	// A page runs the window while its tap says so. Otherwise op does, and rows is its result.
	page   *page
	op     operator
	pulled []change
	rows   sortedRows

	key      string
	taps     []*tap // those that may share a source
	firstTap [1]*tap
}

// pagedWindow puts all that a change to a page needs in one place.
type pagedWindow struct {
	tap  tap
	page page
	Window
}

func newWindow(set *Set, spec Spec, key string) *Window {
	var w *Window
	if scan, _ := pageOf(spec.Query); scan != nil {
		paged := new(pagedWindow)
		w, paged.Window.page, paged.page.tap = &paged.Window, &paged.page, &paged.tap
	} else {
		w = new(Window)
	}
	w.set, w.spec, w.key, w.choice.query = set, spec, key, spec.Query
	return w
}

func (w *Window) paged() bool { return w.page != nil && w.page.tap.page != nil }

// Is reports whether the window is the one that Open would give for a spec.
func (w *Window) Is(spec Spec) bool { return w.key == spec.key() }

// IsChild reports whether the window takes its rows from a wider one.
func (w *Window) IsChild() bool { return len(w.taps) > 0 && w.taps[0].inherits }

// Result is a copy of the current result. Its Columns are left for the caller to fill in.
func (w *Window) Result() delivery.Result {
	if w.paged() {
		return delivery.Result{Output: w.spec.Query.Output, Rows: undo(w.page.rows(), w.page.edits)}
	}
	return delivery.Result{Output: w.spec.Query.Output, Rows: w.rows.slice()}
}

func (w *Window) len() int {
	if w.paged() {
		return w.page.len()
	}
	return w.rows.len
}

func (w *Window) markDirty() {
	if !w.dirty {
		w.dirty, w.nextDirty, w.set.dirtyWindows = true, w.set.dirtyWindows, w
	}
}

// fit is choose, which seeks room before it fails for memory: see rebate.go and first.go.
func (w *Window) fit(p *Pass, kind work) error {
	var err error
	lacksRoom := func() bool {
		w.set.metLimit = false
		err = w.choose(p, kind)
		return err != nil && (w.set.metLimit || errors.Is(err, errNodeFull)) && p.abandoned() == nil
	}
	lacks := lacksRoom()
	if lacks && !IsRefusal(err) && w.set.weighAll(p) {
		lacks = lacksRoom()
	}
	if lacks && w.sortsAll && !w.cramped {
		w.cramped = true
		return w.choose(p, kind)
	}
	return err
}

// open computes the window by its plan, for as long as a referee allows, unless that is nil. If it fails, the rest of the set is as it was.
func (w *Window) open(p *Pass, kind work, judge referee) error {
	defer func() { p.exact = false }()
	for inherit := w.set.config.Inherit; ; {
		switch inherited, err := w.compute(p, kind, judge, inherit); {
		case errors.Is(err, errInexact):
			p.exact = true
		case err != nil && inherited && !IsRefusal(err) && !errors.Is(err, errOutrun):
			inherit = false // Extending a parent reads rows that the query would not reach. They must not fail it.
		default:
			return err
		}
	}
}

func (w *Window) compute(p *Pass, kind work, judge referee, inherit bool) (inherited bool, err error) {
	w.host, w.taps = host{set: w.set, parent: w, args: w.spec.Args, payer: w}, w.firstTap[:0]
	w.rows, w.resultBytes = sortedRows{keys: &w.spec.Query.Order}, w.set.config.ResultBytes+1
	b := builder{host: &w.host}
	if inherit {
		b.window = w
	}
	err = p.run(w.set, kind, func() error {
		p.window, p.seeksLeast = w, w.choice.query.HidesOrder
		if judge != nil {
			p.referee, p.allowance = judge, judge(0)
		}
		if err := p.hold(2 * len(w.key)); err != nil { // The key repeats the arguments.
			return err
		}
		w.resize(windowBytes + 2*len(w.key))
		if err := w.start(p, &b); err != nil {
			return err
		}
		if err := w.measure(); err != nil {
			return err
		}
		if err := p.expect(0); err != nil {
			return err
		}
		p.spent, p.allowance = p.cost(), 0
		for _, t := range w.taps {
			t.gather(p)
		}
		return nil
	})
	if err != nil {
		inherited = slices.ContainsFunc(w.taps, func(t *tap) bool { return t.inherits })
		w.close()
	}
	w.set.closeIdleCells()
	return inherited, err
}

// start builds the window's operators, and takes their first rows.
func (w *Window) start(p *Pass, b *builder) error {
	if w.page == nil {
		w.op = b.build(w.spec.Query.Root.Node)
	} else if err := b.buildPage(w).open(p); err != nil || w.paged() {
		return err
	}
	changes, err := w.op.pull(p, p.buffer())
	if err != nil {
		return err
	}
	changes = net(changes)
	if err := w.checkRows(len(changes)); err != nil {
		return err
	}
	w.track(changes)
	w.rows.reserve(len(changes))
	for _, c := range changes {
		w.rows.insert(c.New)
	}
	p.recycle(changes)
	return nil
}

// close releases all that the window holds. It may then be computed again.
func (w *Window) close() {
	if w.paged() {
		w.page.tap.close()
	} else if w.op != nil {
		w.op.close()
	}
	w.release()
	delete(w.set.weights, w)
	w.forget()
	w.set.closeIdleCells()
}

func (w *Window) forget() {
	if w.page != nil {
		*w.page.tap, *w.page = tap{}, page{tap: w.page.tap}
	}
	w.op, w.pulled, w.rows, w.taps, w.firstTap = nil, nil, sortedRows{}, nil, [1]*tap{}
}

// pull runs the window's operators. It leaves alone what Result gives.
func (w *Window) pull(p *Pass) (err error) {
	p.window = w
	if w.paged() {
		err = w.page.pull(p) // It may unfold.
	}
	if w.op != nil && err == nil {
		w.pulled, err = w.op.pull(p, p.buffer())
		w.track(w.pulled)
	}
	return err
}

// oversized is the error of a result that is too large, as it would be by any plan.
type oversized struct{ error }

func (e oversized) Unwrap() error { return e.error }

func (w *Window) checkRows(rows int) error {
	if limit := w.set.config.ResultRows; rows > limit {
		return oversized{sqlerr.New(sqlerr.ProgramLimitExceeded, "the result has more than the limit of %d rows: add a LIMIT", limit)}
	}
	return nil
}

// textPerByte is more than ordinary values grow by in print: bytes and UUIDs double, and timestamps treble.
const textPerByte = 4

// countedSize is a row's part of the limit on a result: its stored size, unless it prints as far more, or as less.
func countedSize(row value.Row, columns []int) int {
	stored, text := 0, row.TextSize(columns)
	for _, column := range columns {
		stored += len(row.Cell(column))
	}
	return min(max(stored, text/textPerByte), text)
}

// measure checks the result against the limits. It reads the rows only if they may be too large.
func (w *Window) measure() error {
	if err := w.checkRows(w.len()); err != nil {
		return err
	}
	limit := w.set.config.ResultBytes
	if w.resultBytes <= limit {
		return nil
	}
	result := w.Result()
	if w.resultBytes = result.Measure(value.Row.TextBound, limit); w.resultBytes > limit {
		w.resultBytes = result.Measure(countedSize, limit)
	}
	if w.resultBytes > limit {
		return oversized{sqlerr.New(sqlerr.ProgramLimitExceeded, "the result is larger than the limit of %d bytes", limit)}
	}
	return nil
}
