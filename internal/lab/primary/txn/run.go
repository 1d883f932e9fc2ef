package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/overlay"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/exec"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// run is one attempt at one statement. It is the plan's access.Reader and its plan.Session.
type run struct {
	Host
	tx     *Tx
	ctx    context.Context
	role   string
	params []value.Value

	pin      *store.Pin
	snapshot store.Snapshot
	catalog  *catalog.Catalog
	// view is the tables as the statement began.
	view overlay.View
	// rowByRow is that of the plan. Its volatile functions then read current, which catchUp moves on.
	rowByRow bool
	current  store.Snapshot
	late     lateCalls
	early    earlyCalls
	steps    []*plan.Step
	executor *exec.Executor
	outputs  map[catalog.TableID]overlay.Rows

	// changed counts the copies of each row that the statement has updated or deleted.
	changed map[target]int
	// copies counts the rows of tables without a key, where that was needed.
	copies  map[catalog.TableID]map[value.Row]int
	filters map[*unique]keyFilter
	// duplicated lists the deferrable keys that two rows have had.
	duplicated []duplicate
	// replaced is set if a row that it locked may have been another with the same key. The attempt goes on to gain its other locks.
	replaced bool
	// courteous is set in the first attempts, which end at such a row and give its locks back.
	courteous bool
}

type target struct {
	table catalog.TableID
	row   value.Row
}

func (tx *Tx) begin(ctx context.Context, role string, params []value.Value) *run {
	r := &run{Host: tx.host, tx: tx, ctx: ctx, role: role, params: params, pin: tx.fixed}
	if r.pin == nil {
		r.pin = tx.storage.Tables.PinHead()
	}
	r.snapshot = r.pin.Snapshot()
	r.catalog = cmp.Or(tx.writes.Catalog(), r.snapshot.Catalog())
	r.view = tx.writes.View(&r.snapshot, r.snapshot.Catalog())
	r.executor = exec.New(ctx, r, r)
	r.current, r.executor.Current = r.snapshot, r.currentReader
	return r
}

func (r *run) end() {
	if r.pin != r.tx.fixed {
		r.pin.Release()
	}
}

// Param implements plan.Session.
func (r *run) Param(index int) value.Value { return r.params[index] }

// Read implements access.Reader.
func (r *run) Read(request *access.Request, yield func(value.Row) bool) error {
	return r.read(&r.view, request, yield)
}

// read is Read with a view for the stored tables.
func (r *run) read(view *overlay.View, request *access.Request, yield func(value.Row) bool) error {
	if request.Table >= plan.FirstStepTable {
		return r.outputs[request.Table].Read(request, yield)
	}
	if request.Table < ddl.FirstUserID {
		if compute := r.SystemRows(r.catalog.Table(request.Table)); compute != nil {
			rows, err := compute(r.catalog)
			if err != nil {
				return err
			}
			return overlay.Rows(rows).Read(request, yield)
		}
	}
	return view.Read(request, yield)
}

// committed is the newest visible state, without the transaction's own changes.
func (r *run) committed() store.Snapshot { return r.pin.At(r.tx.storage.Tables.Head()) }

// latest is the newest visible state with all of the transaction's changes. Constraints are
// checked against it, under the lock that keeps the answer true.
func (r *run) latest() *overlay.View {
	committed := r.committed()
	return new(r.tx.writes.View(committed.Patient(r.await), committed.Catalog()))
}

