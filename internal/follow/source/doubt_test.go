package source

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

var doubtSeeds = flag.Int("doubt-seeds", 3, "how many random histories of the catalog to compare with PostgreSQL")

// Each of these roles is named by a policy, so that every membership in it counts.
var randomRoles = []string{"a", "b", "c", "d"}

const guarded = `CREATE ROLE a; CREATE ROLE b; CREATE ROLE c; CREATE ROLE d; CREATE TABLE steps (id int PRIMARY KEY);
	CREATE TABLE notes (id int PRIMARY KEY); ALTER TABLE notes OWNER TO a; CREATE POLICY all_of_them ON notes TO a, b, c, d USING (true)`

func randomChange(random *rand.Rand, step int) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	one, other := pick(randomRoles...), pick(randomRoles...)
	return pick(
		"GRANT "+one+" TO "+other, "REVOKE a, b, c, d FROM "+other,
		"ALTER ROLE "+one+" "+pick("BYPASSRLS", "NOBYPASSRLS", "INHERIT", "NOINHERIT", "SUPERUSER", "NOSUPERUSER", "NOSUPERUSER", "PASSWORD 'x'"),
		pick("CREATE POLICY bar ON notes AS RESTRICTIVE USING (false)", "DROP POLICY bar ON notes"),
		pick("CREATE ROLE bridge IN ROLE "+one+" ROLE "+other, "DROP ROLE bridge"),
		pick("REASSIGN OWNED BY "+one+" TO "+other, "ALTER TABLE notes OWNER TO "+one, fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY)", step)),
		pick("CREATE TEMP TABLE scratch (); DROP TABLE scratch", "ANALYZE notes"), "SELECT", "SELECT",
	)
}

// askRights gives the owner and the number of policies of notes, and then each role's rights.
const askRights = `SELECT ARRAY(SELECT concat_ws(' ', pg_get_userbyid(relowner), (SELECT count(*) FROM pg_policy)) FROM pg_class WHERE relname = 'notes')
	|| array_agg(concat_ws(' ', rolsuper, rolbypassrls,
		(SELECT string_agg(other, '' ORDER BY other) FROM unnest($1::text[]) other WHERE pg_has_role(rolname, other::name, 'USAGE'))) ORDER BY rolname)
	FROM pg_roles WHERE rolname = ANY ($1::text[])`

// rights is askRights for a catalog, with nothing for what a plan would find in doubt.
func rights(cat *catalog.Catalog) (all []string) {
	add := func(tell func(*catalog.Catalog) string) {
		recording, reads := cat.Recording()
		if all = append(all, tell(recording)); cat.Doubt.Touches(reads) {
			all[len(all)-1] = ""
		}
	}
	add(func(cat *catalog.Catalog) string {
		notes := cat.TableNamed("public", "notes")
		return fmt.Sprint(notes.Owner, " ", len(notes.Policies))
	})
	for _, role := range randomRoles {
		add(func(cat *catalog.Catalog) string {
			authority := cat.Authority(role)
			has := slices.DeleteFunc(slices.Clone(randomRoles), func(other string) bool { return !authority.Has(other) })
			return fmt.Sprintf("%.1s %.1s %s", fmt.Sprint(authority.Superuser), fmt.Sprint(authority.BypassRLS), strings.Join(has, ""))
		})
	}
	return all
}

// history is random changes to the catalog. Each is followed by a row in steps, in the same transaction or the next.
type history struct {
	*mirror
	random *rand.Rand
	script []string
	truths [][]string
}

func newHistory(t *testing.T, seed int, witness attendance) *history {
	return &history{mirror: followWith(t, witness, guarded), random: rand.New(rand.NewPCG(uint64(seed), 0))}
}

func (h *history) extend(steps int, between func()) {
	ctx, conn := h.t.Context(), pgtest.Connect(h.t, h.ownerURL)
	defer conn.Close(ctx)
	for range steps {
		change, insert := randomChange(h.random, len(h.script)), fmt.Sprintf("INSERT INTO steps VALUES (%d)", len(h.script))
		together := h.random.IntN(3) == 0
		if together {
			change += ";" + insert
		}
		_, err := conn.Exec(ctx, change)
		if err != nil {
			change = "-- refused: " + change // such as a circle of memberships
		}
		if err != nil || !together {
			must(conn.Exec(ctx, insert))(h.t)
		}
		var truth []string
		check(h.t, conn.QueryRow(ctx, askRights, randomRoles).Scan(&truth))
		h.script, h.truths = append(h.script, change), append(h.truths, truth)
		between()
	}
}

