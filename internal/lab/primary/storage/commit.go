package storage

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// A commit passes two stages, each with its own goroutine. The first writes all that is queued
// with one fsync, after which streams may read it, and marks it as synced. The second applies it to the
// tables and confirms it. So while a large transaction is applied, later ones already reach the nodes.

// syncedBatches bounds the batches between the stages. Each holds a waiting session's commit.
const syncedBatches = 1024

type commit struct {
	transaction
	ops     []entry.Op
	applied chan struct{}
}

type pipeline struct {
	mu sync.Mutex
	// end is the position after the last queued record.
	end    lsn.Position
	queue  []*commit
	queued chan struct{}

	// last is closed when the last queued commit is applied.
	last chan struct{}

	synced  chan []*commit
	catalog atomic.Pointer[catalog.Catalog]
}

func (s *Storage) startCommits() {
	p := &s.commits
	_, p.end = s.log.Bounds()
	pin := s.Tables.PinHead()
	p.catalog.Store(pin.Snapshot().Catalog())
	pin.Release()
	p.last = make(chan struct{})
	close(p.last)
	p.queued, p.synced = make(chan struct{}, 1), make(chan []*commit, syncedBatches)
	s.workers.Go(s.writeCommits)
	s.workers.Go(s.applyCommits)
}

// Commit makes operations durable and visible, with the present values of some sequences. The
// caller must hold the locks that keep concurrent commits from touching the same rows. After an
// error other than ErrInconsistent, the commit may or may not be found by recovery. Unless ahead is
// nil, it has the first operations.
func (s *Storage) Commit(ops []entry.Op, sequences []catalog.TableID, ahead *Ahead, messages ...pgoutput.Message) (lsn.Position, error) {
	if err := s.try(ops); err != nil {
		if ahead != nil {
			ahead.Withdraw()
		}
		return 0, err
	}
	if ahead != nil && !ahead.withdrawn {
		ahead.Add(ops[ahead.ops:])
	}
	c := &commit{transaction: newTransaction(ops), ops: ops, applied: make(chan struct{})}
	c.messages = messages
	p := &s.commits
	p.mu.Lock()
	// As in PostgreSQL, the time is that of the commit record's place in the log, before the flush.
	p.end += c.length()
	c.position, c.micros, c.sequences = p.end, time.Now().UnixMicro(), s.Sequences.values(sequences)
	if ahead != nil {
		ahead.end(c.position)
	}
	p.queue, p.last = append(p.queue, c), c.applied
	p.mu.Unlock()
	select {
	case p.queued <- struct{}{}:
	default:
	}
	return c.position, s.await(c.applied)
}

func (s *Storage) await(applied chan struct{}) error {
	select {
	case <-applied:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// Catalog is the catalog of the last confirmed commit.
func (s *Storage) Catalog() *catalog.Catalog { return s.commits.catalog.Load() }

// Position is the end of the synced log. It includes every commit that was confirmed or streamed.
func (s *Storage) Position() lsn.Position {
	_, head := s.log.Bounds()
	return head
}

// Pin keeps the tables readable as of a position up to Position.
func (s *Storage) Pin(position lsn.Position) (*store.Pin, error) {
	if position > s.Tables.Head() && position <= s.Position() {
		s.commits.mu.Lock()
		last := s.commits.last
		s.commits.mu.Unlock()
		if err := s.await(last); err != nil {
			return nil, err
		}
		position = min(position, s.Tables.Head()) // The log may end in a transaction that a crash cut short.
	}
	return s.Tables.Pin(position)
}

func (s *Storage) writeCommits() {
	p := &s.commits
	defer close(p.synced)
	for {
		select {
		case <-p.queued:
		case <-s.ctx.Done():
			return
		}
		p.mu.Lock()
		batch := p.queue
		p.queue = nil
		p.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		if err := s.write(batch); err != nil {
			s.stop(fmt.Errorf("writing the log: %w", err))
			return
		}
		select {
		case p.synced <- batch:
		case <-s.ctx.Done():
		}
	}
}

func (s *Storage) write(batch []*commit) error {
	flags := byte(followsSync)
	for _, c := range batch {
		if err := c.appendTo(s.log, flags); err != nil {
			return err
		}
		c.parts, flags = nil, 0
	}
	if err := s.log.Sync(); err != nil {
		return err
	}
	return s.writeMark()
}

func (s *Storage) applyCommits() {
	for batch := range s.commits.synced {
		for _, c := range batch {
			e := &entry.Entry{Position: c.position, CommitMicros: c.micros, Ops: c.ops}
			applied, err := s.Tables.Apply(e)
			if err != nil {
				s.stop(fmt.Errorf("applying the commit at %s: %w", c.position, err))
				return
			}
			s.commits.catalog.Store(applied.Catalog)
			if s.options.OnCommit != nil {
				s.options.OnCommit(e)
			}
			close(c.applied)
		}
	}
}
