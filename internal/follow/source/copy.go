package source

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// Copy creates a generation's slot, and copies every table as it was at the slot's first position,
// which becomes the store's head. Writers are not held up, and a table that cannot be read there is only
// marked, for the stream to copy. It drops the slots of that generation and earlier ones.
func (s *Source) Copy(ctx context.Context, generation uint64, options store.Options) (*store.Store, error) {
	started := time.Now()
	s.conns.Lookout.Close() // The copy needs its connection.
	tables, err := connect.WithEitherPassword(s.conns, func() (*store.Store, error) { return s.copyAll(ctx, generation, options) })
	if err == nil {
		slog.Info("copied the tables", "position", tables.Head(), "took", time.Since(started).Round(time.Millisecond))
	}
	return tables, s.noteOutcome(explain("copying the tables", err))
}

func (s *Source) copyAll(ctx context.Context, generation uint64, options store.Options) (*store.Store, error) {
	if err := s.widen(ctx); err != nil {
		return nil, err
	}
	if err := s.dropThrough(ctx, generation); err != nil {
		return nil, err
	}
	published, err := s.publishFirst(ctx)
	if err != nil {
		return nil, err
	}
	// The snapshot can be imported only while this connection stays open and idle.
	conn, err := s.conns.Replicate(ctx)
	if err != nil {
		return nil, err
	}
	defer func() {
		if conn != nil {
			conn.Close(ctx)
		}
	}()
	unpin, err := s.conns.PinTo(ctx, conn, func(error) {}) // The login that fails ends the copy.
	if err != nil {
		return nil, err
	}
	defer unpin()
	if published != nil {
		if err := conn.Exec(ctx, boundExport).Close(); err != nil {
			return nil, err
		}
	}
	temporary := s.config.Private && !s.config.KeepSlot
	slog.Info("creating the replication slot, which waits for open transactions", "slot", s.slotName(generation))
	create := func(snapshot string) (pglogrepl.CreateReplicationSlotResult, error) {
		if published != nil {
			defer s.explainSlotWait(ctx, conn.PID())()
		}
		return pglogrepl.CreateReplicationSlot(ctx, conn, s.slotName(generation), "pgoutput",
			pglogrepl.CreateReplicationSlotOptions{Temporary: temporary, SnapshotAction: snapshot})
	}
	slot, err := create("EXPORT_SNAPSHOT")
	// A snapshot must list every savepoint and rollback since the oldest open transaction, and has little room.
	if sqlstate.Of(err) == sqlstate.TryAgain {
		slog.Info("the database is too busy for one snapshot, so each table is copied at its own", "reason", err)
		slot, err = create("NOEXPORT_SNAPSHOT")
	}
	if err != nil {
		return nil, err
	}
	position, err := lsn.Parse(slot.ConsistentPoint)
	if err != nil {
		return nil, err
	}
	c := &copier{source: s, snapshot: slot.SnapshotName, published: published}
	stopKeeping := func() {}
	if published != nil {
		c.exporter, stopKeeping = conn.PID(), keepExported(ctx, conn)
	}
	defer stopKeeping()
	c.release = func() error {
		stopKeeping()
		// Any command ends the snapshot. Only a temporary slot needs the connection afterwards.
		if _, err := pglogrepl.IdentifySystem(ctx, conn); temporary {
			return err
		}
		return nil
	}
	tables, err := c.run(ctx, position, options)
	if err != nil || !temporary {
		return tables, err
	}
	conn = s.swapSlotHolder(conn)
	return tables, nil
}

// publishFirst publishes the tables, and gives the version of each one's publication. For the stand-in it gives nil.
func (s *Source) publishFirst(ctx context.Context) (map[catalog.TableID]string, error) {
	if is, err := s.conns.OnPostgreSQL(ctx); err != nil || !is {
		return nil, err
	}
	if err := (&publisher{Source: s}).prepare(ctx); err != nil {
		return nil, err
	}
	published := map[catalog.TableID]string{}
	var table uint32
	var version string
	rows, _ := s.pool.Query(ctx, "SELECT id, version FROM fanlight.members")
	_, err := pgx.ForEachRow(rows, []any{&table, &version}, func() error { published[catalog.TableID(table)] = version; return nil })
	return published, err
}

// readCatalog reads the stand-in's catalog.
func readCatalog(ctx context.Context, db *pgx.Conn) (*catalog.Catalog, error) {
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
