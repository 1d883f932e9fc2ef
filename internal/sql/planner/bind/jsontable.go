package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const jsonTableName = "JSON_TABLE"

// jsonTable binds JSON_TABLE: a row for each item of a path, whose columns are JSON_VALUE and its kin of that item.
type jsonTable struct {
	*scope
	// onError is the items of a path that fails, or nil if that is an error.
	onError expr
	// names has those of the columns and the paths.
	names map[string]bool
}

func (s *scope) jsonTable(node *pg.JsonTable) source {
	s.late++
	s.mutable = true
	document := s.jsonDocument(jsonTableName, node.GetContextItem())
	t := jsonTable{scope: s, names: map[string]bool{}}
	t.onError = pathSearch{scope: s, name: jsonTableName}.fallback(node.GetOnError(), jsonbType, logical.Null, "EMPTY", "EMPTY_ARRAY")
	q := t.rows(document, node.GetPathspec(), node.GetColumns())
	return derived(s.checked(q, everyColumn), &entry{name: "json_table"}, node.GetAlias())
}

// rows has the columns of a NESTED clause after the others, wherever it stands.
func (t jsonTable) rows(document operand, path *pg.JsonTablePathSpec, columns []*pg.Node) *query {
	t.claim(path.GetName())
	search := t.pathSearch(jsonTableName, document, t.expr(path.GetString_()))
	items := t.asList(t.setFunction("jsonb_array_elements", []operand{search.orElse(search.items(), t.onError)}))
	q, item := &query{Query: items.Query}, items.columns[0].operand
	var nested *pg.JsonTableColumn
	for _, node := range columns {
		c := node.GetJsonTableColumn()
		t.claim(c.GetName())
		switch c.GetColtype() {
		case pg.JsonTableColumnType_JTC_NESTED:
			refuseIf(nested != nil, "several NESTED clauses at one level of JSON_TABLE")
			nested = c
		case pg.JsonTableColumnType_JTC_FOR_ORDINALITY:
			q.columns = append(q.columns, &column{name: c.GetName(), operand: operand{expr: items.ordinality, typ: int4Type}})
		default:
			q.columns = append(q.columns, &column{name: c.GetName(), operand: t.column(item, c)})
		}
	}
	if nested != nil {
		inner := derived(t.rows(item, nested.GetPathspec(), nested.GetColumns()), &entry{}, nil)
		q.Rel, q.columns = leftJoin(q.Rel, t.nullable(inner), logical.True), append(q.columns, inner.columns...)
	}
	return q
}

func (t jsonTable) claim(name string) {
	if t.names[name] {
		fail(duplicateAlias, "duplicate JSON_TABLE column or path name: %s", name)
	}
	t.names[name] = name != ""
}

func (t jsonTable) column(item operand, c *pg.JsonTableColumn) operand {
	path := operand{expr: textConstant(string(value.AppendJSONString([]byte("$."), c.GetName()))), typ: unknownType}
	if c.GetPathspec() != nil {
		path = t.expr(c.GetPathspec().GetString_())
	}
	gives, domain := t.typeNamed(c.GetTypeName())
	refuseIf(domain != "" || c.GetFormat().GetEncoding() > pg.JsonEncoding_JS_ENC_DEFAULT, "a column of JSON_TABLE with a domain or an ENCODING")
	switch search := t.pathSearch(jsonTableName, item, path); {
	case c.GetColtype() == pg.JsonTableColumnType_JTC_EXISTS:
		return search.exists(gives, c)
	case c.GetColtype() == pg.JsonTableColumnType_JTC_FORMATTED, gives == jsonType, gives == jsonbType,
		c.GetWrapper() > pg.JsonWrapper_JSW_UNSPEC, c.GetQuotes() > pg.JsonQuotes_JS_QUOTES_UNSPEC:
		return search.part(gives, c)
	default:
		return search.scalar(gives, c)
	}
}
