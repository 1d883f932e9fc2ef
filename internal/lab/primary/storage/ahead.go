package storage

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
)

// Streams send a large transaction in blocks while it runs, so that at its commit little is left for
// later commits to wait behind. The log gets it whole, at the commit, and serves any stream that
// does not take the blocks.
const (
	// BlockOps is the number of operations that make a block.
	BlockOps = 1024
	// At most maxAhead transactions are sent so at a time, and each up to maxAheadBytes.
	maxAhead      = 4
	maxAheadBytes = 64 << 20
)

// Ahead is the blocks of an open transaction that only changes rows. Its locks must keep its tables'
// definitions as they are until it is committed or withdrawn. The methods are for its own goroutine.
type Ahead struct {
	storage    *Storage
	xid        uint32
	encoder    pgoutput.Encoder
	ops, bytes int

	// The mutex of aheads guards these.
	blocks    []block
	withdrawn bool
	position  lsn.Position // of its commit, once it has one
}

// block is messages that may be sent once a stream has passed a position, which covers their catalog.
type block struct {
	messages []byte
	after    lsn.Position
}

// aheads holds the transactions that streams may start to send.
type aheads struct {
	mu      sync.Mutex
	open    []*Ahead
	lastXID uint32
	// grown is closed and replaced when there is news of them.
	grown chan struct{}
}

func (all *aheads) change(change func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	change()
	close(all.grown)
	all.grown = make(chan struct{})
}

// StartAhead returns an Ahead, which is withdrawn already if no stream wants it or there are too many.
func (s *Storage) StartAhead() *Ahead {
	a, all := &Ahead{storage: s}, &s.aheads
	all.change(func() {
		if a.withdrawn = s.Slots.streams.Load() == 0 || len(all.open) == maxAhead; !a.withdrawn {
			all.lastXID++
			a.xid, all.open = all.lastXID, append(all.open, a)
		}
	})
	return a
}

// Ops counts the operations that were added.
func (a *Ahead) Ops() int { return a.ops }

// Withdrawn reports whether the transaction is to be sent from the log.
func (a *Ahead) Withdrawn() bool { return a.withdrawn }

// Add makes a block of the transaction's next operations, as the log will hold them.
func (a *Ahead) Add(ops []entry.Op) {
	if a.withdrawn || len(ops) == 0 {
		return
	}
	cat, after := a.storage.Catalog(), a.storage.Tables.Head()
	a.encoder.Reset(after, time.Now().UnixMicro(), cat)
	err := a.encoder.Block(a.xid, a.ops == 0, ops)
	messages := slices.Clone(a.encoder.Take())
	if a.ops, a.bytes = a.ops+len(ops), a.bytes+len(messages); err != nil || a.bytes > maxAheadBytes {
		a.Withdraw()
		return
	}
	a.storage.aheads.change(func() { a.blocks = append(a.blocks, block{messages, after}) })
}

// Withdraw has streams abort what they sent. The transaction may still commit, through the log.
func (a *Ahead) Withdraw() { a.end(0) }

// end records the position of the commit, or zero for none.
func (a *Ahead) end(position lsn.Position) {
	if a.withdrawn {
		return
	}
	all := &a.storage.aheads
	all.change(func() {
		if a.position, a.withdrawn = position, position == 0; a.withdrawn {
			a.blocks = nil
		}
		all.open = slices.DeleteFunc(all.open, func(other *Ahead) bool { return other == a })
	})
}

// NextBlocks writes the next block of each open transaction, and the abort of each that was
// withdrawn. If there is nothing to write, it returns a channel that is closed when there may be.
func (s *Stream) NextBlocks(e *pgoutput.Encoder) (grown <-chan struct{}) {
	passed, before, all := s.Position(), len(e.Bytes), &s.slots.storage.aheads
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, a := range all.open {
		if _, taken := s.blocksSent[a]; !taken {
			s.blocksSent[a] = 0
		}
	}
	maps.DeleteFunc(s.blocksSent, func(a *Ahead, sent int) bool {
		switch {
		case a.withdrawn || a.position != 0 && a.position <= passed:
			if sent > 0 {
				e.StreamAbort(a.xid)
			}
			return true
		case sent < len(a.blocks) && a.blocks[sent].after <= passed:
			e.Bytes, s.blocksSent[a] = append(e.Bytes, a.blocks[sent].messages...), sent+1
		}
		return false
	})
	if len(e.Bytes) > before {
		return nil
	}
	return all.grown
}

// restOf gives the blocks not yet sent of the commit at a position, if the stream has taken it up.
func (s *Stream) restOf(position lsn.Position) (xid uint32, rest []block, found bool) {
	if len(s.blocksSent) == 0 {
		return 0, nil, false
	}
	all := &s.slots.storage.aheads
	all.mu.Lock()
	defer all.mu.Unlock()
	for a, sent := range s.blocksSent {
		if a.position == position {
			delete(s.blocksSent, a)
			return a.xid, a.blocks[sent:], true
		}
	}
	return 0, nil, false
}