// judge compares the catalog at each step of a log with PostgreSQL's. It counts the steps, and
// the answers that were not in doubt.
func (h *history) judge(cat *catalog.Catalog, entries []*entry.Entry) (steps, sure int) {
	h.t.Helper()
	table := cat.TableNamed("public", "steps").ID
	for _, e := range entries {
		cat = lastCatalog(cat, e)
		for _, op := range e.Ops {
			if op.Table != table {
				continue
			}
			step := op.New.Value(0).Int()
			for i, got := range rights(cat) {
				if got != "" && got != h.truths[step][i] {
					h.t.Fatalf("answer %d is %q, want %q, after\n%s", i, got, h.truths[step][i], strings.Join(h.script[:step+1], "\n"))
				}
				sure += min(len(got), 1)
			}
			steps++
		}
	}
	return steps, sure
}

func lastCatalog(cat *catalog.Catalog, entries ...*entry.Entry) *catalog.Catalog {
	for _, e := range entries {
		for _, op := range e.Ops {
			if op.Kind == entry.SetCatalog {
				cat = op.Catalog
			}
		}
	}
	return cat
}

func TestTheCatalogIsRightOrDoubtedAtEveryCommit(t *testing.T) {
	t.Parallel()
	for seed := range *doubtSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newHistory(t, seed, attendances[seed%len(attendances)])
			first := h.catalog()
			var entries []*entry.Entry
			h.observe = func(e *entry.Entry) { entries = append(entries, e) }
			const steps = 200
			h.extend(steps, func() {
				switch h.random.IntN(8) {
				case 0, 1, 2:
					h.catchUp()
					h.confirm()
				case 3: // The next reader starts somewhere among what this one has made.
					var made []*entry.Entry
					for len(made) == 0 {
						made = slices.DeleteFunc(must(h.stream.Next(t.Context()))(t), func(e *entry.Entry) bool { return e.Position <= h.tables.Head() })
					}
					must(h.apply(made[:h.random.IntN(len(made)+1)]))(t)
					h.stream.Close()
					check(t, h.connect())
				}
			})
			h.verify()
			found, sure := h.judge(first, entries)
			if t.Logf("%d of %d answers were not in doubt", sure, steps*5); found != steps || sure < steps*5/3 {
				t.Errorf("that is under a third, or only %d of %d steps were found", found, steps)
			}
		})
	}
}

func link(t *testing.T, head chain.Mark, entries []*entry.Entry) *chain.Batch {
	run, _, err := chain.NewRun(entries, nil)
	check(t, err)
	header, body := run.Link(head).Encode(nil)
	return must(chain.Decode(append(header, body...)))(t)
}

// A second reader starts after each commit of the first one's log, and so doubts other spans. A node that
// holds the first log up to any later commit either refuses the rest of the second, or has a right log.
func TestTwoReadersLogsAreSplicedAtEveryCommit(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1, present)
	cat, origin := h.catalog(), chain.Origin(1, h.tables.Head())
	var first []*entry.Entry
	h.observe = func(e *entry.Entry) { first = append(first, e) }
	const steps = 14
	h.extend(steps, func() {
		if h.random.IntN(2) == 0 {
			h.catchUp()
		}
	})
	h.catchUp()
	h.catchUp()
	h.stream.Close()
	marks := []chain.Mark{origin}
	for i := range first {
		marks = append(marks, link(t, marks[i], first[i:i+1]).Last)
	}
	joined, refused := 0, 0
	for start := range first {
		stream := must(h.source.Stream(t.Context(), h.generation, marks[start].Position, lastCatalog(cat, first[:start]...).Clone(), nil))(t)
		var second []*entry.Entry
		for len(second) < len(first) {
			second = append(second, must(stream.Next(t.Context()))(t)...)
		}
		stream.Close()
		batch := link(t, marks[start], second[:len(first)])
		for held := start; held < len(first); held++ {
			rest, err := batch.After(marks[held])
			if held > start && errors.Is(err, chain.ErrRetold) {
				refused++
				continue
			}
			check(t, err)
			if found, _ := h.judge(cat, slices.Concat(first[:held], must(rest.Entries(new(entry.Arena)))(t))); found != steps {
				t.Fatalf("spliced after %d commits, the log of a reader from %d has %d steps", held, start, found)
			}
			joined++
		}
	}
	if t.Logf("%d splices were joined, and %d refused", joined, refused); joined <= len(first) || refused == 0 {
		t.Error("the history tries only one kind of splice")
	}
}

