package window

import (
	"fmt"
	"runtime/debug"

	"github.com/fanlight/fanlight/internal/delivery"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// rowsPerPause is how much work, about a millisecond, is done between calls of Pass.Pause.
	rowsPerPause = 2048
	// rowOverheadBytes is what holding a row costs besides its bytes.
	rowOverheadBytes = 32
	// At most maxSpares buffers of a kind, each of at most maxSpareLength, are kept for reuse.
	maxSpares      = 32
	maxSpareLength = 1 << 14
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

	set *Set
	env plan.Env
	// dependent collects the cells that the expression in progress reads. If it is nil, the first
	// such cell makes one for owner.
	dependent *dependent
	owner     owner

	examinedRows, heldBytes int
	nextPause               int
	// trialRows, if not zero, ends the work with errTrial once examinedRows passes it.
	trialRows int

	outcomes []Outcome
	edits    []delivery.Edit
	changes  spares[change]
	items    spares[item]
	copies   *copies
	key      []byte
	values   []value.Value
}

// run does one budgeted piece of work for a set. A panic becomes an error, so that a fault in one
// query cannot stop the node.
func (p *Pass) run(set *Set, work func() error) (err error) {
	p.set, p.env.Subqueries = set, (*subqueries)(p)
	p.env.Meter = plan.Meter{MaxTime: set.config.Time, MaxBytes: set.config.HeldBytes, Pause: p.Pause}
	p.examinedRows, p.heldBytes, p.nextPause, p.trialRows = 0, 0, rowsPerPause, 0
	defer func() {
		if v := recover(); v != nil {
			p.env = plan.Env{}
			err = fmt.Errorf("internal error: %v", v)
			set.config.OnPanic(v, debug.Stack())
		}
	}()
	if err := work(); p.env.Meter.Err() == nil {
		return err
	}
	return p.env.Meter.Err()
}

// examine accounts for rows that were looked at.
func (p *Pass) examine(rows int) error {
	p.examinedRows += rows
	if p.trialRows > 0 && p.examinedRows > p.trialRows {
		return errTrial
	}
	if p.examinedRows < p.nextPause {
		return nil
	}
	p.nextPause = p.examinedRows + rowsPerPause
	if limit := p.set.config.ExaminedRows; p.examinedRows > limit {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the query reads more than the limit of %d rows: narrow it", limit)
	}
	return p.env.Meter.Rest()
}

// produce accounts for a row that an operator has made or taken from a table.
func (p *Pass) produce(row value.Row) error { return p.hold(len(row) + rowOverheadBytes) }

// hold accounts for something that takes memory, and for the work of making it.
func (p *Pass) hold(bytes int) error {
	p.heldBytes += bytes
	if limit := p.set.config.HeldBytes; p.set.heldBytes+p.heldBytes > limit {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the user's queries need more than the limit of %d MiB of rows: narrow them", limit>>20)
	}
	return p.examine(1 + bytes>>10)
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
	*s = (*s)[:last]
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
