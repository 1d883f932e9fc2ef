package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

type table struct {
	name string
	// Policies and views read only the first fixed columns, which no migration touches.
	columns   scope
	fixed     int
	generated scope
	key       []string
	policies  []string
	indexes   []string
}

const (
	meFunction = `CREATE OR REPLACE FUNCTION me() RETURNS int LANGUAGE sql STABLE AS $$ SELECT (auth.jwt() ->> 'sub')::int $$`
	readers    = "anon, authenticated"
)

func (g *Generator) invent() {
	g.schema = []string{"CREATE TYPE stage AS ENUM ('new', 'active', 'done')", meFunction}
	g.addTable(&table{name: "members", key: []string{"owner", "team"}, columns: []column{
		{sql: "owner", typ: integer, notNull: true}, {sql: "team", typ: integer, notNull: true},
		{sql: "level", typ: integer}, {sql: "active", typ: boolean, notNull: true},
	}})
	g.schema = append(g.schema, g.teamsFunction(), g.memberFunction())
	for range 3 {
		g.addTable(&table{name: g.name("t"), key: pick(g, []string{"id"}, []string{"id"}, []string{"id"}, []string{"team", "id"}, nil), columns: []column{
			{sql: "id", typ: integer, notNull: true, wide: true}, {sql: "team", typ: integer, notNull: true},
			{sql: "owner", typ: integer}, {sql: "ref", typ: integer, wide: true},
			{sql: "label", typ: text}, {sql: "active", typ: boolean},
		}})
	}
	g.schema = append(g.schema, g.treeFunctions())
	for _, t := range g.tables {
		if g.chance(80) {
			g.schema = append(g.schema, "ALTER TABLE "+t.name+" ENABLE ROW LEVEL SECURITY")
		}
		g.schema = append(g.schema, g.policy(t, "PERMISSIVE", "PUBLIC"))
		for range g.rand.IntN(3) {
			g.schema = append(g.schema, g.anyPolicy(t))
		}
	}
	g.addView()
	g.addSummary()
	g.addFunctions()
	for range g.rand.IntN(3) {
		g.schema = append(g.schema, g.ownership())
	}
}

// ownership changes whose policies a view or a table is read under, or whether any apply.
func (g *Generator) ownership() string {
	t, owner := pick(g, g.tables...), pick(g, "anon", "authenticated", "CURRENT_USER")
	switch g.rand.IntN(3) {
	case 0:
		return "ALTER TABLE " + t.name + pick(g, " FORCE", " FORCE", " NO FORCE") + " ROW LEVEL SECURITY"
	case 1:
		return fmt.Sprintf("ALTER TABLE %s OWNER TO %s; GRANT SELECT ON %[1]s TO %[3]s", t.name, owner, readers)
	default:
		return fmt.Sprintf("ALTER VIEW %s OWNER TO %s; GRANT SELECT ON %[1]s TO %[3]s", pick(g, g.views...).name, owner, readers)
	}
}

// addSummary makes a view that groups a join of a table and the first view.
func (g *Generator) addSummary() {
	view := &table{name: g.name("v"), columns: scope{{sql: "team", typ: integer}, {sql: "total", typ: bigint}, {sql: "label", typ: text}}}
	g.schema = append(g.schema, fmt.Sprintf("CREATE VIEW %s%s AS SELECT t.team, count(v.id) AS total, max(v.label) AS label FROM %s t LEFT JOIN %s v ON v.owner = t.owner GROUP BY t.team",
		view.name, pick(g, "", " WITH (security_invoker = true)"), pick(g, g.tables...).name, g.views[0].name), "GRANT SELECT ON "+view.name+" TO "+readers)
	g.views = append(g.views, view)
}

// addFunctions makes the functions that only queries call.
func (g *Generator) addFunctions() {
	create := func(signature, body string) {
		g.schema = append(g.schema, fmt.Sprintf("CREATE FUNCTION %s LANGUAGE sql STABLE%s%s AS $$ %s $$", signature,
			pick(g, "", " STRICT"), pick(g, "", " SECURITY DEFINER"), fmt.Sprintf(body, pick(g, g.tables[1:]...).name)))
	}
	create("label_of(wanted int) RETURNS text", "SELECT coalesce(label, '-') FROM %s WHERE id IS DISTINCT FROM $1 ORDER BY id, 1")
	create("owned_by(who int) RETURNS TABLE (n int, label text)", "SELECT t.team, t.label FROM %s t WHERE t.owner = who OR who IS NULL")
}

func (g *Generator) addTable(t *table) {
	t.fixed = len(t.columns)
	for range 1 + g.rand.IntN(4) {
		t.columns = append(t.columns, g.newColumn())
	}
	definitions := list(len(t.columns), func(i int) string { return t.columns[i].definition() })
	if g.chance(30) && (t.key != nil || g.release >= fullRelease) {
		t.generated = scope{{sql: "derived", typ: integer}}
		definitions += ", derived int GENERATED ALWAYS AS ((team + owner) % 4) STORED"
	}
	if t.key == nil {
		g.schema = append(g.schema, fmt.Sprintf("CREATE TABLE %s (%s)", t.name, definitions), "ALTER TABLE "+t.name+" REPLICA IDENTITY FULL")
	} else {
		g.schema = append(g.schema, fmt.Sprintf("CREATE TABLE %s (%s, PRIMARY KEY (%s))", t.name, definitions, strings.Join(t.key, ", ")))
	}
	for range g.rand.IntN(3) {
		g.schema = append(g.schema, g.index(t))
	}
	g.schema = append(g.schema, "GRANT SELECT ON "+t.name+" TO "+readers, g.insert(t, ids))
	g.tables = append(g.tables, t)
}

