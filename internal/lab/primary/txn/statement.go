package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Statement is a SELECT, INSERT, UPDATE or DELETE, with its plan for the last catalog and role.
// It belongs to one Tx.
type Statement struct {
	Node *pg.Node
	// Params are the types that the client gave.
	Params []value.Type

	// acting is the table that a foreign key's action changes, whose policies then do not apply to its owner.
	acting catalog.TableID

	catalog *catalog.Catalog
	role    string
	// unfiltered is set if row_security is off.
	unfiltered bool
	plan       *plan.Write
	// allowedUnder is a later catalog that makes no difference to the plan.
	allowedUnder *catalog.Catalog
}

// Plan plans the statement for a role under the transaction's catalog.
func (tx *Tx) Plan(s *Statement, role string) (*plan.Write, error) {
	rowSecurity, _ := tx.host.Setting("row_security")
	if cat, unfiltered := tx.Catalog(), rowSecurity == "off" && s.acting == 0; cat != s.catalog || role != s.role || unfiltered != s.unfiltered {
		next := Statement{Node: s.Node, Params: s.Params, acting: s.acting, catalog: cat, role: role, unfiltered: unfiltered}
		var err error
		if next.plan, err = tx.planUnder(cat, &next, role); err != nil {
			return nil, err
		}
		next.Params = next.plan.Params
		*s = next
	}
	return s.plan, nil
}

func (tx *Tx) planUnder(cat *catalog.Catalog, s *Statement, role string) (*plan.Write, error) {
	if s.unfiltered {
		cat = new(*cat)
		cat.Settings = map[string]catalog.Setting{"row_security": {Value: "off"}}
	}
	if s.acting != 0 && cat.Table(s.acting).ForceRowSecurity {
		t := cat.Table(s.acting)
		unforced := *t
		cat, unforced.ForceRowSecurity = new(*cat), false
		cat.Tables = slices.Clone(cat.Tables)
		cat.Tables[slices.Index(cat.Tables, t)] = &unforced
	}
	return planner.Write(cat, planner.Options{Role: role, Params: s.Params, Function: tx.function}, s.Node)
}

// Call is one execution of a statement.
type Call struct {
	Role   string
	Params []value.Value
	// Check, if set, may refuse the plan before anything is locked.
	Check func(*plan.Write) error
	// Each, if set, takes the values of each row in place of Result.Rows. The rows of a SELECT
	// without ORDER BY are then never held all at once.
	Each func([]value.Value) error
	// Partial leaves foreign keys to a later EnforceSince, since the call is one part of a statement.
	Partial bool

	// reruns counts the earlier attempts, and replaced those that kept the lock of a replaced row.
	reruns, replaced int
}

// Result is what a statement gave.
type Result struct {
	// Count is the number of rows selected or changed.
	Count   int
	Columns []plan.ResultColumn
	// Rows have the values that Columns describe at the indexes in Output.
	Rows   []value.Row
	Output []int
}

// errStale says that a statement must start again on a newer snapshot.
var errStale = sqlerr.New(serializationFailure, "could not serialize access due to concurrent update")

// errGone is errStale for a row that has been deleted, or has another primary key.
var errGone = fmt.Errorf("%w", errStale)

// Run executes a statement. After an error the caller must roll back.
//
// Where a row that it wants has been deleted or has a new key or Joined column, or the schema has changed, the
// statement starts again. It keeps its locks, but for those that lockSource gives back, so each attempt has less to lose.
func (tx *Tx) Run(ctx context.Context, s *Statement, call Call) (Result, error) {
	for mark := tx.Mark(); ; call.reruns++ {
		result, err := tx.attempt(ctx, s, &call)
		if !errors.Is(err, errStale) || tx.fixed != nil {
			return result, err
		}
		mark.locks = tx.owner.Held()
		tx.RollBack(mark)
	}
}

func (tx *Tx) attempt(ctx context.Context, s *Statement, call *Call) (Result, error) {
	p, err := tx.Plan(s, call.Role)
	if err == nil && call.Check != nil {
		err = call.Check(p)
	}
	if err == nil {
		err = tx.checkStillAllowed(s)
	}
	if err != nil {
		return Result{}, err
	}
	for _, step := range p.Steps {
		if err := tx.lockTables(ctx, s, step); err != nil {
			return Result{}, err
		}
	}
	if tx.fixed == nil && asksForWrites(p) {
		tx.written.watch(1)
		defer tx.written.watch(-1)
	}
	r := tx.begin(ctx, call.Role, call.Params)
	defer r.end()
	if r.catalog != s.catalog || len(p.Steps) > 0 && tx.fixed != nil && r.snapshot.Catalog() != tx.storage.Catalog() {
		return Result{}, errStale
	}
	defer func(outer *run) { tx.running = outer }(tx.running)
	tx.running, r.steps = r, p.Steps
	return r.execute(p, call)
}

// asksForWrites reports whether a plan must know if a row was written since its snapshot, where the values do not show that.
func asksForWrites(p *plan.Write) bool {
	return p.RowByRow || slices.ContainsFunc(p.Steps, func(step *plan.Step) bool {
		return step.Locking != nil && step.Locking.Strength == plan.ForKeyShare
	})
}

func (tx *Tx) lockTables(ctx context.Context, s *Statement, step *plan.Step) error {
	if step.Action == plan.Keep {
		return nil
	}
	if tx.host.SystemRows(step.Table) != nil {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied: %q is built into the stand-in", step.Table.Name)
	}
	shape, err := tx.shape(s.catalog, step.Table.ID, s.role)
	if err != nil {
		return err
	}
	for _, name := range shape.tableLocks {
		if _, err := tx.lock(ctx, name, lock.Shared); err != nil {
			return err
		}
	}
	if step.Table.Key == nil && (step.Action != plan.Insert || step.Conflict != nil && step.Conflict.Row != nil) {
		return tx.lockEveryRow(ctx, shape, *cmp.Or(step.Locking, &plan.Locking{}))
	}
	return nil
}

// lockEveryRow takes the one lock of a table without a primary key, which cannot tell which rows another holds.
func (tx *Tx) lockEveryRow(ctx context.Context, s *shape, how plan.Locking) error {
	locked, err := tx.lockAll(ctx, s.table, []uint64{s.rowSeed}, plan.Locking{NoWait: how.NoWait, SkipLocked: how.SkipLocked})
	if err == nil && !locked {
		return sqlerr.Unsupported("SKIP LOCKED beside another writer of %q, which has no primary key, on the stand-in,", s.table.Name)
	}
	return err
}

// Prepare parses one statement.
func Prepare(sql string, params ...value.Type) (*Statement, error) {
	stmts, err := parse.Script(sql)
	if err != nil {
		return nil, err
	}
	return &Statement{Node: stmts[0].Stmt, Params: params}, nil
}

// Writes reports whether the running statement inserts or updates rows of a table that matches.
func (tx *Tx) Writes(matches func(*catalog.Table) bool) bool {
	return tx.running != nil && slices.ContainsFunc(tx.running.steps, func(step *plan.Step) bool {
		return (step.Action == plan.Insert || step.Action == plan.Update) && matches(step.Table)
	})
}
