package fence

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/lender"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Nodes store an enum's value as its label, so a rename voids the tables whose rows have that label. The others are
// spared if the database can say so quickly. Rows that had it until just now are covered by a doubt of their columns.

// labelSearchLimit is how long a look may search all tables together. Every commit waits meanwhile.
const labelSearchLimit = 250 * time.Millisecond

// WritersSQL gives the transactions that have written each of some tables, and are open. A transaction holds
// the lock on its own ID until others can see its commit, also while it is prepared.
const WritersSQL = `WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
	SELECT w.relation, array_agg(oidin(xidout(x.transactionid))) FROM locks w JOIN locks x USING (virtualtransaction)
	WHERE w.database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND w.relation = ANY ($1)
		AND w.mode = 'RowExclusiveLock' AND x.locktype = 'transactionid' AND x.mode = 'ExclusiveLock'
	GROUP BY 1`

// respelling is how a type's values may have been printed in another way since a stamp.
type respelling struct {
	// labels has the OIDs of an enum's renamed labels. all is set if any value may be affected.
	labels []string
	all    bool
}

// respelledTypes gives those by their OIDs. The log has each row as it printed when it was written, so that
// includes a label that was added, used and renamed.
func respelledTypes(before, after *catalog.Stamp, relabelled []string) map[uint32]respelling {
	types := map[uint32]respelling{}
	labelOf := func(item string) string { return strings.Split(item, " ")[0] }
	for id, items := range after.Spellings {
		var r respelling
		old := map[string]string{}
		for _, item := range before.Spellings[id] {
			old[labelOf(item)] = item
		}
		for _, item := range items {
			switch was, known := old[labelOf(item)]; {
			case was == item:
			case strings.HasPrefix(item, "{"): // A composite type has one item, which lists its attributes. Nothing shows what a new one has been.
				r.all = true
			case known || slices.Contains(relabelled, item):
				r.labels = append(r.labels, labelOf(item))
			}
			delete(old, labelOf(item))
		}
		r.all = r.all || len(old) > 0
		if r.all || len(r.labels) > 0 {
			types[id] = r
		}
	}
	return types
}

// respells reports whether a table's rows may hold a value whose text has changed.
func (f *finding) respells(rows *catalog.Rows) bool {
	return slices.ContainsFunc(rows.Spelled, func(id uint32) bool { _, found := f.respelled[id]; return found })
}

// searchLabels fills in respelled and unlabelled. A failure only costs the copies.
func (f *finding) searchLabels(ctx context.Context, pool *lender.Pool, after *catalog.Catalog, limit time.Duration) {
	f.respelled, f.unlabelled = respelledTypes(f.before.Stamp, after.Stamp, f.relabelled), map[catalog.TableID][]int{}
	deadline := time.Now().Add(limit)
	for _, table := range after.Tables {
		rows := after.Stamp.Rows[table.ID]
		columns := f.relabelledColumns(table, rows)
		if len(columns) == 0 || time.Now().After(deadline) {
			continue
		}
		s := labelSearch{table: table, types: rows.Types, columns: columns, respelled: f.respelled, deadline: deadline}
		err := pool.Work(ctx, func(conn *pgx.Conn) error {
			if _, err := conn.Exec(ctx, "BEGIN"); err != nil { // The pool rolls back.
				return err
			}
			lacks, err := s.run(ctx, conn)
			if lacks {
				f.unlabelled[table.ID] = columns
			}
			return err
		})
		if err != nil {
			slog.Debug("could not search a table for a renamed label", "table", table.Name, "error", err)
		}
	}
}

