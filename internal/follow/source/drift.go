package source

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Where the log lacks a stored generated column, nodes compute it from today's expression and type. Old rows can hold
// something else, since a change of the type only converts their values. So each copy has PostgreSQL compare the two.
// Rows that are written later agree, until the next change of the type, which starts another copy.

// formula is a stored generated column, as a row of listFormulas.
type formula struct {
	Column int
	// Differs is a condition on a row.
	Differs string
	// Comparable is unset if the condition could run a less trusted role's function. It is also for
	// a tsvector, which takes long to make and which nodes never compute.
	Comparable bool
	// Original is set if the expression is as old as the table. A change of the type stores it anew.
	Original bool
}

// listFormulas compares the text of rows, which needs no cast or operator that the application could have made.
const listFormulas = `SELECT adnum - 1,
		format('concat(ROW(%I)) <> concat(ROW((%s)::%s))', attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod)),
		atttypid <> 'tsvector'::regtype AND fanlight.plans_safely(adrelid) AND NOT EXISTS (
			SELECT FROM fanlight.distrusted u WHERE (u.classid, u.objid) = (d.tableoid, d.oid) OR own.types AND (u.classid = 'pg_cast'::regclass
				OR (u.classid, u.objid) IN (SELECT tableoid, oid FROM pg_constraint WHERE contypid <> 0))),
		EXISTS (SELECT FROM pg_depend t JOIN pg_class c ON (t.classid, t.objid) = ('pg_type'::regclass, reltype) WHERE c.oid = adrelid AND t.xmin = d.xmin)
	FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum), LATERAL (
		SELECT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass
			AND (classid, objid) IN ((d.tableoid, d.oid), ('pg_class'::regclass, adrelid)))) own (types)
	WHERE adrelid = $1 AND attgenerated = 's' ORDER BY adnum`

// findDrifted gives the table's Drifted at the snapshot of conn's transaction, which has locked the table.
func findDrifted(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (drifted []int, err error) {
	rows, _ := conn.Query(ctx, listFormulas, uint32(table.ID))
	formulas, err := pgx.CollectRows(rows, pgx.RowToStructByPos[formula])
	if err != nil {
		return nil, err
	}
	for _, f := range formulas {
		column := table.Columns[f.Column]
		if column.Generated == "" || column.Unsupported != "" {
			continue
		}
		differs, err := f.drifted(ctx, conn, table)
		if err != nil {
			return nil, err
		}
		// An operator that the text does not show, as in NULLIF, may have been another one in the comparison.
		if implies := column.Bindings != nil && len(column.Bindings.Implies) > 0; differs && (!implies || !f.Original) {
			slog.Info("a generated column is refused, since its stored values may not be what its expression gives", "table", tableName(table), "column", column.Name)
			drifted = append(drifted, f.Column)
		}
	}
	return drifted, nil
}

// drifted goes by the expression's age where the values cannot be compared.
func (f formula) drifted(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (differs bool, err error) {
	if !f.Comparable {
		return !f.Original, nil
	}
	// Constraint exclusion would run the constant parts of the table's checks.
	if _, err := conn.Exec(ctx, "SAVEPOINT comparing; SET LOCAL constraint_exclusion = off"); err != nil {
		return false, err
	}
	query := fmt.Sprintf("SELECT EXISTS (SELECT FROM ONLY %s WHERE %s)", tableName(table), f.Differs)
	err = conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&differs)
	if err != nil && (!statementFailed(err) || passing(err)) {
		return false, err
	}
	_, undoErr := conn.Exec(ctx, "ROLLBACK TO comparing")
	return differs || err != nil && !f.Original, undoErr
}

// passing reports whether a statement failed for a conflict, a lack of resources or a cancellation.
func passing(err error) bool {
	state := sqlState(err)
	return state == stateLockTimeout || strings.HasPrefix(state, "40") || strings.HasPrefix(state, "53") || strings.HasPrefix(state, "57")
}
