package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// definition is stored text that PostgreSQL would hold as a bound tree. A function's quoted body is none.
type definition struct {
	what string
	text *string
	// table has the rows that an expression is over, if any.
	table *catalog.Table
	form
}

// form is what surrounds a query or an expression in its text.
type form struct {
	before, after string
	query         bool
}

// The bodies of functions in the standard's form.
var (
	returnBody = form{before: "RETURN "}
	atomicBody = form{"BEGIN ATOMIC ", "; END", true}
)

func (f form) read(text string) (*pg.Node, error) {
	text = strings.TrimSuffix(strings.TrimPrefix(text, f.before), f.after)
	if !f.query {
		return parse.Expression(text)
	}
	stmts, err := parse.Script(text)
	if err != nil {
		return nil, err
	}
	return stmts[0].Stmt, nil
}

func (f form) write(tree *pg.Node) (string, error) {
	write := exprText
	if f.query {
		write = statementText
	}
	text, err := write(tree)
	return f.before + text + f.after, err
}

// bodyForm reports whether a function's body is in the standard's form, and which.
func bodyForm(f *catalog.Function) (form, bool) {
	for _, form := range []form{returnBody, atomicBody} {
		if f.Language == "sql" && strings.HasPrefix(f.Body, form.before) {
			return form, true
		}
	}
	return form{}, false
}

// mentions reports whether SQL text may have a name in it.
func mentions(text, name string) bool {
	return strings.Contains(text, strings.ReplaceAll(name, `"`, `""`))
}

// definitions lists those that may refer to something of a name.
func (c *change) definitions(name string) (all []definition) {
	add := func(what string, t *catalog.Table, f form, text *string) {
		if *text != "" && (mentions(*text, name) || t != nil && t.Name == name) {
			all = append(all, definition{what, text, t, f})
		}
	}
	for _, v := range c.cat.Views {
		add("view "+v.Name, nil, form{query: true}, &v.Query)
	}
	for _, t := range c.cat.Tables {
		for _, text := range expressions(t) {
			add("a policy or constraint on table "+t.Name, t, form{}, text)
		}
	}
	for _, f := range c.cat.Functions {
		if body, ok := bodyForm(f); ok {
			add("function "+f.Name, nil, body, &f.Body)
		}
		for i := range f.Args {
			add("function "+f.Name, nil, form{}, &f.Args[i].Default)
		}
	}
	for _, d := range c.cat.Domains {
		for _, check := range d.Checks {
			add("domain "+d.Name, nil, form{}, &check.Expr)
		}
	}
	return all
}

// expressions points to each of a table's expressions.
func expressions(t *catalog.Table) (all []*string) {
	for _, p := range t.Policies {
		all = append(all, &p.Using, &p.WithCheck)
	}
	for _, check := range t.Checks {
		all = append(all, &check.Expr)
	}
	for _, column := range t.Columns {
		all = append(all, &column.Generated, &column.Default)
	}
	for _, index := range t.Indexes {
		all = append(all, &index.Where)
	}
	for _, index := range t.OtherIndexes {
		all = append(all, &index.Where)
		for i := range index.Exprs {
			all = append(all, &index.Exprs[i])
		}
	}
	return all
}

// edit passes the definition's tree through a function. Text that does not parse is of no use, and stays.
func (d definition) edit(edit func(*catalog.Table, *pg.Node)) (err error) {
	if tree, unreadable := d.read(*d.text); unreadable == nil {
		before := proto.CloneOf(tree)
		if edit(d.table, tree); !proto.Equal(before, tree) {
			*d.text, err = d.write(tree)
		}
	}
	return err
}

func (c *change) editDefinitions(name string, edit func(*catalog.Table, *pg.Node)) error {
	for _, d := range c.definitions(name) {
		if err := d.edit(edit); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) meaning(d definition) []string {
	b := binder{change: c}
	if tree, err := d.read(*d.text); err == nil {
		b.bind(d.table, tree)
	}
	return b.meaning
}

// keepingMeanings changes a relation's name or columns, and fails if a name in a definition then
// stands for something else. Only a definition with a query can see more than one source.
func (c *change) keepingMeanings(o *catalog.Object, alter func() error) error {
	before := map[*string][]string{}
	for _, d := range c.definitions(o.Name) {
		if own := c.view(nameOf(o)); own != nil && d.text == &own.Query || !d.query && !strings.Contains(*d.text, "SELECT") {
			continue
		}
		if err := d.edit(c.qualify); err != nil { // An earlier release may have left names open.
			return err
		}
		before[d.text] = c.meaning(d)
	}
	if err := alter(); err != nil {
		return err
	}
	for _, d := range c.definitions("") {
		if meant, ok := before[d.text]; ok && !slices.Equal(meant, c.meaning(d)) {
			return changesMeaning(d.what)
		}
	}
	return nil
}

func changesMeaning(what string) error {
	return sqlerr.New(sqlerr.FeatureNotSupported, "on the stand-in, this would change the meaning of %s: drop that first, and make it again afterwards", what)
}
