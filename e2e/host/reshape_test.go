package host

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

var (
	reshapeSeed   = flag.Uint64("reshape-seed", 0, "the first seed of TestRowsStayRightThroughBurstsOfMigrations")
	reshapeSeeds  = flag.Uint64("reshape-seeds", 4, "the number of its seeds")
	reshapeBursts = flag.Int("reshape-bursts", 25, "the bursts for each seed")
)

const shapeSchema = `
	CREATE TYPE mood AS ENUM ('a', 'b', 'c'); CREATE TYPE pair AS (x int, y text); CREATE SEQUENCE serial START 100; CREATE DOMAIN word AS text;
	CREATE TABLE shapes (id int PRIMARY KEY DEFAULT nextval('serial'), alt int NOT NULL DEFAULT nextval('serial'), a text, b text, c int, d int, m mood, p pair, big text,
		at timestamp DEFAULT '2030-01-01', ref int DEFAULT -1, net cidr DEFAULT '10.0.0.1/32', code char(4) DEFAULT 'x');
	CREATE UNIQUE INDEX by_alt ON shapes (alt); ALTER TABLE shapes ALTER big SET STORAGE EXTERNAL;
	INSERT INTO shapes (a, b, c, d, m, p, big) SELECT '1' || i, '2' || i, i, -i, 'a', (i, 'y')::pair, repeat(i::text, 3000) FROM generate_series(1, 8) i;
	GRANT SELECT ON shapes TO authenticated`

