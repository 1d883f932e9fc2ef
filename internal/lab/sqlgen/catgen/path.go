package catgen

import (
	"fmt"
	"slices"
	"strings"
)

// The last has no USAGE for anon, whose search path therefore skips it.
var schemaNames = []string{"app", `"App"`, `"a, b"`, `"q""x"`, "authenticated", "staff"}

func (g *Generator) addSchemas() {
	if !g.has(paths) {
		return
	}
	for _, name := range schemaNames {
		if g.chance(60) {
			g.schemas = append(g.schemas, name)
			g.add("CREATE SCHEMA " + name + "; GRANT USAGE ON SCHEMA " + name + " TO " + map[bool]string{false: readers, true: "authenticated"}[name == "staff"])
		}
	}
}

func (g *Generator) anySchema() string {
	return pick(g, "public", pick(g, g.schemas...), pick(g, g.schemas...))
}

// spell names an object, often without its schema.
func (g *Generator) spell(schema, name string) string {
	if schema == "" || g.chance(map[bool]int{true: 80, false: 15}[schema == "public"]) {
		return name
	}
	return schema + "." + name
}

// path is a search path, as SET takes it and as the setting's own text.
func (g *Generator) path() string {
	items := filter(slices.Concat(g.schemas[1:], []string{`"$user"`, "pg_catalog", pick(g, "APP", "App", "missing", "pg_temp")}), func(string) bool { return g.chance(55) })
	if g.has(joins) || len(items) == 0 || g.chance(90) {
		items = append(items, "public")
	}
	g.rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return strings.Join(items, pick(g, ", ", ",", " , "))
}

// somePath starts a transaction whose names are looked up on a path that no reader has.
func (g *Generator) somePath() string {
	if g.sometimes(paths, 50) {
		return "SET LOCAL search_path = " + g.path() + "; "
	}
	return ""
}

// place makes or drops one of the relations of that name, each of which tells where it is.
func (g *Generator) place() string {
	name := pick(g, g.schemas...) + ".place"
	row := fmt.Sprintf("SELECT %d AS id, %s::text AS v", g.next(), quote(name))
	switch kind := g.rand.IntN(10); {
	case kind < 4:
		return fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, v text); INSERT INTO %[1]s %s; GRANT SELECT ON %[1]s TO %[3]s", name, row, readers)
	case kind < 8:
		return fmt.Sprintf("CREATE VIEW %s AS %s; GRANT SELECT ON %[1]s TO %[3]s", name, row, pick(g, readers, readers, "authenticated"))
	case g.sometimes(oddities, 60):
		return "CREATE " + pick(g, "SEQUENCE "+name, "TYPE "+name+" AS (id int, v text)", "MATERIALIZED VIEW "+name+" AS "+row)
	default:
		return "DROP " + pick(g, "TABLE ", "VIEW ") + name
	}
}

func (g *Generator) schemaChange() string {
	a, b := pick(g, schemaNames...), pick(g, schemaNames...)
	return pick(g, "GRANT USAGE ON SCHEMA "+a+" TO "+readers, "REVOKE USAGE ON SCHEMA "+a+" FROM anon",
		fmt.Sprintf("ALTER SCHEMA %s RENAME TO swap; ALTER SCHEMA %s RENAME TO %[1]s; ALTER SCHEMA swap RENAME TO %[2]s", a, b))
}
