package txn

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// reference is a foreign key.
type reference struct {
	*catalog.ForeignKey
	child, parent *catalog.Table
	// from and to pair the child's columns with the parent's, sorted by the parent's.
	from, to []int
	// seed is that of the parent's unique index.
	seed uint64
	// actions caches the statement of each action on delete (false) and on update (true).
	actions map[bool]*Statement
}

// keyCheck demands that no child refers to a key unless a parent has it.
type keyCheck struct {
	*reference
	key []access.Equal
	// removed is set if the parent's side changed.
	removed bool
	// acted is set if an action has changed the children that the transaction can see.
	acted bool
}

func newReference(cat *catalog.Catalog, child *catalog.Table, key *catalog.ForeignKey) *reference {
	ref := &reference{ForeignKey: key, child: child, parent: cat.Table(key.Table), actions: map[bool]*Statement{}}
	ref.seed = keySeed(key.Table, ddl.UniqueIndex(ref.parent, key.References).Name)
	ref.to = slices.Sorted(slices.Values(key.References))
	for _, column := range ref.to {
		ref.from = append(ref.from, key.Columns[slices.Index(key.References, column)])
	}
	return ref
}

func (s *shape) addReferences(cat *catalog.Catalog) {
	s.tableLocks = []uint64{lockSeed(tableLock, s.table.ID)}
	for _, child := range cat.Tables {
		for _, key := range child.ForeignKeys {
			if child == s.table {
				s.parents = append(s.parents, newReference(cat, child, key))
				s.tableLocks = append(s.tableLocks, lockSeed(tableLock, key.Table))
			}
			if key.Table == s.table.ID {
				s.children = append(s.children, newReference(cat, child, key))
				s.tableLocks = append(s.tableLocks, lockSeed(tableLock, child.ID))
			}
		}
	}
}

// moved is a key with its values in other columns.
func moved(key []access.Equal, columns []int) []access.Equal {
	key = slices.Clone(key)
	for i := range key {
		key[i].Column = columns[i]
	}
	slices.SortFunc(key, func(a, b access.Equal) int { return a.Column - b.Column })
	return key
}

// EnforceSince ends a statement whose partial calls began at a mark.
func (tx *Tx) EnforceSince(ctx context.Context, start Mark) error {
	r := tx.begin(ctx, ddl.Superuser, nil)
	defer r.end()
	return r.enforceForeignKeys(start.ops)
}

// enforceForeignKeys acts on the operations from firstOp on, and so on those that its actions add.
// It runs at the end of a statement, so the statement's rows may refer to each other.
func (r *run) enforceForeignKeys(firstOp int) (err error) {
	var checks []keyCheck
	var s *shape
	for i := firstOp; i < len(r.tx.writes.Ops()); i++ {
		op := r.tx.writes.Ops()[i]
		if s == nil || s.table.ID != op.Table {
			if s, err = r.tx.shape(r.catalog, op.Table, ddl.Superuser); err != nil { // None of its expressions is run.
				return err
			}
		}
		for _, ref := range s.children {
			if key := changedKey(op.Old, op.New, ref.to); key != nil {
				if err := cmp.Or(context.Cause(r.ctx), r.act(ref, key, op.New)); err != nil {
					return err
				}
				checks = append(checks, keyCheck{reference: ref, key: key, removed: true, acted: ref.action(op.New != "") != ""})
			}
		}
		for _, ref := range s.parents {
			if key := changedKey(op.New, op.Old, ref.from); key != nil {
				checks = append(checks, keyCheck{reference: ref, key: moved(key, ref.to)})
			}
		}
	}
	for _, check := range checks {
		if check.Deferred {
			r.tx.deferred = append(r.tx.deferred, check)
		} else if err := r.verify(check); err != nil {
			return err
		}
	}
	return nil
}

// changedKey is the key of a row, unless the row is missing or the other one has the same key.
func changedKey(row, other value.Row, columns []int) []access.Equal {
	if row == "" || other != "" && value.SameCells(row, other, columns) {
		return nil
	}
	return keyOf(row, columns)
}

func (r *run) verify(c keyCheck) error {
	if _, err := r.tx.lock(r.ctx, keyName(c.seed, c.key), lock.Shared); err != nil {
		return err
	}
	if parent, err := first(r.latest(), c.parent.ID, c.key); err != nil || parent != "" {
		return err
	}
	return r.verifyUnused(c)
}

