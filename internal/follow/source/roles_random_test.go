package source

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

var roleSeeds = flag.Int("role-seeds", 2, "how many random histories of roles to compare with PostgreSQL")

// Each of these roles is named by a grant, so that every membership in it counts.
var randomRoles = []string{"a", "b", "c", "d", "e"}

func randomChange(random *rand.Rand, step int) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	one, other := pick(randomRoles...), pick(randomRoles...)
	return pick(
		"GRANT "+one+" TO "+other, "GRANT "+one+" TO "+other, "REVOKE "+one+" FROM "+other, "REVOKE a, b, c, d, e FROM "+other,
		"ALTER ROLE "+one+" "+pick("BYPASSRLS", "NOBYPASSRLS", "INHERIT", "NOINHERIT", "SUPERUSER", "NOSUPERUSER", "NOSUPERUSER", "PASSWORD 'x'"),
		pick("CREATE ROLE bridge IN ROLE "+one+" ROLE "+other, "DROP ROLE bridge"),
		pick("REASSIGN OWNED BY "+one+" TO "+other, "ALTER TABLE notes OWNER TO "+one, fmt.Sprintf("CREATE TABLE t%d ()", step),
			"SET ROLE "+one+"; CREATE TEMP TABLE scratch (); DROP TABLE scratch; RESET ROLE", "ANALYZE notes"),
	)
}

const askRights = `SELECT array_agg(concat_ws(' ', rolsuper, rolbypassrls, (SELECT pg_get_userbyid(relowner) FROM pg_class WHERE relname = 'notes'),
	(SELECT string_agg(other, '' ORDER BY other) FROM unnest($1::text[]) other WHERE pg_has_role(rolname, other::name, 'USAGE'))) ORDER BY rolname)
	FROM pg_roles WHERE rolname = ANY ($1::text[])`

func rights(cat *catalog.Catalog, role string) string {
	authority, letter := cat.Authority(role), map[bool]string{true: "t", false: "f"}
	has := slices.DeleteFunc(slices.Clone(randomRoles), func(other string) bool { return !authority.Has(other) })
	return fmt.Sprintf("%s %s %s %s", letter[authority.Superuser], letter[authority.BypassRLS], cat.TableNamed("public", "notes").Owner, strings.Join(has, ""))
}

// At every commit, a role's rights are the ones that PostgreSQL had there, or they are in doubt.
func TestRolesAreRightOrDoubtedAtEveryCommit(t *testing.T) {
	t.Parallel()
	for seed := range *roleSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareRoles(t, uint64(seed)) })
	}
}

func compareRoles(t *testing.T, seed uint64) {
	m := follow(t, pgtest.Start(t).URL(), `CREATE ROLE a; CREATE ROLE b; CREATE ROLE c; CREATE ROLE d; CREATE ROLE e;
		CREATE TABLE notes (id int PRIMARY KEY); ALTER TABLE notes OWNER TO a; CREATE POLICY all_of_them ON notes TO a, b, c, d, e USING (true)`)
	random, conn, cat := rand.New(rand.NewPCG(seed, 0)), pgtest.Connect(t, m.ownerURL), m.catalog()
	var script []string
	var truths [][]string
	var inserts, doubted int
	m.observe = func(e *entry.Entry) {
		if cat = lastCatalog(cat, e); countOps([]*entry.Entry{e}, entry.Insert) == 0 {
			return
		}
		for i, role := range randomRoles {
			if cat.Doubts(role) {
				doubted++
			} else if got := rights(cat, role); got != truths[inserts][i] {
				t.Fatalf("%s has %q, want %q, after\n%s", role, got, truths[inserts][i], strings.Join(script[:inserts+1], "\n"))
			}
		}
		inserts++
	}
	const steps = 150
	for step := range steps {
		change := randomChange(random, step)
		if _, err := conn.Exec(t.Context(), change); err != nil {
			change = "-- refused: " + change // such as a circle of memberships
		}
		var truth []string
		check(t, conn.QueryRow(t.Context(), askRights, randomRoles).Scan(&truth))
		script, truths = append(script, change), append(truths, truth)
		must(conn.Exec(t.Context(), "INSERT INTO notes VALUES ($1)", step))(t)
		switch random.IntN(8) {
		case 0, 1:
			m.catchUp()
		case 2: // The next reader starts somewhere among what this one has made.
			var entries []*entry.Entry
			for len(entries) == 0 {
				entries = slices.DeleteFunc(must(m.stream.Next(t.Context()))(t), func(e *entry.Entry) bool { return e.Position <= m.tables.Head() })
			}
			must(m.apply(entries[:random.IntN(len(entries)+1)]))(t)
			m.stream.Close()
			check(t, m.connect())
		}
	}
	m.catchUp()
	if t.Logf("%d of %d answers were in doubt", doubted, steps*len(randomRoles)); inserts != steps || doubted > steps*len(randomRoles)/2 {
		t.Errorf("that is over half, or only %d of %d inserts had entries of their own", inserts, steps)
	}
}
