package ddl

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// The catalog holds definitions as text, where PostgreSQL holds bound trees. To behave alike, a
// definition's column references are qualified, and its stars and natural joins spelled out, when
// it is made, so that a column added later cannot capture one. A rename edits every reference.

// binder finds what the names in a definition refer to.
type binder struct {
	*change
	// onColumn gets no column for a whole row, or for one that is not a relation's own.
	onColumn   func(ref *pg.ColumnRef, from *source, column *catalog.Column, s *scope)
	onRelation func(ref *pg.RangeVar, relation *catalog.Object)
	// onMerged gets each column that USING names.
	onMerged func(f field)
	// onName gets each reference to a column or a row, as it is written.
	onName func(ref *pg.ColumnRef, s *scope)
	// onFree gets each name that is certain to be no column.
	onFree func(ref *pg.Node)

	sources int
	// meaning lists what each name stood for, in terms that no rename changes.
	meaning []string
}

// bind visits a query, or an expression over the rows of t.
func (b *binder) bind(t *catalog.Table, tree *pg.Node) {
	s := &scope{}
	if t != nil {
		s.add(b.relationSource(&t.Object, t.Columns))
	}
	b.expr(tree, s)
}

func (s *scope) add(from *source) {
	s.sources, s.fields = append(s.sources, from), append(s.fields, from.fields...)
}

func (b *binder) note(fields []field) {
	origins := make([]origin, len(fields))
	for i, f := range fields {
		origins[i] = f.origin
	}
	b.meaning = append(b.meaning, fmt.Sprint(origins))
}

func (b *binder) newSource(alias string, columns []string) *source {
	b.sources++
	from := &source{alias: alias, number: b.sources}
	for i, name := range columns {
		from.fields = append(from.fields, field{name: name, from: from, origin: origin{from.number, i}})
	}
	return from
}

func (b *binder) relationSource(o *catalog.Object, columns []*catalog.Column) *source {
	from := b.newSource(o.Name, nil)
	from.relation = o
	for i, column := range columns {
		if !column.Dropped {
			from.fields = append(from.fields, field{column.Name, from, origin{from.number, i}, column})
		}
	}
	return from
}

func (b *binder) expr(tree proto.Message, s *scope) {
	Walk(tree, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.SelectStmt:
			b.query(n, s)
			return false
		case *pg.ColumnRef:
			b.column(n, s)
		case *pg.Node:
			if path := words(n.GetColumnRef().GetFields()); b.onFree != nil && len(path) == 1 && s.lacks(path[0]) {
				b.onFree(n)
			}
		}
		return true
	})
}

func (b *binder) column(ref *pg.ColumnRef, s *scope) {
	if b.onName != nil {
		b.onName(ref, s)
	}
	from, found := s.resolve(words(ref.Fields))
	if b.note(found); from == nil {
		return
	}
	b.meaning = append(b.meaning, fmt.Sprint(from.number))
	var column *catalog.Column
	if len(found) == 1 {
		column = found[0].column
	}
	if b.onColumn != nil {
		b.onColumn(ref, from, column, s)
	}
}

// query visits a SELECT, and returns the names of its columns, with "" for any that are not known.
func (b *binder) query(q *pg.SelectStmt, outer *scope) (outputs []string) {
	with := &scope{outer: outer, ctes: map[string][]string{}}
	for _, node := range q.GetWithClause().GetCtes() {
		cte := node.GetCommonTableExpr()
		if q.WithClause.Recursive {
			with.ctes[cte.Ctename] = renamed([]string{""}, cte.Aliascolnames)
		}
		with.ctes[cte.Ctename] = renamed(b.query(cte.Ctequery.GetSelectStmt(), with), cte.Aliascolnames)
	}
	switch {
	case q == nil || len(q.ValuesLists) > 0:
		b.expr(&pg.List{Items: q.GetValuesLists()}, with)
		return []string{""}
	case q.Larg != nil:
		b.query(q.Rarg, with)
		b.expr(&pg.List{Items: []*pg.Node{q.LimitCount, q.LimitOffset}}, with)
		return b.query(q.Larg, with)
	}
	s := &scope{outer: with}
	for _, item := range q.FromClause {
		b.from(item, s)
	}
	q.TargetList = b.spellStars(q.TargetList, s)
	for _, node := range q.TargetList {
		target := node.GetResTarget()
		name := outputName(target.Val)
		outputs = append(outputs, cmp.Or(target.Name, name))
		if b.expr(target.Val, s); target.Name == "" && outputName(target.Val) != name {
			target.Name = name
		}
	}
	b.expr(&pg.List{Items: slices.Concat(q.WindowClause, []*pg.Node{q.WhereClause, q.HavingClause, q.LimitCount, q.LimitOffset})}, s)
	for i, key := range slices.Concat(q.GroupClause, q.SortClause, q.DistinctClause) {
		key = cmp.Or(key.GetSortBy().GetNode(), key)
		path := words(key.GetColumnRef().GetFields())
		// An output's name comes first in ORDER BY, and after the inputs' in GROUP BY.
		if len(path) != 1 || !slices.Contains(outputs, path[0]) || i < len(q.GroupClause) && len(named(s.fields, path[0])) > 0 {
			b.expr(key, s)
		}
	}
	return outputs
}

func renamed(columns []string, aliases []*pg.Node) []string {
	if slices.Contains(columns, "") && len(aliases) > 0 {
		return append(words(aliases), "")
	}
	return append(words(aliases), columns[min(len(aliases), len(columns)):]...)
}

