package catgen

import (
	"fmt"
	"slices"
	"strings"
)

const (
	users = 3
	// Rows up to steadyRows are never deleted, since an expression over no row may fail or not.
	steadyRows = 4
	maxRows    = 6
)

// The table things has no policy, and the guarded tables have its columns.
const things = "public.things"

var (
	guarded = []string{"public.notes", "public.files"}
	// Tables have the rows that generated expressions read.
	Tables = append([]string{things}, guarded...)
)

// column is a column, an argument or a variable.
type column struct {
	name string
	typ  sqlType
}

// scope is what an expression may read.
type scope []column

func (g *Generator) addTables() {
	g.add("CREATE TYPE public.mood AS ENUM ('sad', 'calm', 'glad')")
	var definitions []string
	for _, t := range g.types {
		if t.schema == "" || g.chance(50) {
			stem, _, _ := strings.Cut(strings.NewReplacer("(", " ", "[]", "s").Replace(t.name), " ")
			c := column{fmt.Sprint(stem, "_", len(g.columns)), t}
			definition := c.name + " " + t.qualified()
			if t.kind == str && g.sometimes(collations, 50) {
				definition += " COLLATE " + g.collation()
			}
			g.columns, definitions = append(g.columns, c), append(definitions, definition)
		}
	}
	for _, table := range Tables {
		if table == things {
			g.add("CREATE TABLE " + things + " (id int PRIMARY KEY, owner int, mood public.mood, " + strings.Join(definitions, ", ") +
				", address inet DEFAULT '10.0.0.1', period tstzrange DEFAULT '[2024-01-01 00:00+00,)', price money DEFAULT 1.5)")
		} else {
			g.add("CREATE TABLE " + table + " (LIKE " + things + " INCLUDING ALL)")
		}
		g.add("GRANT SELECT ON " + table + " TO " + readers)
		for id := range maxRows {
			g.add(g.insert(table, id+1))
		}
	}
}

func (g *Generator) insert(table string, id int) string {
	return fmt.Sprintf("INSERT INTO %s VALUES (%d, %d, '%s', %s) ON CONFLICT DO NOTHING", table, id, g.rand.IntN(users), pick(g, "sad", "calm", "glad"),
		list(g.columns, func(_ int, c column) string { return g.cell(c.typ) }))
}

// cell is a value that a column of the type takes.
func (g *Generator) cell(t sqlType) string {
	values := literals[t.kind]
	switch {
	case strings.HasPrefix(t.name, "domain"):
		values = values[:safeLiterals]
	case g.chance(10):
		return "NULL"
	case t.kind == number && strings.HasSuffix(t.name, "int"), t.name == "numeric(2)", t.name == "numeric(4,1)":
		values = values[:slices.Index(values, "1.25")]
	case strings.HasSuffix(t.name, "]") && t.name != "int[]":
		values = values[:len(values)-1]
	case t.kind == str && strings.Contains(t.name, "("):
		values = filter(values, func(v string) bool { return v != "abcdef" })
	}
	return quote(pick(g, values...))
}

// Transaction is a few writes, which fail together if a migration has tightened a domain.
func (g *Generator) Transaction() []string {
	if g.sometimes(joins, 40) {
		return g.plain.Transaction()
	}
	statements := make([]string, pick(g, 1, 1, 2, 3))
	for i := range statements {
		table, id := pick(g, things, pick(g, Tables...)), 1+g.rand.IntN(maxRows)
		statements[i] = fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, id)
		switch {
		case g.chance(50):
			statements[i] = fmt.Sprintf("UPDATE %s SET %s WHERE id = %d", table, list(g.rand.Perm(len(g.columns))[:6], func(_, at int) string {
				return g.columns[at].name + " = " + g.cell(g.columns[at].typ)
			}), id)
		case id <= steadyRows || g.chance(50):
			statements[i] += "; " + g.insert(table, id)
		}
	}
	return statements
}

func (g *Generator) policy(table string) string {
	return g.somePath() + "ALTER POLICY readers ON " + table + " USING (" + g.over(nil).overRows().condition() + ")"
}

func (g *Generator) addViews() {
	for range 3 {
		g.views = append(g.views, fmt.Sprint(g.anySchema(), ".view", g.next()))
		g.add(g.view(g.views[len(g.views)-1]))
	}
}

func (g *Generator) view(name string) string {
	return fmt.Sprintf("%sDROP VIEW IF EXISTS %s; CREATE VIEW %[2]s%s AS SELECT id, %s AS v FROM %s; GRANT SELECT ON %[2]s TO %[6]s",
		g.somePath(), name, g.maybe(50, " WITH (security_invoker)"), g.over(g.columns).any(), things, readers)
}

// Migration changes what some names or values mean, or a policy or a view. It may fail.
func (g *Generator) Migration() []string {
	choices := []func() string{
		func() string { return g.policy(pick(g, guarded...)) },
		func() string { return g.view(pick(g, g.views...)) },
		g.replaceHelper, g.replaceHelper, g.rowFunction, g.privilege,
	}
	for _, change := range []struct {
		feature
		make func() string
	}{
		{paths, g.place}, {paths, g.schemaChange}, {paths, g.setting}, {overloads, g.overload}, {shadows, g.shadow}, {overloads, g.dropNamed},
		{shadows, g.dropNamed}, {domains, g.alterDomain}, {zones, g.setting}, {styles, g.setting}, {roleSettings, g.setting},
		{operators, g.operator}, {casts, g.cast}, {aggregates, g.aggregate}, {oddities, g.oddity},
		{joins, func() string { return strings.Join(g.plain.Migration(), "; ") }},
	} {
		if g.has(change.feature) {
			choices = append(choices, change.make)
		}
	}
	return []string{pick(g, choices...)()}
}
