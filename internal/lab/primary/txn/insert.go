package txn

import (
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/lab/primary/lock"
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
		if s.Conflict.Columns != nil && !slices.Equal(u.columns, s.Conflict.Columns) {
			continue
		}
		key, err := s.uniqueKey(u, row)
		if err != nil {
			return "", err
		}
		if key == nil {
			continue
		}
		// Looking before locking lets an upsert pass transactions that merely refer to the key.
		existing, err := s.holder(s.shape, u, key, lock.Grant{})
		if err == nil && existing == "" {
			existing, err = s.lockKey(s.shape, u, key)
		}
		if err == nil && existing != "" && s.tx.fixed != nil { // Whoever added the key has then recorded that.
			if _, err = s.tx.lock(s.ctx, keyName(u.seed, key), lock.Shared); err == nil {
				err = s.checkUnwritten(s.shape.table, existing)
			}
		}
		if err != nil || existing != "" {
			return existing, err
		}
	}
	return "", nil
}

func (s *stepRun) resolve(existing, proposed value.Row) error {
	if s.Conflict.Row == nil {
		return nil
	}
	if s.changed[target{s.Table.ID, existing}] > 0 {
		return sqlerr.New(sqlerr.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time")
	}
	current, err := s.lockRow(s.shape, existing, nil)
	if s.tx.fixed == nil && (errors.Is(err, errStale) || err == nil && current != existing) { // It may no longer conflict.
		return s.insert(proposed)
	}
	if err != nil {
		return err
	}
	both := value.Concat(existing, proposed)
	if ok, err := s.holds(s.Conflict.Where, both); !ok {
		return err
	}
	if err := s.pass(s.Conflict.Existing, both); err != nil {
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
