// Package txn runs planned statements inside a transaction: snapshots, row locks, constraints,
// savepoints and schema changes. It knows nothing of connections or settings.
//
// Readers take no locks. A writer holds until it ends:
//   - its tables, shared, and those that their foreign keys join. A schema change holds them exclusively.
//   - each row that it updates or deletes, by primary key. A table without one has a single lock for all rows.
//     FOR SHARE shares a row's lock.
//   - the identity of each row that it deletes, gives new keys or locks FOR UPDATE. FOR KEY SHARE shares only that.
//   - each unique key that it adds or removes, and, shared, each key that it refers to. FOR UPDATE
//     takes those keys of a row that others may refer to.
//   - each sequence that it advances or sets, shared. A change to how that counts holds it exclusively.
//
// Locks are released only once the commit is visible, so whoever gets one next sees its effect.
package txn

import (
	"context"
	"errors"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/lab/primary/overlay"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/lab/primary/storage"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	notNullViolation     sqlerr.Code = "23502"
	foreignKeyViolation  sqlerr.Code = "23503"
	uniqueViolation      sqlerr.Code = "23505"
	checkViolation       sqlerr.Code = "23514"
	serializationFailure sqlerr.Code = "40001"
	wrongState           sqlerr.Code = "55000"
	lockNotAvailable     sqlerr.Code = "55P03"
)

// Host is the session that a transaction belongs to.
type Host interface {
	Setting(name string) (text string, ok bool)
	Now() value.Value
	// Function is planner.Options.Function.
	Function(name string, args []value.Type) *builtin.Func
	// SystemRows computes a built-in table that is not stored. It is nil for any other.
	SystemRows(t *catalog.Table) func(*catalog.Catalog) ([]value.Row, error)
	// LockTimeout bounds each wait for a lock, unless it is zero.
	LockTimeout() time.Duration
}

// Shared is what all sessions of a database have in common.
type Shared struct {
	storage *storage.Storage
	locks   *lock.Table
	written written
}

// Tx is the transactions of one session, one after another. One goroutine uses it at a time.
type Tx struct {
	*Shared
	host  Host
	owner lock.Owner
	// shapes caches what writes need of each table in shapesOf.
	shapes   map[shapeKey]*shape
	shapesOf *catalog.Catalog
	// running is the innermost statement that runs, if any.
	running *run
	// waited is set by a wait for a lock, until catchUp has followed it.
	waited bool
	state
}

// state is what ends with a transaction.
type state struct {
	writes overlay.Writes
	// fixed, if set, is the snapshot of every statement.
	fixed *store.Pin
	// repeatable is set if that is the transaction's own, and watching if it counts among written's watchers.
	repeatable, watching bool
	// reshaped is set once the transaction has changed the schema or truncated a table.
	reshaped bool
	// wroteBuiltIn is set once it has changed a row of a table that is not a user's.
	wroteBuiltIn bool
	// ahead is nil until it is large.
	ahead     *storage.Ahead
	sequences []catalog.TableID
	deferred  []keyCheck
	messages  []pgoutput.Message
	// claimed names the rows that it has deleted, given new keys or locked FOR UPDATE.
	claimed []uint64
}

// Mark is a place in a transaction to roll back to. The zero Mark is its start.
type Mark struct{ ops, locks, deferred, claimed, messages int }

// NewShared returns what the transactions on a storage share.
func NewShared(storage *storage.Storage) *Shared {
	return &Shared{storage: storage, locks: lock.NewTable(), written: written{tables: map[catalog.TableID]tableWrites{}}}
}

// Waiting counts the transactions that wait for a lock.
func (s *Shared) Waiting() int { return s.locks.Waiting() }

// New returns a session's Tx.
func New(shared *Shared, host Host) *Tx { return &Tx{Shared: shared, host: host} }

// Mark is the present place.
func (tx *Tx) Mark() Mark {
	return Mark{len(tx.writes.Ops()), tx.owner.Held(), len(tx.deferred), len(tx.claimed), len(tx.messages)}
}

// RollBack takes back all that happened after a mark, and releases its locks.
func (tx *Tx) RollBack(to Mark) {
	tx.writes.RollBack(to.ops)
	tx.checkAhead()
	tx.deferred, tx.claimed, tx.messages = tx.deferred[:to.deferred], tx.claimed[:to.claimed], tx.messages[:to.messages]
	tx.locks.Release(&tx.owner, to.locks, 0)
}

// Emit has streams get a logical message with the commit.
func (tx *Tx) Emit(message pgoutput.Message) { tx.messages = append(tx.messages, message) }

// Abort ends the transaction without effect.
func (tx *Tx) Abort() {
	tx.RollBack(Mark{})
	tx.end(0)
}

// Commit ends the transaction. It returns once the changes are durable and visible.
func (tx *Tx) Commit(ctx context.Context) error {
	if len(tx.writes.Ops()) == 0 && len(tx.sequences) == 0 && len(tx.messages) == 0 {
		tx.end(0)
		return nil
	}
	if err := tx.checkDeferred(ctx); err != nil {
		tx.Abort()
		return err
	}
	tx.checkAhead()
	before := tx.storage.Catalog()
	ops := tx.writes.Finish(before)
	position, err := tx.storage.Commit(ops, tx.sequences, tx.ahead, tx.messages...)
	if err == nil {
		tx.written.record(position, before, ops, tx.claimed)
	}
	tx.end(position)
	return err
}

func (tx *Tx) end(committed lsn.Position) {
	tx.locks.Release(&tx.owner, 0, committed)
	if tx.fixed != nil {
		tx.fixed.Release()
	}
	if tx.watching {
		tx.written.watch(-1)
	}
	tx.state = state{}
}

// The kinds of lock, which keep their names apart.
const (
	schemaLock = iota + 1
	tableLock
	rowLock
	keyLock
	sequenceLock
	identityLock
)

func lockSeed(kind int, table catalog.TableID) uint64 {
	return value.Hash(uint64(kind), value.Int(int64(table)))
}

func isLockFailure(err error) bool {
	return err != nil && (errors.Is(err, lock.ErrDeadlock) || sqlerr.From(err).Code == lockNotAvailable)
}

func (tx *Tx) lock(ctx context.Context, name uint64, mode lock.Mode) (lock.Grant, error) {
	if grant, ok := tx.locks.Try(&tx.owner, lock.Name(name), mode); ok {
		return grant, nil
	}
	tx.waited = true
	if timeout := tx.host.LockTimeout(); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, sqlerr.New(lockNotAvailable, "canceling statement due to lock timeout"))
		defer cancel()
	}
	return tx.locks.Acquire(ctx, &tx.owner, lock.Name(name), mode)
}
