package source

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/pacing"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/follow/source/transcript"
	"github.com/fanlight/fanlight/internal/follow/stages"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// reportBytes is how much of one transaction arrives between two lines of progress.
const reportBytes = 128 << 20

// surplusFor is how long a column is still held once nothing reads it. That outlasts the steps of a migration.
const surplusFor = 10 * time.Minute

// costlyBytes is the size of transaction that takes longer to read again than a takeover does.
const costlyBytes = 64 << 20

var errClosed = errors.New("the stream was closed")

// Stream is the primary's commits, in order.
type Stream struct {
	source     *Source
	generation uint64
	start      lsn.Position
	conn       *pgconn.HijackedConn
	socket     *pacing.Conn
	holdback   *pacing.Holdback
	entries    *queue.Queue[*entry.Entry]
	stop       context.CancelCauseFunc
	running    sync.WaitGroup
	// server is where the stream comes from, if the URL lists several.
	server choice.Server
	// newest is the highest position of any message. Only the goroutine that reads the socket uses it.
	newest lsn.Position

	// These are nil on the stand-in, whose log carries its catalog.
	commits  *queue.Queue[*decode.Commit]
	merge    *transcript.Merge
	fence    *fence.Fence
	recopier *recopier
	guard    *confirmGuard
	// reindexed is signalled after a commit that may have dropped an index.
	reindexed chan struct{}
	// spills is nil until the slot's count has been read.
	spills atomic.Pointer[spills]

	// committedAt is the time of the last commit that was made on the primary itself. Only receive sets it.
	committedAt atomic.Int64
	choked      atomic.Bool
	growth      growth
	passage     passage
	// transit is the last commit's time from the sender to here, plus the difference between their clocks.
	transit atomic.Int64
	delays  atomic.Pointer[stages.Delays]

	confirmed atomic.Uint64
	// sent is the primary's position in its last keepalive, and pinged says that it wants a reply.
	sent   atomic.Uint64
	pinged chan struct{}
	heard  atomic.Bool
	// costlyOpen is set while a costly transaction is arriving, and costlyAt is the position of the last.
	costlyOpen atomic.Bool
	costlyAt   atomic.Uint64
}

// Start says where a stream begins.
type Start struct {
	Generation uint64
	// The caller holds the log up to Head, where Catalog is the catalog. HeadMicros is the time of that commit, or zero.
	Head       lsn.Position
	HeadMicros int64
	Catalog    *catalog.Catalog
	// Skip is zero or a commit before Head. PostgreSQL leaves out the commits up to it.
	Skip lsn.Position
	// Uncompared ends at Head. Those commits are never skipped, and the stream fails with ErrHistory unless it bears them out.
	Uncompared entry.Uncompared
	// Unless Offer is nil, large transactions are packed as they arrive, and it is called from several goroutines with each of their parts.
	Offer func(*entry.Part)

	evict bool
}

// Open follows a generation's slot from its confirmed position, for as long as ctx lasts. It only reads: see Lead for the rest.
//
// Entries up to Head have no Ops. They let the caller check that the primary made the same commits,
// because a primary that was restored to its past uses positions again without any error.
func (s *Source) Open(ctx context.Context, from Start) (*Stream, error) {
	return s.open(ctx, from, nil)
}

