package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (c *change) createIndex(s *pg.IndexStmt) error {
	t, err := c.ownTable(relationName(s.Relation))
	if err != nil {
		return err
	}
	if s.Idxname == "" {
		var columns []string
		for _, param := range s.IndexParams {
			columns = append(columns, cmp.Or(param.GetIndexElem().Name, outputName(param.GetIndexElem().Expr), "expr"))
		}
		s.Idxname = c.chooseName(t, columns, "idx")
	}
	if err := c.addIndex(t, s); err != nil {
		return ignoreDuplicate(err, s.IfNotExists)
	}
	if s.Unique {
		c.prove(t)
	}
	if err := c.checkDefinitions(t); err != nil {
		return err
	}
	return c.mutableIndexes(t)[s.Idxname]
}

// mutableIndexes has an error for each of a table's indexes that is not surely immutable. Earlier
// releases made such indexes, and those stay.
func (c *change) mutableIndexes(t *catalog.Table) map[string]error {
	refusals := map[string]error{}
	judge := func(index string, exprs ...string) {
		worst := planner.Immutable
		for _, expr := range exprs {
			if expr != "" {
				worst = max(worst, planner.MutabilityOf(c.cat, checking, t, expr))
			}
		}
		switch worst {
		case planner.Mutable:
			refusals[index] = sqlerr.New(invalidDefinition, "functions in the predicate and expressions of index %q must be marked IMMUTABLE", index)
		case planner.MaybeMutable:
			refusals[index] = maybeMutable("the index " + Quote(index))
		case planner.Immutable:
		}
	}
	for _, index := range t.Indexes {
		judge(index.Name, index.Where)
	}
	for _, index := range t.OtherIndexes {
		judge(index.Name, append([]string{index.Where}, index.Exprs...)...)
	}
	return refusals
}

func maybeMutable(what string) error {
	return sqlerr.New(sqlerr.FeatureNotSupported, "the stand-in cannot tell whether %s is immutable: "+
		"leave out what is stable or volatile, and mark its functions IMMUTABLE", what)
}

func (c *change) addIndex(t *catalog.Table, s *pg.IndexStmt) error {
	if s.NullsNotDistinct {
		return sqlerr.Unsupported("NULLS NOT DISTINCT")
	}
	if err := c.mustBeFree(name{t.Schema, s.Idxname}); err != nil {
		return err
	}
	where, err := rowExprText(s.WhereClause)
	if err != nil {
		return err
	}
	c.unproven = append(c.unproven, s.Idxname)
	origin := catalog.ByCreateIndex
	if s.Isconstraint {
		origin = catalog.ByConstraint
	}
	plain := &catalog.Index{Name: s.Idxname, Unique: s.Unique, Primary: s.Primary, Deferrable: s.Deferrable, Where: where, Origin: origin}
	other := &catalog.OtherIndex{Name: s.Idxname, Unique: s.Unique, Where: where, Origin: origin}
	for _, param := range s.IndexParams {
		element := param.GetIndexElem()
		expr, err := rowExprText(element.Expr)
		if err != nil {
			return err
		}
		other.Exprs = append(other.Exprs, cmp.Or(expr, Quote(element.Name)))
		if element.Expr != nil {
			continue
		}
		column, err := findColumn(&t.Object, t.Columns, element.Name)
		if err != nil {
			return err
		}
		if t.Columns[column].Generated == "" {
			plain.Columns = append(plain.Columns, indexOrder(column, element))
		}
	}
	for _, param := range s.IndexIncludingParams {
		column, err := findColumn(&t.Object, t.Columns, param.GetIndexElem().Name)
		if err != nil {
			return err
		}
		plain.Included = append(plain.Included, column)
	}
	other.Included = plain.Included
	if s.AccessMethod == "btree" && len(plain.Columns) == len(s.IndexParams) {
		t.Indexes = append(t.Indexes, plain)
	} else {
		t.OtherIndexes = append(t.OtherIndexes, other)
	}
	return nil
}

func indexOrder(column int, element *pg.IndexElem) value.Order {
	descending := element.Ordering == pg.SortByDir_SORTBY_DESC
	nullsFirst := element.NullsOrdering == pg.SortByNulls_SORTBY_NULLS_FIRST ||
		descending && element.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_LAST
	return value.Order{Column: column, Descending: descending, NullsFirst: nullsFirst}
}

// indexName points to the name of a table's index, or is nil if it has none so named.
func indexName(t *catalog.Table, name string) *string {
	if index := find(t.Indexes, func(i *catalog.Index) bool { return i.Name == name }); index != nil {
		return &index.Name
	}
	if index := find(t.OtherIndexes, func(i *catalog.OtherIndex) bool { return i.Name == name }); index != nil {
		return &index.Name
	}
	return nil
}

// originOf is ByCreateIndex also if the table has no index so named.
func originOf(t *catalog.Table, name string) catalog.Origin {
	if index := find(t.Indexes, func(i *catalog.Index) bool { return i.Name == name }); index != nil {
		return index.Origin
	}
	if index := find(t.OtherIndexes, func(i *catalog.OtherIndex) bool { return i.Name == name }); index != nil {
		return index.Origin
	}
	return catalog.ByCreateIndex
}

func (c *change) tableOfIndex(n name) *catalog.Table {
	return find(c.cat.Tables, func(t *catalog.Table) bool { return t.Schema == n.schema && indexName(t, n.name) != nil })
}

func (c *change) ownIndex(n name) (*catalog.Table, error) {
	t := c.tableOfIndex(n)
	if t == nil {
		return nil, sqlerr.New(sqlerr.UndefinedObject, "index %q does not exist", n.name)
	}
	return t, c.mustOwn(&t.Object, "table")
}

func removeIndex(t *catalog.Table, name string) {
	t.OtherIndexes = slices.DeleteFunc(t.OtherIndexes, func(i *catalog.OtherIndex) bool { return i.Name == name })
	t.Indexes = slices.DeleteFunc(t.Indexes, func(i *catalog.Index) bool { return i.Name == name })
	if find(t.Indexes, func(i *catalog.Index) bool { return i.Primary }) == nil {
		t.Key = nil
	}
}
