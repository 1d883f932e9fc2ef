package costtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Each policy exists once for each of two roles, under names that sort in opposite orders.
const usualRole, renamedRole = "authenticated", "renamed"

// world is a random multi-tenant application. Tenant 0 has 300 people and most rows, and tenant 1 has 40
// people. Person 1000t + k is in tenant t, and owns the more rows the smaller k is. Those with k < 2 are admins.
type world struct {
	*rand.Rand
	tables []*table
	// keyType is that of all keys, which the function key makes from numbers.
	keyType       string
	schema, seeds []string
	// policies has the statements that a report shows, by table.
	policies map[string][]string
}

// table is one of a tree of tables. Each row has a parent, unless the table is the root. The parents with
// the smallest numbers have the most children.
type table struct {
	name     string
	parent   *table
	children []*table
	rows     int
	// tenanted says that policies and queries may use the column tenant_id, which every table has.
	tenanted bool
	// linked says that there are the tables <name>_people and <name>_tags.
	linked bool
	guard  guard
}

// guard is the costliest sort of policy that stands between a user and a table's rows.
type guard int

const (
	byTenant guard = iota
	byParent
	byRow
)

func (g guard) String() string { return [...]string{"tenant", "parent", "row"}[g] }

func pick[T any](r *rand.Rand, among ...T) T { return among[r.IntN(len(among))] }

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), policies: map[string][]string{}}
	w.addBasics(seed)
	names := strings.Fields("boxes cards drafts entries files goals notes orders")
	w.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	top := w.addTable(names[0], nil, 100+w.IntN(300), false)
	middle := w.addTable(names[1], top, 9000+w.IntN(6000), true)
	w.addTable(names[2], middle, 12_000+w.IntN(10_000), w.IntN(3) == 0)
	w.addTable(names[3], pick(w.Rand, top, middle), 1000+w.IntN(6000), true)
	w.schema = append(w.schema, "GRANT SELECT ON ALL TABLES IN SCHEMA public TO "+usualRole+", "+renamedRole)
	return w
}

func (w *world) define(format string, args ...any) {
	w.schema = append(w.schema, fmt.Sprintf(format, args...))
}

func (w *world) seed(format string, args ...any) {
	w.seeds = append(w.seeds, fmt.Sprintf(format, args...))
}

func (w *world) addBasics(seed uint64) {
	w.keyType = pick(w.Rand, "bigint", "uuid", "text")
	w.define(`CREATE ROLE %s; GRANT USAGE ON SCHEMA auth TO %[1]s`, renamedRole)
	w.define(`CREATE FUNCTION key(n bigint) RETURNS %s LANGUAGE sql IMMUTABLE RETURN %s`, w.keyType,
		map[string]string{"bigint": "n", "uuid": "md5(n::text)::uuid", "text": "left(md5(n::text), 12)"}[w.keyType])
	w.define(`CREATE FUNCTION person(n bigint) RETURNS uuid LANGUAGE sql IMMUTABLE RETURN md5(n::text)::uuid;
		CREATE FUNCTION mix(x bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN x * x %% 2147483647 * x %% 2147483647;
		CREATE FUNCTION draw(n bigint, salt bigint, size bigint) RETURNS int LANGUAGE sql IMMUTABLE
			RETURN (mix((n * 48271 + salt * 69621007 + %d) %% 2147483647) %% size)::int;
		CREATE FUNCTION skewed(n bigint, salt bigint, size bigint) RETURNS int LANGUAGE sql IMMUTABLE
			RETURN (size * draw(n, salt, 1000) * draw(n, salt + 500, 1000) / 1000000)::int;
		CREATE FUNCTION people_in(tenant int) RETURNS int LANGUAGE sql IMMUTABLE RETURN CASE tenant WHEN 0 THEN 300 WHEN 1 THEN 40 ELSE 8 END;
		CREATE TABLE people (id uuid PRIMARY KEY, tenant_id int NOT NULL, title text NOT NULL, seen int NOT NULL DEFAULT 0);
		CREATE INDEX ON people (tenant_id);
		CREATE TABLE members (tenant_id int, person_id uuid REFERENCES people, admin boolean NOT NULL, PRIMARY KEY (tenant_id, person_id));
		CREATE INDEX ON members (person_id);
		CREATE TABLE tags (id int PRIMARY KEY, tenant_id int NOT NULL, title text NOT NULL, UNIQUE (tenant_id, title));
		CREATE FUNCTION my_tenants() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER
			AS 'SELECT tenant_id FROM members WHERE person_id = auth.uid()';
		CREATE FUNCTION is_member(t int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER
			AS 'SELECT EXISTS (SELECT 1 FROM members WHERE tenant_id = t AND person_id = auth.uid())'`, seed%1_000_000*1009)
	const everyone = "FROM generate_series(0, 9) t, generate_series(0, people_in(t) - 1) k"
	w.seed(`INSERT INTO people SELECT person(t * 1000 + k), t, 'person ' || k %s`, everyone)
	w.seed(`INSERT INTO members SELECT t, person(t * 1000 + k), k < 2 %s`, everyone)
	w.seed(`INSERT INTO tags SELECT t * 100 + k, t, 'tag ' || k FROM generate_series(0, 9) t, generate_series(0, 39) k`)
	w.protect("members", "", "tenant_id IN (SELECT my_tenants())")
	w.protect("people", "", pick(w.Rand, w.ownTenant("people"), "id = auth.uid() OR EXISTS (SELECT 1 FROM members m WHERE m.person_id = people.id)"))
	w.protect("tags", "", w.ownTenant("tags"))
}

