// Package reach finds the columns that a client's query can read: by a grant, or through a policy, a view or a function.
//
// It resolves the names in those texts as the planner does, but for every role and search path at once, and with no types.
// When in doubt a column counts. One that it misses costs no right answer, since planning refuses a column that nodes
// do not hold. See journal/holding-columns.md.
package reach

import (
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/resolve"
)

// Needed gives the columns that some roles may read, those that these are computed from, and the keys.
func Needed(cat *catalog.Catalog, roles []string) Columns {
	w := newWalk(cat, roles)
	w.startAtGrants(cat)
	if !slices.ContainsFunc(cat.Tables, w.lacksColumns) {
		return w.needed
	}
	w.startAtFunctions(cat)
	w.run()
	for w.queueGenerated(cat); len(w.pending) > 0; w.queueGenerated(cat) {
		w.run()
	}
	lastOutlines.Store(&w.outlines)
	return w.needed
}

// walk goes from what clients may use to all that it names.
type walk struct {
	clients  []*catalog.Authority
	builtins *resolve.Release
	needed   Columns
	// relationsNamed has the tables and views, and routinesNamed the functions and the signatures of all others.
	relationsNamed, routinesNamed index
	// reached has those objects, and the readings that have been done.
	reached  map[any]bool
	pending  []reading
	outlines map[text]*outline
	paths    map[string][]string
	refused  map[*catalog.Function]bool
}

// reading is a text with what its names depend on: the table whose row it sees, or a function's search path.
type reading struct {
	text
	over *catalog.Table
	path string
}

// index has each object under its whole name, and under its bare one.
type index map[name][]any

func (x index) add(o *catalog.Object, object any) {
	for _, n := range []name{{o.Schema, o.Name}, {"", o.Name}} {
		x[n] = append(x[n], object)
	}
}

// find gives all that a name may stand for along a search path, which is nil if it may have any schema.
func (x index) find(n name, path []string) (found []any) {
	if n.schema != "" || path == nil {
		return x[n]
	}
	for _, schema := range path {
		if schema != "" {
			found = append(found, x[name{schema, n.name}]...)
		}
	}
	return found
}

func newWalk(cat *catalog.Catalog, roles []string) *walk {
	w := &walk{
		builtins: resolve.ReleaseOf(cat.Release), needed: None(cat), relationsNamed: index{}, routinesNamed: index{},
		reached: map[any]bool{}, outlines: map[text]*outline{}, paths: map[string][]string{}, refused: map[*catalog.Function]bool{},
	}
	for _, role := range roles {
		w.clients = append(w.clients, cat.Authority(role))
	}
	return w
}

func (w *walk) lacksColumns(t *catalog.Table) bool {
	return t.Unsupported == "" && slices.ContainsFunc(t.Columns, func(c *catalog.Column) bool { return !c.Dropped && !w.needed.Has(c) })
}

func (w *walk) may(privilege string, o *catalog.Object) bool {
	return slices.ContainsFunc(w.clients, func(a *catalog.Authority) bool { return a.May(privilege, o) })
}

func (w *walk) startAtGrants(cat *catalog.Catalog) {
	start := func(o *catalog.Object, columns []*catalog.Column, object any) (granted func(*catalog.Column) bool) {
		whole := w.may("SELECT", o)
		granted = func(c *catalog.Column) bool {
			return whole || len(c.Grants) > 0 && slices.ContainsFunc(w.clients, func(a *catalog.Authority) bool { return a.MayColumn("SELECT", o, c) })
		}
		if w.relationsNamed.add(o, object); whole || slices.ContainsFunc(columns, granted) {
			w.reach(object)
		}
		return granted
	}
	for _, t := range cat.Tables {
		w.needed.addWhere(t, start(&t.Object, t.Columns, t))
		for _, i := range slices.Concat(t.Key, t.PrimaryKey()) {
			w.needed.Add(t, t.Columns[i])
		}
	}
	for _, v := range cat.Views {
		start(&v.Object, v.Columns, v)
	}
}

// startAtFunctions leaves out those that have their caller's rights. They add columns only where something else calls them.
func (w *walk) startAtFunctions(cat *catalog.Catalog) {
	for _, s := range cat.Signatures {
		w.routinesNamed.add(&s.Object, s)
	}
	for _, f := range cat.Functions {
		if w.routinesNamed.add(&f.Object, f); (f.SecurityDefiner || f.Settings["role"] != "") && w.may("EXECUTE", &f.Object) {
			w.reach(f)
		}
	}
	for _, cast := range cat.Casts {
		w.reachRoutine(cast.Calls)
	}
	for _, operator := range cat.Operators {
		w.reachRoutine(operator.Calls)
	}
	for _, domain := range cat.Domains {
		for _, check := range domain.Checks {
			w.pending = append(w.pending, reading{text: expression(check.Expr)})
		}
	}
}

// queueGenerated queues the expressions of the generated columns that have come to be needed.
func (w *walk) queueGenerated(cat *catalog.Catalog) {
	for _, t := range cat.Tables {
		for _, column := range t.Columns {
			if column.Generated == "" || !w.needed.Has(column) {
				continue
			}
			if r := (reading{text: expression(column.Generated), over: t}); !w.reached[r] {
				w.pending = append(w.pending, r)
			}
		}
	}
}

