package txn

import (
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (s *stepRun) insert(row value.Row) error {
	if err := s.admit(s.Checks, row); err != nil {
		return err
	}
	if s.Conflict != nil {
		existing, err := s.findConflict(row)
		if err != nil {
			return err
		}
		if existing != "" {
			return s.resolve(existing, row)
		}
		s.touch(row)
	}
	if err := s.write(s.shape, "", row); err != nil {
		return err
	}
	return s.done(row)
}

// touch notes a row that an upsert has made or replaced, and that the statement must not change again.
func (s *stepRun) touch(row value.Row) {
	if s.Conflict.Row == nil {
		return
	}
	if s.changed == nil {
		s.changed = map[target]int{}
	}
	s.changed[target{s.Table.ID, row}]++
}

// findConflict finds the row that keeps a new one out. If there is none, none can appear, because
// the keys are then locked.
func (s *stepRun) findConflict(row value.Row) (value.Row, error) {
	for _, u := range s.shape.uniques {
		if s.Conflict.Indexes != nil && !slices.Contains(s.Conflict.Indexes, u.name) {
			continue
		}
		if u.deferrable {
			return "", sqlerr.New(wrongState, "ON CONFLICT does not support deferrable unique constraints as arbiters")
		}
		key, err := s.uniqueKey(u, row)
		if err != nil {
			return "", err
		}
		if key == nil {
			continue
		}
		existing, err := s.settledHolder(u, key)
		if err == nil && existing != "" {
			err = s.checkUnwritten(s.shape.table, existing, false)
		}
		if err != nil || existing != "" {
			return existing, err
		}
	}
	return "", nil
}

// settledHolder finds the row that has a key, once those who add or remove the key have ended. It
// keeps the key's lock only if there is none.
func (s *stepRun) settledHolder(u *unique, key []access.Equal) (value.Row, error) {
	mark := s.tx.owner.Held()
	release := func() { s.tx.locks.Release(&s.tx.owner, mark, 0) }
	// Looking before locking lets an upsert pass transactions that merely refer to the key.
	existing, err := s.holder(s.shape, u, key, lock.Grant{})
	if existing != "" && (s.Conflict.Row == nil || s.tx.fixed != nil) { // Otherwise the row's lock does the waiting.
		if _, err = s.lock(keyName(u.seed, key), lock.Shared); err == nil {
			existing, err = s.holder(s.shape, u, key, lock.Grant{})
		}
		release()
	}
	if err == nil && existing != "" && s.Conflict.Row == nil && s.tx.fixed != nil { // An update that keeps the key still outdates the snapshot.
		name := s.shape.rowSeed
		if s.Table.Key != nil {
			name = keyName(name, keyOf(existing, s.shape.sortedKey))
		}
		if _, err = s.tx.lock(s.ctx, name, lock.Shared); err == nil {
			existing, err = s.holder(s.shape, u, key, lock.Grant{})
		}
		release()
	}
	if err != nil || existing != "" {
		return existing, err
	}
	if existing, err = s.lockKey(s.shape, u, key); existing != "" {
		release()
	}
	return existing, err
}

func (s *stepRun) resolve(existing, proposed value.Row) error {
	if s.Conflict.Row == nil {
		return nil
	}
	if s.changed[target{s.Table.ID, existing}] > 0 {
		return sqlerr.New(sqlerr.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time")
	}
	unchanged, err := s.lockExisting(existing)
	if err != nil {
		return err
	}
	if !unchanged { // It may no longer conflict.
		return s.insert(proposed)
	}
	both := value.Concat(existing, proposed)
	if err := s.pass(s.Conflict.Existing, both); err != nil { // The user's condition must see no hidden row.
		return err
	}
	if ok, err := s.holds(s.Conflict.Where, both); !ok {
		return err
	}
	updated, err := s.newRow(s.Conflict.Row, both)
	if err != nil {
		return err
	}
	if err := s.update(s.Conflict.Checks, existing, updated); err != nil {
		return err
	}
	s.touch(existing)
	s.touch(updated)
	return s.done(updated)
}

// lockExisting locks the row that DO UPDATE is to change, and reports whether that is still its newest version.
// It gives the locks back if the row has lost a key, as it may be another then.
func (s *stepRun) lockExisting(existing value.Row) (unchanged bool, err error) {
	defer func(replaced bool) { s.replaced = replaced }(s.replaced) // An upsert looks again by itself.
	mark, setsKey := s.tx.owner.Held(), slices.ContainsFunc(s.shape.uniques, s.setsKey)
	if setsKey {
		if err := s.lockIdentity(existing, nil); err != nil {
			return false, err
		}
	}
	current, _, err := s.lockRow(s.shape, existing, plan.Locking{})
	switch {
	case err != nil && !errors.Is(err, errGone):
		return false, err
	case current == existing && setsKey:
		return true, s.claim(s.shape, existing)
	case current != existing && s.lostKeys(existing, current) != nil:
		s.tx.locks.Release(&s.tx.owner, mark, 0)
	}
	return current == existing, nil
}

// setsKey reports whether DO UPDATE names a column of a key. PostgreSQL picks the row's lock before it knows the values.
func (s *stepRun) setsKey(u *unique) bool {
	return u.where == nil && u.exprs == nil && slices.ContainsFunc(u.columns, func(i int) bool { return slices.Contains(s.Conflict.Set, i) })
}
