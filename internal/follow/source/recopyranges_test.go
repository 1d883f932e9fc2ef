package source

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// withRanges has keyed left out of the first copy, and then copied in about a dozen ranges, in step with the test.
func withRanges(t *testing.T, schema string) *mirror {
	t.Helper()
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), schema)
	m.source.copyLimits = copyLimits{allBytes: 1 << 20, firstBytes: 1 << 20, rangeBytes: 150 << 10}
	m.copy()
	m.source.config.Applied = func() lsn.Position { return lsn.Position(m.applied.Load()) }
	check(t, m.connect())
	return m
}

// untilPage returns once the copy of keyed has logged that a page is done, and reports whether it is still under way.
func (m *mirror) untilPage(page int64) bool {
	m.t.Helper()
	reached := func(*entry.Entry) bool {
		keyed := m.table("keyed")
		return keyed.Copying == 0 || keyed.CopyProgress != nil && keyed.CopyProgress.Done >= page
	}
	if !reached(nil) {
		m.until(reached)
	}
	return m.table("keyed").Copying != 0
}

// countRestarts counts how often keyed loses its ranges from now on, other than by a new mark.
func (m *mirror) countRestarts() *int {
	restarts, before := new(0), m.table("keyed")
	m.observe = func(e *entry.Entry) {
		now := m.table("keyed")
		empties := slices.ContainsFunc(e.Ops, func(op entry.Op) bool { return op.Kind == entry.Truncate && op.Table == now.ID })
		if empties && before.CopyProgress != nil && (now.Copying == before.Copying || now.Copying == 0) {
			*restarts++
		}
		before = now
	}
	return restarts
}

// writeKeyed changes rows in every way that moves them between ranges. No two writers have a key in common.
func writeKeyed(writer int, random *rand.Rand) string {
	id := 100*random.IntN(50)*2 + 100*writer + random.IntN(2)
	return fmt.Sprintf([]string{
		"UPDATE keyed SET n = n + 1 WHERE id IN (%d, -%[1]d)",
		"UPDATE keyed SET id = -id WHERE id IN (%d, -%[1]d)",
		"DELETE FROM keyed WHERE id = %d + 2",
		"INSERT INTO keyed (id, n) VALUES (%d + 2, 0) ON CONFLICT DO NOTHING",
		"BEGIN; SAVEPOINT s; UPDATE keyed SET n = 7 WHERE id = %d + 4; RELEASE s; SELECT pg_sleep(0.01); COMMIT",
		"BEGIN; DELETE FROM keyed WHERE id = %d + 6; ROLLBACK",
	}[random.IntN(6)], id)
}

func TestACopyInRangesIsCarriedOnWhereverItBreaks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m, random := withRanges(t, largeTables), rand.New(rand.NewPCG(seed, 0))
			if m.table("keyless").Copying != 0 || m.table("keyed").Copying == 0 {
				t.Fatal("the first copy should have taken the small table, and only that")
			}
			restarts := m.countRestarts()
			stop := writeUntil(t, m.ownerURL, 2, writeKeyed)
			m.untilPage(0)
			var lastRead, breaks int
			for ; m.table("keyed").Copying != 0 && lastRead < 4; breaks++ {
				for range 1 + random.IntN(5) {
					m.until(func(e *entry.Entry) bool { return e.Reader != 0 || !m.copying() })
					if !m.copying() {
						break
					}
				}
				if p := m.table("keyed").CopyProgress; p != nil && p.Done == p.Pages {
					lastRead++
				}
				switch random.IntN(5) {
				case 0:
					m.exec(fmt.Sprintf("ALTER TABLE keyed ADD added_%d int DEFAULT 7", breaks))
				case 1:
					m.exec("VACUUM (FREEZE) keyed")
				default:
					m.takeOver()
				}
			}
			eventually(t, "the copy to end", func() bool { m.beatAndApply(); return !m.copying() })
			stop()
			m.verify()
			wantEqual(t, fmt.Sprintf("the copy's restarts, with %d breaks", breaks), *restarts, 0)
		})
	}
}

func TestChangesBetweenTwoRanges(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sql      string
		restarts bool
	}{
		"all rows":    {"UPDATE keyed SET id = -id", false},
		"columns":     {"UPDATE keyed SET n = 5 WHERE id < 500; ALTER TABLE keyed DROP mood, ADD c int DEFAULT 3; ALTER TABLE keyed RENAME n TO m", false},
		"vacuum full": {"CLUSTER keyed USING keyed_n_idx", true},
		"truncate":    {"TRUNCATE keyed; INSERT INTO keyed VALUES (9999, 1)", true},
		"label":       {"ALTER TYPE mood RENAME VALUE 'label 0' TO 'renamed'", false},
		"another's function": {`CREATE FUNCTION witness() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN ASSERT current_user !~ '^fanlight'; RETURN 0; END $$;
			ALTER FUNCTION witness OWNER TO anon; CREATE INDEX ON keyed ((id + witness()))`, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := withRanges(t, largeTables+"; UPDATE keyed SET n = -id")
			m.untilPage(30)
			restarts := m.countRestarts()
			m.stream.Close()
			m.exec(c.sql)
			m.takeOver()
			m.verify()
			wantEqual(t, "whether the copy started again", *restarts > 0, c.restarts)
		})
	}
}

