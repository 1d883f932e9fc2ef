package ddl

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func (c *change) createView(s *pg.ViewStmt) error {
	if s.WithCheckOption != pg.ViewCheckOption_NO_CHECK_OPTION {
		return sqlerr.Unsupported("WITH CHECK OPTION")
	}
	if err := c.adopt(nil, s.Query); err != nil {
		return err
	}
	query, err := statementText(s.Query)
	if err != nil {
		return err
	}
	columns, err := c.queryColumns(query, words(s.Aliases))
	if err != nil {
		return err
	}
	v := c.view(relationName(s.View))
	if v == nil || !s.Replace {
		v = &catalog.View{}
		if v.Object, err = c.newRelation(s.View, "table"); err != nil {
			return err
		}
		c.cat.Views = append(c.cat.Views, v)
	}
	for i, old := range v.Columns {
		if i >= len(columns) || columns[i].Name != old.Name || columns[i].Type != old.Type {
			return sqlerr.New(invalidTable, "cannot drop, rename or change the type of view column %q", old.Name)
		}
		columns[i].Grants = old.Grants
	}
	return c.keepingMeanings(&v.Object, func() error {
		*v = catalog.View{Object: v.Object, Columns: columns, Query: query}
		return cmp.Or(c.mustOwn(&v.Object, "view"), setViewOptions(v, s.Options, true))
	})
}

func (c *change) queryColumns(query string, aliases []string) ([]*catalog.Column, error) {
	results, err := describe(c.cat, query)
	if err != nil {
		return nil, err
	}
	if len(aliases) > len(results) {
		return nil, sqlerr.New(sqlerr.SyntaxError, "more column names were given than the query has columns")
	}
	var columns []*catalog.Column
	for i, result := range results {
		if i < len(aliases) {
			result.Name = aliases[i]
		}
		if find(columns, func(c *catalog.Column) bool { return c.Name == result.Name }) != nil {
			return nil, sqlerr.New(duplicateColumn, "column %q specified more than once", result.Name)
		}
		columns = append(columns, &catalog.Column{Name: result.Name, Type: result.Type})
	}
	return columns, nil
}

func alterView(v *catalog.View, cmd *pg.AlterTableCmd) error {
	set := cmd.Subtype == pg.AlterTableType_AT_SetRelOptions
	if !set && cmd.Subtype != pg.AlterTableType_AT_ResetRelOptions {
		return unsupportedCommand(cmd)
	}
	return setViewOptions(v, cmd.Def.GetList().Items, set)
}

// setViewOptions sets the options, or else resets them.
func setViewOptions(v *catalog.View, options []*pg.Node, set bool) error {
	for _, node := range options {
		option := node.GetDefElem()
		on, err := OptionBool(option)
		switch {
		case err != nil:
			return err
		case option.Defname == "security_invoker":
			v.SecurityInvoker = on && set
		case option.Defname == "security_barrier":
			v.SecurityBarrier = on && set
		default:
			return sqlerr.Unsupported("the view option %s", option.Defname)
		}
	}
	return nil
}
