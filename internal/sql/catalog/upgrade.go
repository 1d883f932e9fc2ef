package catalog

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Upgrade brings a catalog that the stand-in stored in format 1 to the present one, before it is
// shared. Any other catalog of that format stays as it is, since its database can describe itself again.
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
	// A function without parameters does not show its release, so it is doubted only beside one that does.
	doubted := slices.ContainsFunc(c.Functions, func(f *Function) bool { return len(f.Args)+len(f.Columns) > 0 && mayLackDomains(f) })
	for _, f := range c.Functions {
		if path, ok := f.Settings["search_path"]; ok {
			f.Settings["search_path"] = quoteCapitals(path)
		}
		if doubted && mayLackDomains(f) {
			doubtSignature(f, c.Domains)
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

func signatureOf(f *Function) []Argument {
	return slices.Concat(f.Args, f.Columns, []Argument{{Type: f.Result, Domain: f.ResultDomain}})
}

// mayLackDomains reports whether a function may be from before a signature kept its domains. Only
// a later one has positions, domains or a row type, so one without parameters may be of either release.
func mayLackDomains(f *Function) bool {
	builtIn := f.Schema == "auth" && len(f.Args) == 0 && slices.Contains([]string{"jwt", "uid", "role"}, f.Name)
	return !builtIn && f.ResultRow == "" && !slices.ContainsFunc(signatureOf(f), func(a Argument) bool { return a.Position != 0 || a.Domain != "" })
}

// doubtSignature refuses such a function if what it lacks could change an answer.
func doubtSignature(f *Function, domains []*Domain) {
	signature := signatureOf(f)
	for _, d := range domains {
		over := func(a Argument) bool { return a.Type.Element().Unmodified() == d.Type.Element().Unmodified() }
		if (d.NotNull || len(d.Checks) > 0 || d.Type.Mod != 0) && slices.ContainsFunc(signature, over) {
			f.Unsupported = "an earlier release did not store whether it takes or returns the domain " + d.Name + ". Run its CREATE OR REPLACE FUNCTION again"
		}
	}
	if len(f.Columns) == 1 && f.Result.Base == value.BaseRecord {
		f.Unsupported = "an earlier release did not store whose rows it returns. Run its CREATE OR REPLACE FUNCTION again"
	}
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
