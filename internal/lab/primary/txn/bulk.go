package txn

import (
	"fmt"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// bulkBatch is how many rows a worker computes at a time. An INSERT starts workers only once
	// it has more rows than that.
	bulkBatch = 1024
	// bulkWindow is how many batches may be in progress.
	bulkWindow = 4
)

// bulkInsert computes the rows of a large INSERT on several cores, and inserts them in order.
// Columns that need the statement or the session, such as a sequence's, stay on its goroutine.
type bulkInsert struct {
	*stepRun
	// serial lists those columns' expressions, and isSerial marks their places in the row.
	serial   []plan.Expr
	isSerial []bool
	filling  *batch
	window   []*batch
}

// batch belongs to a worker from its start until done has a value.
type batch struct {
	// rows holds the source's rows, and then the table's.
	rows   []value.Row
	serial []value.Value
	done   chan error
}

func (s *stepRun) insertRows() error {
	var bulk *bulkInsert
	seen := 0
	err := s.readSource(func(source value.Row) error {
		if seen++; seen <= bulkBatch || s.rowByRow {
			row, err := s.newRow(s.Row, source)
			if err != nil {
				return err
			}
			return s.insert(row)
		}
		if bulk == nil {
			bulk = newBulkInsert(s)
		}
		return bulk.add(source)
	})
	if err != nil || bulk == nil {
		return err
	}
	return bulk.advance(0)
}

func newBulkInsert(s *stepRun) *bulkInsert {
	b := &bulkInsert{stepRun: s, filling: &batch{}}
	for _, e := range s.Row {
		serial := !isPure(e)
		b.isSerial = append(b.isSerial, serial)
		if serial {
			b.serial = append(b.serial, e)
		}
	}
	return b
}

// isPure reports whether an expression reads nothing but its row and its arguments.
func isPure(e plan.Expr) bool {
	pure := true
	switch e := e.(type) {
	case *plan.Subquery, *plan.Param, *plan.Setting, *plan.Now:
		return false
	case *plan.Call:
		pure = !e.Func.Volatile
	}
	plan.Rewrite(e, func(operand plan.Expr) plan.Expr {
		pure = pure && isPure(operand)
		return operand
	})
	return pure
}

func (b *bulkInsert) add(source value.Row) (err error) {
	b.env.Row = source
	if b.filling.serial, err = b.env.AppendValues(b.filling.serial, b.serial); err != nil {
		return err
	}
	if b.filling.rows = append(b.filling.rows, source); len(b.filling.rows) < bulkBatch {
		return nil
	}
	return b.advance(bulkWindow)
}

// advance starts the batch that was being filled, and inserts the oldest until few enough are left.
func (b *bulkInsert) advance(leave int) error {
	started := b.filling
	started.done = make(chan error, 1)
	go func() { started.done <- b.compute(started) }()
	b.filling = &batch{rows: make([]value.Row, 0, bulkBatch), serial: make([]value.Value, 0, len(started.serial))}
	for b.window = append(b.window, started); len(b.window) > leave; b.window = b.window[1:] {
		if err := <-b.window[0].done; err != nil {
			return err
		}
		for _, row := range b.window[0].rows {
			if err := b.insert(row); err != nil {
				return err
			}
		}
	}
	return nil
}

// compute turns a panic into an error, which costs a statement where it would cost the process.
func (b *bulkInsert) compute(work *batch) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("computing a row: %v", p)
		}
	}()
	env, values, serial := plan.Env{Args: b.env.Args}, make([]value.Value, len(b.Row)), work.serial
	for i, source := range work.rows {
		env.Row = source
		for column, e := range b.Row {
			if b.isSerial[column] {
				values[column], serial = serial[0], serial[1:]
			} else if values[column], err = e.Eval(&env); err != nil {
				return err
			}
		}
		work.rows[i] = value.NewRow(values...)
	}
	return nil
}
