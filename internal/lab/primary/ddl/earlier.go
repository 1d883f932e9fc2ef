package ddl

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The releases before 0.2.0 stored some different definitions alike, and let migrations change what
// others meant. 0.2.0 gave their directories its own format, so nothing tells which release made a
// definition. Each one that may not mean what its maker wrote is refused until it is made again.

// Edition counts the changes to what the stand-in stores of a definition. Releases up to 0.2.0 stored none.
const Edition = 1

// RefuseUnknown brings an earlier release's catalog to this edition. It also gives a line for each refusal.
func RefuseUnknown(earlier *catalog.Catalog) (*catalog.Catalog, []string) {
	r := &review{change: &change{before: earlier, cat: earlier.Clone()}}
	r.cat.StandIn.Edition = Edition
	for _, t := range r.cat.Tables {
		if t.ID >= FirstUserID {
			r.columns(t)
			r.constraints(t)
			r.policies(t)
		}
	}
	for _, v := range r.cat.Views {
		sound := func(query string) error { _, err := describe(earlier, query); return err }
		r.refuse(&v.Unsupported, "view "+v.Name, r.doubt(nil, form{query: true}, v.Query, sound), "Run its CREATE OR REPLACE VIEW again")
	}
	for _, f := range r.cat.Functions {
		r.function(f)
	}
	for _, d := range r.cat.Domains {
		r.checks("domain "+d.Name, &catalog.Table{Columns: []*catalog.Column{{Name: "value", Type: d.Type}}}, d.Checks)
	}
	for _, role := range r.cat.Roles {
		if role.Account.NoInherit && len(role.Inherits) > 0 { // NOINHERIT was ignored after IN ROLE.
			role.MayNotInherit = slices.Clone(role.Inherits)
			r.refusals = append(r.refusals, "role "+role.Name+": "+role.InheritanceRefusal())
		}
	}
	r.followResultRows()
	return r.cat, r.refusals
}

// review is RefuseUnknown in progress. It plans under the catalog from before, in which nothing is refused yet.
type review struct {
	*change
	refusals []string
}

// refuse marks a definition, unless doubt is empty.
func (r *review) refuse(mark *string, what, doubt, remedy string) {
	if doubt != "" {
		*mark = fmt.Sprintf("an earlier release %s. %s", doubt, remedy)
		r.refusals = append(r.refusals, what+": "+*mark)
	}
}

// expression is doubt for an expression over the rows of t, or over none.
func (r *review) expression(t *catalog.Table, text string, want value.Type) string {
	return r.doubt(t, form{}, text, func(other string) error { return checkExpr(r.before, t, other, want) })
}

func (r *review) condition(t *catalog.Table, text string) string {
	return r.expression(t, text, value.Of(value.BaseBool))
}

func (r *review) columns(t *catalog.Table) {
	for _, c := range t.Columns {
		what := fmt.Sprintf("column %s of table %s", c.Name, t.Name)
		r.refuse(&c.Unsupported, "the default of "+what, r.expression(nil, c.Default, c.Type), "Set it again with ALTER COLUMN … SET DEFAULT")
		r.refuse(&c.Unsupported, what, r.expression(t, c.Generated, c.Type), "Drop the column and add it again")
		switch {
		case c.Collation == nil:
		case c.Collation.OrBasic:
			r.refusals = append(r.refusals, "the case and classes of letters in "+what+": "+catalog.OrBasicRefusal)
		case *c.Collation == catalog.Collation{Provider: "libc", Locale: "pg_unicode_fast"}:
			c.Collation = catalog.PredefinedCollation("pg_unicode_fast")
		}
	}
}