// In these, @ stands for one of the columns a to e, # for a number, and | for the start of another
// transaction. Many fail, as the table is then.
var (
	shapeWrites = []string{
		"INSERT INTO shapes (@) VALUES ('#')",
		"INSERT INTO shapes (@, @, m, big) VALUES ('#', '#', enum_last(NULL::mood), repeat('#', 3000))",
		"UPDATE shapes SET @ = '#' WHERE id % 3 = # % 3",
		"UPDATE shapes SET @ = '#', m = enum_first(NULL::mood) WHERE id % 2 = # % 2",
		"UPDATE shapes SET id = nextval('serial') WHERE id = (SELECT min(id) FROM shapes)",
		"UPDATE shapes SET alt = nextval('serial') WHERE id % 4 = # % 4",
		"UPDATE shapes SET @ = NULL WHERE id % 2 = # % 2", "UPDATE shapes SET a = id, b = id, c = id, d = id",
		"UPDATE shapes SET at = at + interval '# s', ref = -#, net = '10.0.0.#/32', code = '#' WHERE id % 2 = # % 2",
		"UPDATE shapes SET p.x = # WHERE id % 2 = 0",
		"DELETE FROM shapes WHERE id IN (SELECT id FROM shapes ORDER BY alt DESC OFFSET 9)",
		"INSERT INTO shapes (@) SELECT '#' FROM generate_series(1, 3000); DELETE FROM shapes WHERE id IN (SELECT id FROM shapes ORDER BY id OFFSET 12)",
		"SAVEPOINT s; INSERT INTO shapes (@) SELECT '#' FROM generate_series(1, 3000); ALTER TABLE shapes DROP @; ROLLBACK TO s; UPDATE shapes SET @ = '#'",
	}
	shapeMigrations = []string{
		"ALTER TABLE shapes ADD @ int", "ALTER TABLE shapes ADD @ text DEFAULT '#'", "ALTER TABLE shapes ADD @ int DEFAULT #",
		"ALTER TABLE shapes ADD @ int DEFAULT (random() * 99)::int", "ALTER TABLE shapes ADD @ int GENERATED ALWAYS AS (id + #) STORED",
		"ALTER TABLE shapes DROP @", "ALTER TABLE shapes DROP c; ALTER TABLE shapes ADD c int DEFAULT #", "ALTER TABLE shapes ALTER @ DROP EXPRESSION",
		"ALTER TABLE shapes RENAME @ TO @",
		"ALTER TABLE shapes RENAME a TO x; ALTER TABLE shapes RENAME b TO a; ALTER TABLE shapes RENAME x TO b",
		"ALTER TABLE shapes RENAME c TO x; ALTER TABLE shapes RENAME d TO c; ALTER TABLE shapes RENAME x TO d",
		"ALTER TABLE shapes ALTER @ TYPE text", "ALTER TABLE shapes ALTER @ TYPE varchar", "ALTER TABLE shapes ALTER @ TYPE bigint USING #",
		"ALTER TABLE shapes ALTER c TYPE int USING c + 1", "ALTER TABLE shapes ALTER @ TYPE numeric(9, 2) USING #", "ALTER TABLE shapes ALTER @ SET DEFAULT '#'",
		"ALTER TYPE mood RENAME VALUE 'a' TO 'x'; ALTER TYPE mood RENAME VALUE 'c' TO 'a'; ALTER TYPE mood RENAME VALUE 'x' TO 'c'",
		"ALTER TYPE mood ADD VALUE 'v#'", "ALTER TYPE pair ADD ATTRIBUTE z int", "ALTER TYPE pair DROP ATTRIBUTE z",
		"ALTER TABLE shapes REPLICA IDENTITY FULL", "ALTER TABLE shapes REPLICA IDENTITY DEFAULT", "ALTER TABLE shapes REPLICA IDENTITY USING INDEX by_alt",
		"ALTER TABLE shapes DROP CONSTRAINT IF EXISTS shapes_pkey",
		"ALTER TABLE shapes DROP CONSTRAINT IF EXISTS shapes_pkey; ALTER TABLE shapes ADD PRIMARY KEY (id)",
		"ALTER TABLE shapes DROP CONSTRAINT IF EXISTS shapes_pkey; ALTER TABLE shapes ADD PRIMARY KEY (alt)",
		`ALTER TABLE shapes DROP CONSTRAINT shapes_pkey, REPLICA IDENTITY FULL; INSERT INTO shapes (id, @) SELECT min(id), '#' FROM shapes |
			DELETE FROM shapes WHERE ctid = (SELECT ctid FROM shapes ORDER BY id, alt DESC LIMIT 1); ALTER TABLE shapes ADD PRIMARY KEY (id)`,
		"ALTER TABLE shapes ALTER at TYPE timestamptz | UPDATE shapes SET at = at + interval '# s' WHERE id % 2 = 0 | ALTER TABLE shapes ALTER at TYPE timestamp",
		"ALTER TABLE shapes ALTER ref TYPE oid | UPDATE shapes SET ref = 4294967200 + # WHERE id % 2 = 0 | ALTER TABLE shapes ALTER ref TYPE int",
		"ALTER TABLE shapes ALTER at TYPE timestamptz", "ALTER TABLE shapes ALTER at TYPE timestamp", "ALTER TABLE shapes ALTER ref TYPE oid", "ALTER TABLE shapes ALTER ref TYPE int",
		"ALTER TABLE shapes ALTER net TYPE inet", "ALTER TABLE shapes ALTER net TYPE cidr", "ALTER TABLE shapes ALTER code TYPE bpchar", "ALTER TABLE shapes ALTER code TYPE text",
		"ALTER TABLE shapes ALTER code TYPE char(4)", "ALTER TABLE shapes ALTER a TYPE word",
		"ALTER TABLE shapes ADD passing int DEFAULT # | UPDATE shapes SET passing = #, @ = '#' WHERE id % 2 = 0 | ALTER TABLE shapes DROP passing",
		"ALTER TABLE shapes ALTER @ SET NOT NULL", "ALTER TABLE shapes ALTER @ DROP NOT NULL",
		"UPDATE shapes SET d = NULL | UPDATE shapes SET d = id; ALTER TABLE shapes ALTER d SET NOT NULL",
		"DROP INDEX IF EXISTS by_c; UPDATE shapes SET c = '#' | UPDATE shapes SET c = id; CREATE UNIQUE INDEX by_c ON shapes (c)",
		"ALTER TABLE shapes REPLICA IDENTITY USING INDEX by_alt | UPDATE shapes SET id = nextval('serial') WHERE id % 2 = 0 | ALTER TABLE shapes REPLICA IDENTITY DEFAULT",
		"ALTER TABLE shapes REPLICA IDENTITY NOTHING | INSERT INTO shapes (@) VALUES ('#') | ALTER TABLE shapes REPLICA IDENTITY DEFAULT",
		"ALTER TYPE pair ADD ATTRIBUTE w int | UPDATE shapes SET p.w = #, p.x = # WHERE id % 2 = 0 | ALTER TYPE pair DROP ATTRIBUTE w",
		"ALTER TYPE mood RENAME VALUE 'b' TO 'z' | UPDATE shapes SET m = 'z' WHERE id % 2 = 0 | ALTER TYPE mood RENAME VALUE 'z' TO 'b'",
		"ALTER TABLE shapes RENAME TO moved; UPDATE moved SET @ = '#'; ALTER TABLE moved RENAME TO shapes",
		"TRUNCATE shapes; INSERT INTO shapes (@) SELECT '#' FROM generate_series(1, 5)", "CLUSTER shapes USING by_alt",
		"REVOKE SELECT ON shapes FROM authenticated | UPDATE shapes SET alt = nextval('serial') | GRANT SELECT ON shapes TO authenticated",
	}
)

