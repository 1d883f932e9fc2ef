package source

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// followAsClient is follow for the role that applications have.
func followAsClient(t *testing.T, schema string, hasEarlierPeer func() bool) *mirror {
	m := prepare(t, pgtest.Start(t).URL(), schema)
	m.source.config.Roles, m.source.config.HasEarlierPeer = []string{"authenticated"}, hasEarlierPeer
	m.copy()
	return m
}

func (m *mirror) unheld(table string) (names []string) {
	for _, c := range m.table(table).Columns {
		if c.Unheld || c.Vacant {
			names = append(names, c.Name)
		}
	}
	return names
}

func (m *mirror) leaveOut(patterns ...string) {
	must(setup.Install(m.t.Context(), m.ownerURL, setup.Options{KeepPassword: true, LeaveOut: append([]string{}, patterns...)}))(m.t)
}

// Grants and views come and go amid writes and changes of reader. The column called never is in no entry.
func TestRandomGrantsLeaveExactlyTheColumnsThatCanBeRead(t *testing.T) {
	t.Parallel()
	const columns = "(id int NOT NULL, a text, b text, c text, never text)"
	m := followAsClient(t, `
		CREATE TABLE keyed `+columns+`; ALTER TABLE keyed ADD PRIMARY KEY (id); CREATE INDEX ON keyed (a, never);
		CREATE TABLE keyless `+columns+`; ALTER TABLE keyless REPLICA IDENTITY FULL;
		CREATE TABLE parted `+columns+` PARTITION BY HASH (id); ALTER TABLE parted ADD PRIMARY KEY (id);
		CREATE TABLE part0 PARTITION OF parted FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE part1 (never text, c text, b text, a text, id int NOT NULL); ALTER TABLE parted ATTACH PARTITION part1 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		ALTER TABLE keyed ALTER b SET STORAGE EXTERNAL; CREATE SEQUENCE ids;
		INSERT INTO keyed VALUES (0, 'a', 'b', 'c', 'secret'); GRANT SELECT (id) ON keyed, keyless, parted TO authenticated`, nil)
	m.source.surplusFor = 0
	check(t, m.connect())
	m.observe = func(e *entry.Entry) {
		for _, op := range e.Ops {
			if strings.Contains(string(op.Old+op.New), "secret") {
				t.Errorf("the entry at %s has a value that nothing may read", e.Position)
			}
		}
	}
	random, tables, readable := rand.New(rand.NewPCG(1, 2)), []string{"keyed", "keyless", "parted"}, map[string]string{}
	write := func(table string) string {
		return fmt.Sprintf(`INSERT INTO %s SELECT n, 'a' || n, repeat('b', 3000), 'c' || n, 'secret' FROM nextval('ids') n;
			UPDATE %[1]s SET a = a || '+', c = c || '+' WHERE id %% 3 = %d; DELETE FROM %[1]s WHERE id %% 11 = %d;`, table, random.IntN(3), random.IntN(11))
	}
	for step := range 16 {
		for range 1 + random.IntN(3) {
			table, column := tables[random.IntN(len(tables))], string(rune('a'+random.IntN(3)))
			view, change := table+"_"+column, readable[table+"_"+column]
			switch readable[view] = ""; {
			case change != "":
			case random.IntN(2) == 0:
				change, readable[view] = fmt.Sprintf("GRANT SELECT (%s) ON %s TO authenticated;", column, table), fmt.Sprintf("REVOKE SELECT (%s) ON %s FROM authenticated;", column, table)
			default:
				change, readable[view] = fmt.Sprintf("CREATE VIEW %s AS SELECT %s FROM %s; GRANT SELECT ON %[1]s TO authenticated;", view, column, table), "DROP VIEW "+view+";"
			}
			m.exec(write(table) + change + write(table))
			if m.exec(write(table)); random.IntN(2) == 0 {
				m.beatAndApply() // The next change may meet a copy.
			}
		}
		if step%5 == 4 {
			m.stream.Close()
			check(t, m.connect())
		}
		eventually(t, "what a copy has kept to go", func() bool { m.verify(); return m.catalog().Stamp.Surplus.Columns == 0 })
		for _, table := range tables {
			want := slices.DeleteFunc([]string{"a", "b", "c", "never"}, func(column string) bool {
				return readable[table+"_"+column] != "" || table == "keyless" && column != "never" && !slices.Contains(m.unheld(table), column) // It lets go of none.
			})
			wantEqual(t, fmt.Sprint("what ", table, " lacks after step ", step), fmt.Sprint(m.unheld(table)), fmt.Sprint(want))
		}
	}
}

