// Package sqlgen makes random schemas, policies, queries, transactions and migrations for tests.
//
// Everything is SQL text that PostgreSQL accepts after the workloads' prelude, and has one right
// answer: no statement fails, and a limit always follows an order that leaves only equal rows tied.
// Values come from small sets, so that joins match and most writes change some result.
package sqlgen

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// Generator gives the same statements for the same seed and calls. It takes each migration that it
// gave as applied.
type Generator struct {
	rand   *rand.Rand
	tables []*table // members first; a policy reads only the tables before its own
	views  []*table
	schema []string
	names  int
	// release is PostgreSQL's major version.
	release int
}

// fullRelease is the first release of PostgreSQL on which a table without a key may have a generated column.
// On an earlier one Fanlight refuses such a table.
const fullRelease = 18

// New invents a schema.
func New(seed uint64) *Generator { return NewFor(seed, fullRelease) }

// NewFor invents a schema whose tables Fanlight follows on a release of PostgreSQL.
func NewFor(seed uint64, release int) *Generator {
	g := &Generator{rand: rand.New(rand.NewPCG(seed, 0)), release: release}
	g.invent()
	return g
}

// Schema is the statements that create and fill the database, for its owner to run first.
func (g *Generator) Schema() []string { return g.schema }

// User is a security context.
type User struct {
	Role string
	// Claims is the JSON object of request.jwt.claims.
	Claims string
}

// User is one of the few users that rows refer to, or now and then an anonymous one.
func (g *Generator) User() User {
	if g.chance(8) {
		return User{Role: "anon", Claims: `{"role":"anon"}`}
	}
	return User{Role: "authenticated", Claims: fmt.Sprintf(
		`{"sub":"%d","role":"authenticated","admin":%t,"app":{"team":%d}}`, g.rand.IntN(smallInts), g.chance(15), g.rand.IntN(smallInts))}
}

func (g *Generator) chance(percent int) bool { return g.rand.IntN(100) < percent }

func pick[T any](g *Generator, choices ...T) T { return choices[g.rand.IntN(len(choices))] }

// name is new in the whole run.
func (g *Generator) name(prefix string) string {
	g.names++
	return fmt.Sprint(prefix, g.names)
}

// list joins count items with commas.
func list(count int, item func(i int) string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, ", ")
}