func (w *walk) reachRoutine(f catalog.Reference) {
	w.reach(w.routinesNamed[name{f.Schema, f.Name}]...)
}

// reach queues the texts of some objects.
func (w *walk) reach(objects ...any) {
	for _, object := range objects {
		if w.reached[object] {
			continue
		}
		w.reached[object] = true
		switch o := object.(type) {
		case *catalog.Table:
			for _, p := range o.Policies {
				if o.RowSecurity && p.Using != "" && (p.Command == "ALL" || p.Command == "SELECT") {
					w.pending = append(w.pending, reading{text: expression(p.Using), over: o})
				}
			}
		case *catalog.View:
			w.pending = append(w.pending, reading{text: text{sql: o.Query}})
		case *catalog.Function:
			w.pending = append(w.pending, reading{text: bodyOf(o), path: pathOf(o)})
			for _, argument := range o.Args {
				if argument.Default != "" {
					w.pending = append(w.pending, reading{text: expression(argument.Default)})
				}
			}
		case *catalog.Signature:
			if o.Aggregate != nil {
				w.reachRoutine(o.Aggregate.Step)
				w.reachRoutine(o.Aggregate.Final)
			}
		}
	}
}

// pathOf is empty unless a function's body surely runs under the search path that it was given.
func pathOf(f *catalog.Function) string {
	path := f.Settings["search_path"]
	if path == "" || f.HasStandardBody() || strings.Contains(path, "$user") || strings.Contains(strings.ToLower(f.Body), "search_path") {
		return ""
	}
	return path
}

func (w *walk) schemas(path string) []string {
	if _, known := w.paths[path]; !known {
		w.paths[path], _ = parse.Names(path) // One that cannot be read may have any.
	}
	return w.paths[path]
}

// run does the pending readings, and those that they lead to.
func (w *walk) run() {
	for len(w.pending) > 0 {
		readings := w.pending
		w.pending = nil
		w.outlineAll(readings)
		for _, r := range readings {
			if !w.reached[r] {
				w.reached[r] = true
				w.read(r)
			}
		}
	}
}

// outlineAll parses the new texts on all cores, since a node that takes over as the reader has none of them.
func (w *walk) outlineAll(readings []reading) {
	var unknown []text
	last := lastOutlines.Load()
	for _, r := range readings {
		if _, listed := w.outlines[r.text]; listed {
			continue
		}
		w.outlines[r.text] = nil
		if last != nil && (*last)[r.text] != nil {
			w.outlines[r.text] = (*last)[r.text]
		} else {
			unknown = append(unknown, r.text)
		}
	}
	var parsers sync.WaitGroup
	made, workers := make([]*outline, len(unknown)), min(len(unknown), runtime.GOMAXPROCS(0))
	for first := range workers {
		parsers.Go(func() {
			for i := first; i < len(unknown); i += workers {
				made[i] = unknown[i].outline()
			}
		})
	}
	parsers.Wait()
	for i, t := range unknown {
		w.outlines[t] = made[i]
	}
}

func (w *walk) read(r reading) {
	o, s := w.outlines[r.text], &scope{walk: w, path: r.path}
	if s.isRefused(o) {
		return
	}
	if r.over != nil {
		s.relations = []*relation{{name: r.over.Name}}
		s.relations[0].add(r.over, r.over.Columns, nil)
	}
	s.resolve(o.uses)
	for _, n := range o.calls {
		s.call(n)
	}
	if o.buildsText { // Any of its words may name a table, of which it may read all. So may a whole literal, which %I keeps as it is spelled.
		for _, word := range slices.AppendSeq(strings.Split(r.sql, "'"), (&catalog.Function{Body: r.sql}).Words()) {
			w.reach(w.routinesNamed[name{name: word}]...)
			if w.relationsNamed[name{name: word}] != nil {
				w.useAll([]*relation{(&scope{walk: w}).stored(&item{table: name{name: word}})})
			}
		}
	}
}

// isRefused reports whether a text surely writes, as a function that signs a user in does. No query can run it, so it needs no column.
func (s *scope) isRefused(o *outline) bool {
	return o.writes || slices.ContainsFunc(o.sureCalls, func(n name) bool {
		found := s.routinesNamed.find(n, s.schemas(s.path))
		return found != nil && !s.isBuiltIn(n) && !slices.ContainsFunc(found, s.mayRun)
	})
}

// mayRun judges each function once. One that calls itself is taken to run meanwhile.
func (w *walk) mayRun(routine any) bool {
	f, isOwn := routine.(*catalog.Function)
	if _, judged := w.refused[f]; isOwn && !judged {
		r := reading{text: bodyOf(f), path: pathOf(f)}
		w.refused[f] = false
		w.outlineAll([]reading{r})
		w.refused[f] = (&scope{walk: w, path: r.path}).isRefused(w.outlines[r.text])
	}
	return !w.refused[f]
}

func (w *walk) isBuiltIn(n name) bool {
	return w.builtins.Functions[resolve.Name{Schema: catalog.BuiltIn, Name: n.name}] != nil
}

// call reaches the functions that a name may stand for, and reports whether there are any.
func (s *scope) call(n name) bool {
	own := s.routinesNamed.find(n, s.schemas(s.path))
	s.reach(own...)
	return own != nil || s.isBuiltIn(n)
}
