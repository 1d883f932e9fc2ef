package reach

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// scope is where the names of one level of a query are looked up, by PostgreSQL's rules.
type scope struct {
	*walk
	// path is a function's search path. It is empty if that may have any schema.
	path      string
	outer     *scope
	with      []*relation
	relations []*relation
}

// relation is an item of FROM. Where its name may stand for several tables, it has the columns of them all.
type relation struct {
	name    string
	columns []column
	// partial is set if it may have other columns too, and repeats if it has several of a name that is listed once.
	partial, repeats bool
}

// column has a table unless it is computed. It hides a namesake further out, unless it is doubtful that the relation has it.
type column struct {
	name     string
	doubtful bool
	table    *catalog.Table
	place    int
}

func (s *scope) inner(relations ...*relation) *scope {
	return &scope{walk: s.walk, path: s.path, outer: s, relations: relations}
}

func (s *scope) resolve(u uses) {
	for _, ref := range u.columns {
		s.refer(ref)
	}
	for _, q := range u.subqueries {
		s.query(q)
	}
}

func (s *scope) refer(ref reference) {
	switch {
	case ref.column == "":
		s.useAll(s.starred(ref))
	case ref.relation == "":
		if !s.useColumn(ref.column) { // Any column comes before a table of that name.
			s.useAll(s.named(reference{relation: ref.column}))
		}
	default:
		for _, r := range s.named(ref) {
			if !s.use(ref.column, r) && s.call(name{name: ref.column}) { // After a dot, a function's name takes the whole row.
				s.useAll([]*relation{r})
			}
		}
	}
}

// named gives the nearest relations of a name. One with a schema may be further out, and a function without an alias may have any name.
func (s *scope) named(ref reference) (found []*relation) {
	for sure := false; s != nil && (!sure || ref.hasSchema); s = s.outer {
		for _, r := range s.relations {
			if r.name == ref.relation || r.name == "" {
				found, sure = append(found, r), sure || r.name != ""
			}
		}
	}
	return found
}

func (s *scope) starred(ref reference) []*relation {
	if ref.relation == "" {
		return s.relations
	}
	return s.named(ref)
}

// useColumn uses the nearest column of a name, and reports whether there surely is one.
func (s *scope) useColumn(name string) bool {
	return s != nil && (s.use(name, s.relations...) || s.outer.useColumn(name))
}

func (w *walk) use(name string, relations ...*relation) (found bool) {
	for _, r := range relations {
		for _, c := range r.columns {
			if c.name == name {
				w.need(c)
				found = found || !c.doubtful
			}
		}
	}
	return found
}

func (w *walk) useAll(relations []*relation) {
	for _, r := range relations {
		for _, c := range r.columns {
			w.need(c)
		}
	}
}

func (w *walk) need(c column) {
	if c.table != nil {
		w.needed.Add(c.table, c.table.Columns[c.place])
	}
}

// query resolves all in a query, and gives its result.
func (s *scope) query(q *query) *relation {
	s = s.withQueries(q)
	result := &relation{}
	for i, arm := range q.arms {
		if r := s.query(arm); i == 0 {
			result = r
		}
	}
	level := s.inner()
	for _, it := range q.from {
		level.relations = append(level.relations, s.item(it, level.relations)...)
	}
	level.resolve(q.uses)
	for _, output := range q.outputs {
		switch {
		case output == nil:
			result.partial = true
		case output.column == "":
			starred := level.starred(*output)
			all := joined(starred)
			result.columns, result.partial = append(result.columns, all.columns...), result.partial || all.partial || starred == nil
			result.repeats = result.repeats || all.repeats
			result.listOnce()
		default:
			result.columns = append(result.columns, column{name: output.column})
		}
	}
	result.listOnce()
	for _, name := range q.sorted {
		if !s.use(name, result) {
			level.refer(reference{column: name})
		}
	}
	for _, name := range q.grouped {
		if !s.use(name, level.relations...) && !s.use(name, result) {
			level.refer(reference{column: name})
		}
	}
	return result
}

// listOnce is for a query's result, whose columns have all been used. Each * over a join could otherwise double them.
func (r *relation) listOnce() {
	places, all := make(map[string]int, len(r.columns)), r.columns
	r.columns = nil
	for _, c := range all {
		if i, listed := places[c.name]; listed {
			r.columns[i].doubtful, r.repeats = r.columns[i].doubtful && c.doubtful, true
		} else {
			places[c.name], r.columns = len(r.columns), append(r.columns, column{name: c.name, doubtful: c.doubtful})
		}
	}
}

