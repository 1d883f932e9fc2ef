package source

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/pacing"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/follow/source/transcript"
)

// farthestRetrace is the round trip up to which a takeover may spend some twenty more of those on sparing subscribers a reset.
const farthestRetrace = 25 * time.Millisecond

// transcription is a source's state of taking commits from the physical log.
type transcription struct {
	off     atomic.Bool
	commits prometheus.Counter
}

func (t *transcription) start(config Config) error {
	t.off.Store(config.LogicalOnly)
	t.commits = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "fanlight_transcribed_commits_total",
		Help: "Commits that the reader took from the physical log, before the logical stream had them.",
	})
	if config.Registerer == nil {
		return nil
	}
	return config.Registerer.Register(t.commits)
}

// withWitness lets a stream's fence follow the physical log, and has the rows in that transcribed. A private
// stream does neither, so an audit judges by the logical stream and the fence's other proofs.
func (st *Stream) withWitness(decoder *decode.Decoder, config fence.Config) fence.Config {
	s := st.source
	if s.config.Private {
		return config
	}
	config.Notice = st.noteChange
	config.MayRetrace = func() bool { return s.Distance() <= farthestRetrace }
	config.Witness = func(ctx context.Context, use func(context.Context, *pgconn.PgConn) error) error {
		return s.conns.LendBeside(ctx, func(ctx context.Context, conn *pgconn.PgConn) error {
			connect.Socket(conn.Conn()).(*pacing.Conn).UsedUp.Store(new(st.announce))
			defer st.announce()
			return use(ctx, conn)
		})
	}
	if !s.transcription.off.Load() {
		decoder.Race(st.merge)
		config.Scribe = func(ctx context.Context) physical.Scribe {
			return transcript.NewScribe(ctx, st.merge, decoder, s.askSpare, s.maxHeldBytes)
		}
	}
	return config
}

func (s *Source) askSpare(ctx context.Context, sql string, results ...any) error {
	return s.pool.QueryRow(ctx, sql).Scan(results...)
}

// distrustTranscripts takes the error of a merge. The tables may have the mistaken commit.
func (s *Source) distrustTranscripts(err error) error {
	s.transcription.off.Store(true)
	slog.Error("this node takes no more commits from the physical log, and all tables are copied again: please report this", "error", err)
	return fmt.Errorf("%w: %w", ErrHistory, err)
}