// open starts any duties with the stream's own context.
func (s *Source) open(ctx context.Context, from Start, duties func(context.Context, *Stream)) (*Stream, error) {
	generation, head, headMicros, cat, offer := from.Generation, from.Head, from.HeadMicros, from.Catalog, from.Offer
	if !cat.OnPostgreSQL() {
		from.Skip = 0
	} else if len(from.Uncompared.Commits) > 0 {
		from.Skip = min(from.Skip, from.Uncompared.After)
	}
	ctx, stop := context.WithCancelCause(ctx)
	unpin := func() {}
	var server choice.Server
	var mayFailOver bool
	conn, slot, err := s.startReplication(ctx, from, func(conn *pgconn.PgConn) (err error) {
		unpin, err = s.conns.PinTo(ctx, conn, stop)
		server, _ = s.conns.Hosts.Chosen()
		mayFailOver = s.mayFailOver(conn)
		return err
	})
	if err != nil {
		stop(err)
		unpin()
		return nil, s.noteOutcome(explain("opening the log", err))
	}
	s.conns.Hosts.Saw(server, slot.Head)
	socket := connect.Socket(conn.Conn).(*pacing.Conn)
	st := &Stream{
		source: s, server: server, generation: generation, start: slot.Confirmed, conn: conn, socket: socket, holdback: socket.HoldBack(),
		entries: queue.New[*entry.Entry](), stop: stop, pinged: make(chan struct{}, 1), reindexed: make(chan struct{}, 1),
	}
	decoder := decode.NewDecoder(head, cat, offer)
	if offer != nil {
		decoder.ShelveIn(s.config.Dir, s.maxHeldBytes)
	}
	if cat.OnPostgreSQL() {
		st.commits = queue.New[*decode.Commit]()
		st.merge = transcript.NewMerge(st.commits, st.noteArrival)
		if st.merge.Inherit(from.Uncompared, slot.Confirmed) {
			decoder.MakeDigests()
		}
		st.fence = fence.New(st.withWitness(decoder, fence.Config{
			Lookout: s.conns.Lookout, Replicate: s.conns.ReplicateBeside, Head: head, HeadMicros: headMicros, Catalog: cat,
			In: st.commits, Out: st.entries, Expect: decoder.Expect, Seals: s.seals, HasEarlierPeer: s.config.HasEarlierPeer,
			SurplusFor: s.surplusFor,
		}))
		st.running.Go(func() { stop(s.checkFence(st.fence.Run(ctx))) })
		st.keepTables(ctx)
		if mayFailOver {
			st.running.Go(func() { st.watchStandbys(ctx) })
		}
		if s.late.Load() {
			st.repeat(ctx, "see whether large transactions can be sent early", lateFor, func(ctx context.Context, _ uint64) error { return st.endLate(ctx, slot.Head) })
		}
	}
	connected, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(connected, func() { conn.Conn.Close() })
	context.AfterFunc(ctx, func() {
		st.entries.End(context.Cause(ctx))
		st.awaitShutdown(connected)
		hangUp()
	})
	socket.UsedUp.Store(new(st.announce))
	st.running.Go(func() {
		defer conn.Conn.Close() // So the slot is free when Close returns.
		defer hangUp()
		err := st.receive(ctx, decoder, head)
		stop(err)
		st.noteShutdown(err, head)
	})
	st.running.Go(func() { stop(st.report(connected)) })
	st.running.Go(func() { stop(st.watch(ctx)) })
	st.repeat(ctx, "drop the slots of other generations", sweepEvery, s.dropStrays)
	if duties != nil {
		duties(ctx, st)
	}
	context.AfterFunc(ctx, func() { st.running.Wait(); unpin() })
	return st, nil
}

// Start is the slot's confirmed position, which the first entry follows unless some were skipped.
func (st *Stream) Start() lsn.Position { return st.start }

// Next waits for entries, and returns all that are ready. Only one goroutine may call it. After an
// error that is not ctx's own, the stream must be closed.
func (st *Stream) Next(ctx context.Context) ([]*entry.Entry, error) {
	st.passage.awaited.Store(true)
	entries, err := st.entries.Take(ctx)
	if st.passage.awaited.Store(false); len(entries) > 0 {
		st.passage.taken.Store(uint64(entries[len(entries)-1].Position))
	}
	st.delays.Load().NoteEntries(stages.Fenced, time.Now(), entries...)
	if st.recopier != nil && err == nil {
		err = st.recopier.observe(entries)
	}
	return entries, st.source.noteOutcome(explain("reading the log", err))
}

// Time has the stream note its stages from now on.
func (st *Stream) Time(delays *stages.Delays) { st.delays.Store(delays) }

// Confirm lets the primary drop the log up to an entry's position. It does not wait.
func (st *Stream) Confirm(position lsn.Position) { st.confirmed.Store(uint64(position)) }

// confirmable holds the slot at what has been compared, so that the next reader can compare the rest.
func (st *Stream) confirmable() uint64 {
	return uint64(st.merge.ComparedBy(lsn.Position(st.confirmed.Load())))
}

// Close ends the stream, and frees the slot for another.
func (st *Stream) Close() {
	st.stop(errClosed)
	st.running.Wait()
	st.source.notes.post(listedStandbys)
}

