package host

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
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
	CREATE TYPE mood AS ENUM ('a', 'b', 'c'); CREATE TYPE pair AS (x int, y text); CREATE SEQUENCE serial START 100;
	CREATE TABLE shapes (id int PRIMARY KEY DEFAULT nextval('serial'), alt int NOT NULL DEFAULT nextval('serial'), a text, b text, c int, d int, m mood, p pair, big text);
	CREATE UNIQUE INDEX by_alt ON shapes (alt); ALTER TABLE shapes ALTER big SET STORAGE EXTERNAL;
	INSERT INTO shapes (a, b, c, d, m, p, big) SELECT '1' || i, '2' || i, i, -i, 'a', (i, 'y')::pair, repeat(i::text, 3000) FROM generate_series(1, 8) i;
	GRANT SELECT ON shapes TO authenticated`

// In these, @ stands for one of the columns a to e, and # for a number. Many fail, as the table is then.
var (
	shapeWrites = []string{
		"INSERT INTO shapes (@) VALUES ('#')",
		"INSERT INTO shapes (@, @, m, big) VALUES ('#', '#', enum_last(NULL::mood), repeat('#', 3000))",
		"UPDATE shapes SET @ = '#' WHERE id % 3 = # % 3",
		"UPDATE shapes SET @ = '#', m = enum_first(NULL::mood) WHERE id % 2 = # % 2",
		"UPDATE shapes SET id = nextval('serial') WHERE id = (SELECT min(id) FROM shapes)",
		"UPDATE shapes SET alt = nextval('serial') WHERE id % 4 = # % 4",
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
		`ALTER TABLE shapes DROP CONSTRAINT shapes_pkey, REPLICA IDENTITY FULL; INSERT INTO shapes (id, @) SELECT min(id), '#' FROM shapes; COMMIT; BEGIN;
			DELETE FROM shapes WHERE ctid = (SELECT ctid FROM shapes ORDER BY id, alt DESC LIMIT 1); ALTER TABLE shapes ADD PRIMARY KEY (id)`,
		"TRUNCATE shapes; INSERT INTO shapes (@) SELECT '#' FROM generate_series(1, 5)", "CLUSTER shapes USING by_alt",
		"REVOKE SELECT ON shapes FROM authenticated; COMMIT; BEGIN; UPDATE shapes SET alt = nextval('serial'); COMMIT; GRANT SELECT ON shapes TO authenticated",
	}
)

// A node reads each burst's rows when the catalog has long since moved on, or while it is moving.
func TestRowsStayRightThroughBurstsOfMigrations(t *testing.T) {
	t.Parallel()
	for seed := *reshapeSeed; seed < *reshapeSeed+*reshapeSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s, random := startSite(t, shapeSchema, "logical_decoding_work_mem=64kB"), rand.New(rand.NewPCG(seed, 0))
			conn, pulse := s.connect(s.owner), s.view(pulseQuery)
			var script []string
			defer func() {
				if t.Failed() {
					t.Logf("the last statements:\n%s", strings.Join(script[max(len(script)-24, 0):], "\n"))
				}
			}()
			for range *reshapeBursts {
				manner := []string{"running", "running", "running", "paused", "paused", "down"}[random.IntN(6)]
				script = append(script, "-- the node is "+manner)
				resume := s.interrupt(manner)
				script = append(script, s.burst(conn, random)...)
				resume()
				s.sql("GRANT SELECT ON shapes TO authenticated;" + beat)
				v := s.subscribe("SELECT * FROM shapes ORDER BY alt, id")
				if got, _ := v.reach(patience); got != "error 0A000" || s.sql("SELECT bool_or(attgenerated <> '') FROM pg_attribute WHERE attrelid = 'shapes'::regclass") != "t" {
					v.agree()
				}
				v.subscription.Close()
			}
			pulse.agree()
			if _, resets := pulse.history(); len(resets) > 0 {
				t.Errorf("a subscription to another table got the resets %q", resets)
			}
		})
	}
}

// burst tries some transactions, and lists them with their outcomes.
func (s *site) burst(conn *pgconn.PgConn, random *rand.Rand) (script []string) {
	pick := func() string {
		from := [][]string{shapeWrites, shapeMigrations}[random.IntN(2)]
		sql := from[random.IntN(len(from))]
		for strings.ContainsAny(sql, "@#") {
			sql = strings.Replace(sql, "@", string(rune('a'+random.IntN(5))), 1)
			sql = strings.Replace(sql, "#", fmt.Sprint(random.IntN(100)), 1)
		}
		return sql + ";"
	}
	for range 1 + random.IntN(12) {
		sql := "BEGIN;" + pick()
		for random.IntN(3) == 0 {
			sql += pick()
		}
		sql += "COMMIT;"
		err := conn.Exec(bounded(s.t), sql).Close()
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code != "40P01" {
			check(s.t, conn.Exec(bounded(s.t), "ROLLBACK").Close())
			sql += " -- failed with " + refusal.Code
		} else {
			check(s.t, err)
		}
		script = append(script, sql)
		time.Sleep(time.Duration(random.IntN(3)*random.IntN(8)) * time.Millisecond)
	}
	return script
}
