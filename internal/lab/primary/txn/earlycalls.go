package txn

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// earlyCalls finds the volatile calls that miss their statement's inserts. PostgreSQL inserts each row of a locking
// query before it makes the calls for the next. Here a locking WITH query, and any locking query's conditions, come first.
type earlyCalls struct {
	// read has the tables that such calls have read in the running step.
	read []catalog.TableID
	// missed has those that they read for several rows which were locked.
	missed []catalog.TableID
	locked bool
}

func (e *earlyCalls) noteRead(table catalog.TableID) {
	if !slices.Contains(e.read, table) {
		e.read = append(e.read, table)
	}
}

// checkEarlyCalls ends a step. It refuses one that has inserted a row which an earlier call should have seen.
func (s *stepRun) checkEarlyCalls() error {
	e := &s.early
	read := e.read
	e.read, e.locked = nil, e.locked || s.Action == plan.Lock
	switch {
	case s.count < 2 || !e.locked:
	case s.Action == plan.Lock || s.Action == plan.Keep:
		e.missed = append(e.missed, read...)
	case s.Action == plan.Insert && slices.Contains(e.missed, s.Table.ID):
		return sqlerr.Unsupported("inserting several rows into %q from a locking query whose volatile function reads that table, on the stand-in,", s.Table.Name)
	}
	return nil
}
