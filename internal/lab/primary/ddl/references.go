package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// The catalog holds definitions as text, where PostgreSQL holds bound trees. To behave alike, a
// definition's column references are qualified and its stars expanded when it is made, so that a
// column added later cannot capture one, and a rename edits every reference.

// walk calls visit with each message of a tree, and descends into those for which it returns true.
func walk(m proto.Message, visit func(proto.Message) bool) {
	if !visit(m) {
		return
	}
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range v.List().Len() {
				walk(v.List().Get(i).Message().Interface(), visit)
			}
		default:
			walk(v.Message().Interface(), visit)
		}
		return true
	})
}

// mentionedColumns lists the column names in an expression over one table.
func mentionedColumns(expr *pg.Node) (names []string) {
	walk(expr, func(m proto.Message) bool {
		if ref, ok := m.(*pg.ColumnRef); ok && !slices.Contains(names, lastWord(ref.Fields)) {
			names = append(names, lastWord(ref.Fields))
		}
		return true
	})
	return names
}

func lastWord(path []*pg.Node) string { return path[len(path)-1].GetString_().GetSval() }

// outputName is the name that an expression gives its column, or "" if that is not plain.
func outputName(expr *pg.Node) string {
	switch n := expr.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return lastWord(n.ColumnRef.Fields)
	case *pg.Node_FuncCall:
		return lastWord(n.FuncCall.Funcname)
	case *pg.Node_TypeCast:
		return outputName(n.TypeCast.Arg)
	default:
		return ""
	}
}

// source is an item of a FROM list.
type source struct {
	alias string
	// relation is nil for a subquery or a function.
	relation *catalog.Object
	aliased  bool
	// columns holds "" where a name is unknown.
	columns []string
}

// scope is what one level of a query can see.
type scope struct {
	outer   *scope
	sources []*source
	ctes    map[string][]string
	// merged is set if a join merges columns or has an alias, so that names must stay as they are.
	merged bool
}

// binder finds what the names in a definition refer to.
type binder struct {
	*change
	onColumn   func(ref *pg.ColumnRef, from *source, s *scope)
	onRelation func(ref *pg.RangeVar, relation *catalog.Object)
}

func relationSource(o *catalog.Object, columns []*catalog.Column) *source {
	from := &source{alias: o.Name, relation: o}
	for _, column := range columns {
		if !column.Dropped {
			from.columns = append(from.columns, column.Name)
		}
	}
	return from
}

// bind visits a query, or an expression over the rows of t.
func (b *binder) bind(t *catalog.Table, tree *pg.Node) {
	s := &scope{}
	if t != nil {
		s.sources = []*source{relationSource(&t.Object, t.Columns)}
	}
	b.expr(tree, s)
}

func (b *binder) expr(tree proto.Message, s *scope) {
	walk(tree, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.SelectStmt:
			b.query(n, s)
			return false
		case *pg.ColumnRef:
			if from := s.resolve(words(n.Fields)); from != nil && b.onColumn != nil {
				b.onColumn(n, from, s)
			}
		}
		return true
	})
}

// resolve finds the source of a column reference, or returns nil if that is not certain.
func (s *scope) resolve(path []string) *source {
	for ; s != nil; s = s.outer {
		var found []*source
		unknown := false
		for _, from := range s.sources {
			if len(path) > 1 && from.alias == path[len(path)-2] || len(path) == 1 && path[0] != "" && slices.Contains(from.columns, path[0]) {
				found = append(found, from)
			}
			unknown = unknown || len(path) == 1 && slices.Contains(from.columns, "")
		}
		if len(found) == 1 {
			return found[0]
		}
		if len(found) > 1 || unknown {
			return nil
		}
	}
	return nil
}

// query visits a SELECT, and returns the names of its columns.
func (b *binder) query(q *pg.SelectStmt, outer *scope) (outputs []string) {
	with := &scope{outer: outer, ctes: map[string][]string{}}
	for _, node := range q.GetWithClause().GetCtes() {
		cte := node.GetCommonTableExpr()
		with.ctes[cte.Ctename] = renamed(b.query(cte.Ctequery.GetSelectStmt(), with), cte.Aliascolnames)
	}
	switch {
	case q == nil || len(q.ValuesLists) > 0:
		b.expr(&pg.List{Items: q.GetValuesLists()}, with)
		return []string{""}
	case q.Larg != nil:
		b.query(q.Rarg, with)
		return b.query(q.Larg, with)
	}
	s := &scope{outer: with}
	for _, item := range q.FromClause {
		b.from(item, s)
	}
	q.TargetList = s.expandStars(q.TargetList)
	for _, node := range q.TargetList {
		target := node.GetResTarget()
		name := outputName(target.Val)
		outputs = append(outputs, cmp.Or(target.Name, name))
		if b.expr(target.Val, s); target.Name == "" && outputName(target.Val) != name {
			target.Name = name
		}
	}
	b.expr(&pg.List{Items: slices.Concat(q.GroupClause, q.WindowClause, []*pg.Node{q.WhereClause, q.HavingClause, q.LimitCount, q.LimitOffset})}, s)
	for _, key := range slices.Concat(q.SortClause, q.DistinctClause) {
		key = cmp.Or(key.GetSortBy().GetNode(), key)
		if path := key.GetColumnRef().GetFields(); len(path) != 1 || !slices.Contains(outputs, lastWord(path)) {
			b.expr(key, s)
		}
	}
	return outputs
}

