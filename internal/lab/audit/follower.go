package audit

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	retryPause = 200 * time.Millisecond
	pollPeriod = 10 * time.Millisecond
	// The log is taken to have ended after this much silence: a short one once it covers every
	// record, and a long one before.
	shortSilence = time.Second
	longSilence  = 30 * time.Second
)

// follower holds a copy of the tables, and keeps the log from there on without applying it. During
// a run it therefore costs little CPU, and its memory holds few pointers.
type follower struct {
	db      string
	source  *source.Source
	tables  *store.Store
	start   lsn.Position
	standIn bool
	stop    context.CancelFunc
	stopped chan struct{}

	// These belong to run until stopped is closed.
	catalog *catalog.Catalog
	log     [][]byte
	err     error

	mutex sync.Mutex
	head  lsn.Position
	write commitMark
}

type commitMark struct {
	Position     lsn.Position
	CommitMicros int64
}

func follow(ctx context.Context, db string) (*follower, error) {
	from, err := source.Open(source.Config{URL: db, Node: "audit", Private: true, KeepSlot: true})
	if err != nil {
		return nil, err
	}
	tables, err := from.Copy(ctx, 0, store.Options{})
	if err != nil {
		from.Close()
		return nil, err
	}
	pin := tables.PinHead()
	defer pin.Release()
	f := &follower{db: db, source: from, tables: tables, start: tables.Head(), head: tables.Head(), catalog: pin.Snapshot().Catalog(), stopped: make(chan struct{})}
	f.standIn = !f.catalog.OnPostgreSQL()
	ctx, f.stop = context.WithCancel(context.WithoutCancel(ctx))
	go f.run(ctx)
	return f, nil
}

// Position is where the audit's knowledge begins.
func (f *follower) Position() lsn.Position { return f.start }

// Close gives up the audit's slot and connections.
func (f *follower) Close() {
	f.stop()
	<-f.stopped
	f.source.Close()
}

// run follows the log, across restarts of the database, until it is stopped or the history ends.
func (f *follower) run(ctx context.Context) {
	defer close(f.stopped)
	for ctx.Err() == nil {
		if err := f.read(ctx); errors.Is(err, source.ErrHistory) || errors.Is(err, source.ErrUnprepared) {
			f.err = err
			return
		}
		_ = wait.Sleep(ctx, retryPause)
	}
}

func (f *follower) read(ctx context.Context) error {
	stream, err := f.source.Open(ctx, source.Start{Head: f.head, Catalog: f.catalog})
	if err != nil {
		return err
	}
	defer stream.Close()
	var scratch []byte
	for {
		entries, err := stream.Next(ctx)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.Position > f.head {
				scratch = entry.Append(scratch[:0], e)
				f.keep(e, append([]byte(nil), scratch...))
			}
		}
		stream.Confirm(f.head)
	}
}

func (f *follower) keep(e *entry.Entry, encoded []byte) {
	f.log = append(f.log, encoded)
	written := false
	for i := range e.Ops {
		written = written || isWrite(&e.Ops[i], f.catalog)
		if e.Ops[i].Kind == entry.SetCatalog {
			f.catalog = e.Ops[i].Catalog
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.head = e.Position
	if written {
		f.write = commitMark{Position: e.Position, CommitMicros: e.CommitMicros}
	}
}

// isWrite tells a change in the database from what the follower adds at its own pace: the end of a doubt, and
// a table's copy. The application's changes to that table go to the backlog meanwhile.
func isWrite(op *entry.Op, before *catalog.Catalog) bool {
	switch after := op.Catalog; {
	case !before.OnPostgreSQL():
		return true
	case op.Kind == entry.SetCatalog:
		return after.Stamp.Changed != before.Stamp.Changed || before.Doubt == nil && after.Doubt != nil
	}
	table := before.Table(op.Table)
	return table == nil || table.Copying == 0
}

// lastWrite is the latest commit so far that changed a table or the catalog.
func (f *follower) lastWrite() commitMark {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.write
}

func (f *follower) reached() lsn.Position {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.head
}

// finish reads the log up to the primary's present, stops, and gives it. The records go as far as needed.
func (f *follower) finish(ctx context.Context, needed lsn.Position) ([][]byte, error) {
	end, err := CurrentPosition(ctx, f.db)
	if err != nil {
		return nil, err
	}
	for head, moved := lsn.Position(0), time.Now(); head < end; {
		if now := f.reached(); now != head {
			head, moved = now, time.Now()
		}
		if silence := time.Since(moved); silence > longSilence || head >= needed && silence > shortSilence {
			break
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-f.stopped:
			return nil, f.err
		case <-time.After(pollPeriod):
		}
	}
	f.stop()
	<-f.stopped
	return f.log, f.err
}

// CurrentPosition asks the database for a position that includes every commit so far.
func CurrentPosition(ctx context.Context, db string) (lsn.Position, error) {
	conn, err := dburl.Connect(ctx, db)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	var text string
	if err := conn.QueryRow(ctx, "SELECT pg_current_wal_lsn()::text").Scan(&text); err != nil {
		return 0, err
	}
	return lsn.Parse(text)
}
