package source

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

var earlySeeds = flag.Int("early-seeds", 3, "how many random histories to compare between the two ways of sending")

func fill(table string, from, rows int) string {
	return fmt.Sprintf("INSERT INTO %s (id, body) SELECT i, md5(i::text) FROM generate_series(%d, %d) i;", table, from, from+rows-1)
}

func TestALargeTransactionArrivesBeforeItsCommit(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.copy()
	var offered atomic.Int64
	m.stream = must(m.source.Stream(t.Context(), m.generation, m.tables.Head(), m.catalog(), func(*entry.Part) { offered.Add(1) }))(t)
	defer m.stream.Close()
	writer := pgtest.Connect(t, m.ownerURL)
	must(writer.Exec(t.Context(), "BEGIN;"+fill("notes", 100, 20_000)))(t)
	wantEqual(t, "entries before the commit", len(m.catchUp()), 0)
	eventually(t, "parts of the open transaction", func() bool { return offered.Load() > 5 })
	must(writer.Exec(t.Context(), "COMMIT"))(t)
	wantEqual(t, "inserts", countOps(m.verify(), entry.Insert), 20_000)
}

func TestAHugeOpenTransactionIsLeftOnThePrimary(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.source.maxEarlyBytes = 1 << 20
	m.copy()
	check(t, m.connect())
	writer := pgtest.Connect(t, m.ownerURL)
	must(writer.Exec(t.Context(), "BEGIN;"+fill("notes", 100, 50_000)))(t)
	m.catchUp()
	opened := m.slot().Head
	if check(t, m.stream.endLate(t.Context(), opened)); !m.source.late.Load() {
		t.Fatal("the transaction is still sent early")
	}
	must(writer.Exec(t.Context(), "COMMIT"))(t)
	wantEqual(t, "inserts", countOps(m.verify(), entry.Insert), 50_000)
	eventually(t, "transactions to be sent early again", func() bool {
		m.exec("CHECKPOINT")
		m.catchUp()
		m.confirm()
		check(t, m.stream.endLate(t.Context(), opened))
		return !m.source.late.Load()
	})
	m.exec(fill("notes", 100_000, 10))
	wantEqual(t, "inserts", countOps(m.verify(), entry.Insert), 10)
}

func TestAStreamIsNotReopenedDuringACopy(t *testing.T) {
	m := followLarge(t)
	m.source.late.Store(true)
	m.beginCopy()
	m.confirm()
	check(t, m.stream.endLate(t.Context(), 0))
	wantEqual(t, "whole commits during the copy", m.source.late.Load(), true)
	m.verify()
	eventually(t, "transactions to be sent early again", func() bool {
		m.confirm()
		check(t, m.stream.endLate(t.Context(), 0))
		return !m.source.late.Load()
	})
}

// Such a stream's chore reads the fence at once. If that could come before the fence is made, the race
// detector says so, whichever came first.
func TestAStreamOfWholeCommitsHasItsFenceBeforeItsChore(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	for i := range 5 {
		m.stream.Close()
		m.source.late.Store(true)
		check(t, m.connect())
		m.exec(fill("notes", 100+i, 1))
		wantEqual(t, "inserts", countOps(m.verify(), entry.Insert), 1)
	}
}

// The transaction stays open until the stream has turned, so that cannot have waited for its commit.
func TestATransactionThatWasOpenDuringAMigrationIsNotReadToItsEnd(t *testing.T) {
	t.Parallel()
	for name, takeover := range map[string]bool{"in one stream": false, "at a takeover": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := follow(t, pgtest.Start(t).URL(), notes)
			if m.catchUp(); takeover {
				m.stream.Close()
			}
			writer, rows := pgtest.Connect(t, m.ownerURL), 0
			write := func() {
				must(writer.Exec(t.Context(), fill("notes", 100+rows, 30_000)))(t)
				rows += 30_000
			}
			must(writer.Exec(t.Context(), "BEGIN"))(t)
			write()
			if m.exec("CREATE TABLE other (id int PRIMARY KEY)"); takeover {
				check(t, m.connect())
			}
			m.catchUp()
			write()
			if m.catchUp(); !m.source.late.Load() {
				t.Fatal("the transaction is still sent early")
			}
			must(writer.Exec(t.Context(), "COMMIT"))(t)
			m.verify()
		})
	}
}

func TestAnEarlierMigrationLeavesALargeTransactionEarly(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.exec("ALTER TABLE notes ADD extra int")
	m.catchUp()
	changed := m.catalog().Stamp.Changed
	m.exec(fill("notes", 100, 30_000))
	if m.verify(); m.source.late.Load() && m.catalog().Stamp.Changed == changed {
		t.Error("the stream has whole commits")
	}
}

