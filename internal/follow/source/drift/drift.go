// Package drift finds the stored generated columns whose values are not what their expressions give today.
package drift

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Where the log lacks a stored generated column, nodes compute it from today's expression and type. Old rows can hold
// something else, since a change of the type only converts their values. So each copy has PostgreSQL compare the two,
// and a column is served only if all rows were compared and agree. Rows that are written later agree too, until
// the type or a library changes, which starts another copy.

// A comparison sends nothing while it runs, so the server cannot notice a stalled node. It goes in short
// slices of the table, between which the server ends the session of such a node.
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
	// Untrusted is set if the condition could run a less trusted role's function.
	Untrusted bool
	// AsOwner is set if the table's owner is less trusted, and could change what the condition or its planning runs, with no lock to stop it.
	AsOwner bool
	// Blocks is the size of the table.
	Blocks int64
}

// listFormulas looks at all that a comparison can reach. A cast can run for any type in the expression or in a column that it reads.
// A domain's checks run only where a value is made of it, so not for those columns. A type's owner can add either at any time.
const listFormulas = `SELECT adnum - 1, fanlight.difference(adrelid, adnum), untrusted,
		NOT pg_has_role(relowner, fanlight.publisher(), 'USAGE') AND (has_own_types OR NOT fanlight.plans_safely(adrelid) OR EXISTS (
			SELECT FROM pg_depend WHERE (classid, objid) = (d.tableoid, d.oid) AND refobjid >= 16384 AND refobjid <> adrelid)),
		pg_relation_size(adrelid) / int4in(textout(current_setting('block_size')))
	FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) JOIN pg_class r ON r.oid = adrelid, LATERAL (
		WITH RECURSIVE types (id, made) AS (
			SELECT atttypid, true UNION SELECT held.id, false FROM fanlight.types_in(concat(adbin)) held
			UNION SELECT coalesce(a.atttypid, refobjid), a.atttypid IS NULL FROM pg_depend
			LEFT JOIN pg_attribute a ON refclassid = 'pg_class'::regclass AND (a.attrelid, a.attnum) = (refobjid, refobjsubid)
			WHERE (classid, objid) = (d.tableoid, d.oid) AND (refclassid = 'pg_type'::regclass OR a.attnum > 0)
			UNION SELECT inside.id, made FROM types JOIN pg_type t ON t.oid = id, LATERAL (
				VALUES (typelem), (typbasetype) UNION ALL SELECT a.atttypid FROM pg_attribute a WHERE a.attrelid = typrelid AND a.attnum > 0
				UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) inside (id)
			WHERE inside.id >= 16384),
		owners AS (SELECT typowner FROM types JOIN pg_type t ON t.oid = id AND id >= 16384 AND (made OR typtype <> 'd'))
		SELECT EXISTS (SELECT FROM owners) AS has_own_types,
			EXISTS (SELECT FROM owners WHERE NOT pg_has_role(typowner, relowner, 'USAGE') AND NOT pg_has_role(typowner, fanlight.publisher(), 'USAGE'))
			OR EXISTS (SELECT FROM fanlight.distrusted WHERE (classid, objid) IN (
				SELECT d.tableoid, d.oid
				UNION ALL SELECT c.tableoid, c.oid FROM types JOIN pg_cast c ON id >= 16384 AND id IN (castsource, casttarget)
				UNION ALL SELECT c.tableoid, c.oid FROM types JOIN pg_constraint c ON made AND contypid = id)) AS untrusted) reach
	WHERE adrelid = $1 AND attgenerated = 's' ORDER BY adnum`

// computed reports whether nodes compute a column.
func computed(c *catalog.Column) bool { return c.Generated != "" && c.Unsupported == "" }

// Compares reports whether Find has anything to do.
func Compares(table *catalog.Table) bool { return slices.ContainsFunc(table.Columns, computed) }

