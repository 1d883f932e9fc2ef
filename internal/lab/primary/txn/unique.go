package txn

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// unique is a unique index.
type unique struct {
	name                string
	primary, deferrable bool
	// identifies is set if it is over columns alone, generated ones too, and not partial.
	identifies bool
	// columns is sorted, and nil for an index over expressions.
	columns []int
	exprs   []*plan.Scalar
	where   *plan.Scalar
	// seed starts the names of its keys' locks.
	seed uint64
}

// keyFilter holds the lock names of all keys of an index over expressions, as of a position. No
// store finds rows by such a key, so the filter spares a statement one scan for each row.
type keyFilter struct {
	position lsn.Position
	names    map[uint64]bool
}

func keySeed(table catalog.TableID, index string) uint64 {
	return value.Hash(lockSeed(keyLock, table), value.Text(index))
}

// keyName names the lock of a key. Keys that end in neighbouring integers get names in one block.
func keyName(seed uint64, key []access.Equal) uint64 {
	for i, equal := range key {
		if n := equal.Value.Int(); i == len(key)-1 && equal.Value.Kind() == value.KindInt {
			return value.Hash(seed, value.Int(n>>lock.BlockBits))<<lock.BlockBits | uint64(n)%(1<<lock.BlockBits)
		}
		seed = value.Hash(seed, equal.Value)
	}
	return seed
}

// keyOf is a row's values in sorted columns, or nil if one is NULL.
func keyOf(row value.Row, columns []int) []access.Equal {
	key := make([]access.Equal, len(columns))
	for i, column := range columns {
		if key[i] = (access.Equal{Column: column, Value: row.Value(column)}); key[i].Value.IsNull() {
			return nil
		}
	}
	return key
}

func sameKey(a, b []access.Equal) bool {
	return slices.EqualFunc(a, b, func(a, b access.Equal) bool { return value.Compare(a.Value, b.Value) == 0 })
}

func (tx *Tx) addUniques(cat *catalog.Catalog, s *shape) (err error) {
	t := s.table
	add := func(name, where, unsupported string) *unique {
		u := &unique{name: name, identifies: where == "", seed: keySeed(t.ID, name)}
		if err == nil && unsupported != "" {
			err = sqlerr.New(sqlerr.FeatureNotSupported, "index %s is not supported: %s", name, unsupported)
		}
		if err == nil {
			u.where, err = tx.condition(cat, s.role, t, where)
		}
		s.uniques = append(s.uniques, u)
		return u
	}
	for _, index := range t.Indexes {
		if index.Unique {
			u := add(index.Name, index.Where, index.Unsupported)
			u.primary, u.deferrable = index.Primary, index.Deferrable
			for _, order := range index.Columns {
				u.columns = append(u.columns, order.Column)
			}
			u.columns = slices.Compact(slices.Sorted(slices.Values(u.columns)))
		}
	}
	for _, index := range t.OtherIndexes {
		if index.Unique {
			u := add(index.Name, index.Where, index.Unsupported)
			u.exprs = make([]*plan.Scalar, len(index.Exprs))
			for i := 0; i < len(u.exprs) && err == nil; i++ {
				u.identifies = u.identifies && slices.ContainsFunc(t.Columns, func(c *catalog.Column) bool { return ddl.Quote(c.Name) == index.Exprs[i] })
				u.exprs[i], err = tx.expression(cat, s.role, t, index.Exprs[i], value.Type{})
			}
		}
	}
	return err
}

// uniqueKey is a row's key in an index, or nil if it has none or one with a NULL.
func (r *run) uniqueKey(u *unique, row value.Row) ([]access.Equal, error) {
	if row == "" {
		return nil, nil
	}
	if u.where != nil {
		if v, err := r.eval(u.where, row); !v.IsTrue() {
			return nil, err
		}
	}
	if u.exprs == nil {
		return keyOf(row, u.columns), nil
	}
	key := make([]access.Equal, len(u.exprs))
	for i, expr := range u.exprs {
		v, err := r.eval(expr, row)
		if err != nil || v.IsNull() {
			return nil, err
		}
		key[i].Value = v
	}
	return key, nil
}

// write adds an insert, an update or a delete to the transaction, if the unique keys allow it.
// The old row is locked.
func (r *run) write(s *shape, old, row value.Row) error {
	losesKey := false
	for _, u := range s.uniques {
		if old != "" && row != "" && u.exprs == nil && u.where == nil && value.SameCells(old, row, u.columns) {
			continue
		}
		if err := r.moveKey(s, u, old, row); err != nil {
			return err
		}
		losesKey = losesKey || old != "" && u.identifies && (row == "" || u.exprs == nil || r.differ(u.exprs, old, row))
	}
	if losesKey {
		if err := r.claim(s, old); err != nil {
			return err
		}
	}
	kind := entry.Update
	if old == "" {
		kind = entry.Insert
	} else if row == "" {
		kind = entry.Delete
	}
	r.tx.writes.Add(entry.Op{Kind: kind, Table: s.table.ID, Old: old, New: row})
	r.tx.wroteBuiltIn = r.tx.wroteBuiltIn || s.table.ID < ddl.FirstUserID
	r.tx.sendAhead()
	return nil
}