// A node reads each burst's rows when the catalog has long since moved on, or while it is moving.
func TestRowsStayRightThroughBurstsOfMigrations(t *testing.T) {
	t.Parallel()
	for seed := *reshapeSeed; seed < *reshapeSeed+*reshapeSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := &reshaper{site: startSite(t, shapeSchema, "logical_decoding_work_mem=64kB"), random: rand.New(rand.NewPCG(seed, 0))}
			r.conn = r.connect(r.owner)
			defer func() {
				if t.Failed() {
					t.Logf("the last statements:\n%s", strings.Join(r.script[max(len(r.script)-24, 0):], "\n"))
				}
			}()
			pulse, v := r.view(pulseQuery), r.view(shapesQuery)
			for range *reshapeBursts {
				r.burst()
				r.compare(v)
				v.subscription.Close()
				v = r.subscribe(shapesQuery)
				if got := r.compare(v); got == "error 42501" || got == "error 0A000" && r.sql(hasGenerated) != "t" {
					t.Fatalf("a new subscription ended with %v", v.subscription.Result().Err)
				}
			}
			t.Logf("%d transactions committed; %d results were compared, %d of them updates", r.committed, r.compared, r.updates)
			pulse.agree()
			if _, resets := pulse.history(); len(resets) > 0 {
				t.Errorf("a subscription to another table got the resets %q", resets)
			}
		})
	}
}

const (
	shapesQuery  = "SELECT * FROM shapes ORDER BY alt, id"
	hasGenerated = "SELECT bool_or(attgenerated <> '') FROM pg_attribute WHERE attrelid = 'shapes'::regclass"
)

type reshaper struct {
	*site
	random *rand.Rand
	conn   *pgconn.PgConn
	script []string
	// answers are the table's rows before the last burst, and after each of its transactions.
	answers []string

	committed, compared, updates int
}

// burst repeats a few kinds of migration, since any that has the table copied would hide the others' faults.
func (r *reshaper) burst() {
	var migrations []string
	for range 1 + r.random.IntN(3) {
		migrations = append(migrations, shapeMigrations[r.random.IntN(len(shapeMigrations))])
	}
	manner := []string{"running", "running", "running", "paused", "paused", "down"}[r.random.IntN(6)]
	r.script, r.answers = append(r.script, "-- the node is "+manner), []string{r.sql(shapesQuery)}
	defer r.interrupt(manner)()
	for range 1 + r.random.IntN(8) {
		var statements []string
		for len(statements) == 0 || r.random.IntN(3) == 0 {
			from := [][]string{shapeWrites, migrations}[r.random.IntN(2)]
			statements = append(statements, r.fill(from[r.random.IntN(len(from))]))
		}
		for sql := range strings.SplitSeq(strings.Join(statements, "; "), "|") {
			r.attempt(sql)
		}
		time.Sleep(time.Duration(r.random.IntN(3)*r.random.IntN(8)) * time.Millisecond)
	}
	r.sql(beat)
	if r.sql("SELECT has_table_privilege('authenticated', 'shapes', 'SELECT')") != "t" {
		r.sql("GRANT SELECT ON shapes TO authenticated")
	}
}

func (r *reshaper) fill(sql string) string {
	for strings.ContainsAny(sql, "@#") {
		sql = strings.Replace(sql, "@", string(rune('a'+r.random.IntN(5))), 1)
		sql = strings.Replace(sql, "#", fmt.Sprint(r.random.IntN(96)), 1)
	}
	return sql
}

func (r *reshaper) attempt(sql string) {
	rows, err := lastRows(r.conn.Exec(bounded(r.t), "BEGIN;"+sql+"; COMMIT;"+shapesQuery))
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code != "40P01" {
		err, sql = r.conn.Exec(bounded(r.t), "ROLLBACK").Close(), sql+" -- failed with "+refusal.Code
	} else {
		r.answers, r.committed = append(r.answers, rows), r.committed+1
	}
	check(r.t, err)
	r.script = append(r.script, sql)
}

// compare checks that a subscription ended on PostgreSQL's answer, and had only its answers on the way.
func (r *reshaper) compare(v *view) (got string) {
	r.t.Helper()
	got, _ = v.reach(patience)
	sent, resets := v.history()
	r.compared, r.updates = r.compared+len(sent), r.updates+max(len(sent)-len(resets)-1, 0)
	for _, rows := range sent {
		if !slices.Contains(r.answers, rows) {
			r.t.Fatalf("the subscriber was sent\n%s\nand the table's rows were\n%s", brief(rows), brief(strings.Join(r.answers, "\n")))
		}
	}
	// A generated column may be refused, and one migration takes the grant for a moment.
	if got != "error 0A000" && got != "error 42501" {
		v.agree()
	}
	return got
}

var longNumber = regexp.MustCompile(`\d{100,}`)

func brief(rows string) string { return longNumber.ReplaceAllString(rows, "…") }