// Find gives the table's Drifted at the snapshot of conn's transaction, which has locked the table and may write.
func Find(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (drifted []int, err error) {
	if !Compares(table) {
		return nil, nil
	}
	rows, _ := conn.Query(ctx, listFormulas, uint32(table.ID))
	formulas, err := pgx.CollectRows(rows, pgx.RowToStructByPos[formula])
	if err != nil {
		return nil, err
	}
	plansSafely, err := PlansWithoutUntrusted(ctx, conn, table)
	if err != nil {
		return nil, err
	}
	for _, f := range formulas {
		column := table.Columns[f.Column]
		if !computed(column) {
			continue
		}
		f.Untrusted = f.Untrusted || !plansSafely
		reason, err := f.doubt(ctx, conn, table)
		if err != nil {
			return nil, err
		}
		if reason != "" {
			slog.Info("a generated column is refused", "table", copytext.TableName(table), "column", column.Name, "reason", reason)
			drifted = append(drifted, f.Column)
		}
	}
	return drifted, nil
}

// doubt says why the column cannot be served, or is empty if all its stored values are the expression's.
func (f formula) doubt(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (string, error) {
	if f.Untrusted {
		return "comparing its stored values could run a less trusted role's function, in an index, statistics, a domain or a cast. " +
			"Give that function, or the type that another role owns, to the role that ran the setup", nil
	}
	compare := f.compare
	if f.AsOwner {
		compare = f.compareAsOwner
	}
	differs, err := compare(ctx, conn, table)
	switch {
	case errors.Is(err, errSlowSlice) || sqlstate.StatementFailed(err) && !sqlstate.Passing(err):
		return "comparing its stored values failed: " + err.Error(), nil
	case differs:
		return "a stored value is not what its expression gives", err
	}
	return "", err
}

// compareAsOwner is compare with no more rights than the owner's own ANALYZE has, which runs the same code.
func (f formula) compareAsOwner(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (differs bool, err error) {
	_, err = conn.Exec(ctx, fmt.Sprintf("SAVEPOINT owning; SELECT fanlight.compare_as_owner(%d::oid, %d::int2)", table.ID, f.Column+1))
	if err == nil {
		differs, err = f.compare(ctx, conn, table)
	}
	if err != nil && conn.IsClosed() {
		return false, err
	}
	// The owner's code could have put its own statements under the names of the driver's, and a rollback leaves those.
	_, undoErr := conn.Exec(ctx, "ROLLBACK TO owning; RELEASE owning")
	if undoErr = errors.Join(undoErr, conn.DeallocateAll(ctx)); undoErr != nil {
		return false, errors.Join(undoErr, conn.Close(ctx))
	}
	return differs, err
}

// compare reports whether any row differs. It gives errSlowSlice if even one block takes too long.
func (f formula) compare(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (bool, error) {
	for from, size := int64(0), int64(1); from < f.Blocks; {
		began := time.Now()
		differs, err := f.compareSlice(ctx, conn, table, from, from+size)
		took := time.Since(began)
		timedOut := sqlstate.Of(err) == sqlstate.Canceled && took >= sliceTimeout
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
	const sql = `SAVEPOINT comparing; SET LOCAL transaction_read_only = on; SET LOCAL enable_seqscan = off;
		SET LOCAL max_parallel_workers_per_gather = 0; SET LOCAL statement_timeout = %d; %s`
	query := fmt.Sprintf("%s; SELECT %s AND ctid >= '(%d,0)' AND ctid < '(%d,0)' AND %s LIMIT 1", copytext.Guarded, copytext.From(table), from, to, f.Differs)
	if f.AsOwner {
		query = fmt.Sprintf("SET LOCAL constraint_exclusion = off; SELECT WHERE pg_temp.differs('(%d,0)'::tid, '(%d,0)'::tid)", from, to)
	}
	tag, err := conn.Exec(ctx, fmt.Sprintf(sql, sliceTimeout.Milliseconds(), query))
	if err != nil && conn.IsClosed() {
		return false, err
	}
	if _, undoErr := conn.Exec(ctx, "ROLLBACK TO comparing; RELEASE comparing"); undoErr != nil {
		return false, undoErr
	}
	return tag.RowsAffected() > 0, err
}
