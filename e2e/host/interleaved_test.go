package host

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

var (
	interleavedSeed = flag.Uint64("interleaved-seed", 0, "the seed of TestInterleavedLargeTransactions. An odd one leaves most rows on the disk")
	// interleavedRounds is 0 because a round takes seconds. Set it after a change to staging, forecasts or
	// series. See journal/drafting-ahead.md.
	interleavedRounds = flag.Int("interleaved-rounds", 0, "its rounds")
)

// In these, @ stands for one of the tables, and # for a number.
const interleavedTable = `; CREATE TABLE @ (k %s PRIMARY KEY, i int NOT NULL, g int, n int, pad text, big text, at timestamptz, f float8, u uuid, d date, m numeric);
	ALTER TABLE @ ALTER big SET STORAGE EXTERNAL; CREATE INDEX @_g ON @ (g, n); GRANT SELECT ON @ TO authenticated;
	INSERT INTO @ SELECT i, i, i %% 96, i %% 1000, md5(i::text), CASE WHEN i %% 300 < 2 THEN repeat(i::text, 2500 * (1 + i %% 4)) END FROM generate_series(1, 9000) i`

var (
	interleavedKeys = map[string]string{"red": "int", "green": "text", "blue": "numeric"}
	// MINE picks rows that no other writer locks.
	interleavedWrites = []string{
		"UPDATE @ SET n = (n + #) % 1000 WHERE MINE", "UPDATE @ SET n = (n + #) % 1000 WHERE MINE", "UPDATE @ SET g = (g + #) % 96 WHERE MINE",
		"UPDATE @ SET pad = repeat('#', 150) WHERE MINE", "UPDATE @ SET pad = md5(pad) WHERE MINE", "UPDATE @ SET n = n WHERE MINE",
		"UPDATE @ SET n = CASE WHEN i % 5 = # % 5 THEN # ELSE n END WHERE MINE", "UPDATE @ SET n = # WHERE MINE AND g = #",
		"UPDATE @ SET n = # WHERE MINE AND i < 4", "UPDATE @ SET big = repeat('#', 9000) WHERE MINE AND i % 301 = #",
		"UPDATE @ SET k = nextval('keys') WHERE MINE AND g % 2 = # % 2", "DELETE FROM @ WHERE MINE AND i % 7 = # % 7",
		"INSERT INTO @ (k, i, g, n) SELECT nextval('keys'), i, i % 96, # FROM (SELECT generate_series(1, 9000) i EXCEPT SELECT i FROM @) s WHERE MINE",
		`UPDATE @ SET at = '0001-01-03'::timestamptz + (i - #) * interval '1 year 2 months 1.25001 s', d = '0001-01-01'::date + (i - #) * 431, u = md5(n::text)::uuid,
			f = (ARRAY['NaN', '-0', 'Infinity', '1e-320', '0.1', '-1.7976931348623157e308'])[1 + (i / 3 + #) % 6]::float8,
			m = (ARRAY['NaN', '-Infinity', '1.500', '1e40', '-0.000001'])[1 + (i + #) % 5]::numeric WHERE MINE`,
	}
	interleavedMigrations = []string{
		"ALTER TABLE @ ADD extra int DEFAULT #", "ALTER TABLE @ DROP extra", "CREATE INDEX @_n ON @ (n DESC)", "DROP INDEX @_n",
		"DROP INDEX @_g", "CREATE INDEX @_g ON @ (g, n)", "ALTER TABLE @ DROP u, ADD u uuid",
	}
	interleavedQueries = []string{
		"SELECT count(*), sum(n), sum(g), sum(length(big)), sum(length(pad)) FROM @",
		"SELECT k, i, n, md5(pad), md5(big), at, f, u, d, m FROM @ WHERE g = # ORDER BY n, i",
		"SELECT i, n FROM @ WHERE g = # ORDER BY n DESC, i LIMIT 5", "SELECT i, g FROM @ WHERE n >= # ORDER BY n, i LIMIT 7",
		"SELECT i, (SELECT count(*) FROM @ b WHERE b.g = a.g AND b.n < (SELECT n FROM hot WHERE id = 1)) FROM @ a WHERE i < 12 ORDER BY i",
	}
	hotQueries = []string{"SELECT n FROM hot WHERE id = 1", "SELECT id, n FROM hot WHERE n >= 300 ORDER BY n, id LIMIT 2", "SELECT id, other FROM hot ORDER BY id"}
)