// The transaction that stays open makes the deletes look recent. Each names a key whose other row is not.
func TestChangesFromBeforeAKeyDiscardNoRow(t *testing.T) {
	m := withRanges(t, `CREATE TABLE keyed (id int, body text); ALTER TABLE keyed REPLICA IDENTITY FULL;
		INSERT INTO keyed SELECT i, repeat('x', 200) FROM generate_series(1, 18000) i; INSERT INTO keyed SELECT * FROM keyed WHERE id <= 10`)
	m.until(m.bringsRows)
	must(pgtest.Connect(t, m.ownerURL).Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()"))(t)
	m.exec("DELETE FROM keyed WHERE ctid IN (SELECT max(ctid) FROM keyed WHERE id <= 10 GROUP BY id)")
	m.beatAndApply()
	if !m.copying() {
		t.Fatal("the copy has ended already")
	}
	m.exec("ALTER TABLE keyed ADD PRIMARY KEY (id), REPLICA IDENTITY DEFAULT")
	if !m.untilPage(1) {
		t.Fatal("the table was not copied in ranges")
	}
	m.verify()
}

func TestALargeTableOvertakesALargerOneWhoseBacklogStaysBounded(t *testing.T) {
	m := withRanges(t, largeTables)
	m.untilPage(1)
	restarts := m.countRestarts()
	m.exec("ALTER TABLE keyless ALTER n TYPE int USING 1 - n; UPDATE keyed SET n = 1 WHERE id < 6000")
	m.until(func(*entry.Entry) bool { return m.table("keyless").Copying != 0 })
	m.until(func(*entry.Entry) bool { return m.table("keyless").Copying == 0 })
	if m.table("keyed").Copying == 0 {
		t.Fatal("the smaller table waited for all ranges")
	}
	if p := m.table("keyed").CopyProgress; m.untilPage(min(p.Done+2*p.RangePages, p.Pages)) {
		wantEqual(t, "the changes that wait", len(m.storedRows(m.catalog().Table(catalog.BacklogID))), 0)
	}
	m.verify()
	wantEqual(t, "the new starts", *restarts, 0)
}

// slowedByWide is a link that crawls once the table wide is asked for.
type slowedByWide struct {
	net.Conn
	slow *atomic.Bool
}

func (c slowedByWide) Write(data []byte) (int, error) {
	c.slow.CompareAndSwap(false, bytes.Contains(data, []byte(`COPY "public"."wide"`)))
	return c.Conn.Write(data)
}

func TestAFirstCopyLeavesItsReadsBeforeTheSlotIsLost(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t, "max_slot_wal_keep_size=64MB").URL(),
		notes+"; CREATE TABLE wide (id int PRIMARY KEY, body text); INSERT INTO wide SELECT n, repeat('x', 100000) FROM generate_series(1, 400) n")
	var slow atomic.Bool
	link := linkThrough(t, hostOf(t, m.engineURL), func(server net.Conn) net.Conn { return slowedByWide{throttled{server, &slow}, &slow} })
	m.source.Close()
	m.source = open(t, Config{URL: withHosts(t, m.engineURL, link), Roles: []string{"postgres"}})
	var copying errgroup.Group
	copying.Go(func() (err error) {
		m.tables, err = m.source.Copy(t.Context(), m.generation, store.Options{})
		return err
	})
	eventually(t, "the read of wide", slow.Load)
	m.exec("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 20 << 20))")
	check(t, copying.Wait())
	slow.Store(false)
	wantEqual(t, "whether wide is left to the stream", m.table("wide").Copying != 0, true)
}

func TestTheGaugeTellsTheTimeLeft(t *testing.T) {
	const gib = 1 << 30
	var g copyGauge
	resumed, other := &catalog.Table{ID: 1, CopyProgress: &catalog.CopyProgress{Pages: 100, Done: 50}}, &catalog.Table{ID: 2}
	g.expect([]catalog.TableID{1, 2})
	g.weigh(resumed, 8*gib)
	g.weigh(other, 2*gib)
	after := func(d time.Duration) string {
		return strings.TrimPrefix(strings.Join(g.report(g.began.Add(d)), ""), "Results wait for the copy of their tables: ")
	}
	wantEqual(t, "the report at once", after(time.Second), "")
	wantEqual(t, "the report with no rate", after(time.Minute), "40% of 10.0 GiB is done.")
	g.expect([]catalog.TableID{1})
	g.advance(1, 75, 100)
	wantEqual(t, "the report", after(20*time.Minute), "80% of 10.0 GiB is done, with about 10 minutes left.")
	g.expect(nil)
	wantEqual(t, "the report at the end", after(time.Hour), "")
}

func TestALargeTableIsCopiedWholeIfAVacuumKeepsItsRangesOut(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t, "autovacuum=off").URL(), largeTables+"; ALTER TABLE keyed OWNER TO anon")
	m.source.copyLimits, m.source.starvedFor = copyLimits{allBytes: 1 << 20, firstBytes: 1 << 20, rangeBytes: 150 << 10}, 0
	m.copy()
	wantEqual(t, "whether it is left to the stream", m.table("keyed").Copying != 0, true)
	must(pgtest.Connect(t, m.ownerURL).Exec(t.Context(), "BEGIN; LOCK keyed IN SHARE UPDATE EXCLUSIVE MODE"))(t)
	check(t, m.connect())
	m.exec("UPDATE keyed SET n = 5 WHERE id < 50")
	m.verify()
}
