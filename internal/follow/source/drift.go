package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Where the log lacks a stored generated column, nodes compute it from today's expression and type. Old rows can hold
// something else, since a change of the type only converts their values. So each copy has PostgreSQL compare the two.
// Rows that are written later agree, until the next change of the type, which starts another copy.

// A comparison sends nothing while it runs, so the server cannot notice a stalled node. It goes in short
// slices of the table, between which [yielding] ends the session of such a node.
const (
	maxSliceBlocks = 256
	// quickSlice is the time under which the next slice is larger.
	quickSlice = 100 * time.Millisecond
	// sliceTimeout is when the server cancels a slice.
	sliceTimeout = 5 * time.Second
)

var errSlowSlice = errors.New("the comparison takes too long")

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
	// OriginalColumn is set if the column is known to be as old as the table: a later column or its default is,
	// or the table was never rewritten, which adding a stored column does.
	OriginalColumn bool
	// Blocks is the size of the table.
	Blocks int64
}

// listFormulas compares the text of rows, which needs no cast or operator that the application could have made.
// Casts and domains' checks matter only if the column, its expression or a column that it reads has a type that is not built in.
const listFormulas = `SELECT adnum - 1,
		format('concat(ROW(%I)) <> concat(ROW((%s)::%s))', attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod)),
		atttypid <> 'tsvector'::regtype AND fanlight.plans_safely(adrelid) AND NOT EXISTS (
			SELECT FROM fanlight.distrusted u WHERE (u.classid, u.objid) = (d.tableoid, d.oid) OR own.types AND u.classid = 'pg_cast'::regclass
				OR own.domains AND (u.classid, u.objid) IN (SELECT tableoid, oid FROM pg_constraint WHERE contypid <> 0)),
		EXISTS (SELECT FROM pg_depend t WHERE (t.classid, t.objid) = ('pg_type'::regclass, reltype) AND t.xmin = d.xmin),
		relfilenode = c.oid OR EXISTS (SELECT FROM pg_depend t WHERE (t.classid, t.objid) = ('pg_type'::regclass, reltype) AND t.xmin = ANY (ARRAY(
			SELECT xmin FROM pg_attribute WHERE attrelid = adrelid AND attnum > adnum
			UNION ALL SELECT xmin FROM pg_depend WHERE (refclassid, refobjid) = (c.tableoid, c.oid) AND refobjsubid > adnum))),
		pg_relation_size(adrelid) / int4in(textout(current_setting('block_size')))
	FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) JOIN pg_class c ON c.oid = adrelid, LATERAL (
		SELECT count(*) > 0, bool_or(typtype NOT IN ('b', 'e') OR typelem <> 0) FROM (
			SELECT d.tableoid, d.oid, 0 UNION ALL SELECT refclassid, refobjid, refobjsubid FROM pg_depend
			WHERE (classid, objid, refclassid) = (d.tableoid, d.oid, c.tableoid)) part (classid, objid, objsubid)
		JOIN pg_depend USING (classid, objid, objsubid) JOIN pg_type t ON (t.tableoid, t.oid) = (refclassid, refobjid)) own (types, domains)
	WHERE adrelid = $1 AND attgenerated = 's' ORDER BY adnum`

// computed reports whether nodes compute a column.
func computed(c *catalog.Column) bool { return c.Generated != "" && c.Unsupported == "" }

// findDrifted gives the table's Drifted at the snapshot of conn's transaction, which has locked the table.
func findDrifted(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (drifted []int, err error) {
	if !slices.ContainsFunc(table.Columns, computed) {
		return nil, nil
	}
	rows, _ := conn.Query(ctx, listFormulas, uint32(table.ID))
	formulas, err := pgx.CollectRows(rows, pgx.RowToStructByPos[formula])
	if err != nil {
		return nil, err
	}
	for _, f := range formulas {
		column := table.Columns[f.Column]
		if !computed(column) {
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

// drifted goes by the signs of a change where the values cannot be compared.
func (f formula) drifted(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (bool, error) {
	changed := slices.Contains(table.Suspect, f.Column) || f.OriginalColumn && !f.Original
	if !f.Comparable {
		return changed, nil
	}
	differs, err := f.compare(ctx, conn, table)
	if errors.Is(err, errSlowSlice) || statementFailed(err) && !passing(err) {
		// A data exception means that the expression has no value for some row.
		return changed || strings.HasPrefix(sqlState(err), "22") && !f.Original, nil
	}
	return differs, err
}

// compare reports whether any row differs. It gives errSlowSlice if even one block takes too long.
func (f formula) compare(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (bool, error) {
	for from, size := int64(0), int64(1); from < f.Blocks; {
		began := time.Now()
		differs, err := f.compareSlice(ctx, conn, table, from, from+size)
		took := time.Since(began)
		timedOut := sqlState(err) == stateCanceled && took >= sliceTimeout
		switch {
		case timedOut && size == 1:
			return false, errSlowSlice
		case timedOut:
			size = 1
		case differs || err != nil:
			return differs, err
		case took < quickSlice:
			from, size = from+size, min(2*size, maxSliceBlocks)
		default:
			from, size = from+size, (size+1)/2
		}
	}
	return false, nil
}

// compareSlice leaves the transaction usable if the comparison fails.
func (f formula) compareSlice(ctx context.Context, conn *pgx.Conn, table *catalog.Table, from, to int64) (bool, error) {
	// Constraint exclusion would run the constant parts of the table's checks.
	const sql = `SAVEPOINT comparing; SET LOCAL constraint_exclusion = off; SET LOCAL enable_seqscan = off;
		SET LOCAL max_parallel_workers_per_gather = 0; SET LOCAL statement_timeout = %d;
		SELECT FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)' AND %s LIMIT 1`
	tag, err := conn.Exec(ctx, fmt.Sprintf(sql, sliceTimeout.Milliseconds(), tableName(table), from, to, f.Differs))
	if err != nil && conn.IsClosed() {
		return false, err
	}
	if _, undoErr := conn.Exec(ctx, "ROLLBACK TO comparing; RELEASE comparing"); undoErr != nil {
		return false, undoErr
	}
	return tag.RowsAffected() > 0, err
}

// passing reports whether a statement failed for a conflict, a lack of resources or a cancellation.
func passing(err error) bool {
	state := sqlState(err)
	return state == stateLockTimeout || strings.HasPrefix(state, "40") || strings.HasPrefix(state, "53") || strings.HasPrefix(state, "57")
}
