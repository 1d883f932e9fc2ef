package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Upgrade brings a catalog that the stand-in stored in format 1 to the present one, before it is
// shared. Any other catalog of that format stays as it is, since its database can describe itself again.
// The stand-in itself then refuses the definitions whose meaning was lost.
func (c *Catalog) Upgrade() {
	if c.Version != 1 || c.StandIn.LastID == 0 {
		return
	}
	c.Version = Version
	for _, t := range c.Tables {
		t.Key = distinct(t.Key)
		markOrigins(t)
		for _, column := range t.Columns {
			doubtCollation(column.Collation)
		}
	}
	for _, d := range c.Domains {
		doubtCollation(d.Collation)
	}
	for _, f := range c.Functions {
		if path, ok := f.Settings["search_path"]; ok {
			f.Settings["search_path"] = quoteCapitals(path)
		}
	}
	for _, s := range c.StandIn.Sequences {
		for _, t := range c.Tables {
			if t.ID == s.Table && t.Columns[s.Column].Identity != "" {
				s.Type = t.Columns[s.Column].Type.Base
			}
		}
	}
}

// restoreFixedSettings is for a catalog that has passed through a node of 0.2.0, which keeps Settings and drops FixedSettings.
func (c *Catalog) restoreFixedSettings() {
	for key := range c.Settings {
		name, isFixed := strings.CutPrefix(key, FixedPrefix)
		if !isFixed {
			continue
		}
		if c.FixedSettings == nil {
			c.FixedSettings = map[string]bool{}
		}
		c.FixedSettings[name] = true
	}
}

// OrBasicRefusal says why the letters of a collation that is OrBasic are not known.
const OrBasicRefusal = "an earlier release did not store whether the collation is ucs_basic or pg_c_utf8. Name it again with ALTER COLUMN … TYPE … COLLATE"

// InheritanceRefusal says why the queries of a role with MayNotInherit are refused.
func (r *Role) InheritanceRefusal() string {
	groups := strings.Join(r.MayNotInherit, ", ")
	return fmt.Sprintf("an earlier release may have lost its NOINHERIT. Run GRANT %s TO %s again, WITH INHERIT TRUE if it is to inherit", groups, r.Name)
}

func doubtCollation(c *Collation) {
	if c != nil && *c == *PredefinedCollation("pg_c_utf8") {
		c.OrBasic = true
	}
}

// markOrigins tells constraints from plain indexes where their form does. A constraint has no
// predicate, expression or order of its own.
func markOrigins(t *Table) {
	for _, index := range t.Indexes {
		ordered := slices.ContainsFunc(index.Columns, func(o value.Order) bool { return o.Descending || o.NullsFirst })
		if index.Primary || index.Deferrable {
			index.Origin = ByConstraint
		} else if index.Unique && index.Where == "" && !ordered {
			index.Origin = ByEither
		}
	}
	for _, index := range t.OtherIndexes {
		computed := slices.ContainsFunc(index.Exprs, func(e string) bool { return t.ColumnIndex(strings.ReplaceAll(strings.Trim(e, `"`), `""`, `"`)) < 0 })
		if index.Unique && index.Where == "" && !computed {
			index.Origin = ByEither
		}
	}
}

func distinct(columns []int) (once []int) {
	for _, column := range columns {
		if !slices.Contains(once, column) {
			once = append(once, column)
		}
	}
	return once
}

// quoteCapitals quotes the names in a search path that would otherwise be folded.
func quoteCapitals(path string) string {
	if strings.Contains(path, `"`) {
		return path
	}
	names := strings.Split(path, ", ")
	for i, name := range names {
		if name != strings.ToLower(name) {
			names[i] = `"` + name + `"`
		}
	}
	return strings.Join(names, ", ")
}