const sessions = `CREATE TABLE session (id int PRIMARY KEY, owner text, token text); INSERT INTO session VALUES (1, 'ann', 'secret');
	GRANT SELECT ON session TO authenticated;`

func TestAColumnIsLeftOutUnderAnyNameUntilItsPatternGoes(t *testing.T) {
	t.Parallel()
	m := followAsClient(t, sessions, nil)
	check(t, m.connect())
	m.leaveOut("public.*ken", "public.sess*.TOKEN")
	wantEqual(t, "the copies for one column less", countOps(m.verify(), entry.Truncate), 0)
	m.exec("ALTER TABLE session RENAME token TO bearer; INSERT INTO session VALUES (2, 'bob', 'secret')")
	m.verify()
	wantEqual(t, "the columns that are left out", fmt.Sprint(m.unheld("session")), "[bearer]")
	m.leaveOut("public.session.id")
	m.verify()
	wantEqual(t, "a refusal that names the key", strings.Contains(m.table("session").Unsupported, "column id"), true)
	m.leaveOut()
	m.verify()
	wantEqual(t, "the columns that are left out at last", len(m.unheld("session")), 0)
}

// The lock lasts until the reader has described the new view without its text.
func TestAViewThatCannotBePrintedBringsNoNewColumn(t *testing.T) {
	t.Parallel()
	m := followAsClient(t, `CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE jobs (id int PRIMARY KEY);
		GRANT SELECT (id) ON users, jobs TO authenticated`, nil)
	m.exec("ALTER TABLE users ADD token text; CREATE VIEW open_jobs AS SELECT id FROM jobs; GRANT SELECT ON open_jobs TO authenticated")
	locker := pgtest.Connect(t, m.ownerURL)
	must(locker.Exec(t.Context(), "BEGIN; LOCK jobs"))(t)
	check(t, m.connect())
	eventually(t, "a description that lacks the view", func() bool { m.beatAndApply(); return len(m.catalog().Stamp.Unread) > 0 })
	must(locker.Exec(t.Context(), "COMMIT"))(t)
	m.verify()
	wantEqual(t, "the columns that are not held", fmt.Sprint(m.unheld("users")), "[token]")
}

func TestAColumnThatWasReadGoesOnlyAfterAWhile(t *testing.T) {
	t.Parallel()
	m := followAsClient(t, sessions, nil)
	check(t, m.connect())
	const revoke = "REVOKE SELECT ON session FROM authenticated; GRANT SELECT (owner) ON session TO authenticated"
	for _, change := range []string{revoke, "UPDATE session SET token = 'new'", "GRANT SELECT ON session TO authenticated", revoke + "; ALTER TABLE session ADD pin text"} {
		m.exec(change)
		wantEqual(t, "the copies after "+change, countOps(m.verify(), entry.Truncate), 0)
	}
	wantEqual(t, "the columns that were never held", fmt.Sprint(m.unheld("session")), "[pin]")
	m.stream.Close()
	m.catalog().Stamp.Surplus.Until -= int64(surplusFor.Seconds())
	check(t, m.connect())
	eventually(t, "the next reader to let go of the token", func() bool {
		wantEqual(t, "the copies", countOps(m.verify(), entry.Truncate), 0)
		return slices.Equal(m.unheld("session"), []string{"token", "pin"})
	})
	wantEqual(t, "the columns that are still to go", m.catalog().Stamp.Surplus.Columns, 0)
}

