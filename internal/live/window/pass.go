package window

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// At most maxSpares buffers of a kind, each of at most maxSpareLength, are kept for reuse.
	maxSpares      = 64
	maxSpareLength = 1 << 12
)

// Pass is the scratch space of a job, and the counts of its work. One goroutine may use a Pass for any
// number of sets.
type Pass struct {
	job Job
	// irrevocable is set while results are changing, so that the job cannot be abandoned.
	irrevocable bool
	// ticket is own, or that of the Pass whose rival this is. onPause and onWait are the methods paused and wait.
	ticket    *ticket
	own       ticket
	onPause   func()
	onWait    wait.Func
	onHolding func(bytes int) error
	onLook    func(rows int) error
	set       *Set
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

	offers       offerSpace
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