// interleaver keeps several large transactions open at once, and knows each answer that a query has had.
type interleaver struct {
	reshaper
	writers []*pgconn.PgConn
	views   []*view
	past    map[*view][]string
	unreset int
}

func TestInterleavedLargeTransactions(t *testing.T) {
	if *interleavedRounds == 0 {
		t.Skip("give -interleaved-rounds")
	}
	schema := `CREATE SEQUENCE keys START 10000; CREATE TABLE hot (id int PRIMARY KEY, n int, other int); INSERT INTO hot SELECT i, 100 * i, 0 FROM generate_series(1, 6) i;
		CREATE TABLE churn (id int PRIMARY KEY, n int); INSERT INTO churn SELECT generate_series(1, 200), 0; GRANT SELECT ON hot, churn TO authenticated`
	for table, key := range interleavedKeys {
		schema += strings.ReplaceAll(fmt.Sprintf(interleavedTable, key), "@", table)
	}
	s := newSite(t, schema, "logical_decoding_work_mem=64kB")
	if *interleavedSeed%2 == 1 {
		s.nodeFlags = []string{"--max-tables-mib", "1", "--history", "1s"}
	}
	v := &interleaver{reshaper: reshaper{site: s.start(2), random: rand.New(rand.NewPCG(*interleavedSeed, 0))}, past: map[*view][]string{}}
	v.conn, v.views = v.connect(v.owner), make([]*view, 300)
	v.writers = []*pgconn.PgConn{v.connect(v.owner), v.connect(v.owner), v.connect(v.owner)}
	defer func() {
		if t.Failed() {
			t.Logf("the last statements:\n%s", strings.Join(v.script[max(len(v.script)-60, 0):], "\n"))
		}
	}()
	v.connect(v.owner).Exec(t.Context(), keepChurning)
	for round := range *interleavedRounds {
		v.renewViews()
		v.round()
		v.compareAll()
		check(t, v.cluster.WaitReady(bounded(t)))
		t.Logf("after round %d: %d commits and %d results, of which %d had no reset before them", round, v.committed, v.compared, v.unreset)
	}
	for _, node := range v.cluster.Nodes {
		log, err := os.ReadFile(node.Log)
		check(t, err)
		if trouble := regexp.MustCompile(`.*(does not fit the tables|damaged|DATA RACE).*`).Find(log); trouble != nil {
			t.Errorf("%s says: %s", node.Name, trouble)
		}
	}
}

func (v *interleaver) pick(from ...string) string { return from[v.random.IntN(len(from))] }

func (v *interleaver) statement(from []string) string {
	return v.fill(strings.ReplaceAll(v.pick(from...), "@", v.pick("red", "red", "green", "blue")))
}

func (v *interleaver) renewViews() {
	for i, old := range v.views {
		if old != nil && v.random.IntN(4) > 0 {
			continue
		}
		if old != nil {
			old.client.Close()
			delete(v.past, old)
		}
		query := v.pick(hotQueries...)
		if i < 40 {
			query = v.statement(interleavedQueries)
		}
		v.views[i] = v.subscribeAs(fmt.Sprint("user", i), query)
	}
	v.noteAnswers("")
	v.compareAll()
}

// noteAnswers is for the queries that have a word.
func (v *interleaver) noteAnswers(word string) {
	answers := map[string]string{}
	for _, view := range v.views {
		query := view.subscription.Query().SQL
		if !strings.Contains(query, word) {
			continue
		}
		if _, found := answers[query]; !found {
			rows, err := lastRows(v.conn.Exec(bounded(v.t), query))
			check(v.t, err)
			answers[query] = rows
		}
		v.past[view] = append(v.past[view], answers[query])
	}
}

