package txn

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// validate checks the rows after a step: against their columns, the constraints that the step
// names, and after a rewrite against all that are valid and not spared, on either side of a foreign key.
func (r *run) validate(cat *catalog.Catalog, step ddl.Step, spared []string) error {
	// As in PostgreSQL, an index is built as the table's owner.
	s, err := r.tx.shape(cat, step.Table, cat.Table(step.Table).Owner)
	if err != nil {
		return err
	}
	wanted := func(name string, notValid bool) bool {
		return slices.Contains(step.Constraints, name) || step.Rewrite != nil && !notValid && !slices.Contains(spared, qualified(s.table, name))
	}
	checks, err := r.conditions(cat, s.table, wanted, !step.SameValues)
	if err != nil {
		return err
	}
	checks = slices.Insert(checks, 0, func(row value.Row) error { return r.checkColumns(s, row) })
	for _, u := range s.uniques {
		if wanted(u.name, false) {
			checks = append(checks, r.distinct(u))
		}
	}
	for _, ref := range s.parents {
		if wanted(ref.Name, ref.NotValid) {
			checks = append(checks, unlessNotValid(r.hasParent(ref), ref.Name, ref.MayBeNotValid))
		}
	}
	err = r.scan(r.latest(), step.Table, func(row value.Row) (err error) {
		for i := 0; i < len(checks) && err == nil; i++ {
			err = checks[i](row)
		}
		return err
	})
	for _, ref := range s.children {
		if err == nil && !ref.NotValid && !slices.Contains(spared, qualified(ref.child, ref.Name)) &&
			slices.ContainsFunc(step.Rewrite, func(c ddl.Computed) bool { return slices.Contains(ref.to, c.Column) }) {
			err = r.scan(r.latest(), ref.child.ID, unlessNotValid(r.hasParent(ref), ref.Name, ref.MayBeNotValid))
		}
	}
	return err
}

// unlessNotValid turns a violation into a refusal, if an earlier release may have lost the constraint's NOT VALID.
func unlessNotValid(check func(value.Row) error, constraint string, mayBeNotValid bool) func(value.Row) error {
	return func(row value.Row) error {
		err := check(row)
		if err == nil || !mayBeNotValid || !slices.Contains([]sqlerr.Code{checkViolation, foreignKeyViolation}, sqlerr.From(err).Code) {
			return err
		}
		return sqlerr.New(sqlerr.FeatureNotSupported,
			"a row would fail constraint %q, and an earlier release did not store whether that is NOT VALID. Run VALIDATE CONSTRAINT, or drop it and add it again", constraint)
	}
}

// sparedConstraints names the constraints that a rewrite does not check again: each check that reads none
// of its columns, and whatever must be NOT VALID since a row fails it. Earlier releases did not store that mark.
func (r *run) sparedConstraints(t *catalog.Table, rewrite []ddl.Computed) (spared []string) {
	if s, err := r.tx.shape(r.catalog, t.ID, t.Owner); err == nil {
		for _, ref := range slices.Concat(s.parents, s.children) {
			if err := r.scan(r.latest(), ref.child.ID, r.hasParent(ref)); err != nil && sqlerr.From(err).Code == sqlerr.From(ref.orphanError()).Code {
				spared = append(spared, qualified(ref.child, ref.Name))
			}
		}
	}
	for _, check := range t.Checks {
		affected := slices.ContainsFunc(rewrite, func(c ddl.Computed) bool { return ddl.Mentions(check.Expr, t.Columns[c.Column]) })
		if !affected || !check.Validated && !check.NotValid && r.isBroken(t, check) {
			spared = append(spared, qualified(t, check.Name))
		}
	}
	return spared
}

func (r *run) isBroken(t *catalog.Table, check *catalog.Check) bool {
	holds, err := r.condition(r.catalog, t, check.Expr, check.Name)
	if err == nil {
		err = r.scan(r.latest(), t.ID, holds)
	}
	return err != nil && sqlerr.From(err).Code == checkViolation
}

func qualified(t *catalog.Table, constraint string) string { return fmt.Sprint(t.ID, " ", constraint) }

// conditions plans a table's wanted CHECK constraints, and perhaps its domains' as casts that may fail.
func (r *run) conditions(cat *catalog.Catalog, t *catalog.Table, wanted func(name string, notValid bool) bool, domains bool) (checks []func(value.Row) error, err error) {
	add := func(sql, name string, mayBeNotValid bool) {
		holds, planErr := r.condition(cat, t, sql, name)
		checks, err = append(checks, unlessNotValid(holds, name, mayBeNotValid)), cmp.Or(err, planErr)
	}
	for _, check := range t.Checks {
		if !wanted(check.Name, check.NotValid) {
			continue
		}
		if check.Unsupported != "" {
			return nil, sqlerr.New(sqlerr.FeatureNotSupported, "constraint %q is not supported: %s", check.Name, check.Unsupported)
		}
		add(check.Expr, check.Name, !check.Validated)
	}
	for _, column := range t.Columns {
		if schema, name, ok := strings.Cut(column.Domain, "."); ok && domains {
			// COALESCE gives the base type, so that the cast checks the value again.
			add(fmt.Sprintf("nullif(coalesce(%s, NULL)::%s.%s IS NULL, false)", ddl.Quote(column.Name), ddl.Quote(schema), ddl.Quote(name)), name, false)
		}
	}
	return checks, err
}

// condition plans one constraint over the rows of t.
func (r *run) condition(cat *catalog.Catalog, t *catalog.Table, sql, name string) (func(value.Row) error, error) {
	holds, err := r.tx.condition(cat, r.role, t, sql)
	return func(row value.Row) error {
		v, err := r.eval(holds, row)
		if err == nil && v == value.False {
			return sqlerr.New(checkViolation, "check constraint %q of relation %q is violated by some row", name, t.Name)
		}
		return err
	}, err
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