func (r *run) verifyUnused(c keyCheck) error {
	switch child, err := r.lastingChild(c); {
	case err != nil || child == "":
		return err
	case c.acted && r.checkUnwritten(c.child, child, false) != nil:
		return errStale
	case c.removed:
		return sqlerr.New(foreignKeyViolation, "update or delete on table %q violates foreign key constraint %q on table %q", c.parent.Name, c.Name, c.child.Name)
	default:
		return c.orphanError()
	}
}

// lastingChild finds a row that refers to the key, after waiting for whoever is deleting it.
func (r *run) lastingChild(c keyCheck) (value.Row, error) {
	for locked := value.Row(""); ; {
		child, err := first(r.latest(), c.child.ID, moved(c.key, c.from))
		if err != nil || child == "" || child == locked || !c.removed {
			return child, err
		}
		s, err := r.tx.shape(r.catalog, c.child.ID, ddl.Superuser)
		if err != nil {
			return "", err
		}
		name := s.rowSeed
		if s.table.Key != nil {
			name = s.identityLock(child)
		}
		if _, err := r.tx.lock(r.ctx, name, lock.Joined); err != nil {
			return "", err
		}
		locked = child
	}
}

func (ref *reference) orphanError() error {
	return sqlerr.New(foreignKeyViolation, "insert or update on table %q violates foreign key constraint %q", ref.child.Name, ref.Name)
}

func (ref *reference) action(updated bool) string {
	if updated {
		return ref.OnUpdate
	}
	return ref.OnDelete
}

// act applies a foreign key's action to the children of a key, as their table's owner. parent is "" if it was deleted.
func (r *run) act(ref *reference, key []access.Equal, parent value.Row) (err error) {
	updated := parent != ""
	action := ref.action(updated)
	switch action {
	case "":
		return nil
	case "RESTRICT":
		return r.verifyUnused(keyCheck{reference: ref, key: key, removed: true})
	}
	var params []value.Value
	types := make([]value.Type, len(key))
	for _, equal := range key {
		params = append(params, equal.Value)
	}
	if updated && action == "CASCADE" {
		for _, column := range ref.to {
			params, types = append(params, parent.Value(column)), append(types, ref.parent.Columns[column].Type.Unmodified())
		}
	}
	if ref.actions[updated] == nil {
		if ref.actions[updated], err = Prepare(ref.actionSQL(action, updated), types...); err != nil {
			return err
		}
		ref.actions[updated].acting = ref.child.ID
	}
	_, err = r.tx.Run(r.ctx, ref.actions[updated], Call{Role: ref.child.Owner, Params: params, Partial: true})
	if r.tx.Catalog() != r.catalog && !isLockFailure(err) { // The action may have waited for a migration, whose keys r does not know.
		return cmp.Or(context.Cause(r.ctx), errStale)
	}
	return err
}

// actionSQL takes the old key as its first parameters, and then any new one.
func (ref *reference) actionSQL(action string, updated bool) string {
	var conditions, assignments []string
	for i, column := range ref.from {
		name := ddl.Quote(ref.child.Columns[column].Name)
		conditions = append(conditions, fmt.Sprintf("%s = $%d", name, i+1))
		to, ok := strings.CutPrefix(action, "SET ")
		if !ok {
			to = fmt.Sprintf("$%d", len(ref.from)+i+1)
		}
		assignments = append(assignments, name+" = "+to)
	}
	table, where := ddl.Qualified(&ref.child.Object), " WHERE "+strings.Join(conditions, " AND ")
	if action == "CASCADE" && !updated {
		return "DELETE FROM " + table + where
	}
	return "UPDATE " + table + " SET " + strings.Join(assignments, ", ") + where
}

// checkDeferred verifies what was put off until the commit.
func (tx *Tx) checkDeferred(ctx context.Context) error {
	if len(tx.deferred) == 0 {
		return nil
	}
	r := tx.begin(ctx, ddl.Superuser, nil)
	defer r.end()
	for _, check := range tx.deferred {
		// A later statement may have dropped the constraint.
		child := r.catalog.Table(check.child.ID)
		if child == nil || !slices.ContainsFunc(child.ForeignKeys, func(k *catalog.ForeignKey) bool {
			return k.Table == check.Table && slices.Equal(k.Columns, check.Columns)
		}) {
			continue
		}
		if err := r.verify(check); err != nil {
			return err
		}
	}
	return nil
}
