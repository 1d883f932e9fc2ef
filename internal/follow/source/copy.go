package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// errRaced means that DDL or a change of roles came between the snapshot and reading at it.
var errRaced = errors.New("the schema changed while the tables were being copied")

// Copy creates a generation's slot, and copies every table as it was at the slot's first position,
// which becomes the store's head. Writers are not held up. It drops the slots of that generation and
// earlier ones.
func (s *Source) Copy(ctx context.Context, generation uint64, options store.Options) (*store.Store, error) {
	for {
		started := time.Now()
		tables, err := s.copyOnce(ctx, generation, options)
		if err == nil {
			slog.Info("copied the tables", "position", tables.Head(), "took", time.Since(started).Round(time.Millisecond))
		}
		if !errors.Is(err, errRaced) {
			return tables, explain("copying the tables", err)
		}
		slog.Info("copying the tables again", "reason", err)
	}
}

func (s *Source) copyOnce(ctx context.Context, generation uint64, options store.Options) (*store.Store, error) {
	cat, err := readCatalog(ctx, s.pool)
	if err == nil && cat.Trigger != nil {
		err = s.logRoles(ctx)
	}
	if err != nil {
		return nil, err
	}
	if err := s.dropThrough(ctx, generation); err != nil {
		return nil, err
	}
	if err := s.settleCopies(ctx); err != nil {
		return nil, err
	}
	// The snapshot can be imported only while this connection stays open and idle.
	conn, err := s.connectReplication(ctx, cat)
	if err != nil {
		return nil, err
	}
	defer func() {
		if conn != nil {
			conn.Close(ctx)
		}
	}()
	temporary := s.config.Private && !s.config.KeepSlot
	slog.Info("creating the replication slot, which waits for open transactions", "slot", s.slotName(generation))
	slot, err := pglogrepl.CreateReplicationSlot(ctx, conn, s.slotName(generation), "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Temporary: temporary, SnapshotAction: "EXPORT_SNAPSHOT"})
	if err != nil {
		return nil, err
	}
	position, err := lsn.Parse(slot.ConsistentPoint)
	if err != nil {
		return nil, err
	}
	c := &copier{pool: s.pool, snapshot: slot.SnapshotName}
	tables, err := c.run(ctx, position, options)
	if err != nil || !temporary {
		return tables, err
	}
	// Any command ends the snapshot, which would otherwise hold back vacuum.
	if _, err := pglogrepl.IdentifySystem(ctx, conn); err != nil {
		return nil, err
	}
	conn = s.swapSlotHolder(conn)
	return tables, nil
}

// settleCopies returns when no table is being copied again. A stream cannot join such a copy halfway,
// because it would lack the backlog. The cluster's own copy replaces it, and any other waits for its end.
func (s *Source) settleCopies(ctx context.Context) error {
	for {
		cat, err := readCatalog(ctx, s.pool)
		switch {
		case err != nil || len(cat.Copying()) == 0:
			return err
		case !s.config.Private:
			return s.abandonCopies(ctx)
		}
		if err := wait.Sleep(ctx, minRecopyPause); err != nil {
			return err
		}
	}
}

func readCatalog(ctx context.Context, db querier) (*catalog.Catalog, error) {
	var document string
	if err := db.QueryRow(ctx, "SELECT document FROM fanlight.catalog WHERE id = 1").Scan(&document); err != nil {
		return nil, err
	}
	cat, err := decode.Catalog(document)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnprepared, err)
	}
	return cat, nil
}
