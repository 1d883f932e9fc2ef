// Package catgen makes random catalogs for PostgreSQL, with queries, writes and migrations on them.
//
// Package sqlgen varies the shape of queries over a plain catalog. This one varies what names and
// values mean: search paths, overloads, domains, type modifiers, collations, settings and function
// bodies. It does not model PostgreSQL's rules, so that it cannot share a mistake with the binder.
// It knows types only roughly, and PostgreSQL may reject any statement, which is an answer too.
//
// A query still has one right answer for each row. An expression is a chain, in which only one
// operand of each step can fail, and nothing that can fail stands in a branch that may be skipped.
package catgen

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// feature is a group of constructs. Each seed uses only some, since together they hide each
// other's faults.
type feature string

// What applications use every day, and Fanlight must answer.
const (
	paths     feature = "paths"
	overloads feature = "overloads"
	shadows   feature = "shadows"
	domains   feature = "domains"
	zones     feature = "zones"
	guards    feature = "guards"
	joins     feature = "joins"
)

// What Fanlight may refuse.
const (
	operators    feature = "operators"
	casts        feature = "casts"
	aggregates   feature = "aggregates"
	collations   feature = "collations"
	styles       feature = "styles"
	roleSettings feature = "role settings"
	extensions   feature = "extensions"
	oddities     feature = "oddities"
)

var (
	everyday = []feature{paths, overloads, shadows, domains, zones, guards}
	unusual  = []feature{operators, casts, aggregates, collations, styles, roleSettings, extensions, oddities}
)

const readers = "anon, authenticated"

// Generator gives the same statements for the same seed and calls. Its statements are for the
// superuser of the database postgres, on a server of its own, with the search path public.
type Generator struct {
	seed     uint64
	rand     *rand.Rand
	features []feature
	// plain adds its own tables and queries, if the seed has joins.
	plain   *sqlgen.Generator
	server  []string
	schema  []string
	schemas []string
	// types has the built-in types, and then the domains.
	types   []sqlType
	columns scope
	// named has the functions that share their names, and helpers those that have one each.
	named, helpers []function
	sets           []string
	views          []string
	serial         int
}

// New invents a catalog for a release of PostgreSQL. Even seeds use only everyday constructs.
func New(seed uint64, release int) *Generator {
	g := &Generator{seed: seed, rand: rand.New(rand.NewPCG(seed, 2)), schemas: []string{"public"}, types: slices.Clone(builtinTypes)}
	for _, f := range everyday {
		if g.chance(60) {
			g.features = append(g.features, f)
		}
	}
	if seed%2 == 1 {
		g.features = append(g.features, unusual[seed/2%uint64(len(unusual))], pick(g, unusual...))
	} else if !g.has(shadows) && g.chance(50) {
		g.features, g.plain = append(g.features, joins), sqlgen.NewFor(seed, release)
		g.add(g.plain.Schema()...)
	}
	g.addSchemas()
	g.addExtensions()
	g.addDomains()
	g.addTables()
	g.addNames()
	g.addHelpers()
	g.addViews()
	for _, table := range guarded {
		g.add("ALTER TABLE "+table+" ENABLE ROW LEVEL SECURITY", "CREATE POLICY readers ON "+table+" USING (owner < 2)", g.policy(table))
	}
	g.addSettings()
	return g
}

// String names the seed, and lists its features and the server's settings.
func (g *Generator) String() string {
	return fmt.Sprintf("-seed %d -seeds 1, with %v and %q", g.seed, g.features, g.server)
}

// MayRefuse reports whether Fanlight may refuse a query to which PostgreSQL gives a SQLSTATE, or none.
// In a catalog of everyday constructs it may refuse only what is not valid SQL there.
func (g *Generator) MayRefuse(code string) bool {
	return slices.ContainsFunc(unusual, g.has) || strings.HasPrefix(code, "42")
}

// ServerSettings are for the server's configuration, as name=value.
func (g *Generator) ServerSettings() []string { return g.server }

// Schema creates and fills the database. Each item is a transaction that may fail.
func (g *Generator) Schema() []string { return g.schema }

// User is one of the few users that rows refer to, or now and then an anonymous one.
func (g *Generator) User() sqlgen.User {
	if g.chance(20) {
		return sqlgen.User{Role: "anon", Claims: `{"role":"anon"}`}
	}
	return sqlgen.User{Role: "authenticated", Claims: fmt.Sprintf(`{"sub":"%d","role":"authenticated","name":%q,"since":%q}`,
		g.rand.IntN(users), pick(g, literals[str]...), pick(g, literals[moment]...))}
}

func (g *Generator) add(statements ...string) { g.schema = append(g.schema, statements...) }

func (g *Generator) has(f feature) bool { return slices.Contains(g.features, f) }

func (g *Generator) chance(percent int) bool { return g.rand.IntN(100) < percent }

// sometimes holds with a chance, in seeds that have a feature.
func (g *Generator) sometimes(f feature, percent int) bool { return g.has(f) && g.chance(percent) }

// maybe gives text with a chance, and otherwise nothing.
func (g *Generator) maybe(percent int, text string) string {
	if g.chance(percent) {
		return text
	}
	return ""
}

// next is a number that is new in the whole run.
func (g *Generator) next() int {
	g.serial++
	return g.serial
}

func pick[T any](g *Generator, choices ...T) T { return choices[g.rand.IntN(len(choices))] }

func filter[T any](items []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !keep(item) })
}

// list joins the text of items with commas.
func list[T any](items []T, text func(i int, item T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = text(i, item)
	}
	return strings.Join(texts, ", ")
}

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