func TestABackfillKeepsItsStreamUnlessAnotherMigratesMeanwhile(t *testing.T) {
	t.Parallel()
	const backfill = "UPDATE notes SET c# = id"
	m := follow(t, pgtest.Start(t).URL(), notes+"; CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE notes ADD mood mood DEFAULT 'sad';"+fill("notes", 100, 8000))
	other := pgtest.Connect(t, m.ownerURL)
	var made int
	migrate := func(steps []string) {
		made++
		if m.verify(); m.source.late.Swap(false) {
			m.stream.Close()
			check(t, m.connect())
		}
		m.awaitWitness()
		for _, sql := range steps {
			if sql == "beside" {
				m.exec("CREATE VIEW beside AS SELECT")
			} else {
				must(other.Exec(t.Context(), strings.ReplaceAll(sql, "#", fmt.Sprint(made))))(t)
			}
		}
		m.verify()
	}
	for _, c := range []struct {
		steps []string
		whole bool
	}{
		{[]string{"ALTER TABLE notes ADD c# int;" + backfill}, false},
		{[]string{"ALTER TABLE notes ADD c# int", backfill}, false},
		{[]string{"ALTER TABLE notes ADD c# int", "BEGIN;" + backfill, "beside", "COMMIT"}, true},
		{[]string{"ALTER TABLE notes ADD c# int;" + backfill + "; ALTER TYPE mood RENAME VALUE 'sad' TO 'glum'"}, true},
	} {
		migrate(c.steps)
		for try := 0; !c.whole && m.source.late.Load() && try < 4; try++ { // A starved witness may be dismissed.
			migrate(c.steps)
		}
		wantEqual(t, fmt.Sprint("whole commits after ", c.steps), m.source.late.Load(), c.whole)
	}
}

// writer is a session that does random things to a table of its own, and some to an unpublished one.
type writer struct {
	conn       *pgx.Conn
	table      string
	open       bool
	savepoints int
}

func (w *writer) next(random *rand.Rand, step int, migrates bool) string {
	rows := []int{1, 300, 4000}[random.IntN(3)]
	switch choice := random.IntN(16); {
	case !w.open:
		w.open, w.savepoints = true, 0
		return "BEGIN"
	case choice < 3:
		w.open = false
		return []string{"COMMIT", "COMMIT", "ROLLBACK"}[choice]
	case choice < 5:
		w.savepoints++
		return fmt.Sprintf("SAVEPOINT s%d", w.savepoints)
	case choice < 7 && w.savepoints > 0:
		w.savepoints = 1 + random.IntN(w.savepoints)
		return fmt.Sprintf("ROLLBACK TO s%d", w.savepoints)
	case choice == 7 && w.savepoints > 0:
		w.savepoints--
		return fmt.Sprintf("RELEASE s%d", w.savepoints+1)
	case choice == 8 && migrates:
		return fmt.Sprintf("ALTER TABLE %s ADD c%d int DEFAULT %[2]d", w.table, step)
	case choice == 9 && migrates:
		return "TRUNCATE " + w.table
	case choice == 10:
		return fmt.Sprintf("INSERT INTO unpublished SELECT generate_series(1, %d)", rows)
	case choice == 11:
		return fmt.Sprintf("UPDATE %s SET body = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 3000) i) WHERE id %% 1000 = 0", w.table)
	case choice == 12:
		return fmt.Sprintf("UPDATE %s SET id = -id WHERE id %% 3 = 0", w.table)
	}
	return fill(w.table, step*10_000, rows)
}

// Nodes that read in different ways must find the same commits, and the same changes to tables that no
// migration touches.
func TestEntriesAreTheSameHoweverTheyAreSent(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for seed := range *earlySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareSending(t, server.NewDatabase(t), uint64(seed)) })
	}
}

func compareSending(t *testing.T, url string, seed uint64) {
	m := follow(t, url, notes+`; CREATE TABLE second (LIKE notes INCLUDING ALL); CREATE TABLE third (LIKE notes INCLUDING ALL);
		CREATE TABLE unpublished (n int); ALTER EXTENSION plpgsql ADD TABLE unpublished`)
	start, cat, random := m.tables.Head(), m.catalog(), rand.New(rand.NewPCG(seed, 0))
	var writers []*writer
	for _, table := range []string{"notes", "second", "third"} {
		writers = append(writers, &writer{conn: pgtest.Connect(t, url), table: table})
	}
	var early []*entry.Entry
	m.observe = func(e *entry.Entry) { early = append(early, e) }
	for step := 1; step <= 120; step++ {
		w := writers[random.IntN(len(writers))]
		must(w.conn.Exec(t.Context(), w.next(random, step, w == writers[0])))(t)
		if random.IntN(3) == 0 {
			m.catchUp()
		}
		if !writers[0].open && m.source.late.Swap(false) {
			m.stream.Close()
			check(t, m.connect())
		}
	}
	for _, w := range writers {
		must(w.conn.Exec(t.Context(), "COMMIT"))(t)
	}
	m.verify()
	m.stream.Close()
	t.Logf("%d entries, and %d streams", len(early), m.streams)

	m.source.late.Store(true)
	stream := must(m.source.Stream(t.Context(), m.generation, start, cat, nil))(t)
	defer stream.Close()
	var late []*entry.Entry
	for len(late) < len(early) {
		late = append(late, must(stream.Next(t.Context()))(t)...)
	}
	compared := []catalog.TableID{m.table("second").ID, m.table("third").ID}
	encode := func(e *entry.Entry) string {
		plain := *e
		plain.Ops = slices.DeleteFunc(slices.Clone(e.Ops), func(op entry.Op) bool { return !slices.Contains(compared, op.Table) })
		return string(entry.Append(nil, &plain))
	}
	for i, e := range early {
		if encode(e) != encode(late[i]) {
			t.Fatalf("the entry at %s has %d ops, and from whole commits it is at %s with %d", e.Position, len(e.Ops), late[i].Position, len(late[i].Ops))
		}
	}
}
