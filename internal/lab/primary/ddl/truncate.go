package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Truncated lists the tables that a TRUNCATE empties, if the role may run it.
func Truncated(cat *catalog.Catalog, role string, s *pg.TruncateStmt) (ids []catalog.TableID, err error) {
	c := &change{cat: cat}
	for _, node := range s.Relations {
		t := c.table(relationName(node.GetRangeVar()))
		if t == nil {
			return nil, sqlerr.New(sqlerr.UndefinedTable, "table %q does not exist", node.GetRangeVar().Relname)
		}
		if err := MayUseSchema(cat, role, t.Schema); err != nil {
			return nil, err
		}
		ids = append(without(ids, t.ID), t.ID)
	}
	for i := 0; i < len(ids); i++ {
		t := cat.Table(ids[i])
		if c.builtIn(t.Schema) || !cat.Authority(role).May("TRUNCATE", &t.Object) {
			return nil, sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for table %s", t.Name)
		}
		for _, child := range cat.Tables {
			if slices.Contains(ids, child.ID) || find(child.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.Table == t.ID }) == nil {
				continue
			}
			if s.Behavior != pg.DropBehavior_DROP_CASCADE {
				return nil, sqlerr.New(sqlerr.FeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint: %q refers to %q", child.Name, t.Name)
			}
			ids = append(ids, child.ID)
		}
	}
	return ids, nil
}

// restartIdentities is what TRUNCATE ... RESTART IDENTITY does to the catalog.
func (c *change) restartIdentities(stmt *pg.TruncateStmt) error {
	tables, err := Truncated(c.cat, c.role.Name, stmt)
	if err != nil {
		return err
	}
	for _, s := range c.cat.StandIn.Sequences {
		if slices.Contains(tables, s.Table) {
			if err := c.mustOwn(&s.Object, "sequence"); err != nil {
				return err
			}
			c.restart(s, s.Start)
		}
	}
	return nil
}