func (w *world) ownTenant(name string) string {
	return pick(w.Rand, "tenant_id = (auth.jwt() ->> 'tenant')::int", "tenant_id IN (SELECT my_tenants())", "is_member(tenant_id)",
		"tenant_id IN (SELECT tenant_id FROM members WHERE person_id = auth.uid())",
		"EXISTS (SELECT 1 FROM members m WHERE m.tenant_id = "+name+".tenant_id AND m.person_id = auth.uid())")
}

func (w *world) protect(name, restrictive string, permissive ...string) {
	w.define("ALTER TABLE %s ENABLE ROW LEVEL SECURITY", name)
	add := func(place int, mode, condition string) {
		const format = "CREATE POLICY %s%d ON %s%s TO %[1]s USING (%[5]s)"
		w.policies[name] = append(w.policies[name], fmt.Sprintf(format, usualRole, place, name, mode, condition))
		w.define(format, usualRole, place, name, mode, condition)
		w.define(format, renamedRole, 9-place, name, mode, condition)
	}
	for i, condition := range permissive {
		add(i, "", condition)
	}
	if restrictive != "" {
		add(len(permissive), " AS RESTRICTIVE", restrictive)
	}
}

func (w *world) addTable(name string, parent *table, rows int, linked bool) *table {
	t := &table{name: name, parent: parent, rows: rows, linked: linked, tenanted: parent == nil || w.IntN(3) > 0}
	w.tables = append(w.tables, t)
	salt, reference, keys := 20*len(w.tables), "", []string{"owner_id, ", ""}
	from, parentID, tenant := "", "NULL", fmt.Sprintf("CASE WHEN n %% 10 < 6 THEN 0 WHEN n %% 10 < 8 THEN 1 ELSE 2 + draw(n, %d, 8) END", salt)
	if parent != nil {
		parent.children, reference, keys = append(parent.children, t), " NOT NULL REFERENCES "+parent.name, append(keys, "parent_id, ")
		from, parentID, tenant = fmt.Sprintf("JOIN %s p ON p.id = key(skewed(g.n, %d, %d))", parent.name, salt, parent.rows), "p.id", "p.tenant_id"
	}
	if t.tenanted {
		keys = append(keys, "tenant_id, ")
	}
	w.define(`CREATE TABLE %s (id %s PRIMARY KEY, n int NOT NULL, tenant_id int NOT NULL, parent_id %[2]s%s, owner_id uuid NOT NULL REFERENCES people,
		state text NOT NULL, private boolean NOT NULL, amount int NOT NULL, title text NOT NULL, at timestamptz NOT NULL)`, name, w.keyType, reference)
	for _, key := range keys {
		w.define("CREATE INDEX ON %s (%sat DESC, id DESC)", name, key)
	}
	// The newest rows are those with the most children, those with the fewest, or any.
	age := pick(w.Rand, "g.n", fmt.Sprint(rows, " - g.n"), fmt.Sprintf("draw(g.n, %d, 1000000)", salt+1))
	w.seed(`INSERT INTO %[1]s SELECT key(g.n), g.n, %[2]s, %[3]s, person((%[2]s) * 1000 + skewed(g.n, %[4]d + 2, people_in(%[2]s))),
		CASE WHEN draw(g.n, %[4]d + 3, 200) = 0 THEN 'lost' WHEN draw(g.n, %[4]d + 3, 200) < 10 THEN 'held' WHEN draw(g.n, %[4]d + 3, 200) < 70 THEN 'open' ELSE 'done' END,
		draw(g.n, %[4]d + 4, 30) = 0, draw(g.n, %[4]d + 5, 100), 'word' || draw(g.n, %[4]d + 6, 100) || ' of row ' || g.n, timestamptz '2020-01-01 00:00+00' - (%[5]s) * interval '1 minute'
		FROM generate_series(0, %[6]d) g(n) %[7]s`, name, tenant, parentID, salt, age, rows-1, from)
	if linked {
		w.addLinks(t, salt+10)
	}
	w.addPolicies(t)
	return t
}