// relabelledColumns lists those to search. It gives none unless they are the only place for a respelled value, and
// later changes to a row that had one would replace it.
func (f *finding) relabelledColumns(table *catalog.Table, rows *catalog.Rows) (columns []int) {
	if rows == nil || !f.respells(rows) || len(table.Key) == 0 {
		return nil
	}
	const firstUserType = 16384
	for i, c := range table.Columns {
		r, respelled := f.respelled[rows.Types[i]]
		switch plain := c.Type.Base == value.BaseEnum && !c.Type.Array && c.Domain == ""; {
		case rows.Types[i] < firstUserType, c.Type.Base != value.BaseEnum && c.Type.Base != value.BaseOpaque:
		case !plain, respelled && (r.all || slices.Contains(table.Key, i)):
			return nil
		case respelled:
			columns = append(columns, i)
		}
	}
	return columns
}

// labelSearch looks for renamed labels in some columns of one table.
type labelSearch struct {
	table     *catalog.Table
	types     []uint32
	columns   []int
	respelled map[uint32]respelling
	deadline  time.Time
}

// labelsSQL gives the labels with the OIDs $5 as an array's text and type, if the names $2 and $4 still stand for the table $1 and its column $3 of type $6.
const labelsSQL = `SELECT concat(ARRAY(SELECT enumlabel FROM pg_enum WHERE concat(oid) = ANY ($5::text[]))),
		(SELECT typarray FROM pg_type WHERE oid = $6) FROM pg_attribute
	WHERE attrelid = $1 AND attrelid = to_regclass($2) AND attnum = $3 AND attname = $4 AND atttypid = $6 AND fanlight.plans_safely($1)`

// run reports whether the table surely lacks them.
func (s *labelSearch) run(ctx context.Context, conn *pgx.Conn) (bool, error) {
	if ended, err := s.awaitWriters(ctx, conn); !ended {
		return false, err
	}
	name := pgx.Identifier{s.table.Schema, s.table.Name}.Sanitize()
	for _, i := range s.columns {
		limit := max(1, time.Until(s.deadline).Milliseconds())
		if _, err := conn.Exec(ctx, fmt.Sprintf("SET LOCAL statement_timeout = %d; SET LOCAL restrict_nonsystem_relation_kind = ''; LOCK TABLE ONLY %s IN ACCESS SHARE MODE NOWAIT", limit, name)); err != nil {
			return false, err
		}
		var held bool
		if err := conn.QueryRow(ctx, "SELECT fanlight.hold_expressions($1::oid)", s.table.ID).Scan(&held); !held {
			return false, err
		}
		var labels []byte
		var arrayType uint32
		column := s.table.Columns[i].Name
		if err := conn.QueryRow(ctx, labelsSQL, s.table.ID, name, i+1, column, s.respelled[s.types[i]].labels, s.types[i]).Scan(&labels, &arrayType); err != nil {
			return false, err
		}
		if _, err := conn.Exec(ctx, copytext.Guarded); err != nil {
			return false, err
		}
		// Without its type, the array would be taken for text if the enum's owner had made an implicit cast to that.
		sql := fmt.Sprintf("SELECT %s AND %s = ANY ($1) LIMIT 1", copytext.From(s.table), pgx.Identifier{column}.Sanitize())
		if found := conn.PgConn().ExecParams(ctx, sql, [][]byte{labels}, []uint32{arrayType}, nil, nil).Read(); found.Err != nil || found.CommandTag.RowsAffected() > 0 {
			return false, found.Err
		}
	}
	return true, nil
}

// awaitWriters waits for the transactions that may have logged a row under an old label, which the search would not see.
func (s *labelSearch) awaitWriters(ctx context.Context, conn *pgx.Conn) (ended bool, err error) {
	var waited []uint32
	for first := true; time.Now().Before(s.deadline); first = false {
		var open []uint32
		rows, _ := conn.Query(ctx, WritersSQL, []catalog.TableID{s.table.ID})
		if _, err := pgx.ForEachRow(rows, []any{nil, &open}, func() error { return nil }); err != nil {
			return false, err
		}
		waited = slices.DeleteFunc(open, func(id uint32) bool { return !first && !slices.Contains(waited, id) })
		if len(waited) == 0 {
			return true, nil
		}
		if err := wait.Sleep(ctx, releasePoll); err != nil {
			return false, err
		}
	}
	return false, nil
}
