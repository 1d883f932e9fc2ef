package txn

import (
	"context"
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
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

	catalog *catalog.Catalog
	role    string
	plan    *plan.Write
}

// Plan plans the statement for a role under the transaction's catalog.
func (tx *Tx) Plan(s *Statement, role string) (*plan.Write, error) {
	if cat := tx.Catalog(); cat != s.catalog || role != s.role {
		p, err := planner.Write(cat, planner.Options{Role: role, Params: s.Params, Function: tx.host.Function}, s.Node)
		if err != nil {
			return nil, err
		}
		s.catalog, s.role, s.plan, s.Params = cat, role, p, p.Params
	}
	return s.plan, nil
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

// Run executes a statement. After an error the caller must roll back.
//
// Where a row that it wants has been deleted or has a new key, or the schema has changed, the
// statement starts again and keeps its locks, so each attempt has less to lose.
func (tx *Tx) Run(ctx context.Context, s *Statement, call Call) (Result, error) {
	for mark := tx.Mark(); ; {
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
	if err != nil {
		return Result{}, err
	}
	for _, step := range p.Steps {
		if err := tx.lockTables(ctx, s.catalog, step); err != nil {
			return Result{}, err
		}
	}
	r := tx.begin(ctx, call.Params)
	defer r.end()
	if r.catalog != s.catalog || len(p.Steps) > 0 && tx.fixed != nil && r.snapshot.Catalog() != tx.storage.Catalog() {
		return Result{}, errStale
	}
	defer func(outer []*plan.Step) { tx.steps = outer }(tx.steps)
	tx.steps = p.Steps
	return r.execute(p, call.Each)
}

func (tx *Tx) lockTables(ctx context.Context, cat *catalog.Catalog, step *plan.Step) error {
	if step.Action == plan.Keep {
		return nil
	}
	if tx.host.SystemRows(step.Table) != nil {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied: %q is built into the stand-in", step.Table.Name)
	}
	shape, err := tx.shape(cat, step.Table.ID)
	if err != nil {
		return err
	}
	for _, name := range shape.tableLocks {
		if _, err := tx.lock(ctx, name, lock.Shared); err != nil {
			return err
		}
	}
	if step.Table.Key == nil && (step.Action != plan.Insert || step.Conflict != nil && step.Conflict.Row != nil) {
		_, err = tx.lock(ctx, shape.rowSeed, lock.Exclusive)
	}
	return err
}

// runInternal executes SQL of the stand-in's own as the superuser.
func (tx *Tx) runInternal(ctx context.Context, s *Statement, params ...value.Value) error {
	_, err := tx.Run(ctx, s, Call{Role: ddl.Superuser, Params: params})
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
	return slices.ContainsFunc(tx.steps, func(step *plan.Step) bool {
		return (step.Action == plan.Insert || step.Action == plan.Update) && matches(step.Table)
	})
}
