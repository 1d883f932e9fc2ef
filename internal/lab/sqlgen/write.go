package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

// Transaction is a few writes for the owner to run, as one transaction or not.
func (g *Generator) Transaction() []string {
	statements := make([]string, pick(g, 1, 1, 1, 2, 3, 5))
	for i := range statements {
		switch t, kind := pick(g, g.tables...), g.rand.IntN(20); {
		case kind < 6:
			statements[i] = g.insert(t, pick(g, 1, 1, 2, 5))
		case kind < 9:
			statements[i] = "DELETE FROM " + t.name + " WHERE " + g.target(t)
		case kind < 10 && t.key != nil:
			statements[i] = g.changeKey(t)
		default:
			statements[i] = fmt.Sprintf("UPDATE %s SET %s WHERE %s", t.name, g.assignments(t), g.target(t))
		}
	}
	return statements
}

func (g *Generator) insert(t *table, rows int) string {
	conflict := " ON CONFLICT DO NOTHING"
	if rows == 1 && t.key != nil && g.chance(50) {
		c := pick(g, t.columns[len(t.key):]...).sql
		conflict = fmt.Sprintf(" ON CONFLICT (%s) DO UPDATE SET %s = excluded.%[2]s", strings.Join(t.key, ", "), c)
	}
	names := list(len(t.columns), func(i int) string { return t.columns[i].sql })
	return "INSERT INTO " + t.name + " (" + names + ") VALUES " + list(rows, func(int) string {
		return "(" + list(len(t.columns), func(i int) string { return g.cell(t.columns[i]) }) + ")"
	}) + conflict
}

// target picks about one row, or now and then several.
func (g *Generator) target(t *table) string {
	first, other := t.columns[0], pick(g, t.columns...)
	switch {
	case g.chance(20):
		return other.sql + " = " + g.literal(other)
	case first.wide:
		return fmt.Sprintf("id IN (%s, %s)", g.literal(first), g.literal(first))
	default:
		return fmt.Sprintf("owner = %s AND team = %s", g.literal(first), g.literal(first))
	}
}

func (g *Generator) assignments(t *table) string {
	free := t.columns[len(t.key):]
	chosen := g.rand.Perm(len(free))
	return list(1+g.rand.IntN(2), func(i int) string {
		c := free[chosen[i]]
		switch {
		case c.typ == boolean && g.chance(50):
			return c.sql + " = NOT " + c.sql
		case c.typ == integer && !c.wide && g.chance(30):
			return fmt.Sprintf("%s = (%[1]s + 1) %% %d", c.sql, smallInts)
		default:
			return c.sql + " = " + g.cell(c)
		}
	})
}

// changeKey moves rows to a value of their first key column that no row has.
func (g *Generator) changeKey(t *table) string {
	c := t.columns[0]
	return fmt.Sprintf("UPDATE %s SET %s = %s WHERE %[2]s = %[4]s AND NOT EXISTS (SELECT 1 FROM %[1]s WHERE %[2]s = %[3]s)",
		t.name, c.sql, g.literal(c), g.literal(c))
}

// Migration is a change to columns, indexes, policies, owners or functions, or a TRUNCATE, for the owner to
// run. Earlier queries fail after it if they name a column that it dropped, renamed or
// retyped.
func (g *Generator) Migration() []string {
	t := pick(g, g.tables...)
	switch kind := g.rand.IntN(13); {
	case kind == 12:
		return []string{g.ownership()}
	case kind < 3:
		return []string{g.changeColumns(t)}
	case kind < 4:
		return []string{g.index(t)}
	case kind < 5 && len(t.indexes) > 0:
		return []string{"DROP INDEX IF EXISTS " + takeOne(g, &t.indexes)}
	case kind < 6:
		return []string{"ALTER TABLE " + t.name + pick(g, " ENABLE", " ENABLE", " DISABLE") + " ROW LEVEL SECURITY"}
	case kind < 7:
		return []string{pick(g, g.teamsFunction, g.memberFunction, g.treeFunctions)()}
	case kind < 8:
		return []string{"TRUNCATE " + t.name, g.insert(t, ids)}
	case kind < 9:
		return []string{fmt.Sprintf("ALTER POLICY %s ON %s USING (%s)", pick(g, t.policies...), t.name, g.rule(t))}
	case kind < 10 && len(t.policies) < 4:
		return []string{g.anyPolicy(t)}
	default:
		return []string{"DROP POLICY " + takeOne(g, &t.policies) + " ON " + t.name, g.policy(t, "PERMISSIVE", "PUBLIC")}
	}
}

func (g *Generator) changeColumns(t *table) string {
	alter := "ALTER TABLE " + t.name
	if len(t.columns) == t.fixed || len(t.columns) < t.fixed+5 && g.chance(50) {
		c := g.newColumn()
		t.columns = append(t.columns, c)
		return alter + " ADD COLUMN " + c.definition() + " DEFAULT " + g.cell(c)
	}
	at := t.fixed + g.rand.IntN(len(t.columns)-t.fixed)
	old := t.columns[at].sql
	if t.columns[at].typ == smallint || t.columns[at].typ == integer && g.chance(50) {
		t.columns[at].typ = bigint
		return alter + " ALTER COLUMN " + old + " TYPE bigint"
	}
	if g.chance(30) {
		t.columns[at].sql = g.name("f")
		return alter + " RENAME COLUMN " + old + " TO " + t.columns[at].sql
	}
	t.columns = slices.Delete(t.columns, at, at+1)
	return alter + " DROP COLUMN " + old
}

func takeOne(g *Generator, names *[]string) string {
	at := g.rand.IntN(len(*names))
	name := (*names)[at]
	*names = slices.Delete(*names, at, at+1)
	return name
}