func TestOnlyAColumnThatIsNeededCostsACopy(t *testing.T) {
	t.Parallel()
	m := followAsClient(t, `CREATE TABLE keyless (n int, a text); ALTER TABLE keyless REPLICA IDENTITY FULL;
		CREATE TABLE parted (id int PRIMARY KEY, token text) PARTITION BY LIST (id); CREATE TABLE part1 PARTITION OF parted FOR VALUES IN (1);
		CREATE TABLE part2 (LIKE parted INCLUDING ALL); INSERT INTO keyless VALUES (1, 'a'); INSERT INTO parted VALUES (1, 'secret');
		GRANT SELECT ON keyless, part2 TO authenticated; GRANT SELECT (id) ON parted TO authenticated`, nil)
	check(t, m.connect())
	m.exec(`REVOKE SELECT ON keyless, part2 FROM authenticated; GRANT SELECT (n) ON keyless TO authenticated;
		ALTER TABLE parted ATTACH PARTITION part2 FOR VALUES IN (2)`)
	m.verify()
	wantEqual(t, "what a partition lacks beside one that had more", fmt.Sprint(m.unheld("part1")), "[token]")
	wantEqual(t, "the columns that are still to go", m.catalog().Stamp.Surplus.Columns, 0)
	wantEqual(t, "the columns that a table without a key lacks", len(m.unheld("keyless")), 0)

	m.exec("GRANT SELECT (token) ON parted TO authenticated")
	var copied error
	if countOps(m.verify(), entry.Truncate) > 0 {
		copied = errors.New("the table was copied for one more column")
	}
	testkit.KnownBug(t, "one-more-column-copies-table", copied)
}

func TestColumnsStayUntilTheLastEarlierNodeHasGone(t *testing.T) {
	t.Parallel()
	var upgraded atomic.Bool
	m := followAsClient(t, sessions, func() bool { return !upgraded.Load() })
	m.catalog().Stamp.Narrow = false // As an earlier release left it.
	check(t, m.connect())
	m.exec("REVOKE SELECT ON session FROM authenticated; GRANT SELECT (owner) ON session TO authenticated")
	m.verify()
	wantEqual(t, "the columns that are not held beside an earlier node", len(m.unheld("session")), 0)
	upgraded.Store(true)
	eventually(t, "the token to go", func() bool {
		wantEqual(t, "the copies", countOps(m.verify(), entry.Truncate), 0)
		return slices.Equal(m.unheld("session"), []string{"token"})
	})
}

// Each runs while no stream does, so that one look sees all of it.
func TestARewriteBesideAColumnThatComesOrGoesCopiesOnlyForNewValues(t *testing.T) {
	t.Parallel()
	m := followAsClient(t, `CREATE TABLE t (id int PRIMARY KEY, n int, old text); INSERT INTO t VALUES (1, 1, 'a'), (2, 2, 'b');
		GRANT SELECT (id, n, old) ON t TO authenticated`, nil)
	for _, c := range []struct {
		change string
		copies int
	}{
		{"DROP old", 0},
		{"ADD unread float8 DEFAULT random()", 0},
		{"ADD e int; ALTER TABLE t ALTER e TYPE int USING id; GRANT SELECT (e) ON t TO authenticated", 1},
		{"DROP e, ALTER n TYPE int USING -n", 1},
	} {
		m.exec("ALTER TABLE t " + c.change)
		m.exec("VACUUM FULL t")
		m.exec("UPDATE t SET n = n + 1 WHERE id = 1")
		check(t, m.connect())
		wantEqual(t, "the copies after "+c.change, min(countOps(m.verify(), entry.Truncate), 1), c.copies)
		m.confirm()
		m.stream.Close()
	}
}

func TestTheCatalogIsLoggedAgainOnceANodeThatCameBackHasBeenUpgraded(t *testing.T) {
	t.Parallel()
	var earlier, asked atomic.Bool
	m := followAsClient(t, sessions, func() bool {
		has := earlier.Load()
		asked.Store(has || asked.Load())
		return has
	})
	check(t, m.connect())
	m.verify()
	earlier.Store(true)
	eventually(t, "the reader to hear of it", func() bool { m.beatAndApply(); return asked.Load() })
	stripped := m.catalog()
	earlier.Store(false)
	eventually(t, "another catalog", func() bool { m.beatAndApply(); return m.catalog() != stripped })
	wantEqual(t, "the copies", countOps(m.verify(), entry.Truncate), 0)
}

func TestAColumnThatIsDroppedAndAddedAgainInOneLookNeedsNoCopy(t *testing.T) {
	t.Parallel()
	var pause sync.Mutex
	var paused atomic.Bool
	m := followAsClient(t, "CREATE TABLE t (id serial PRIMARY KEY, a int); GRANT SELECT ON t TO authenticated", func() bool {
		if !pause.TryLock() { // The fence asks this amid its rounds.
			paused.Store(true)
			pause.Lock()
			paused.Store(false)
		}
		pause.Unlock()
		return false
	})
	check(t, m.connect())
	eventually(t, "a round in which the witness keeps up", func() bool {
		m.awaitWitness()
		pause.Lock()
		eventually(t, "the fence to pause", paused.Load)
		for _, sql := range []string{
			"INSERT INTO t (a) VALUES (1)", "ALTER TABLE t DROP a", "INSERT INTO t DEFAULT VALUES", "ALTER TABLE t ADD a int DEFAULT 7", "INSERT INTO t (a) VALUES (2)",
		} {
			m.exec(sql)
		}
		pause.Unlock()
		return countOps(m.verify(), entry.Truncate) == 0
	})
}

