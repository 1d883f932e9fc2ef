// Package transcript gets commits from PostgreSQL's physical log, which arrives sooner than the logical one: its sender only copies
// bytes, while the logical sender decodes and writes each row by itself, and falls behind during a large transaction.
//
// A Scribe makes the messages that the logical sender will send, for each transaction that it can be sure of. A Merge passes on whichever
// copy of a commit comes first, in order, and compares the sender's with the scribe's when that comes. So the logical stream stays whole, and
// whatever a scribe leaves out costs only time. What a stream has yet to compare when it ends, the next one does.
// journal/transcribing-the-log.md has the assumptions.
package transcript

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// maxLead bounds the commits that have been passed on and not compared, and those that wait for their turn.
const maxLead = 1 << 16

// ErrMistaken means that a commit was passed on which the logical stream does not bear out.
var ErrMistaken = errors.New("a commit that was read from the physical log differs from the logical stream's")

// transcribed is a scribe's commit.
type transcribed struct {
	*decode.Commit
	// after is a position from which on no other commit before this one makes an entry.
	after   lsn.Position
	arrival physical.Arrival
}

// claim is what the logical stream must bear out.
type claim struct {
	position    lsn.Position
	transaction uint32
	micros      int64
	digest      uint64
}

func claimOf(c *decode.Commit) claim {
	return claim{c.Position, c.Transaction, c.CommitMicros, c.Digest}
}

// Merge puts the commits of the logical stream and of scribes into one queue, each once. It is the stream's decode.Rival.
type Merge struct {
	out *queue.Queue[*decode.Commit]
	// note is shown each commit just before the queue gets it.
	note func(c *decode.Commit, arrival physical.Arrival, transcribed bool)
	// passed is the position of the last commit that the queue has got.
	passed atomic.Uint64
	led    atomic.Bool

	mu sync.Mutex
	// waiting has commits that follow one which only the logical stream has.
	waiting      []transcribed
	waitingBytes int
	claims       []claim
	drafted      map[uint32]bool
	// sent is the position of the stream's last commit.
	sent      lsn.Position
	inherited inheritance
}

// NewMerge calls note from any goroutine, one at a time. Only the stream waits for room in the queue.
func NewMerge(out *queue.Queue[*decode.Commit], note func(c *decode.Commit, arrival physical.Arrival, transcribed bool)) *Merge {
	return &Merge{out: out, note: note, drafted: map[uint32]bool{}}
}

// Passed is decode.Rival's.
func (m *Merge) Passed(recordAt lsn.Position) bool { return uint64(recordAt) < m.passed.Load() }

// Drafts is decode.Rival's.
func (m *Merge) Drafts(transaction uint32) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.drafted[transaction]
}

func (m *Merge) setDrafted(transaction uint32, drafted bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if delete(m.drafted, transaction); drafted {
		m.drafted[transaction] = true
	}
}

// Sent takes the logical stream's next commit.
func (m *Merge) Sent(c *decode.Commit, arrival physical.Arrival) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.drafted, c.Transaction)
	position := c.Position // The commit may be recycled once it is passed.
	switch {
	case m.inherited.refutedBy(c):
		return fmt.Errorf("%w, in the last reader's commits up to %s", ErrMistaken, c.Position)
	case !m.Passed(c.RecordAt) && len(m.claims) == 0:
		m.pass(c, arrival, false)
	case len(m.claims) == 0 || m.claims[0] != claimOf(c):
		return fmt.Errorf("%w, at %s", ErrMistaken, c.Position)
	default:
		m.claims = m.claims[1:]
	}
	m.sent = position
	m.advance()
	return nil
}

// comparedTo is a commit up to which the stream has borne out all, while some are yet to be compared.
func (m *Merge) comparedTo() lsn.Position {
	if len(m.inherited.Commits) > 0 {
		return m.inherited.After
	}
	return m.sent
}

// ComparedBy gives a position that has been passed on, or an earlier one if some commits up to it are yet to be compared.
func (m *Merge) ComparedBy(position lsn.Position) lsn.Position {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.claims)+len(m.inherited.Commits) > 0 {
		return min(position, m.comparedTo())
	}
	return position
}

// Unproven reports whether a commit up to the position has been passed on, and the logical stream has yet to bear it out.
func (m *Merge) Unproven(position lsn.Position) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.claims) > 0 && m.claims[0].position <= position
}

// Led reports whether a scribe has left nothing to the stream for a while, so that the next commits will probably come from it too.
func (m *Merge) Led() bool { return m.led.Load() }

// take takes a scribe's next commits. Any may be dropped, since the one after it then waits for the stream.
func (m *Merge) take(commits []transcribed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range commits {
		if len(m.waiting) < maxLead && m.waitingBytes < queue.MaxBytes {
			m.waiting, m.waitingBytes = append(m.waiting, t), m.waitingBytes+t.Bytes()
		}
	}
	m.advance()
}

func (m *Merge) advance() {
	n := 0
	for _, t := range m.waiting {
		bytes := t.Bytes()
		if !m.Passed(t.RecordAt) {
			if uint64(t.after) > m.passed.Load() || len(m.claims) >= maxLead || m.out.Bytes() >= queue.MaxBytes {
				break
			}
			m.claims = append(m.claims, claimOf(t.Commit))
			t.Claim = entry.Claim{Digest: t.Digest, ComparedTo: m.comparedTo()}
			m.pass(t.Commit, t.arrival, true)
		}
		n, m.waitingBytes = n+1, m.waitingBytes-bytes
	}
	if clear(m.waiting[:n]); n == len(m.waiting) {
		m.waiting = m.waiting[:0]
	} else {
		m.waiting = m.waiting[n:]
	}
}

// pass gives a commit away.
func (m *Merge) pass(c *decode.Commit, arrival physical.Arrival, transcribed bool) {
	m.passed.Store(uint64(c.Position))
	m.note(c, arrival, transcribed)
	m.out.Push(c.Bytes(), c)
}