// differ reports whether an expression has another value in one row than in the other. moveKey reports their errors.
func (r *run) differ(exprs []*plan.Scalar, old, row value.Row) bool {
	return slices.ContainsFunc(exprs, func(e *plan.Scalar) bool {
		before, _ := r.eval(e, old)
		after, _ := r.eval(e, row)
		return value.NewRow(before) != value.NewRow(after)
	})
}

func (r *run) moveKey(s *shape, u *unique, old, row value.Row) error {
	from, fromErr := r.uniqueKey(u, old)
	to, toErr := r.uniqueKey(u, row)
	if err := cmp.Or(fromErr, toErr); err != nil || sameKey(from, to) {
		return err
	}
	if from != nil {
		if _, err := r.tx.lock(r.ctx, keyName(u.seed, from), lock.Exclusive); err != nil {
			return err
		}
	}
	if to == nil {
		return nil
	}
	existing, err := r.lockKey(s, u, to)
	switch {
	case existing == "":
		return err
	case !u.deferrable || old == "" && u.primary:
		return u.violation()
	case u.primary: // It identifies rows in the log.
		return sqlerr.Unsupported("an update that duplicates a DEFERRABLE primary key even for a moment, on the stand-in,")
	}
	r.duplicated = append(r.duplicated, duplicate{s.table.ID, u, to})
	return nil
}

func (u *unique) violation() error {
	return sqlerr.New(uniqueViolation, "duplicate key value violates unique constraint %q", u.name)
}

// duplicate is a deferrable key, which only one row may have when the statement ends.
type duplicate struct {
	table catalog.TableID
	*unique
	key []access.Equal
}

func (r *run) checkDuplicated() error {
	for _, d := range r.duplicated {
		holders := 0
		err := r.latest().Read(&access.Request{Table: d.table, Ranges: []access.Range{{Equal: d.key}}}, func(value.Row) bool {
			holders++
			return holders < 2
		})
		if err != nil || holders > 1 {
			return cmp.Or(err, d.violation())
		}
	}
	return nil
}

// lockKey locks a unique key, and returns the row that has it, or "".
func (r *run) lockKey(s *shape, u *unique, key []access.Equal) (value.Row, error) {
	grant, err := r.lock(keyName(u.seed, key), lock.Exclusive)
	if err != nil {
		return "", err
	}
	return r.holder(s, u, key, grant)
}

// holder finds the row that has a unique key, or returns "". A fresh grant of the key's lock
// proves that the transaction has not written the key since it last changed the schema.
func (r *run) holder(s *shape, u *unique, key []access.Equal, grant lock.Grant) (value.Row, error) {
	if u.exprs != nil {
		return r.scanForKey(s, u, key, grant)
	}
	if grant.Fresh && !r.tx.reshaped && u.primary {
		return r.committedRow(s.table, key), nil
	}
	return r.readKey(s, u, key, grant)
}

// committedRow finds the newest committed row with a primary key, or returns "".
func (r *run) committedRow(t *catalog.Table, key []access.Equal) value.Row {
	values := make([]value.Value, 0, 4)
	for _, column := range t.Key {
		values = append(values, key[slices.IndexFunc(key, func(e access.Equal) bool { return e.Column == column })].Value)
	}
	row, _ := r.committed().Get(t.ID, values...)
	return row
}

func (r *run) readKey(s *shape, u *unique, key []access.Equal, grant lock.Grant) (found value.Row, err error) {
	var reader access.Reader
	if grant.Fresh && !r.tx.reshaped {
		reader = r.committed()
	} else {
		reader = r.latest()
	}
	readErr := reader.Read(&access.Request{Table: s.table.ID, Ranges: []access.Range{{Equal: key}}}, func(row value.Row) bool {
		var other []access.Equal
		if other, err = r.uniqueKey(u, row); other != nil {
			found = row
		}
		return found == "" && err == nil
	})
	return found, cmp.Or(err, readErr)
}

func (r *run) scanForKey(s *shape, u *unique, key []access.Equal, grant lock.Grant) (found value.Row, err error) {
	if f, ok := r.filters[u]; ok && grant.Fresh && grant.Written <= f.position && !f.names[keyName(u.seed, key)] {
		return "", nil
	}
	f := keyFilter{position: r.tx.storage.Tables.Head(), names: map[uint64]bool{}}
	err = r.scan(r.latest(), s.table.ID, func(row value.Row) error {
		other, err := r.uniqueKey(u, row)
		f.names[keyName(u.seed, other)] = true
		if sameKey(key, other) {
			found = row
		}
		return err
	})
	if r.filters == nil {
		r.filters = map[*unique]keyFilter{}
	}
	r.filters[u] = f
	return found, err
}
