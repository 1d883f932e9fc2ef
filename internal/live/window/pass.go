package window

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// At most maxSpares buffers of a kind, each of at most maxSpareLength, are kept for reuse.
	maxSpares      = 64
	maxSpareLength = 1 << 12
)

// Pass is what a Set needs from its caller while it works, and its scratch space. One goroutine
// may use a Pass for any number of sets.
type Pass struct {
	// Reader reads the tables at the position that the set is being brought to.
	Reader access.Reader
	// NowMicros is the value of now() there.
	NowMicros int64
	// Pause, if set, is called now and then during long work. It may block, and may move the set
	// to another Router.
	Pause func()
	// Charge, if set, is called during Advance after each piece of work, with the window that it was for.
	Charge func(*Window)
	// Abandoned, if set, is called now and then during a long Open or Advance. Its error ends that, and must not go away.
	Abandoned func() error
	// Await, if set, waits for shared work that another set is doing. It may move the set, as Pause may.
	Await func(done <-chan struct{}) error
	// Queue, if set, takes the place of Await for a start that waits for room. If it gives up, the start is refused.
	Queue func(done <-chan struct{}) error
	// Live says that Open replaces a window that a client holds. That waits as a commit does, and is
	// not refused for being new.
	Live bool
	// Carried says that a client holds the window at this position, where it may have outgrown the limits on a start.
	Carried bool

	// ticket is own, or that of the Pass whose rival this is. onPause is the method paused.
	ticket  *ticket
	own     ticket
	onPause func()
	set     *Set
	// window is the one that is being computed or pulled.
	window *Window
	env    plan.Env
	// dependent collects the cells that the expression in progress reads. If it is nil, the first
	// such cell makes a mappedRow.
	dependent *dependent
	budget
	// lookedBefore is the lookedAt of all earlier budgets.
	lookedBefore int
	// exact has scans check the policy first.
	exact bool
	// sharing is set during work that others may be waiting for, so that a rival must not stop there.
	sharing bool

	outcomes     []Outcome
	outgrown     []*Window
	changedCells []*cell
	editLists    spares[delivery.Edit]
	changes      spares[change]
	items        spares[item]
	readings     []*reading
	copies       *copies
	key          []byte
	values, keys []value.Value
	// args holds the arguments of the leaves that are being pulled.
	args []value.Value
}

var errInternal = errors.New("internal error")

// run does one budgeted piece of work for a set.
func (p *Pass) run(set *Set, kind work, do func() error) (err error) {
	p.begin(set, kind)
	defer func() { err = p.end(err) }()
	defer p.catchPanic(&err)
	if kind == starting {
		if err := p.checkStart(); err != nil {
			return err
		}
	}
	return do()
}

func (p *Pass) abandoned() error {
	if p.Abandoned == nil {
		return nil
	}
	return p.Abandoned()
}

// insist has what follows run to its end, until the caller calls the result.
func (p *Pass) insist() (undo func()) {
	abandoned := p.Abandoned
	p.Abandoned = nil
	return func() { p.Abandoned = abandoned }
}

// catchPanic makes a panic an error, so that a fault in one query cannot stop the node.
func (p *Pass) catchPanic(err *error) {
	if v := recover(); v != nil {
		p.env, p.args = plan.Env{}, nil
		*err = fmt.Errorf("%w: %v", errInternal, v)
		p.set.config.OnPanic(v, debug.Stack())
	}
}

// at prepares the environment to evaluate expressions that read no subquery.
func (p *Pass) at(args []value.Value, row value.Row) *plan.Env {
	p.env.Args, p.env.Row = args, row
	return &p.env
}

// buffer lends an empty slice. Recycle takes it back.
func (p *Pass) buffer() []change { return p.changes.take() }

func (p *Pass) recycle(b []change) { p.changes.give(b) }

// spares is slices that are not in use. Work nests, so several may be lent at once.
type spares[T any] [][]T

func (s *spares[T]) take() []T {
	last := len(*s) - 1
	if last < 0 {
		return nil
	}
	b := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return b
}

func (s *spares[T]) give(b []T) {
	if cap(b) > 0 && cap(b) <= maxSpareLength && len(*s) < maxSpares {
		clear(b)
		*s = append(*s, b[:0])
	}
}

// emptied is an operator's own queue, made empty. Only a small one keeps its memory.
func emptied[T any](queue []T) []T {
	if cap(queue) > 4 {
		return nil
	}
	clear(queue)
	return queue[:0]
}
