package txn

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// lockSource takes all locks that the step needs on the target of a source's row. It returns that row with
// the target's newest version, or "" if the step is to skip it.
//
// If the target has lost its primary key, the locks are another row's or nobody's. To keep them could
// make a deadlock. To give them back could starve the statement, so only its first attempts do.
func (s *stepRun) lockSource(c candidate) (source value.Row, err error) {
	mark := s.tx.owner.Held()
	s.rechecked = false
	if s.Action == plan.Lock {
		source, err = s.lockWithKeys(c.source)
	} else {
		source, err = s.lockToChange(c)
	}
	if s.courteous && (s.replaced || errors.Is(err, errGone)) {
		s.tx.locks.Release(&s.tx.owner, mark, 0)
		return "", errStale
	}
	return source, err
}

// lockTarget is lockSource for the row's own lock alone. It checks the step's condition again if the row was written meanwhile.
func (s *stepRun) lockTarget(source, old value.Row) (value.Row, error) {
	current, written, err := s.lockRow(s.shape, old, *cmp.Or(s.Locking, &plan.Locking{}))
	switch {
	case err != nil || current == "":
		return "", err
	case !written:
		return source, nil
	}
	source, s.rechecked = withTarget(source, current), true
	if !s.replaced && slices.ContainsFunc(s.Joined, func(column int) bool { return current.Value(column) != old.Value(column) }) {
		s.outdated = true
	}
	if ok, err := s.holds(s.Recheck, source); !ok {
		return "", err
	}
	return source, nil
}

// lockRow locks a row that was read in the statement's snapshot or later, and returns its newest version. FOR KEY SHARE
// keeps the given one, unless the row's identity was taken. It returns "" for a row that SKIP LOCKED skips.
// written says that conditions on the row may have another outcome now.
func (r *run) lockRow(shape *shape, row value.Row, how plan.Locking) (current value.Row, written bool, err error) {
	t, keyShare := shape.table, how.Strength == plan.ForKeyShare
	if t.Key == nil {
		return row, false, r.checkUnwritten(t, row, false) // The lock on all rows was taken when the statement began.
	}
	name := shape.rowLock(row)
	if keyShare {
		name = shape.identityLock(row)
	}
	grant, ok := r.tx.locks.Try(&r.tx.owner, lock.Name(name), modeOf(how))
	if !ok {
		if grant, err = r.tx.waitFor(r.ctx, t, name, how); err != nil || how.SkipLocked {
			return "", false, err
		}
	}
	if err := r.catchUp(grant); err != nil {
		return "", false, err
	}
	at := r.snapshot.Position()
	if r.tx.fixed != nil || grant.Written <= at || keyShare && !r.tx.written.after(at, t, row, true) {
		return row, false, r.checkUnwritten(t, row, keyShare)
	}
	grant.Fresh = grant.Fresh && !keyShare // The transaction may have updated the row without that lock.
	current, err = r.newest(shape, row, grant)
	return current, current != row || r.rowByRow && r.tx.written.after(at, t, row, keyShare), err
}

func modeOf(how plan.Locking) lock.Mode {
	if how.Strength == plan.ForShare || how.Strength == plan.ForKeyShare {
		return lock.Joined
	}
	return lock.Exclusive
}

// newest finds the present version of a locked row.
func (r *run) newest(shape *shape, row value.Row, grant lock.Grant) (current value.Row, err error) {
	key := keyOf(row, shape.sortedKey)
	if grant.Fresh && !r.tx.reshaped { // The transaction has not changed a committed row with this key.
		current = r.committedRow(shape.table, key)
	}
	if current == "" {
		current, err = first(r.latest(), shape.table.ID, key)
	}
	if err == nil && current == "" {
		err = errGone
	} else if current != row && r.mayBeAnother(shape, row, key) {
		r.replaced = true
	}
	return current, err
}

// mayBeAnother reports whether the row that has a primary key may not be the one that had it in the snapshot.
// Each of the two stamps is shared with other keys, so both must say so.
func (r *run) mayBeAnother(shape *shape, row value.Row, key []access.Equal) bool {
	at := r.snapshot.Position()
	return r.tx.written.unkeyedAfter(at, shape.table, row) && slices.ContainsFunc(shape.uniques, func(u *unique) bool {
		return u.primary && r.tx.locks.Written(lock.Name(keyName(u.seed, key))) > at
	})
}

