package source

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/holders"
)

// PostgreSQL keeps a slot's log from the start of the oldest open transaction that has written, in any database. Once
// that is more than max_slot_wal_keep_size, a checkpoint ends the slot, however current its reader is.

const (
	capEvery = 2 * time.Second
	// warnFromPercent of the cap, the operator is told.
	warnFromPercent = 50
	// holdsAfter outlasts two of PostgreSQL's records of running transactions, at which a slot moves if it can.
	holdsAfter = 35 * time.Second

	capUsedSQL = `SELECT CASE WHEN cap > 0 THEN coalesce(100 * (pg_current_wal_lsn() - restart_lsn) / cap, 100) ELSE 0 END::int8,
			int8in(xid8out(pg_snapshot_xmin(pg_current_snapshot()))), (pg_current_wal_lsn() - '0/0')::int8, coalesce(confirmed_flush_lsn - '0/0', 0)::int8
		FROM pg_replication_slots, pg_size_bytes(current_setting('max_slot_wal_keep_size')) cap WHERE slot_name = $1`
	slotHolderSQL = `SELECT ` + holders.ProcessColumns + ` FROM (
			SELECT pid, backend_xid FROM pg_stat_activity UNION ALL SELECT NULL, transaction FROM pg_prepared_xacts) running (pid, id)
		LEFT JOIN pg_stat_activity a USING (pid)
		WHERE age(id) >= age($1::xid) ORDER BY age(id) DESC LIMIT 1`
)

// Uncapped reports whether this node's last stream found no limit on the log that the slot keeps, though the
// setup had one. An upgrade or a failover can lose the setting.
func (s *Source) Uncapped() bool { return s.uncapped.Load() }

func (s *Source) checkCap(ctx context.Context, _ uint64) error {
	var uncapped bool
	err := s.pool.QueryRow(ctx, "SELECT current_setting('max_slot_wal_keep_size') = '-1' AND cardinality(fanlight.option('uncapped'::text)) = 0").Scan(&uncapped)
	if err == nil {
		s.uncapped.Store(uncapped)
	}
	return err
}

// CapUsed is the share of max_slot_wal_keep_size that the slot keeps, while this node reads the log.
func (s *Source) CapUsed() float64 { return float64(s.capUsedPercent.Load()) / 100 }

// oldestOpen follows the oldest open transaction. The slot does not tell which one holds it: its catalog_xmin is that
// of the snapshot with which the transaction is decoded, and so older.
type oldestOpen struct {
	id int64
	// seenAt is the log's end when it was first the oldest, and passedAt the time from which the slot was confirmed that far.
	seenAt   int64
	passedAt time.Time
}

// passedFor takes a look's findings, and gives how long the slot could have left the transaction behind, had that ended.
func (o *oldestOpen) passedFor(id, end, confirmed int64) time.Duration {
	if id != o.id {
		*o = oldestOpen{id: id, seenAt: end}
	}
	if o.passedAt.IsZero() {
		if confirmed >= o.seenAt {
			o.passedAt = time.Now()
		}
		return 0
	}
	return time.Since(o.passedAt)
}

// watchCap warns while the slot is in danger, until ctx ends.
func (st *Stream) watchCap(ctx context.Context) {
	const topic = "cap"
	s := st.source
	defer s.waits.post(topic)
	defer s.capUsedPercent.Store(0)
	var oldest oldestOpen
	for wait.Sleep(ctx, capEvery) == nil {
		sentences, err := s.explainCap(ctx, s.slotName(st.generation), &oldest)
		if err != nil {
			slog.Debug("could not see how much log the slot keeps", "error", err)
			continue
		}
		s.waits.post(topic, sentences...)
	}
}

func (s *Source) explainCap(ctx context.Context, slot string, oldest *oldestOpen) ([]string, error) {
	const danger = "The slot keeps over half of max_slot_wal_keep_size. Past all of it, every table is copied again, so you may want to raise it. "
	const catchingUp = "It is let go once the nodes have caught up. If an open transaction then still holds it, that is named here."
	var percent, id, end, confirmed int64
	if err := s.pool.QueryRow(ctx, capUsedSQL, slot).Scan(&percent, &id, &end, &confirmed); err != nil {
		return nil, err
	}
	s.capUsedPercent.Store(percent)
	switch passed := oldest.passedFor(id, end, confirmed); {
	case percent < warnFromPercent:
		return nil, nil
	case passed < s.holdsAfter:
		return []string{danger + catchingUp}, nil
	}
	var p holders.Process
	err := s.pool.QueryRow(ctx, slotHolderSQL, uint32(id)).Scan(&p.PID, &p.Application, &p.Autovacuum)
	if errors.Is(err, pgx.ErrNoRows) {
		return []string{danger + catchingUp}, nil
	}
	return []string{danger + "It is held by " + p.Blame()}, err
}