// Columns are added, written and granted at random. Only one that got a value before its grant costs a copy, and no such value is logged.
func TestANewColumnIsServedWithoutACopyUntilItsFirstValue(t *testing.T) {
	t.Parallel()
	m := followAsClient(t, "CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) VALUES (0); GRANT SELECT (id, n) ON t TO authenticated", nil)
	check(t, m.connect())
	m.verify()
	granted := false
	m.observe = func(e *entry.Entry) {
		if !granted && slices.ContainsFunc(e.Ops, func(op entry.Op) bool { return strings.Contains(string(op.Old+op.New), "secret") }) {
			t.Errorf("the entry at %s has a value that nothing may read", e.Position)
		}
	}
	fillers := []string{
		"", "UPDATE t SET %s = 'secret' WHERE id = 1", "INSERT INTO t (%s) SELECT repeat('secret', 50) FROM generate_series(1, 2000)",
		"ALTER TABLE t ALTER %s TYPE text USING 'secret'", "",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 2 * len(fillers) {
		column, filler := fmt.Sprint("c", step), fillers[step%len(fillers)]
		granted = false
		m.exec("ALTER TABLE t ADD " + column + " text" + []string{"", " NOT NULL DEFAULT 'none'"}[step%2] + "; UPDATE t SET n = n + 1 WHERE id = 1")
		m.verify()
		if m.exec("INSERT INTO t (n) VALUES (1)"); filler != "" {
			m.exec(fmt.Sprintf(filler, column))
		}
		if random.IntN(2) == 0 {
			m.stream.Close()
			check(t, m.connect())
		}
		m.verify()
		granted = true
		m.exec("GRANT SELECT (" + column + ") ON t TO authenticated")
		m.exec("UPDATE t SET " + column + " = 'open' WHERE id = 2")
		wantEqual(t, "whether the table is copied after "+filler, countOps(m.verify(), entry.Truncate) > 0, filler != "")
		wantEqual(t, "the columns that are not held", len(m.unheld("t")), 0)
		m.exec("ALTER TABLE t DROP " + column + "; DELETE FROM t WHERE id > 2")
		m.verify()
	}
}

func TestTheCatalogHasNoValueOfWhatIsLeftOut(t *testing.T) {
	t.Parallel()
	m := followAsClient(t, sessions+`ALTER TABLE session ADD pin text DEFAULT 'secret pin';
		CREATE TABLE cards (id int PRIMARY KEY); ALTER TABLE cards ADD number text DEFAULT 'secret number';
		CREATE TABLE visits (id int, illness text) PARTITION BY LIST (illness);
		CREATE TABLE visits1 PARTITION OF visits (PRIMARY KEY (id)) FOR VALUES IN ('secret illness');
		INSERT INTO visits VALUES (1, 'secret illness'); GRANT SELECT ON cards, visits TO authenticated`, nil)
	check(t, m.connect())
	secrets := func() int { return strings.Count(string(must(m.catalog().Encode())(t)), "secret ") }
	m.leaveOut("public.session.pin*", "public.visits.illness")
	wantEqual(t, "the copies for columns less", countOps(m.verify(), entry.Truncate), 0)
	m.leaveOut("public.session.pin*", "public.visits.illness", "public.cards")
	m.verify()
	wantEqual(t, "the values in the catalog", secrets(), 0)
	m.exec("ALTER TABLE session ADD pin2 text DEFAULT 'secret pin'; INSERT INTO session VALUES (2)")
	wantEqual(t, "the copies for a new one", countOps(m.verify(), entry.Truncate), 0)
	wantEqual(t, "the values after it", secrets(), 0)
	m.leaveOut()
	m.verify()
	m.exec("ALTER TABLE session ADD note text; ALTER TABLE cards ADD note text")
	wantEqual(t, "the copies for a later migration", countOps(m.verify(), entry.Truncate), 0)
	wantEqual(t, "the values once nothing is left out", secrets(), 4)
}