// lockAll takes exclusive locks on a row of t. It holds none of them while it waits, as their
// holders may want each other's next. It reports false for a row that SKIP LOCKED skips.
func (tx *Tx) lockAll(ctx context.Context, t *catalog.Table, names []uint64, how plan.Locking) (bool, error) {
	return tx.gather(ctx, t, names, how, math.MaxInt)
}

// courtesyWaits is how often a statement gives way to others. Then it takes its locks one by one, so as not to starve.
const courtesyWaits = 2

// gather is lockAll that gives up after some waits, and then holds none of the locks.
func (tx *Tx) gather(ctx context.Context, t *catalog.Table, names []uint64, how plan.Locking, waits int) (bool, error) {
	for mark := tx.owner.Held(); ; waits-- {
		blocked := slices.IndexFunc(names, func(name uint64) bool {
			_, ok := tx.locks.Try(&tx.owner, lock.Name(name), lock.Exclusive)
			return !ok
		})
		if blocked < 0 {
			return true, nil
		}
		if tx.locks.Release(&tx.owner, mark, 0); waits == 0 {
			return false, nil
		}
		if _, err := tx.waitFor(ctx, t, names[blocked], how); err != nil || how.SkipLocked {
			return false, err
		}
	}
}

// waitFor takes a lock that was not free, unless how forbids waiting.
func (tx *Tx) waitFor(ctx context.Context, t *catalog.Table, name uint64, how plan.Locking) (lock.Grant, error) {
	switch {
	case how.SkipLocked:
		return lock.Grant{}, nil
	case how.NoWait:
		return lock.Grant{}, sqlerr.New(lockNotAvailable, "could not obtain lock on row in relation %q", t.Name)
	}
	return tx.lock(ctx, name, modeOf(how))
}

// lostKeys names the locks of the keys that a foreign key could refer to, and that a row loses if it becomes another or "".
func (s *stepRun) lostKeys(row, other value.Row) (names []uint64) {
	for _, u := range s.shape.uniques {
		if u.exprs != nil || u.where != nil {
			continue
		}
		if key := changedKey(row, other, u.columns); key != nil {
			names = append(names, keyName(u.seed, key))
		}
	}
	return names
}

// lockToChange is lockTarget for an update or a delete, with the keys that the row is known to lose.
func (s *stepRun) lockToChange(c candidate) (value.Row, error) {
	old := s.targetOf(c.source)
	if s.Action == plan.Delete || c.updated != "" {
		if keys := s.lostKeys(old, c.updated); keys != nil {
			if err := s.lockIdentity(old, keys); err != nil {
				return "", err
			}
		}
	}
	return s.lockTarget(c.source, old)
}

// lockIdentity tries to lock a row together with its identity and some keys. Whoever shares one of those may still update the row meanwhile.
func (s *stepRun) lockIdentity(row value.Row, keys []uint64) error {
	if s.Table.Key == nil {
		return nil
	}
	names := append([]uint64{s.shape.rowLock(row), s.shape.identityLock(row)}, keys...)
	_, err := s.tx.gather(s.ctx, s.Table, names, plan.Locking{}, courtesyWaits)
	return err
}

// lockWithKeys is lockTarget that under FOR UPDATE also locks the row's identity, and its keys that foreign keys refer to.
func (s *stepRun) lockWithKeys(source value.Row) (value.Row, error) {
	row := s.targetOf(source)
	if s.Locking.Strength != plan.ForUpdate {
		return s.lockTarget(source, row)
	}
	exclude := func(row value.Row) (bool, error) {
		var names []uint64
		if s.Table.Key != nil {
			names = append(names, s.shape.rowLock(row), s.shape.identityLock(row))
		}
		for _, ref := range s.shape.children {
			if key := keyOf(row, ref.to); key != nil {
				names = append(names, keyName(ref.seed, key))
			}
		}
		return s.tx.lockAll(s.ctx, s.Table, names, *s.Locking)
	}
	if locked, err := exclude(row); !locked {
		return "", err
	}
	current, err := s.lockTarget(source, row)
	if current != "" && current != source && !s.replaced { // Its keys may be others by now.
		if locked, err := exclude(s.targetOf(current)); !locked {
			return "", err
		}
	}
	return current, err
}

// claim takes a locked row's identity, so that this transaction's writes of it conflict with FOR KEY SHARE.
func (r *run) claim(s *shape, row value.Row) error {
	if s.table.Key == nil {
		return nil
	}
	r.tx.claimed = append(r.tx.claimed, rowName(s.table, row))
	_, err := r.tx.lock(r.ctx, s.identityLock(row), lock.Exclusive)
	return err
}
