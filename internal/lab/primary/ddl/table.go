package ddl

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// maxColumns is PostgreSQL's limit. Dropped columns count.
const maxColumns = 1600

func (c *change) createTable(s *pg.CreateStmt) error {
	switch {
	case s.Partspec != nil || s.Partbound != nil:
		return sqlerr.Unsupported("partitioning, on the stand-in,")
	case len(s.InhRelations) > 0 || s.OfTypename != nil:
		return sqlerr.Unsupported("table inheritance")
	}
	object, err := c.newRelation(s.Relation, "table")
	if err != nil {
		return ignoreDuplicate(err, s.IfNotExists)
	}
	t := &catalog.Table{Object: object, ID: c.nextID()}
	c.cat.Tables = append(c.cat.Tables, t)
	var constraints []*pg.Constraint
	for _, element := range s.TableElts {
		switch e := element.Node.(type) {
		case *pg.Node_ColumnDef:
			own, err := c.addColumn(t, e.ColumnDef)
			if err != nil {
				return err
			}
			constraints = append(constraints, own...)
		case *pg.Node_Constraint:
			e.Constraint.SkipValidation = false // There is no row yet.
			constraints = append(constraints, e.Constraint)
		default:
			return sqlerr.Unsupported("CREATE TABLE with LIKE")
		}
	}
	if err := c.addConstraints(t, constraints); err != nil {
		return err
	}
	return cmp.Or(c.checkDefinitions(t), c.checkGenerated(t, t.Columns...))
}

func (c *change) createTableAs(s *pg.CreateTableAsStmt) error {
	if s.Objtype != pg.ObjectType_OBJECT_TABLE {
		return sqlerr.Unsupported("a materialized view, on the stand-in,")
	}
	object, err := c.newRelation(s.Into.Rel, "table")
	if err != nil {
		return ignoreDuplicate(err, s.IfNotExists)
	}
	query, err := statementText(s.Query)
	if err != nil {
		return err
	}
	columns, err := c.queryColumns(query, words(s.Into.ColNames))
	if err == nil {
		err = c.inheritTraits(columns, s.Query)
	}
	if record := find(columns, func(c *catalog.Column) bool { return c.Type.Base == value.BaseRecord }); record != nil {
		return sqlerr.New(invalidTable, "column %q has pseudo-type record", record.Name)
	}
	c.cat.Tables = append(c.cat.Tables, &catalog.Table{Object: object, ID: c.nextID(), Columns: columns})
	if !s.Into.SkipData {
		c.Fill = "INSERT INTO " + Qualified(&object) + " (" + query + ")"
	}
	return err
}

// inheritTraits gives columns the collations and domains of a query's.
func (c *change) inheritTraits(columns []*catalog.Column, query *pg.Node) error {
	traits, err := planner.Stored(withoutBodies(c.cat), checking, query)
	for i, trait := range traits {
		columns[i].Collation = trait.Collation
		if !columns[i].Type.Array || c.domain(qualifiedName(trait.Domain)) != nil {
			columns[i].Domain = trait.Domain
		}
	}
	return err
}

var serialTypes = map[string]value.Base{
	"smallserial": value.BaseInt2, "serial2": value.BaseInt2,
	"serial": value.BaseInt4, "serial4": value.BaseInt4,
	"bigserial": value.BaseInt8, "serial8": value.BaseInt8,
}

// addColumn appends a column, and returns its constraints as those of the table.
func (c *change) addColumn(t *catalog.Table, def *pg.ColumnDef) ([]*pg.Constraint, error) {
	if _, err := findColumn(&t.Object, t.Columns, def.Colname); err == nil {
		return nil, sqlerr.New(duplicateColumn, "column %q of relation %q already exists", def.Colname, t.Name)
	}
	if len(t.Columns) == maxColumns {
		return nil, sqlerr.New(tooManyColumns, "tables can have at most %d columns", maxColumns)
	}
	column := &catalog.Column{Name: def.Colname}
	t.Columns = append(t.Columns, column)
	var err error
	if base, ok := serialTypes[dottedName(def.TypeName.Names).name]; ok {
		column.Type = value.Of(base)
		err = c.addCounter(t, len(t.Columns)-1, nil)
	} else {
		err = c.setType(column, def)
	}
	if err != nil {
		return nil, err
	}
	return c.columnConstraints(t, def)
}

func (c *change) setType(column *catalog.Column, def *pg.ColumnDef) (err error) {
	if column.Type, err = planner.ResolveType(c.cat, c.role.Name, def.TypeName); err != nil {
		return err
	}
	column.Domain, column.Collation = "", nil
	if n := dottedName(def.TypeName.Names); c.domain(n) != nil {
		if len(def.TypeName.ArrayBounds) > 0 {
			return sqlerr.Unsupported("an array of a domain, on the stand-in,")
		}
		column.Domain = n.String()
	}
	if def.CollClause != nil {
		column.Collation = catalog.PredefinedCollation(dottedName(def.CollClause.Collname).name)
	}
	return nil
}

func (c *change) columnConstraints(t *catalog.Table, def *pg.ColumnDef) (rest []*pg.Constraint, err error) {
	index := len(t.Columns) - 1
	column, self := t.Columns[index], []*pg.Node{pg.MakeStrNode(def.Colname)}
	for _, node := range def.Constraints {
		switch con := node.GetConstraint(); con.Contype {
		case pg.ConstrType_CONSTR_NOTNULL:
			column.NotNull = true
		case pg.ConstrType_CONSTR_DEFAULT:
			column.Default, err = rowExprText(con.RawExpr)
		case pg.ConstrType_CONSTR_GENERATED:
			column.Generated, err = rowExprText(con.RawExpr)
		case pg.ConstrType_CONSTR_IDENTITY:
			err = c.addIdentity(t, index, con)
		case pg.ConstrType_CONSTR_ATTR_DEFERRED:
			if len(rest) == 0 {
				return nil, sqlerr.New(sqlerr.SyntaxError, "misplaced INITIALLY DEFERRED clause")
			}
			rest[len(rest)-1].Initdeferred = true
		case pg.ConstrType_CONSTR_ATTR_DEFERRABLE:
			if len(rest) > 0 {
				rest[len(rest)-1].Deferrable = true
			}
		case pg.ConstrType_CONSTR_NULL, pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_IMMEDIATE:
		default:
			con.Keys, con.FkAttrs = self, self
			rest = append(rest, con)
		}
		if err != nil {
			return nil, err
		}
	}
	return rest, nil
}

func (c *change) addIdentity(t *catalog.Table, column int, con *pg.Constraint) error {
	t.Columns[column].Identity = identityKind(con.GeneratedWhen)
	return c.addCounter(t, column, con.Options)
}