func (v *interleaver) round() {
	node := v.cluster.Nodes[v.random.IntN(2)]
	for range 30 {
		switch chance := v.random.IntN(100); {
		case chance < 1:
			v.script = append(v.script, "-- "+node.Name+" restarts")
			node.Kill()
			check(v.t, node.Start())
		case chance < 3:
			v.script = append(v.script, "-- the sender is ended")
			check(v.t, v.connect(v.admin).Exec(bounded(v.t), "SELECT pg_terminate_backend(pid) FROM pg_stat_replication").Close())
		case chance < 7:
			check(v.t, node.Pause())
			v.burst()
			check(v.t, node.Resume())
		default:
			v.step(v.random.IntN(len(v.writers)))
		}
	}
	for writer := range v.writers {
		v.send(writer, v.pick("COMMIT", "ROLLBACK"))
	}
}

func (v *interleaver) burst() {
	for range []int{40, 500}[v.random.IntN(2)] { // The longer one fills inboxes.
		sql := v.fill("UPDATE hot SET " + v.pick("n = # * 8", "other = other + 1", "other = other + 1") + " WHERE id <= 1 + # / 64")
		check(v.t, v.conn.Exec(bounded(v.t), sql).Close())
		v.noteAnswers("hot")
	}
}

func (v *interleaver) step(writer int) {
	write := strings.ReplaceAll(v.statement(interleavedWrites), "MINE", fmt.Sprint("i % 3 = ", writer))
	if v.writers[writer].TxStatus() == 'I' {
		migration := "BEGIN; SET LOCAL lock_timeout = 20; " + v.statement(interleavedMigrations) + v.pick("", ";"+write) + "; COMMIT"
		v.send(writer, v.pick(migration, write, "BEGIN; SAVEPOINT s;"+write, "BEGIN;"+write+"; SAVEPOINT s", "BEGIN;"+write+"; SAVEPOINT s"))
	} else {
		v.send(writer, v.pick(write, "SAVEPOINT s;"+write, "ROLLBACK TO s", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK"))
	}
	time.Sleep(time.Duration(v.random.IntN(3)) * 40 * time.Millisecond) // The nodes may or may not have staged it then.
}

func (v *interleaver) send(writer int, sql string) {
	conn := v.writers[writer]
	err := conn.Exec(bounded(v.t), sql).Close()
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		err, sql = conn.Exec(bounded(v.t), "ROLLBACK").Close(), sql+" -- failed with "+refusal.Code
	} else if conn.TxStatus() == 'I' && sql != "ROLLBACK" {
		v.committed++
		v.noteAnswers("")
	}
	check(v.t, err)
	v.script = append(v.script, fmt.Sprint(writer, ": ", sql))
}

// compareAll wants every answer since the last call, in order, unless there was a reset.
func (v *interleaver) compareAll() {
	position := v.position()
	for _, view := range v.views {
		got, reached := view.reachPosition(position, patience)
		view.mutex.Lock()
		sent, resets := slices.Compact(view.sent), view.resets
		view.sent, view.resets = []string{got}, nil
		view.mutex.Unlock()
		past := slices.Compact(v.past[view])
		v.past[view] = []string{got}
		v.compared += len(sent) - 1
		if len(resets) == 0 {
			v.unreset += len(sent) - 1
		}
		if !reached || got != past[len(past)-1] || !isAmong(sent, past) || len(resets) == 0 && len(sent) < len(past) {
			v.t.Fatalf("%s is at %s. With the resets %v it was sent\n%s\nand its answers were\n%s", view.subscription.Query().SQL,
				brief(fmt.Sprintf("%+v", view.subscription.Result())), resets, brief(strings.Join(sent, "\n")), brief(strings.Join(past, "\n")))
		}
	}
}

// isAmong reports whether some is all with gaps.
func isAmong(some, all []string) bool {
	for _, one := range all {
		if len(some) > 0 && some[0] == one {
			some = some[1:]
		}
	}
	return len(some) == 0
}
