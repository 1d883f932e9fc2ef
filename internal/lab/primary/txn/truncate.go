package txn

import (
	"context"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Truncate runs TRUNCATE as a role.
func (tx *Tx) Truncate(ctx context.Context, role string, node *pg.Node) error {
	stmt := node.GetTruncateStmt()
	if stmt.RestartSeqs {
		if _, err := tx.lockSchema(ctx); err != nil {
			return err
		}
	}
	for {
		cat := tx.Catalog()
		tables, err := ddl.Truncated(cat, role, stmt)
		if err != nil {
			return err
		}
		if err := tx.lockExclusively(ctx, tables); err != nil {
			return err
		}
		if tx.Catalog() != cat {
			continue
		}
		if tx.fixed != nil && tx.fixed.Snapshot().Catalog() != tx.storage.Catalog() {
			return errStale
		}
		if stmt.RestartSeqs { // Writers lock a table before its sequence.
			if _, err := tx.Define(ctx, role, node); err != nil {
				return err
			}
		}
		for _, id := range tables {
			tx.truncate(id)
		}
		return nil
	}
}

func (tx *Tx) truncate(id catalog.TableID) {
	tx.reshaped = true
	tx.writes.Add(entry.Op{Kind: entry.Truncate, Table: id})
}
