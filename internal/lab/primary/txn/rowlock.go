package txn

import (
	"context"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// lockTarget locks the target of a source's row. It returns that row with the target's newest
// version, or "" if the step is to skip it.
func (s *stepRun) lockTarget(source, old value.Row) (value.Row, error) {
	current, err := s.lockRow(s.shape, old, s.Locking)
	switch {
	case err != nil || current == "":
		return "", err
	case current == old:
		return source, nil
	case s.Locking != nil && s.Locking.Restart:
		return "", errStale
	}
	source = withTarget(source, current)
	if ok, err := s.holds(s.Recheck, source); !ok {
		return "", err
	}
	return source, nil
}

// lockRow locks a row that was read in the statement's snapshot or later, and returns its newest
// version. It returns "" for a row that SKIP LOCKED skips.
func (r *run) lockRow(shape *shape, row value.Row, how *plan.Locking) (value.Row, error) {
	t := shape.table
	if t.Key == nil {
		return row, r.checkUnwritten(t, row, false) // The lock on all rows was taken when the statement began.
	}
	name := keyName(shape.rowSeed, keyOf(row, shape.sortedKey))
	grant, ok := r.tx.locks.Try(&r.tx.owner, lock.Name(name), lock.Exclusive)
	if !ok {
		var err error
		if grant, err = r.tx.waitFor(r.ctx, t, name, how); err != nil || how != nil && how.SkipLocked {
			return "", err
		}
	}
	if r.tx.fixed != nil || grant.Written <= r.snapshot.Position() {
		return row, r.checkUnwritten(t, row, how != nil && how.KeyShare)
	}
	return r.newest(shape, row, grant)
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
		err = errStale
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
		if _, err := tx.waitFor(ctx, t, names[blocked], &how); err != nil || how.SkipLocked {
			return false, err
		}
	}
}

// waitFor takes an exclusive lock that was not free, unless how forbids waiting.
func (tx *Tx) waitFor(ctx context.Context, t *catalog.Table, name uint64, how *plan.Locking) (lock.Grant, error) {
	switch {
	case how != nil && how.SkipLocked:
		return lock.Grant{}, nil
	case how != nil && how.NoWait:
		return lock.Grant{}, sqlerr.New(lockNotAvailable, "could not obtain lock on row in relation %q", t.Name)
	}
	return tx.lock(ctx, name, lock.Exclusive)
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

// lockLostKeys locks a row together with the keys that it is to lose. Whoever shares one may still update the row meanwhile.
func (s *stepRun) lockLostKeys(old, updated value.Row) error {
	if s.Table.Key == nil || s.Action == plan.Update && updated == "" {
		return nil
	}
	names := s.lostKeys(old, updated)
	if names == nil {
		return nil
	}
	names = slices.Insert(names, 0, keyName(s.shape.rowSeed, keyOf(old, s.shape.sortedKey)))
	_, err := s.tx.gather(s.ctx, s.Table, names, plan.Locking{}, courtesyWaits)
	return err
}

// lockWithKeys is lockTarget that also locks the row's keys that foreign keys refer to, where the clause asks for that.
func (s *stepRun) lockWithKeys(source value.Row) (value.Row, error) {
	row := s.targetOf(source)
	if !s.Locking.ForUpdate || len(s.shape.children) == 0 {
		return s.lockTarget(source, row)
	}
	exclude := func(row value.Row) (bool, error) {
		var names []uint64
		if s.Table.Key != nil {
			names = append(names, keyName(s.shape.rowSeed, keyOf(row, s.shape.sortedKey)))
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
	if current != "" && current != source { // Its keys may be others by now.
		if locked, err := exclude(s.targetOf(current)); !locked {
			return "", err
		}
	}
	return current, err
}

// claim notes that this transaction's writes of a row conflict with FOR KEY SHARE.
func (tx *Tx) claim(t *catalog.Table, row value.Row) {
	if t.Key != nil {
		tx.claimed = append(tx.claimed, rowName(t, row))
	}
}

// lockRows runs SELECT FOR UPDATE. It asks the source for more rows while skipped ones leave too few.
func (s *stepRun) lockRows() error {
	offset, count, err := (&plan.Limit{Count: s.Locking.Count, Offset: s.Locking.Offset}).Bounds(s.env)
	if err != nil {
		return err
	}
	locked, tried := 0, 0
	for ask := offset + count; locked < offset+count; ask *= 2 {
		s.env.Args[len(s.env.Args)-1] = value.Int(int64(ask))
		var sources []value.Row
		if err := s.readSource(func(source value.Row) error { sources = append(sources, source); return nil }); err != nil {
			return err
		}
		for ; tried < len(sources) && locked < offset+count; tried++ {
			source, err := s.lockWithKeys(sources[tried])
			if source != "" {
				if s.Locking.ForUpdate {
					s.tx.claim(s.Table, s.targetOf(source))
				}
				if locked++; locked > offset {
					err = s.done(source)
				}
			}
			if err != nil {
				return err
			}
		}
		if len(sources) < ask {
			break
		}
	}
	return nil
}