func (r *review) constraints(t *catalog.Table) {
	r.checks("table "+t.Name, t, t.Checks)
	for _, key := range t.ForeignKeys {
		key.MayBeNotValid = !key.NotValid
	}
	const remedy = "Drop the index and create it again"
	for _, index := range t.Indexes {
		if index.Unique { // No answer depends on any other.
			r.refuse(&index.Unsupported, "index "+index.Name, r.condition(t, index.Where), remedy)
		}
	}
	for _, index := range t.OtherIndexes {
		if index.Unique {
			doubt := r.condition(t, index.Where)
			for _, expr := range index.Exprs {
				doubt = cmp.Or(doubt, r.expression(t, expr, value.Type{}))
			}
			r.refuse(&index.Unsupported, "index "+index.Name, doubt, remedy)
		}
	}
}

func (r *review) checks(owner string, row *catalog.Table, checks []*catalog.Check) {
	for _, check := range checks {
		r.refuse(&check.Unsupported, "constraint "+check.Name+" of "+owner, r.condition(row, check.Expr), "Drop the constraint and add it again")
	}
}

func (r *review) policies(t *catalog.Table) {
	for _, p := range t.Policies {
		doubt := cmp.Or(r.condition(t, p.Using), r.condition(t, p.WithCheck))
		r.refuse(&p.Unsupported, "policy "+p.Name+" on table "+t.Name, doubt, "Give all its conditions again with ALTER POLICY, or drop it and create it again")
	}
}

func (r *review) function(f *catalog.Function) {
	if isBuiltIn(f) {
		return
	}
	doubt := cmp.Or(r.lostSignature(f), r.lostBody(f))
	for _, arg := range f.Args {
		doubt = cmp.Or(doubt, r.expression(nil, arg.Default, arg.Type))
	}
	r.refuse(&f.Unsupported, "function "+f.Schema+"."+f.Name, doubt, "Run its CREATE OR REPLACE FUNCTION again")
}

func isBuiltIn(f *catalog.Function) bool {
	return slices.ContainsFunc(Initial().Functions, func(own *catalog.Function) bool { return sameFunction(own, f) && own.Body == f.Body })
}

// lostSignature doubts a function that may be from 4179e33, which stored no domains, row type or
// positions. One without parameters may be from any release.
func (r *review) lostSignature(f *catalog.Function) string {
	signature := slices.Concat(f.Args, f.Columns, []catalog.Argument{{Type: f.Result, Domain: f.ResultDomain}})
	if f.ResultRow != "" || slices.ContainsFunc(signature, func(a catalog.Argument) bool { return a.Position != 0 || a.Domain != "" }) {
		return ""
	}
	if len(f.Columns) == 1 && f.Result.Base == value.BaseRecord {
		return "did not store whose rows it returns"
	}
	for _, d := range r.cat.Domains { // Even one without a constraint, as it may gain one.
		if slices.ContainsFunc(signature, func(a catalog.Argument) bool { return a.Type.Element().Unmodified() == d.Type.Element().Unmodified() }) {
			return "did not store whether it takes or returns the domain " + d.Name
		}
	}
	return ""
}

// lostBody doubts a body that may have been given as RETURN or BEGIN ATOMIC, and stored as a quoted
// one. Its text is then the deparser's. Only a quoted body looks its names up at each call, and takes the call's collation.
func (r *review) lostBody(f *catalog.Function) string {
	query := form{query: true}
	if _, standard := bodyForm(f); standard || f.Language != "sql" || f.Body == "" {
		return ""
	}
	tree, err := query.read(f.Body)
	if err != nil {
		return ""
	}
	if text, err := deparse(tree); err != nil || text != f.Body {
		return ""
	}
	takesText := slices.ContainsFunc(f.Args, func(a catalog.Argument) bool {
		return slices.Contains([]value.Base{value.BaseText, value.BaseVarchar, value.BaseChar, value.BaseCIText}, a.Type.Base)
	})
	if takesText || r.namesObjects(tree) {
		return "did not store whether its body was quoted, or given as RETURN or BEGIN ATOMIC"
	}
	return r.doubt(nil, query, f.Body, func(string) error { return nil })
}