func (b *binder) spellStars(targets []*pg.Node, s *scope) (spelled []*pg.Node) {
	for _, target := range targets {
		path := words(target.GetResTarget().Val.GetColumnRef().GetFields())
		var fields []field
		switch {
		case len(path) == 0 || path[len(path)-1] != "":
		case len(path) == 1:
			fields = s.fields
		case s.source(path[len(path)-2]) != nil:
			fields = s.source(path[len(path)-2]).fields
		}
		columns := s.spell(fields)
		if b.note(fields); columns == nil {
			columns = []*pg.Node{target}
		}
		spelled = append(spelled, columns...)
	}
	return spelled
}

func (b *binder) from(item *pg.Node, s *scope) {
	var from *source
	switch n := item.Node.(type) {
	case *pg.Node_JoinExpr:
		b.join(n.JoinExpr, s)
		return
	case *pg.Node_RangeVar:
		from = b.named(n.RangeVar, s)
		from.rename(n.RangeVar.Alias)
	case *pg.Node_RangeSubselect:
		visible := s.outer
		if n.RangeSubselect.Lateral {
			visible = s
		}
		from = b.newSource("", b.query(n.RangeSubselect.Subquery.GetSelectStmt(), visible))
		from.rename(n.RangeSubselect.Alias)
	default:
		b.expr(item, s)
		from = b.newSource("", []string{""})
		if functions := item.GetRangeFunction().GetFunctions(); len(functions) > 0 {
			from.alias = outputName(functions[0].GetList().GetItems()[0])
		}
		from.rename(item.GetRangeFunction().GetAlias())
	}
	s.add(from)
}

func (b *binder) join(join *pg.JoinExpr, s *scope) {
	sources, fields := len(s.sources), len(s.fields)
	b.from(join.Larg, s)
	middle := len(s.fields)
	b.from(join.Rarg, s)
	left, right := slices.Clone(s.fields[fields:middle]), slices.Clone(s.fields[middle:])
	b.expr(join.Quals, &scope{outer: s.outer, sources: s.sources[sources:], fields: s.fields[fields:]})
	using := words(join.UsingClause)
	if join.IsNatural {
		using = spellNatural(join, left, right)
	}
	merges := func(f field) bool { return slices.Contains(using, f.name) }
	for _, name := range using {
		merged := slices.Concat(named(left, name), named(right, name))
		b.note(merged)
		for i := 0; i < len(merged) && b.onMerged != nil; i++ {
			b.onMerged(merged[i])
		}
	}
	if join.IsNatural {
		b.note(s.fields[fields:])
		using = append(using, "")
	}
	s.fields = slices.Concat(s.fields[:fields], b.newSource("", using).fields, slices.DeleteFunc(left, merges), slices.DeleteFunc(right, merges))
	if join.Alias == nil {
		return
	}
	whole := b.newSource("", nil)
	for _, f := range s.fields[fields:] {
		f.from = whole
		whole.fields = append(whole.fields, f)
	}
	whole.rename(join.Alias)
	s.sources, s.fields = s.sources[:sources], s.fields[:fields]
	s.add(whole)
}

// spellNatural gives the columns that a natural join merges. If all are known, it names them in the join.
func spellNatural(join *pg.JoinExpr, left, right []field) (using []string) {
	for _, f := range left {
		if f.name != "" && len(named(right, f.name)) > 0 {
			using = append(using, f.name)
		}
	}
	if len(named(left, ""))+len(named(right, "")) > 0 {
		return using
	}
	join.IsNatural = false
	if len(using) == 0 {
		join.Quals = &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: true}}}}}
	}
	for _, name := range using {
		join.UsingClause = append(join.UsingClause, pg.MakeStrNode(name))
	}
	return using
}

func (b *binder) named(ref *pg.RangeVar, s *scope) *source {
	for ; s != nil && ref.Schemaname == ""; s = s.outer {
		if columns, ok := s.ctes[ref.Relname]; ok {
			return b.newSource(ref.Relname, columns)
		}
	}
	o, columns, err := b.relation(relationName(ref))
	if err != nil {
		return b.newSource(ref.Relname, []string{""})
	}
	b.meaning = append(b.meaning, fmt.Sprintf("%p", o))
	if b.onRelation != nil {
		b.onRelation(ref, o)
	}
	from := b.relationSource(o, columns)
	from.ref = ref
	return from
}

// qualify ties each column reference of a definition to its table.
func (c *change) qualify(t *catalog.Table, tree *pg.Node) {
	b := binder{change: c, onColumn: func(ref *pg.ColumnRef, from *source, _ *catalog.Column, s *scope) {
		if len(ref.Fields) == 1 && s.source(from.alias) == from && len(named(from.fields, lastWord(ref.Fields))) == 1 {
			ref.Fields = []*pg.Node{pg.MakeStrNode(from.alias), ref.Fields[0]}
		}
	}}
	b.bind(t, tree)
}

// adopt qualifies a new definition. Whoever uses it needs no USAGE on the schemas that it names, so its maker does.
func (c *change) adopt(t *catalog.Table, tree *pg.Node) (err error) {
	c.qualify(t, tree)
	b := binder{change: c, onRelation: func(_ *pg.RangeVar, o *catalog.Object) { err = cmp.Or(err, MayUseSchema(c.cat, c.role.Name, o.Schema)) }}
	b.bind(t, tree)
	for _, call := range calls(tree) {
		if len(call.Funcname) > 1 {
			err = cmp.Or(err, MayUseSchema(c.cat, c.role.Name, dottedName(call.Funcname).schema))
		}
	}
	return err
}
