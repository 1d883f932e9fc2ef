package fence

import (
	"context"
	"math"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/fence/gate"
)

// A sender that sends a transaction early may print its rows as their tables and types were before another's migration.
// A stamp has only a position after all changes. The witness knows where each lies, and whose it is.
//
// A transaction's own migration does no harm, since the sender follows that. But that holds only for what the migration has
// locked: between two blocks, another transaction's rows can bring an old type or publication back into the sender's caches.

// witnessWait is how long one commit waits for a witness that could spare it a new stream.
const witnessWait = 3 * time.Second

// changeBounds is what the fence knows of where changes lie.
type changeBounds struct {
	// all is after every change that looks have found, and unlocked after those that are not made under a table's lock.
	all, unlocked lsn.Position
	history       *gate.History
}

func (b changeBounds) spoil(transaction uint32, sentFrom, committed lsn.Position) bool {
	if sentFrom <= b.unlocked {
		transaction = 0
	}
	return sentFrom != 0 && sentFrom <= b.all && !b.history.OnlyChangeAfter(sentFrom, committed, transaction)
}

// OpenDuringChange reports whether a transaction with some decode.Commit.SentFrom will probably fail with ErrOpenDuringChange.
func (f *Fence) OpenDuringChange(transaction uint32, sentFrom lsn.Position) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.announced.spoil(transaction, sentFrom, math.MaxUint64)
}

func (f *Fence) changeBounds() changeBounds {
	history, _ := f.gate.History()
	return changeBounds{f.account.catalog.Stamp.Changed, f.unlockedUntil, history}
}

// wasOpenDuringChange takes the next commit to pass. A witness that is behind is worth a wait, since a new stream takes longer.
func (f *Fence) wasOpenDuringChange(ctx context.Context, c *decode.Commit) bool {
	if c.SentFrom == 0 || c.SentFrom > f.account.catalog.Stamp.Changed {
		return false
	}
	for deadline := time.Now().Add(witnessWait); !f.changeBounds().spoil(c.Transaction, c.SentFrom, c.Position); f.hearWitness() {
		if _, to := f.gate.History(); to >= c.Position {
			return false
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, releasePoll) != nil {
			break
		}
	}
	return true
}

// changesUnlocked reports whether a look has found what could change the text of rows, and takes no lock on their tables.
func (f *finding) changesUnlocked() bool {
	for kind := range f.changes {
		switch kind {
		case kindRelation, kindDetail, kindOther, kindName:
		default:
			return true
		}
	}
	return len(f.respelled) > 0
}