// withQueries gives the scope that has those of WITH. Each sees the earlier ones, or all if they are recursive.
func (s *scope) withQueries(q *query) *scope {
	if q.with == nil {
		return s
	}
	s = s.inner()
	for _, it := range q.with {
		if q.recursive {
			s.with = append(s.with, it.name(&relation{partial: true}))
		}
	}
	for _, it := range q.with {
		s.with = append([]*relation{it.name(s.query(it.query))}, s.with...)
	}
	return s
}

// item takes the relations before it in its FROM, and gives those that it adds.
func (s *scope) item(it *item, before []*relation) []*relation {
	if it.left != nil {
		return s.join(it, before)
	}
	if it.lateral {
		s = s.inner(before...)
	}
	s.resolve(it.uses)
	if it.query != nil {
		return []*relation{it.name(s.query(it.query))}
	}
	if it.table.name == "" {
		return []*relation{it.name(&relation{partial: true})}
	}
	for level := s; level != nil && it.table.schema == ""; level = level.outer {
		if i := slices.IndexFunc(level.with, func(r *relation) bool { return r.name == it.table.name }); i >= 0 {
			return []*relation{it.name(level.with[i])}
		}
	}
	return []*relation{s.stored(it)}
}

// name gives a computed relation the item's names. The places of its columns are not known, so a list of those leaves the others unknown.
func (it *item) name(r *relation) *relation {
	if it.renamed == nil {
		return &relation{name: it.alias, columns: r.columns, partial: r.partial, repeats: r.repeats}
	}
	named := &relation{name: it.alias, partial: r.partial || r.repeats || len(r.columns) > len(it.renamed)}
	for _, name := range it.renamed {
		named.columns = append(named.columns, column{name: name})
	}
	return named
}

func (s *scope) join(it *item, before []*relation) []*relation {
	left := s.item(it.left, before)
	right := s.item(it.right, slices.Concat(before, left))
	both := slices.Concat(left, right)
	s.inner(both...).resolve(it.uses)
	for _, name := range it.using {
		s.use(name, both...)
	}
	if it.natural {
		s.useShared(left, joined(right))
		s.useShared(right, joined(left))
	}
	if it.usingAlias != "" { // Its columns have been used.
		both = append(both, &relation{name: it.usingAlias})
	}
	if it.alias == "" {
		return both
	}
	if it.renamed != nil {
		s.useAll(both)
	}
	return []*relation{it.name(joined(both))}
}

// useShared uses the columns of one side of a natural join that the other may have too.
func (w *walk) useShared(side []*relation, other *relation) {
	if other.partial {
		w.useAll(side)
	}
	for _, c := range other.columns {
		w.use(c.name, side...)
	}
}

func joined(relations []*relation) *relation {
	all := &relation{}
	for _, r := range relations {
		all.columns, all.partial, all.repeats = append(all.columns, r.columns...), all.partial || r.partial, all.repeats || r.repeats
	}
	return all
}

// stored reaches the tables and views that an item may name.
func (s *scope) stored(it *item) *relation {
	found := s.relationsNamed.find(it.table, s.schemas(s.path))
	r := &relation{name: it.alias}
	for _, object := range found {
		s.reach(object)
		switch o := object.(type) {
		case *catalog.Table:
			r.add(o, o.Columns, it.renamed)
		case *catalog.View:
			r.add(nil, o.Columns, it.renamed)
		}
	}
	if len(found) > 1 {
		counts := map[string]int{}
		for _, c := range r.columns {
			counts[c.name]++
		}
		for i, c := range r.columns {
			r.columns[i].doubtful = counts[c.name] < len(found)
		}
	}
	return r
}

// add takes the columns of a table, or of a view with nil, and other names for the first ones.
func (r *relation) add(t *catalog.Table, columns []*catalog.Column, renamed []string) {
	r.columns = slices.Grow(r.columns, len(columns))
	for i, c := range columns {
		if c.Dropped {
			continue
		}
		var other string
		if len(renamed) > 0 {
			other, renamed = renamed[0], renamed[1:]
		}
		r.columns = append(r.columns, column{name: cmp.Or(other, c.Name), table: t, place: i})
	}
}