// receive decodes messages until the connection fails. reached starts as the caller's head.
func (st *Stream) receive(ctx context.Context, decoder *decode.Decoder, reached lsn.Position) error {
	for bytes := 0; ; {
		st.holdback.Large = bytes > pacing.LargeBytes && decoder.Amid()
		data, position, err := st.nextData()
		switch {
		case st.fence == nil:
		case err != nil:
			err = st.checkFailure(err, reached)
		default:
			if err = st.checkArriving(decoder); err == nil {
				err = st.checkEarly(ctx, decoder, data, position)
			}
		}
		if err != nil {
			return err
		}
		if bytes += len(data); bytes%reportBytes < len(data) {
			slog.Info("reading a large transaction", "mib", bytes>>20)
		}
		c, err := decoder.Feed(data)
		if c != nil && err == nil {
			st.heard.Store(true)
			st.growth.noteCommit(decoder.OpenBytes(), st.socket.Born.Add(st.socket.ReadAt))
			reached = max(reached, c.Position)
			st.transit.Store(int64(st.socket.ReadAt - st.holdback.SentAt))
			committedAt := time.Duration(c.CommitMicros-value.EpochSeconds*value.Second) * time.Microsecond
			st.holdback.NoteCommit(committedAt)
			if err = st.checkClock(c, committedAt); err == nil {
				err, bytes = st.put(ctx, c), 0
			}
		}
		if err != nil {
			return err
		}
		if open := decoder.OpenBytes() >= st.source.costlyBytes; open != st.costlyOpen.Load() {
			st.costlyOpen.Store(open)
		}
	}
}

// noteArrival takes each commit once, from whichever log had it first.
func (st *Stream) noteArrival(c *decode.Commit, arrival physical.Arrival, transcribed bool) {
	st.passage.arrived.Store(uint64(c.Position))
	if c.Bytes() >= st.source.costlyBytes {
		st.costlyAt.Store(uint64(c.Position))
	}
	if transcribed {
		st.source.transcription.commits.Inc()
	}
	if delays := st.delays.Load(); delays.Samples(c.Entry) {
		delays.NoteEntries(stages.Sent, arrival.SentAt, c.Entry)
		delays.NoteEntries(stages.Read, arrival.ReadAt, c.Entry)
		delays.NoteEntries(stages.Decoded, time.Now(), c.Entry)
	}
}

// Costly reports whether another stream would have much to read again: a transaction that is still
// arriving, or one that has not been confirmed.
func (st *Stream) Costly() bool {
	return st.costlyOpen.Load() || st.costlyAt.Load() > st.confirmed.Load()
}

func (st *Stream) put(ctx context.Context, c *decode.Commit) error {
	arrival := physical.Arrival{SentAt: time.Unix(value.EpochSeconds, 0).Add(st.holdback.SentAt), ReadAt: st.socket.Born.Add(st.socket.ReadAt)}
	if st.fence == nil {
		defer c.Recycle()
		st.noteArrival(c, arrival, false)
		return st.entries.Add(ctx, c.Bytes(), c.Entry)
	}
	if err := st.merge.Sent(c, arrival); err != nil {
		return st.source.distrustTranscripts(err)
	}
	st.holdback.Unhurried = st.merge.Led()
	return st.commits.AwaitRoom(ctx)
}

// announce passes on the commits of one read together. Each batch wakes several threads on every node.
func (st *Stream) announce() {
	if st.fence == nil {
		st.entries.Announce()
	} else {
		st.commits.Announce()
	}
}

// nextData returns the next pgoutput message, which is valid until the next call, and its position.
func (st *Stream) nextData() ([]byte, lsn.Position, error) {
	for {
		message, err := st.conn.Frontend.Receive()
		if err != nil {
			return nil, 0, err
		}
		switch message := message.(type) {
		case *pgproto3.CopyData:
			switch data := message.Data; {
			case len(data) >= physical.DataHeader && data[0] == pglogrepl.XLogDataByteID:
				st.holdback.SentAt = time.Duration(binary.BigEndian.Uint64(data[physical.DataHeader-8:])) * time.Microsecond
				position := lsn.Position(binary.BigEndian.Uint64(data[1:]))
				st.newest = max(st.newest, position)
				return data[physical.DataHeader:], position, nil
			case len(data) >= physical.KeepaliveLength && data[0] == pglogrepl.PrimaryKeepaliveMessageByteID:
				if sent := binary.BigEndian.Uint64(data[1:]); st.sent.Swap(sent) != sent && st.fence != nil {
					st.fence.Stir()
				}
				if data[physical.KeepaliveLength-1] != 0 {
					queue.Signal(st.pinged)
				}
			default:
				return nil, 0, errors.New("the database sent an unknown replication message")
			}
		case *pgproto3.ErrorResponse:
			return nil, 0, pgconn.ErrorResponseToPgError(message)
		case *pgproto3.NoticeResponse, *pgproto3.ParameterStatus:
		case *pgproto3.CommandComplete:
			return nil, 0, errShutDown
		default:
			return nil, 0, errors.New("the database ended the stream")
		}
	}
}
