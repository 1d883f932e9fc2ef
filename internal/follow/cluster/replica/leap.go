package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// A checkpoint may be minutes older than the history that clients can resume in. Nobody will ask about the
// positions between, so their commits are merged into large ones. The store writes those in the order of
// its indexes, on every core, and a row that changed often only once.
const (
	leapOps   = 1 << 18
	leapBytes = 32 << 20
	// leapMargin allows for commit times that are out of order.
	leapMargin = time.Second
)

// leap brings tables from the checkpoint to the start of the retained history.
func (r *Replica) leap(tables *store.Store, progress Progress) error {
	until, err := r.historyStart()
	if err != nil {
		return err
	}
	cursor := r.Cursor(tables.Head())
	defer cursor.Close()
	m := merger{tables: tables}
	for {
		batches, _, err := cursor.Next()
		if err != nil {
			return err
		}
		for _, batch := range batches {
			if batch.Last.CommitMicros >= until {
				return m.flush()
			}
			if err := errors.Join(m.add(batch), progress(batch.Bytes())); err != nil {
				return err
			}
		}
		if len(batches) == 0 {
			return m.flush()
		}
	}
}

// historyStart gives a commit time before the retained history, or zero if the log's end has no time of the primary's own.
func (r *Replica) historyStart() (int64, error) {
	head, _ := r.Head()
	cursor := r.Cursor(max(head.Position, 1) - 1)
	defer cursor.Close()
	if start, _ := r.Bounds(); head.Position <= start || head.IsOrigin() {
		return 0, nil
	}
	batches, _, err := cursor.Next()
	if err != nil || len(batches) == 0 {
		return 0, err
	}
	entries, err := batches[0].Entries(new(entry.Arena))
	if err != nil || entries[len(entries)-1].Replicated {
		return 0, diverged(err)
	}
	return batches[0].Last.CommitMicros - (r.options.Store.Retain + leapMargin).Microseconds(), nil
}

// merger applies runs of plain entries as one.
type merger struct {
	tables *store.Store
	arena  entry.Arena
	merged entry.Entry
	bytes  int
}

func (m *merger) add(batch *chain.Batch) error {
	if head := max(m.tables.Head(), m.merged.Position); batch.Prev.Position != head {
		return diverged(fmt.Errorf("they are at %s, and it continues from %s", head, batch.Prev.Position))
	}
	entries, err := batch.Entries(&m.arena)
	if err != nil {
		return diverged(err)
	}
	for _, e := range entries {
		if e.Packed() || e.Replicated || slices.ContainsFunc(e.Ops, func(op entry.Op) bool { return op.Kind > entry.Delete }) {
			if err := m.flush(); err != nil {
				return err
			}
			if _, err := m.tables.Apply(e); err != nil {
				return diverged(err)
			}
			continue
		}
		m.merged.Position, m.merged.CommitMicros = e.Position, max(m.merged.CommitMicros, e.CommitMicros)
		m.merged.Ops = append(m.merged.Ops, e.Ops...)
		for i := range e.Ops {
			m.bytes += len(e.Ops[i].Old) + len(e.Ops[i].New)
		}
	}
	if len(m.merged.Ops) >= leapOps || m.bytes >= leapBytes || m.merged.Position == 0 {
		defer m.arena.Reset()
		return m.flush()
	}
	return nil
}

func (m *merger) flush() (err error) {
	if m.merged.Position != 0 {
		_, err = m.tables.Apply(&m.merged)
	}
	clear(m.merged.Ops)
	m.merged, m.bytes = entry.Entry{Ops: m.merged.Ops[:0]}, 0
	return diverged(err)
}
