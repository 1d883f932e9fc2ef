package txn

import (
	"context"
	"reflect"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/lab/primary/password"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Define runs a schema statement as a role, and returns its command tag. Transactions change the
// schema one at a time.
func (tx *Tx) Define(ctx context.Context, role string, stmt *pg.Node) (string, error) {
	held := tx.owner.Held()
	cat, err := tx.lockSchema(ctx)
	if err != nil {
		return "", err
	}
	result, err := ddl.Apply(cat, role, stmt)
	if err != nil {
		return "", err
	}
	altered := alteredSequences(cat, result.Catalog())
	if stmt.GetAlterSeqStmt() != nil && len(altered) > 0 && tx.owner.Held() > held { // Its users may change the schema while this waits for them.
		tx.locks.Release(&tx.owner, held, 0)
		names := []uint64{lockSeed(schemaLock, 0), lockSeed(sequenceLock, altered[0].ID)}
		if _, err := tx.gather(ctx, nil, names, plan.Locking{}, courtesyWaits); err != nil {
			return "", err
		}
		if _, err := tx.lockSchema(ctx); err != nil {
			return "", err
		}
		return tx.Define(ctx, role, stmt)
	}
	if stmt.GetGrantStmt() == nil { // A grant changes nothing that a running writer relies on.
		if err := tx.lockExclusively(ctx, affected(cat, result)); err != nil {
			return "", err
		}
	}
	tx.storage.Sequences.Forget(cat.StandIn.LastID, result.Catalog().StandIn.LastID)
	if err := tx.alterSequences(ctx, altered, result); err != nil {
		return "", err
	}
	for _, step := range result.Steps {
		if err := tx.takeStep(ctx, role, step); err != nil {
			return "", err
		}
	}
	for role, text := range result.Passwords {
		if err := tx.setPassword(ctx, role, text); err != nil {
			return "", err
		}
	}
	if result.Fill == "" {
		return result.Tag, nil
	}
	fill, err := Prepare(result.Fill)
	if err != nil {
		return "", err
	}
	// The new table's only checks are its domains'. PostgreSQL skips those, so that an outer join may leave NULL in any.
	filled, err := tx.Run(ctx, fill, Call{Role: role, Check: func(p *plan.Write) error {
		p.Steps[len(p.Steps)-1].Checks = nil
		return nil
	}})
	return "SELECT " + strconv.Itoa(filled.Count), err
}

// lockSchema returns the catalog, which no other transaction can then change.
func (tx *Tx) lockSchema(ctx context.Context) (*catalog.Catalog, error) {
	if _, err := tx.lock(ctx, lockSeed(schemaLock, 0), lock.Exclusive); err != nil {
		return nil, err
	}
	if tx.fixed != nil && tx.fixed.Snapshot().Catalog() != tx.storage.Catalog() {
		return nil, errStale
	}
	tx.reshaped = true
	return tx.Catalog(), nil
}

// affected lists the tables that a statement changes or checks.
func affected(cat *catalog.Catalog, result *ddl.Result) (ids []catalog.TableID) {
	before, after := cat.Clone(), result.Catalog().Clone() // Copies agree on what is nil and what is empty.
	for _, t := range after.Tables {
		old := before.Table(t.ID)
		if reflect.DeepEqual(old, t) && !slices.ContainsFunc(result.Steps, func(s ddl.Step) bool { return s.Table == t.ID }) {
			continue
		}
		ids = append(ids, t.ID)
		for _, key := range t.ForeignKeys {
			if old == nil || !slices.ContainsFunc(old.ForeignKeys, func(k *catalog.ForeignKey) bool { return reflect.DeepEqual(k, key) }) {
				ids = append(ids, key.Table)
			}
		}
	}
	for _, t := range before.Tables {
		if after.Table(t.ID) == nil {
			ids = append(ids, t.ID)
		}
	}
	return ids
}

func (tx *Tx) lockExclusively(ctx context.Context, tables []catalog.TableID) error {
	for _, id := range tables {
		if _, err := tx.lock(ctx, lockSeed(tableLock, id), lock.Exclusive); err != nil {
			return err
		}
	}
	return nil
}

// takeStep logs a rewrite as a truncate, the new catalog, and an insert of each row.
func (tx *Tx) takeStep(ctx context.Context, role string, step ddl.Step) error {
	r := tx.begin(ctx, role, nil)
	defer r.end()
	before := r.catalog
	var rows []value.Row
	var spared []string
	if step.Rewrite != nil {
		spared = r.sparedConstraints(before.Table(step.Table), step.Rewrite)
		var err error
		if rows, err = r.rewrite(step); err != nil {
			return err
		}
		tx.truncate(step.Table)
	}
	if !reflect.DeepEqual(before.Clone(), step.Catalog.Clone()) {
		tx.writes.Add(entry.Op{Kind: entry.SetCatalog, Catalog: step.Catalog})
	}
	for _, row := range rows {
		tx.writes.Add(entry.Op{Kind: entry.Insert, Table: step.Table, New: row})
	}
	if step.Table == 0 {
		return nil
	}
	return r.validate(tx.Catalog(), step, spared)
}

func (r *run) rewrite(step ddl.Step) (rows []value.Row, err error) {
	t, scalars := step.Catalog.Table(step.Table), make([]*plan.Scalar, len(step.Rewrite))
	for i, computed := range step.Rewrite {
		if scalars[i], err = r.tx.expression(r.catalog, r.role, r.catalog.Table(t.ID), computed.Expr, t.Columns[computed.Column].Type); err != nil {
			return nil, err
		}
	}
	var values []value.Value
	err = r.scan(r.latest(), t.ID, func(row value.Row) (err error) {
		values = row.AppendValues(values[:0])
		for i := 0; i < len(scalars) && err == nil; i++ {
			values[step.Rewrite[i].Column], err = r.eval(scalars[i], row)
		}
		rows = append(rows, value.NewRow(values...))
		return err
	})
	return rows, err
}

// setPassword stores what SCRAM needs of a password, or removes it.
func (tx *Tx) setPassword(ctx context.Context, role, text string) error {
	sql, params := "DELETE FROM pg_authid WHERE rolname = $1", []value.Value{value.Text(role)}
	if text != "" {
		secret, err := password.Secret(text)
		if err != nil {
			return err
		}
		sql = "INSERT INTO pg_authid VALUES ($1, $2) ON CONFLICT (rolname) DO UPDATE SET rolpassword = $2"
		params = append(params, value.Text(secret))
	}
	s, err := Prepare(sql)
	if err != nil {
		return err
	}
	_, err = tx.Run(ctx, s, Call{Role: ddl.Superuser, Params: params})
	return err
}
