package txn

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// validate checks a table's rows against its constraints, except those that an earlier form of
// the table, if one is given, already had.
func (r *run) validate(cat *catalog.Catalog, id catalog.TableID, proven *catalog.Table) error {
	s, err := r.tx.shape(cat, id)
	if err != nil {
		return err
	}
	isNew := func(name string) bool { return proven == nil || !ddl.HasConstraint(proven, name) }
	checks := []func(value.Row) error{func(row value.Row) error { return r.checkColumns(s, row) }}
	rules, err := r.tx.checkRules(cat, s.table, isNew)
	if err != nil {
		return err
	}
	checks = append(checks, func(row value.Row) error { return r.obeys(rules, row) })
	for _, u := range s.uniques {
		if isNew(u.name) {
			checks = append(checks, r.distinct(u))
		}
	}
	for _, ref := range s.parents {
		if isNew(ref.Name) {
			checks = append(checks, r.hasParent(ref))
		}
	}
	return r.scan(r.latest(), id, func(row value.Row) error {
		for _, check := range checks {
			if err := check(row); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkRules plans a table's new CHECK constraints, and its domains' as casts that may fail.
func (tx *Tx) checkRules(cat *catalog.Catalog, t *catalog.Table, isNew func(name string) bool) (rules []rule, err error) {
	add := func(sql, name string) {
		holds, planErr := tx.condition(cat, t, sql)
		rules = append(rules, rule{holds, sqlerr.New(checkViolation, "check constraint %q of relation %q is violated by some row", name, t.Name)})
		err = cmp.Or(err, planErr)
	}
	for _, check := range t.Checks {
		if isNew(check.Name) {
			add(check.Expr, check.Name)
		}
	}
	for _, column := range t.Columns {
		if schema, name, ok := strings.Cut(column.Domain, "."); ok {
			// COALESCE gives the base type, so that the cast checks the value again.
			add(fmt.Sprintf("nullif(coalesce(%s, NULL)::%s.%s IS NULL, false)", ddl.Quote(column.Name), ddl.Quote(schema), ddl.Quote(name)), name)
		}
	}
	return rules, err
}

func (r *run) distinct(u *unique) func(value.Row) error {
	seen := map[string]bool{}
	var encoded []byte
	return func(row value.Row) error {
		key, err := r.uniqueKey(u, row)
		if key == nil {
			return err
		}
		encoded = encoded[:0]
		for _, equal := range key {
			encoded = value.AppendKey(encoded, equal.Value)
		}
		if seen[string(encoded)] {
			return sqlerr.New(uniqueViolation, "could not create unique index %q: a key is duplicated", u.name)
		}
		seen[string(encoded)] = true
		return nil
	}
}

func (r *run) hasParent(ref *reference) func(value.Row) error {
	latest := r.latest()
	return func(row value.Row) error {
		key := keyOf(row, ref.from)
		if key == nil {
			return nil
		}
		parent, err := first(latest, ref.parent.ID, moved(key, ref.to))
		if parent == "" {
			return cmp.Or(err, ref.orphanError())
		}
		return nil
	}
}