func TestATakeoverWithNoChangeAddsNothingToTheLog(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), guarded)
	m.catchUp()
	m.stream.Close()
	m.exec("INSERT INTO steps VALUES (1); ANALYZE")
	check(t, m.connect())
	if changed := m.verify(); len(changed) != 1 || changed[0].Reader != 0 {
		t.Errorf("got %+v", changed)
	}
}

// Each migration runs while no node reads, with writes before, inside and after it.
func TestRowsAreReadRightlyWhileColumnsChange(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	const swap = "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b"
	for _, test := range []struct {
		copies     bool
		migrations []string
	}{
		{false, []string{swap}},
		{false, []string{swap, swap}},
		{false, []string{"ALTER TABLE t ADD c int DEFAULT 7", swap, "ALTER TABLE t ADD d text DEFAULT 'd', ALTER c SET DEFAULT 8"}},
		{false, []string{"ALTER TABLE t DROP at", swap}},
		{true, []string{"ALTER TABLE t DROP b", "ALTER TABLE t ADD b text DEFAULT 'new'"}},
		{false, []string{"ALTER TABLE t DROP at", "ALTER TABLE t DROP b"}},
		{true, []string{"SET TimeZone = UTC; ALTER TABLE t ALTER at TYPE timestamptz", "SET TimeZone = UTC; ALTER TABLE t ALTER at TYPE timestamp"}},
		{true, []string{"ALTER TABLE t REPLICA IDENTITY USING INDEX other", "ALTER TABLE t REPLICA IDENTITY DEFAULT"}},
	} {
		t.Run(strings.Join(test.migrations, ", "), func(t *testing.T) {
			m := follow(t, server.NewDatabase(t), `CREATE TABLE t (id int PRIMARY KEY, n serial, a text DEFAULT 'a', b text DEFAULT 'b', at timestamp DEFAULT now());
				CREATE UNIQUE INDEX other ON t (n); INSERT INTO t VALUES (0)`)
			m.catchUp()
			m.stream.Close()
			const write = "; INSERT INTO t SELECT max(id) + 1 FROM t; UPDATE t SET id = id + 1 WHERE id = (SELECT max(id) FROM t);"
			for _, sql := range test.migrations {
				m.exec(write)
				m.exec(write + sql + write)
			}
			m.exec(write)
			check(t, m.connect())
			wantEqual(t, "a new copy", countOps(m.verify(), entry.Truncate) > 0, test.copies)
		})
	}
}

func TestAMigrationOfManyStatementsLogsFewCatalogs(t *testing.T) {
	t.Parallel()
	var schema string
	for i := range 100 {
		schema += fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY);", i)
	}
	m := follow(t, pgtest.Start(t, "fsync=off").URL(), schema)
	m.catchUp()
	conn, started := pgtest.Connect(t, m.ownerURL), time.Now()
	for i := range 500 {
		must(conn.Exec(t.Context(), fmt.Sprintf("ALTER TABLE t%d ADD c%d int", i%100, i)))(t)
	}
	// However slow the machine, there are two for each look, and looks are 25 ms apart after the first few.
	most := 16 + 2*int(time.Since(started)/(25*time.Millisecond))
	changed := m.verify()
	if n := countOps(changed, entry.SetCatalog); n > most || countOps(changed, entry.Truncate) > 0 {
		t.Errorf("it logged %d catalogs, want at most %d and no copy", n, most)
	}
}