func (g *Generator) newColumn() column {
	return column{sql: g.name("f"), typ: pick(g, columnTypes...), notNull: g.chance(30)}
}

func (c column) definition() string {
	if c.notNull {
		return c.sql + " " + string(c.typ) + " NOT NULL"
	}
	return c.sql + " " + string(c.typ)
}

func (g *Generator) index(t *table) string {
	name := g.name("i")
	t.indexes = append(t.indexes, name)
	return fmt.Sprintf("CREATE INDEX %s ON %s (%s)", name, t.name, list(1+g.rand.IntN(3), func(int) string {
		return pick(g, slices.Concat(t.columns, t.generated)...).sql + g.direction()
	}))
}

func (g *Generator) direction() string {
	return pick(g, "", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST")
}

func (g *Generator) addView() {
	t := pick(g, g.tables[1:]...)
	view := &table{name: g.name("v"), columns: slices.Clone(t.columns[:t.fixed])}
	g.views = append(g.views, view)
	g.schema = append(g.schema, fmt.Sprintf("CREATE VIEW %s%s AS SELECT %s FROM %s WHERE %s",
		view.name, pick(g, "", " WITH (security_invoker = true)", " WITH (security_barrier = true)"),
		list(t.fixed, func(i int) string { return t.columns[i].sql }), t.name, pick(g, "active", "team < 3", "owner = me() OR active")),
		"GRANT SELECT ON "+view.name+" TO "+readers)
}

func (g *Generator) teamsFunction() string {
	return "CREATE OR REPLACE FUNCTION my_teams() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public" +
		" AS $$ SELECT team FROM members WHERE owner = me()" + g.membership("") + " $$"
}

func (g *Generator) memberFunction() string {
	test := "EXISTS (SELECT 1 FROM members m WHERE m.owner = me() AND m.team = wanted" + g.membership("m.") + ")"
	return "CREATE OR REPLACE FUNCTION is_member(wanted int) RETURNS boolean STABLE SECURITY DEFINER SET search_path = public LANGUAGE " +
		pick(g, "sql AS $$ SELECT "+test+" $$", "plpgsql AS $$ BEGIN RETURN "+test+"; END $$", "plpgsql AS $$ "+pick(g, procedures(g.membership("m."))...)+" $$")
}

// membership is a further condition on a row of members, or none.
func (g *Generator) membership(prefix string) string {
	return pick(g, "", " AND "+prefix+"active", " AND "+prefix+"level >= 1")
}

func (g *Generator) anyPolicy(t *table) string {
	return g.policy(t, pick(g, "PERMISSIVE", "PERMISSIVE", "RESTRICTIVE"), pick(g, "PUBLIC", "authenticated", "authenticated", "anon"))
}

func (g *Generator) policy(t *table, kind, role string) string {
	name, using := g.name("p"), g.rule(t)
	t.policies = append(t.policies, name)
	if kind == "RESTRICTIVE" || g.chance(40) {
		using += " OR " + g.rule(t)
	} else if g.chance(15) {
		using += " AND " + g.rule(t)
	}
	return fmt.Sprintf("CREATE POLICY %s ON %s AS %s FOR %s TO %s USING (%s)", name, t.name, kind, pick(g, "SELECT", "SELECT", "ALL"), role, using)
}

// rule is one term of a policy.
func (g *Generator) rule(t *table) string {
	rules := []string{
		"owner = me()", "owner = (SELECT me())", "active", "team <> 1", "(auth.jwt() ->> 'admin')::boolean",
		"team = (auth.jwt() -> 'app' ->> 'team')::int", "team IN (SELECT my_teams())", "is_member(team)", "team = ANY (ARRAY(SELECT my_teams()))",
	}
	position := slices.Index(g.tables, t)
	if position > 0 {
		rules = append(rules,
			"team IN (SELECT team FROM members WHERE owner = me()"+g.membership("")+")",
			"EXISTS (SELECT 1 FROM members m WHERE m.owner = me() AND m.team = "+t.name+".team"+g.membership("m.")+")",
			"EXISTS (SELECT 1 FROM members m WHERE m.owner = me() AND m.team = "+t.name+".team AND (m.level = 0 OR "+t.name+".active))",
			"NOT EXISTS (SELECT 1 FROM members m WHERE m.owner = "+t.name+".owner AND NOT m.active)",
			"EXISTS (SELECT 1 FROM members m WHERE m.owner = me() AND m.level = 3)",
			pick(g, "id", "ref")+" IN (SELECT below_mine())", "under_mine("+pick(g, "id", "ref")+")")
	}
	if position > 1 {
		parent := pick(g, g.tables[1:position]...).name
		rules = append(rules, "EXISTS (SELECT 1 FROM "+parent+" p WHERE p.id = "+t.name+".ref)",
			"ref IN (SELECT p.id FROM "+parent+" p JOIN members m ON m.team = p.team WHERE m.owner = me())")
	}
	return pick(g, rules...)
}