func renamed(columns []string, aliases []*pg.Node) []string {
	if slices.Contains(columns, "") {
		return append(words(aliases), "")
	}
	return append(words(aliases), columns[min(len(aliases), len(columns)):]...)
}

func (b *binder) from(item *pg.Node, s *scope) {
	from := &source{columns: []string{""}}
	var alias *pg.Alias
	switch n := item.Node.(type) {
	case *pg.Node_JoinExpr:
		join := n.JoinExpr
		inner := &scope{outer: s.outer, sources: s.sources}
		b.from(join.Larg, inner)
		b.from(join.Rarg, inner)
		s.merged = s.merged || inner.merged || join.IsNatural || len(join.UsingClause) > 0 || join.Alias != nil
		b.expr(join.Quals, &scope{outer: s.outer, sources: inner.sources[len(s.sources):], merged: s.merged})
		s.sources = inner.sources
		return
	case *pg.Node_RangeVar:
		from, alias = b.named(n.RangeVar, s), n.RangeVar.Alias
	case *pg.Node_RangeSubselect:
		visible := s.outer
		if n.RangeSubselect.Lateral {
			visible = s
		}
		from.columns, alias = b.query(n.RangeSubselect.Subquery.GetSelectStmt(), visible), n.RangeSubselect.Alias
	default:
		b.expr(item, s)
		alias = item.GetRangeFunction().GetAlias()
	}
	if alias != nil {
		from.alias, from.aliased, from.columns = alias.Aliasname, true, renamed(from.columns, alias.Colnames)
	}
	s.sources = append(s.sources, from)
}

func (b *binder) named(ref *pg.RangeVar, s *scope) *source {
	for ; s != nil && ref.Schemaname == ""; s = s.outer {
		if columns, ok := s.ctes[ref.Relname]; ok {
			return &source{alias: ref.Relname, columns: columns}
		}
	}
	o, columns, err := b.relation(relationName(ref))
	if err != nil {
		return &source{alias: ref.Relname, columns: []string{""}}
	}
	if b.onRelation != nil {
		b.onRelation(ref, o)
	}
	return relationSource(o, columns)
}

func (s *scope) expandStars(targets []*pg.Node) (expanded []*pg.Node) {
	for _, target := range targets {
		path := words(target.GetResTarget().Val.GetColumnRef().GetFields())
		var sources []*source
		switch {
		case len(path) == 0 || path[len(path)-1] != "":
		case len(path) > 1:
			sources = []*source{s.resolve(path)}
		case !s.merged:
			sources = s.sources
		}
		if len(sources) == 0 || slices.ContainsFunc(sources, func(from *source) bool { return !from.plain() }) {
			expanded = append(expanded, target)
			continue
		}
		for _, from := range sources {
			for _, column := range from.columns {
				ref := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(from.alias), pg.MakeStrNode(column)}, 0)
				expanded = append(expanded, pg.MakeResTargetNodeWithVal(ref, 0))
			}
		}
	}
	return expanded
}

// plain reports whether each column of the source can be named.
func (from *source) plain() bool {
	if from == nil || from.alias == "" {
		return false
	}
	distinct := slices.Compact(slices.Sorted(slices.Values(from.columns)))
	return len(distinct) == len(from.columns) && !slices.Contains(distinct, "")
}

// qualify ties each column reference of a new definition to its table.
func (c *change) qualify(t *catalog.Table, tree *pg.Node) {
	b := binder{change: c, onColumn: func(ref *pg.ColumnRef, from *source, s *scope) {
		for level := s; level != nil; level = level.outer {
			if level.merged {
				return
			}
		}
		if len(ref.Fields) == 1 && from.alias != "" && s.resolve([]string{from.alias, ""}) == from {
			ref.Fields = []*pg.Node{pg.MakeStrNode(from.alias), ref.Fields[0]}
		}
	}}
	b.bind(t, tree)
}
