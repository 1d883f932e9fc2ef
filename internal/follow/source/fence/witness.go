package fence

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// A witness only saves time, so it must not keep a backup or a standby from connecting. It stays only
// while sendersLeft are free, which is what pg_basebackup takes. It counts them more often if no more are.
const (
	sendersLeft                            = 2
	countSendersEach, countLastSendersEach = time.Second, 100 * time.Millisecond

	freeSendersSQL = "SELECT int4in(textout(current_setting('max_wal_senders'))) - count(*) FROM pg_stat_replication"
)

// interestSQL gives a physical.Interest for the inert catalogs in $1. Each has the file of its OID until it is rewritten, and then counts again.
// $2 has those whose rows are read.
const interestSQL = `SELECT oid, ARRAY(SELECT file FROM pg_class, unnest(ARRAY[pg_class.oid, reltoastrelid]) file
	WHERE relnamespace = 11 AND relname = ANY ($1) AND file BETWEEN 1 AND 9999),
	(SELECT json_object_agg(pg_relation_filenode(id), id::int8) FROM unnest($2::oid[]) id) FROM pg_database WHERE datname = current_database()`

func askInterest(b *batch, interest *physical.Interest) {
	read := slices.Compact(slices.Sorted(slices.Values(slices.Concat(physical.TemporaryCatalogs, physical.SubjectCatalogs))))
	b.Queue(interestSQL, namesOf(inertCatalogs), read).QueryRow(scan(&interest.Database, &interest.InertFiles, &interest.CatalogsByFile))
}

var (
	errFewSenders    = errors.New("max_wal_senders leaves too few senders free")
	errWitnessBehind = errors.New("it arrives more slowly than the commits")
)

// witness follows the physical log beside the fence.
type witness struct {
	*physical.Witness
	stop context.CancelFunc
	// ended is closed after its connection, when err is set.
	ended chan struct{}
	err   error
}

func (f *Fence) callWitness(ctx context.Context, from lsn.Position) {
	ctx, stop := context.WithCancel(ctx)
	w := &witness{Witness: physical.NewWitness(f.testified), stop: stop, ended: make(chan struct{})}
	f.witness = w
	go func() {
		w.err = f.followLog(ctx, w.Witness, from)
		close(w.ended)
		queue.Signal(f.testified)
	}()
}

func (f *Fence) followLog(ctx context.Context, w *physical.Witness, from lsn.Position) error {
	if _, err := f.wantFreeSenders(ctx, sendersLeft+1); err != nil {
		return err
	}
	interest := physical.Interest{Notice: f.config.Notice}
	err := f.pool.Ask(ctx, func(conn *pgx.Conn) error {
		var b batch
		askInterest(&b, &interest)
		return b.send(ctx, conn)
	})
	if err != nil {
		return err
	}
	both, following := errgroup.WithContext(ctx)
	if f.config.Scribe != nil {
		interest.Scribe = f.config.Scribe(following)
		defer interest.Scribe.Close()
	}
	both.Go(func() error {
		return f.config.Witness(following, func(ctx context.Context, conn *pgconn.PgConn) error { return w.Follow(ctx, conn, from, interest) })
	})
	both.Go(func() error {
		for pause := countSendersEach; wait.Sleep(following, pause) == nil; {
			free, err := f.wantFreeSenders(following, sendersLeft)
			if errors.Is(err, errFewSenders) {
				return err
			}
			pause = senderCountPause(free)
		}
		return nil
	})
	return both.Wait()
}

func senderCountPause(free int) time.Duration {
	if free == sendersLeft {
		return countLastSendersEach
	}
	return countSendersEach
}

func (f *Fence) wantFreeSenders(ctx context.Context, least int) (free int, err error) {
	err = f.pool.QueryRow(ctx, freeSendersSQL).Scan(&free)
	if err == nil && free < least {
		err = errFewSenders
	}
	return free, err
}

// hearWitness gives the gate its latest testimony.
func (f *Fence) hearWitness() {
	if f.witness == nil {
		return
	}
	f.gate.Testify(f.witness.Take())
	select {
	case <-f.witness.ended:
		f.loseWitness(f.witness.err)
	default:
	}
}

// forgetSubtransactions keeps a savepoint that was open before the witness from looking like a commit that is about to end.
func (f *Fence) forgetSubtransactions(ctx context.Context, t *tick) error {
	uncommitted, err := f.watch.stillOpen(ctx, f.gate.EldersSeenBy(&t.Tick))
	if err == nil {
		f.gate.ForgetUncommitted(uncommitted)
	}
	return err
}

// noteWitnessed takes what the witness has shown. While no round is needed, the moment up to which all is answered for
// moves on all the same, so that the next look doubts no more than it would after frequent ticks.
func (f *Fence) noteWitnessed() {
	if s := f.gate.TakeSettled(); s != nil {
		f.interval.startAt(s.Activity(0))
		f.floor, f.watch.oldest = s.Oldest(), s.Oldest()
	}
	if n := f.gate.TakeWitnessed(); n > 0 {
		f.config.Lookout.Witnessed.Add(float64(n))
		if lost := &f.config.Lookout.unwitnessed; lost.Load() != nil {
			slog.Info("following the database's physical log again")
			lost.Store(nil)
		}
	}
}

// loseWitness logs the first failure of a series.
func (f *Fence) loseWitness(reason error) {
	f.dismissWitness()
	if errors.Is(reason, context.Canceled) {
		return
	}
	lost, since := &f.config.Lookout.unwitnessed, time.Now()
	if before := lost.Load(); before != nil {
		since = before.since
	} else {
		slog.Warn("cannot follow the database's physical log, so commits wait longer beside open transactions", "error", reason)
	}
	lost.Store(&witnessLoss{reason, since})
}

// witnessLoss is the last of a series of failures, and the time of the first.
type witnessLoss struct {
	reason error
	since  time.Time
}

// Unwitnessed says why the node's fence has had no witness for at least some time. It is nil otherwise.
func (l *Lookout) Unwitnessed(least time.Duration) error {
	if lost := l.unwitnessed.Load(); lost != nil && time.Since(lost.since) >= least {
		return lost.reason
	}
	return nil
}

// dismissWitness returns when there is none.
func (f *Fence) dismissWitness() {
	if w := f.witness; w != nil {
		w.stop()
		<-w.ended
		f.witness = nil
		f.gate.LoseWitness(time.Now())
	}
}
