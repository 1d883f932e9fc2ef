// Package reach finds the columns that a client's query can read: by a grant, or through a policy, a view or a function.
//
// It goes by the names in those texts, and resolves none. When in doubt a column counts. One that it misses costs
// no right answer, since planning refuses a column that nodes do not hold. See journal/holding-columns.md.
package reach

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Needed gives the columns that some roles may read, those that these are computed from, and the keys.
func Needed(cat *catalog.Catalog, roles []string) Columns {
	w := &walk{needed: None(cat), objects: map[string][]any{}, reached: map[any]bool{}}
	for _, role := range roles {
		w.clients = append(w.clients, cat.Authority(role))
	}
	w.start(cat)
	for ; len(w.pending) > 0; w.pending = w.pending[1:] {
		w.visit(w.pending[0])
	}
	for _, t := range cat.Tables {
		for _, i := range slices.Concat(t.Key, t.PrimaryKey()) {
			w.needed.Add(t, t.Columns[i])
		}
	}
	for _, t := range cat.Tables {
		for _, column := range t.Columns {
			if column.Generated != "" && w.needed.Has(t, column) {
				inputs := mentionsIn(column.Generated).names
				w.needed.addWhere(t, func(c *catalog.Column) bool { return inputs[c.Name] })
			}
		}
	}
	return w.needed
}

// walk goes from what clients may use to all that it names.
type walk struct {
	clients []*catalog.Authority
	needed  Columns
	// objects has the tables, views and functions by their bare names.
	objects map[string][]any
	reached map[any]bool
	pending []any
}

func (w *walk) reach(object any) {
	if !w.reached[object] {
		w.reached[object], w.pending = true, append(w.pending, object)
	}
}

func (w *walk) granted(o *catalog.Object) func(*catalog.Column) bool {
	return func(c *catalog.Column) bool {
		return slices.ContainsFunc(w.clients, func(a *catalog.Authority) bool { return a.MayColumn("SELECT", o, c) })
	}
}

// start leaves out the functions that have their caller's rights. Those add columns only where something else calls them.
func (w *walk) start(cat *catalog.Catalog) {
	index := func(o *catalog.Object, object any, usable bool) {
		w.objects[o.Name] = append(w.objects[o.Name], object)
		if usable {
			w.reach(object)
		}
	}
	may := func(privilege string, o *catalog.Object) bool {
		return slices.ContainsFunc(w.clients, func(a *catalog.Authority) bool { return a.May(privilege, o) })
	}
	for _, t := range cat.Tables {
		w.needed.addWhere(t, w.granted(&t.Object))
		index(&t.Object, t, may("SELECT", &t.Object) || slices.ContainsFunc(t.Columns, w.granted(&t.Object)))
	}
	for _, v := range cat.Views {
		index(&v.Object, v, may("SELECT", &v.Object) || slices.ContainsFunc(v.Columns, w.granted(&v.Object)))
	}
	implied := set{}
	for _, cast := range cat.Casts {
		implied[cast.Calls.Name] = true
	}
	for _, operator := range cat.Operators {
		implied[operator.Calls.Name] = true
	}
	for _, f := range cat.Functions {
		index(&f.Object, f, implied[f.Name] || (f.SecurityDefiner || f.Settings["role"] != "") && may("EXECUTE", &f.Object))
	}
	for _, domain := range cat.Domains {
		for _, check := range domain.Checks {
			w.read(mentionsIn(check.Expr))
		}
	}
}

func (w *walk) visit(object any) {
	switch o := object.(type) {
	case *catalog.Table:
		for _, p := range o.Policies {
			if o.RowSecurity && (p.Command == "ALL" || p.Command == "SELECT") {
				m := mentionsIn(p.Using)
				w.needed.addWhere(o, func(c *catalog.Column) bool { return m.names[c.Name] })
				w.read(m)
			}
		}
		for _, column := range o.Columns {
			if column.Generated != "" {
				w.read(mentionsIn(column.Generated))
			}
		}
	case *catalog.View:
		w.read(mentionsIn(o.Query))
	case *catalog.Function:
		if o.Language == "sql" || o.Language == "plpgsql" {
			w.read(mentionsInBody(o))
		}
		for _, argument := range o.Args {
			if argument.Default != "" {
				w.read(mentionsIn(argument.Default))
			}
		}
	}
}

func (w *walk) read(m *mentions) {
	for name := range m.names {
		for _, object := range w.objects[name] {
			w.reach(object)
			if t, ok := object.(*catalog.Table); ok {
				whole := m.readsWhole(t)
				w.needed.addWhere(t, func(c *catalog.Column) bool { return whole || m.names[c.Name] })
			}
		}
	}
}