func (w *world) addLinks(t *table, salt int) {
	w.define(`CREATE TABLE %s_people (row_id %s REFERENCES %[1]s, person_id uuid REFERENCES people, PRIMARY KEY (row_id, person_id));
		CREATE INDEX ON %[1]s_people (person_id);
		CREATE TABLE %[1]s_tags (row_id %[2]s REFERENCES %[1]s, tag_id int REFERENCES tags, PRIMARY KEY (row_id, tag_id));
		CREATE INDEX ON %[1]s_tags (tag_id)`, t.name, w.keyType)
	w.seed(`INSERT INTO %s_people SELECT id, person(tenant_id * 1000 + skewed(n, %d, people_in(tenant_id))) FROM %[1]s WHERE draw(n, %[2]d + 1, 2) = 0`, t.name, salt)
	w.seed(`INSERT INTO %s_tags SELECT id, tenant_id * 100 + skewed(n, %d + 2, 40) FROM %[1]s WHERE draw(n, %[2]d + 3, 3) > 0`, t.name, salt)
	w.protect(t.name+"_people", "", "person_id = auth.uid()")
	w.protect(t.name+"_tags", "", pick(w.Rand, "tag_id IN (SELECT id FROM tags)", fmt.Sprintf("EXISTS (SELECT 1 FROM %s x WHERE x.id = row_id)", t.name)))
}

// addPolicies lets nobody see beyond their tenant, so that a filter on it changes no result.
func (w *world) addPolicies(t *table) {
	restrictive := pick(w.Rand, "", "", "NOT private OR owner_id = auth.uid()")
	switch {
	case t.parent != nil && (!t.tenanted || w.IntN(5) == 0):
		t.guard = max(byParent, t.parent.guard)
		w.protect(t.name, restrictive, fmt.Sprintf(pick(w.Rand, "EXISTS (SELECT 1 FROM %s p WHERE p.id = %s.parent_id)", "%[2]s.parent_id IN (SELECT id FROM %[1]s)"), t.parent.name, t.name))
	case t.linked && w.IntN(3) == 0:
		t.guard = byRow
		ways := []string{
			"owner_id = auth.uid()",
			fmt.Sprintf("EXISTS (SELECT 1 FROM %s_people s WHERE s.row_id = %[1]s.id AND s.person_id = auth.uid())", t.name),
			fmt.Sprintf("EXISTS (SELECT 1 FROM members m WHERE m.tenant_id = %s.tenant_id AND m.person_id = auth.uid() AND m.admin)", t.name),
		}
		if w.IntN(2) == 0 {
			ways = append(ways, "state = 'open' AND "+w.ownTenant(t.name))
		}
		w.Shuffle(len(ways), func(i, j int) { ways[i], ways[j] = ways[j], ways[i] })
		w.protect(t.name, "", ways...)
	default:
		w.protect(t.name, restrictive, w.ownTenant(t.name))
	}
}

// some draws a table that suits.
func (w *world) some(r *rand.Rand, suits func(*table) bool) *table {
	return pick(r, slices.DeleteFunc(slices.Clone(w.tables), func(t *table) bool { return t.parent == nil || !suits(t) })...)
}

func (w *world) sizes() string {
	text := "-- " + w.keyType + " keys"
	for _, t := range w.tables {
		text += fmt.Sprintf("; %d %s", t.rows, t.name)
		if t.parent != nil {
			text += " in " + t.parent.name
		}
	}
	return text
}