// await waits for an index that the store builds.
func (r *run) await(built <-chan struct{}) error {
	select {
	case <-built:
		return nil
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
}

// first finds a row with some values, or returns "".
func first(reader access.Reader, table catalog.TableID, key []access.Equal) (found value.Row, err error) {
	err = reader.Read(&access.Request{Table: table, Ranges: []access.Range{{Equal: key}}}, func(row value.Row) bool {
		found = row
		return false
	})
	return found, err
}

// scan calls visit with each row of a table until it fails.
func (r *run) scan(reader access.Reader, table catalog.TableID, visit func(value.Row) error) (err error) {
	request := &access.Request{Table: table, Ranges: []access.Range{{}}, Examined: func(int) error { return context.Cause(r.ctx) }}
	readErr := reader.Read(request, func(row value.Row) bool {
		err = visit(row)
		return err == nil
	})
	return cmp.Or(err, readErr)
}

func (r *run) env(args []plan.Expr) *plan.Env {
	env := r.executor.Env(nil)
	env.Args = env.AppendArgs(nil, args)
	return env
}

func (r *run) eval(scalar *plan.Scalar, row value.Row) (value.Value, error) {
	env := r.env(scalar.Args)
	env.Row = row
	return scalar.Expr.Eval(env)
}

func (r *run) execute(p *plan.Write, call *Call) (result Result, err error) {
	if len(p.Checks) > 0 {
		if _, err := r.env(nil).AppendValues(nil, p.Checks); err != nil {
			return Result{}, err
		}
	}
	r.rowByRow, r.courteous = p.RowByRow, call.reruns < courtesyWaits
	firstOp := len(r.tx.writes.Ops())
	if result, err = r.runSteps(p); err == nil {
		err = r.checkDuplicated()
	}
	if err == nil && !call.Partial {
		err = r.enforceForeignKeys(firstOp)
	}
	if r.replaced && !isLockFailure(err) && !errors.Is(err, errStale) {
		if call.replaced++; call.replaced > maxReruns {
			return Result{}, sqlerr.New(serializationFailure, "could not serialize access: others keep replacing the statement's rows")
		}
		err = cmp.Or(context.Cause(r.ctx), errStale)
	}
	if err != nil {
		return Result{}, err
	}
	each := call.Each
	if p.Result != nil {
		result, err = r.query(p.Result, each)
	} else {
		for i := range p.Columns {
			result.Output = append(result.Output, i)
		}
	}
	result.Columns = p.Columns
	if err != nil || each == nil {
		return result, err
	}
	return result, result.Each(each)
}

// maxReruns bounds the attempts that replaced rows cause, since each may meet rows that are new.
const maxReruns = 8

// runSteps gives the result of the last step that runs in its place.
func (r *run) runSteps(p *plan.Write) (result Result, err error) {
	for i := 0; i < len(p.Steps) && err == nil; i++ {
		if !p.Steps[i].Unread {
			result, err = r.runStep(p.Steps[i])
		}
	}
	for _, step := range slices.Backward(p.Steps) {
		if err == nil && step.Unread && step.Action != plan.Keep {
			_, err = r.runStep(step)
		}
	}
	return result, err
}

func (r *run) runStep(step *plan.Step) (Result, error) {
	s := &stepRun{run: r, Step: step, env: r.env(step.Args)}
	err := s.execute()
	if s.outdated && !isLockFailure(err) {
		return Result{}, cmp.Or(context.Cause(r.ctx), errStale)
	}
	if err == nil {
		err = s.checkEarlyCalls()
	}
	if step.Output != 0 {
		if r.outputs == nil {
			r.outputs = map[catalog.TableID]overlay.Rows{}
		}
		r.outputs[step.Output] = s.returned
	}
	return Result{Count: s.count, Rows: s.returned}, err
}

func (r *run) query(q *plan.Query, each func([]value.Value) error) (Result, error) {
	result := Result{Output: q.Output}
	args, err := q.Arguments(r)
	if err != nil {
		return result, err
	}
	if each == nil || q.Sorted > 0 {
		result.Rows, err = r.executor.Query(q, args)
		result.Count = len(result.Rows)
		return result, err
	}
	values := make([]value.Value, len(q.Output))
	err = r.executor.Each(q.Root, args, func(row value.Row) error {
		result.Count++
		return each(result.pick(values, row))
	})
	return result, err
}

func (r *Result) pick(values []value.Value, row value.Row) []value.Value {
	for i, column := range r.Output {
		values[i] = row.Value(column)
	}
	return values
}

// Each calls visit with the values of each row, which are valid during the call.
func (r *Result) Each(visit func([]value.Value) error) error {
	values := make([]value.Value, len(r.Output))
	for _, row := range r.Rows {
		if err := visit(r.pick(values, row)); err != nil {
			return err
		}
	}
	return nil
}
