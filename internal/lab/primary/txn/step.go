package txn

import (
	"cmp"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// stepRun executes one step of a statement.
type stepRun struct {
	*run
	*plan.Step
	env      *plan.Env
	shape    *shape
	count    int
	returned []value.Row
	// rechecked is set if the row that was locked last had been written since the snapshot.
	rechecked bool
	// outdated is set once a row has changed in a Joined column. The step goes on only to gain its other locks,
	// or each such row would cost an attempt.
	outdated bool
}

// candidate is a row of a step's source, with the row that an update makes of it.
type candidate struct{ source, updated value.Row }

func (s *stepRun) execute() (err error) {
	if s.Action == plan.Keep {
		return s.readSource(s.done)
	}
	if s.shape, err = s.tx.shape(s.catalog, s.Table.ID, s.role); err != nil {
		return err
	}
	switch s.Action {
	case plan.Insert:
		return s.insertRows()
	case plan.Lock:
		return s.lockRows()
	default:
		return s.changeRows()
	}
}

func (s *stepRun) readSource(yield func(value.Row) error) error {
	return s.executor.Each(s.Source.Plan, s.env.AppendArgs(nil, s.Source.Args), yield)
}

// done counts a row, and computes what it returns.
func (s *stepRun) done(row value.Row) error {
	s.count++
	if len(s.Returning) == 0 && s.Output == 0 {
		return nil
	}
	s.env.Row = row
	returned, err := s.env.NewRow(s.Returning)
	s.returned = append(s.returned, returned)
	return err
}

func (s *stepRun) newRow(exprs []plan.Expr, from value.Row) (value.Row, error) {
	s.env.Row = from
	return s.env.NewRow(exprs)
}

func (s *stepRun) holds(condition plan.Expr, row value.Row) (bool, error) {
	s.env.Row = row
	return s.env.Holds(condition)
}

func (s *stepRun) pass(checks []plan.Check, row value.Row) error {
	for _, check := range checks {
		if ok, err := s.holds(check.Holds, row); !ok {
			return cmp.Or(err, check.Err)
		}
	}
	return nil
}

// admit checks a new row by itself. A policy's error comes before any other, as in PostgreSQL.
func (s *stepRun) admit(checks []plan.Check, row value.Row) error {
	err := s.pass(checks, row)
	if err != nil && sqlerr.From(err).Code == sqlerr.InsufficientPrivilege {
		return err
	}
	return cmp.Or(s.checkColumns(s.shape, row), err)
}

// targetOf is the table's row at the start of a row of the source.
func (s *stepRun) targetOf(source value.Row) value.Row {
	width := len(s.Table.Columns)
	if source.Len() == width {
		return source
	}
	var scratch [32]value.Value
	return value.NewRow(source.AppendValues(scratch[:0])[:width]...)
}

// withTarget is a row of the source with another row of the table in the target's place.
func withTarget(source, target value.Row) value.Row {
	if source.Len() == target.Len() {
		return target
	}
	values := source.AppendValues(nil)
	target.AppendValues(values[:0])
	return value.NewRow(values...)
}

// changeRows computes the new rows before it takes the first lock, so that a large update holds
// its locks for as short a time as it can. A row whose computation fails is computed again under
// its lock, where it may no longer qualify.
func (s *stepRun) changeRows() error {
	if s.rowByRow {
		if s.changed == nil {
			s.changed = map[target]int{}
		}
		return s.readSource(func(source value.Row) error { return s.changeRow(candidate{source: source}) })
	}
	var candidates []candidate
	err := s.readSource(func(source value.Row) error {
		c := candidate{source: source}
		if s.Action == plan.Update {
			c.updated, _ = s.newRow(s.Row, source)
		}
		candidates = append(candidates, c)
		return nil
	})
	if err != nil {
		return err
	}
	s.tx.writes.Grow(len(candidates))
	if s.changed == nil {
		s.changed = make(map[target]int, len(candidates))
	}
	for _, c := range candidates {
		if err := s.changeRow(c); err != nil {
			return err
		}
	}
	return nil
}

func (s *stepRun) changeRow(c candidate) error {
	old := s.targetOf(c.source)
	key := target{s.Table.ID, old}
	if left, err := s.hasUnchangedCopy(key); !left {
		return err
	}
	if s.rowByRow && s.Action == plan.Update { // A volatile function is called before the lock, as in PostgreSQL.
		var err error
		if c.updated, err = s.newRow(s.Row, c.source); err != nil {
			return err
		}
	}
	source, err := s.lockSource(c)
	if source == "" {
		return err
	}
	s.changed[key]++
	if s.rechecked {
		if old, c.updated = s.targetOf(source), ""; source != c.source && s.changed[target{s.Table.ID, old}] > 0 {
			return nil // An upsert in the statement has made it.
		}
	}
	if s.Action == plan.Delete {
		if err := s.write(s.shape, old, ""); err != nil {
			return err
		}
		return s.done(source)
	}
	if c.updated == "" {
		if c.updated, err = s.newRow(s.Row, source); err != nil {
			return err
		}
	}
	if err := s.update(s.Checks, old, c.updated); err != nil {
		return err
	}
	return s.done(withTarget(source, c.updated))
}

func (s *stepRun) update(checks []plan.Check, old, updated value.Row) error {
	if err := s.admit(checks, updated); err != nil {
		return err
	}
	return s.write(s.shape, old, updated)
}

// hasUnchangedCopy reports whether the statement may still change a target. A join can yield one
// many times, and a table without a key can hold it many times.
func (s *stepRun) hasUnchangedCopy(t target) (bool, error) {
	changed := s.changed[t]
	if changed == 0 || s.Table.Key != nil {
		return changed == 0, nil
	}
	if s.copies[t.table] == nil {
		counts := map[value.Row]int{}
		if err := s.scan(&s.view, t.table, func(row value.Row) error { counts[row]++; return nil }); err != nil {
			return false, err
		}
		s.copies = map[catalog.TableID]map[value.Row]int{t.table: counts}
	}
	return changed < s.copies[t.table][t.row], nil
}
