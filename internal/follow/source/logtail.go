package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/nonblock"
	"github.com/fanlight/fanlight/internal/follow/source/wal"
)

const (
	// tailEvery is the least time between reads that reach the end of the log, which bounds their
	// cost on the primary.
	tailEvery = time.Millisecond
	// One statement reads up to tailBytes, as rows of pieceBytes. One large value was four times slower.
	tailBytes  = 4 << 20
	pieceBytes = 64 << 10
	// aheadBytes is how much of one transaction arrives between two reads of the physical log.
	aheadBytes = 1 << 20
)

// logTail reads the primary's physical log beside the stream, for the commits that changed a system
// catalog. It uses the pool, because a second replication connection would be outside the role's limit.
type logTail struct {
	source        *Source
	start         lsn.Position
	wanted, moved chan struct{}

	mu      sync.Mutex
	scanned lsn.Position
	commits []wal.Commit
	err     error
}

// newLogTail finds the commits that a stream from the slot would pass. They may have begun before that.
func newLogTail(s *Source, slot Slot) *logTail {
	return &logTail{source: s, start: slot.Confirmed, scanned: slot.Restart, wanted: make(chan struct{}, 1), moved: make(chan struct{}, 1)}
}

// through takes the commits up to a position that the primary has flushed.
func (t *logTail) through(ctx context.Context, position lsn.Position) ([]wal.Commit, error) {
	for {
		if commits, done, err := t.take(position); done {
			return commits, err
		}
		signal(t.wanted)
		select {
		case <-t.moved:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (t *logTail) take(position lsn.Position) (commits []wal.Commit, done bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.scanned < position {
		return nil, t.err != nil, t.err
	}
	n := slices.IndexFunc(t.commits, func(c wal.Commit) bool { return c.Position > position })
	if n < 0 {
		n = len(t.commits)
	}
	commits, t.commits = t.commits[:n:n], t.commits[n:]
	return commits, true, nil
}

// end makes through return err for what has not been read.
func (t *logTail) end(err error) {
	t.mu.Lock()
	t.err = err
	t.mu.Unlock()
	signal(t.moved)
}

// run reads to the end of the log whenever that is wanted, until it fails.
func (t *logTail) run(ctx context.Context) error {
	timer, err := nonblock.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	var server wal.Server
	err = t.source.pool.QueryRow(ctx, `SELECT current_setting('wal_block_size')::bigint, pg_size_bytes(current_setting('wal_segment_size')),
		current_setting('server_version_num')::int / 10000, oid FROM pg_database WHERE datname = current_database()`).
		Scan(&server.PageBytes, &server.SegmentBytes, &server.Version, &server.Database)
	for scanner := wal.NewScanner(server, t.scanned); err == nil; {
		began := time.Now()
		var more bool
		if more, err = t.read(ctx, scanner, server.SegmentBytes); more || err != nil {
			continue
		}
		select {
		case <-t.wanted:
			timer.Sleep(tailEvery - time.Since(began))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	switch {
	case errors.Is(err, wal.ErrDamaged):
		return fmt.Errorf("%w: %w", ErrHistory, err)
	case errors.Is(err, wal.ErrFormat):
		return fmt.Errorf("%w: %w", ErrUnprepared, err)
	}
	return err
}

// read scans as far as one statement gets, and reports whether the log may go on after that.
func (t *logTail) read(ctx context.Context, scanner *wal.Scanner, segmentBytes uint64) (more bool, err error) {
	const sql = `SELECT fanlight.read_log($1, skip, least($4, $3 - skip))
		FROM generate_series($2::int, least($3::int, pg_current_wal_flush_lsn() - $1::pg_lsn)::int - 1, $4::int) skip`
	at := scanner.Position()
	skip := uint64(at) % segmentBytes
	segment, end := at-lsn.Position(skip), min(skip+tailBytes, segmentBytes)
	rows, _ := t.source.pool.Query(ctx, sql, segment.String(), skip, end, pieceBytes)
	defer rows.Close()
	for rows.Next() {
		data := rows.RawValues()[0]
		if data == nil {
			return false, fmt.Errorf("%w: the primary has no file for its log at %s", ErrHistory, at)
		}
		// The scanner may have gone ahead, over padding.
		padding := min(int(scanner.Position()-at), len(data))
		commits, err := scanner.Scan(nil, data[padding:])
		if err != nil {
			return false, err
		}
		at += lsn.Position(len(data))
		t.add(commits, scanner.Position())
	}
	return at == segment+lsn.Position(end), rows.Err()
}

func (t *logTail) add(commits []wal.Commit, scanned lsn.Position) {
	commits = slices.DeleteFunc(commits, func(c wal.Commit) bool { return c.Position <= t.start })
	t.mu.Lock()
	t.commits, t.scanned = append(t.commits, commits...), scanned
	t.mu.Unlock()
	signal(t.moved)
}
