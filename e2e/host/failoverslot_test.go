package host

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Each commit of the ledger's writer moves one unit and counts itself, so its number gives its whole result.
const (
	ledger = `CREATE TABLE ledger (id int PRIMARY KEY, n int); INSERT INTO ledger VALUES (1, 0), (2, 0);
		GRANT SELECT ON ledger TO authenticated;`
	ledgerQuery = "SELECT n FROM ledger ORDER BY id"
	transfer    = "UPDATE ledger SET n = n + 1 WHERE id = 1; UPDATE ledger SET n = n - 1 WHERE id = 2"
)

// startWithSlotCopy gives three nodes that list a standby which has their slot.
func startWithSlotCopy(t *testing.T, settings ...string) (*site, *pgtest.Server) {
	t.Parallel()
	pgtest.NeedRelease(t, 17)
	s := newSite(t, ledger, settings...).start(3)
	standby := s.listStandby()
	s.awaitStatus("A failover")
	standby.CopySlotsOf(t, s.server)
	standby.AwaitSlotCopy(t, s.server)
	return s, standby
}

func (s *site) awaitStatus(words string) {
	s.t.Helper()
	eventually(s.t, "the status to say "+words, func() bool {
		return strings.Contains(s.fanlight("status", "--admin", s.cluster.Nodes[0].Admin), words)
	})
}

// writeSteadily commits transfers at whichever server takes them, until stop is called.
func (s *site) writeSteadily(servers ...*pgtest.Server) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var writing sync.WaitGroup
	for _, server := range servers {
		login := strings.Replace(s.owner, s.hostOf(s.server), s.hostOf(server), 1) + "?target_session_attrs=primary"
		writing.Go(func() {
			for wait.Sleep(ctx, 200*time.Millisecond) == nil {
				conn, err := pgconn.Connect(ctx, login)
				if err != nil {
					continue
				}
				for err == nil && wait.Sleep(ctx, 10*time.Millisecond) == nil {
					err = conn.Exec(context.WithoutCancel(ctx), transfer).Close()
				}
				conn.Close(ctx)
			}
		})
	}
	stop = func() { cancel(); writing.Wait() }
	s.t.Cleanup(stop)
	return stop
}

// awaitSteps waits for more results, and for the client to be live.
func (v *view) awaitSteps() {
	v.site.t.Helper()
	before, _ := v.history()
	eventually(v.site.t, "more steps", func() bool { sent, _ := v.history(); return len(sent) > len(before)+20 })
	v.awaitMark(false)
}

// wantEveryTransfer compares each result that the ledger's view got with what the commit before it left.
func (v *view) wantEveryTransfer() {
	t := v.site.t
	t.Helper()
	v.agree()
	sent, resets := v.history()
	skips := 0
	for i, n := 0, -1; i < len(sent); i++ {
		first, _, _ := strings.Cut(sent[i], ";")
		next, _ := strconv.Atoi(first)
		if sent[i] != fmt.Sprintf("%d; %d", next, -next) || next < n {
			t.Fatalf("after transfer %d came %q", n, sent[i])
		}
		if next != n+1 {
			skips++
		}
		n = next
	}
	t.Logf("%d results, %d skips, and the resets %q", len(sent), skips, resets)
	if skips+len(resets) > 0 {
		t.Errorf("steps were skipped or repeated %d times, with the resets %q", skips, resets)
	}
}

// wantNoCopy is for nodes that have restarted since the first copy.
func (s *site) wantNoCopy() {
	s.t.Helper()
	for _, node := range s.cluster.Nodes {
		request, err := http.NewRequestWithContext(bounded(s.t), http.MethodGet, node.Admin+"/metrics", nil)
		check(s.t, err)
		response, err := http.DefaultClient.Do(request)
		check(s.t, err)
		page, err := io.ReadAll(response.Body)
		response.Body.Close()
		check(s.t, err)
		if !strings.Contains(string(page), "\nfanlight_primary_copies_total 0\n") {
			s.t.Errorf("%s has copied the tables", node.Name)
		}
	}
}

func TestASwitchoverAndTheWayBackCopyNothing(t *testing.T) {
	s, standby := startWithSlotCopy(t, "synchronized_standby_slots=standby")
	v := s.view(ledgerQuery)
	stop := s.writeSteadily(s.server, standby)
	for range 2 {
		former := s.server
		v.awaitSteps()
		former.Stop(t)
		v.awaitMark(true)
		s.promote(standby)
		v.awaitSteps() // The new primary is set to wait for a standby that it has yet to get.
		s.awaitStatus("take it out of synchronized_standby_slots")
		standby = former
		standby.CopySlotsOf(t, s.server)
		standby.AwaitSlotCopy(t, s.server)
	}
	stop()
	v.wantEveryTransfer()
	s.wantNoCopy()
}

func TestAFailoverAfterACrashCopiesNothingThoughANodeDiesToo(t *testing.T) {
	s, standby := startWithSlotCopy(t, "synchronized_standby_slots=standby")
	for _, node := range s.cluster.Nodes {
		node.Stop()
		node.Env["FANLIGHT_DB_FENCED"] = "true"
	}
	s.startNodes()
	standby.AwaitSlotCopy(t, s.server)
	v := s.view(ledgerQuery)
	stop := s.writeSteadily(s.server, standby)
	v.awaitSteps()
	s.server.Crash(t)
	s.cluster.Nodes[0].Kill()
	v.awaitMark(true)
	s.promote(standby)
	v.awaitSteps()
	check(t, s.cluster.Nodes[0].Start())
	check(t, s.cluster.WaitReady(bounded(t)))
	stop()
	v.wantEveryTransfer()
	s.wantNoCopy()
}

func TestAPromotedStandbyThatLacksDeliveredCommitsStartsANewHistory(t *testing.T) {
	s, standby := startWithSlotCopy(t)
	s.awaitStatus("Add standby to the primary's synchronized_standby_slots")
	notes := s.view(notesQuery)
	standby.Stop(t)
	s.sql("INSERT INTO notes VALUES (2, 'lost')")
	notes.agree()
	s.server.Crash(t)
	notes.awaitMark(true)
	standby.Restart(t)
	s.promote(standby)
	// The new primary has the slot, and a log that goes past all that the nodes hold.
	s.sqlAs(s.admin, "INSERT INTO notes VALUES (3, 'kept'); SELECT pg_switch_wal(); "+beat+"; SELECT pg_switch_wal()")
	if slots := s.sql("SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical' AND wal_status <> 'lost'"); slots != "1" {
		t.Fatalf("the new primary has %s slots", slots)
	}
	s.fanlight("follow", "--admin", s.cluster.Nodes[1].Admin, s.hostOf(standby))
	notes.awaitAnswer("1 first; 3 kept")
	notes.awaitNewHistory()
	if sent, _ := notes.history(); slices.Contains(sent, "1 first; 2 lost; 3 kept") {
		t.Errorf("the results were %q", sent)
	}
}

func TestResultsGoOnWhileAnAwaitedStandbyIsDown(t *testing.T) {
	s, standby := startWithSlotCopy(t, "synchronized_standby_slots=standby")
	v := s.view(ledgerQuery)
	stop := s.writeSteadily(s.server)
	v.awaitSteps()
	standby.Crash(t)
	s.awaitStatus("no standby takes the log through standby")
	v.awaitSteps()
	standby.Restart(t)
	eventually(t, "the slot to be marked again", func() bool { return s.sql("SELECT count(*) FROM pg_replication_slots WHERE failover") == "1" })
	v.awaitSteps()
	stop()
	v.wantEveryTransfer()
	s.wantNoCopy()
}

// The node that goes on never had the lost commit, so only the client and the nodes that return can tell.
func TestACommitThatOnlyTheClientAndDeadNodesHoldIsTakenBack(t *testing.T) {
	s, standby := startWithSlotCopy(t)
	notes := s.view(notesQuery)
	behind, ahead := s.cluster.Nodes[0], s.cluster.Nodes[1:]
	behind.Kill()
	s.sql(beat)
	reached := s.position().String()
	eventually(t, "the standby to have all that the node has", func() bool {
		return s.sqlAs(standby.URL(), "SELECT pg_last_wal_replay_lsn() >= '"+reached+"'") == "t"
	})
	standby.Stop(t)
	s.sql("INSERT INTO notes VALUES (2, 'lost')")
	notes.agree()
	for _, node := range ahead {
		node.Kill()
	}
	s.server.Crash(t)
	standby.Restart(t)
	s.promote(standby)
	s.sqlAs(s.admin, "SELECT pg_switch_wal(); "+beat+"; SELECT pg_switch_wal()")
	behind.Env["FANLIGHT_DB_FENCED"] = "true"
	check(t, behind.Start())
	notes.awaitAnswer("1 first")
	for _, node := range ahead {
		check(t, node.Start())
	}
	check(t, s.cluster.WaitReady(bounded(t)))
	behind.Stop()
	s.sql("INSERT INTO notes VALUES (3, 'kept')")
	notes.awaitAnswer("1 first; 3 kept")
	sent, resets := notes.history()
	t.Logf("the results were %q, with the resets %q", sent, resets)
	if len(resets) == 0 || slices.Contains(sent, "1 first; 2 lost; 3 kept") {
		t.Error("the lost commit was not taken back by a reset")
	}
}

func TestResultsGoOnWhileAnAwaitedStandbyStandsStill(t *testing.T) {
	s, standby := startWithSlotCopy(t, "synchronized_standby_slots=standby", "wal_sender_timeout=0")
	v := s.view(ledgerQuery)
	stop := s.writeSteadily(s.server)
	v.awaitSteps()
	receiver, err := strconv.Atoi(s.sqlAs(standby.URL(), "SELECT pid FROM pg_stat_wal_receiver"))
	check(t, err)
	check(t, syscall.Kill(receiver, syscall.SIGSTOP))
	resume := sync.OnceFunc(func() { check(t, syscall.Kill(receiver, syscall.SIGCONT)) })
	defer resume()
	s.awaitStatus("no standby takes the log through standby")
	v.awaitSteps()
	resume()
	eventually(t, "the slot to be marked again", func() bool { return s.sql("SELECT count(*) FROM pg_replication_slots WHERE failover") == "1" })
	v.awaitSteps()
	stop()
	v.wantEveryTransfer()
}

// slowStandby takes the log through the slot standby. Each of its reports gains one byte, unless it keeps up.
type slowStandby struct {
	keepsUp atomic.Bool
	reports atomic.Int32
}

func (s *site) startSlowStandby() *slowStandby {
	t, standby := s.t, new(slowStandby)
	reached, err := pglogrepl.ParseLSN(s.sql("SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = 'standby'"))
	check(t, err)
	sender := pgtest.Connect(t, s.admin+"?replication=true").PgConn()
	check(t, pglogrepl.StartReplication(t.Context(), sender, "standby", reached, pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
	asker := pgtest.Connect(t, s.admin+"?replication=true").PgConn()
	var reporting sync.WaitGroup
	t.Cleanup(reporting.Wait)
	reporting.Go(func() {
		for ctx := t.Context(); wait.Sleep(ctx, 50*time.Millisecond) == nil; standby.reports.Add(1) {
			reached++
			if primary, err := pglogrepl.IdentifySystem(ctx, asker); err == nil && standby.keepsUp.Load() {
				reached = primary.XLogPos
			}
			if err := pglogrepl.SendStandbyStatusUpdate(ctx, sender, pglogrepl.StandbyStatusUpdate{WALWritePosition: reached}); err != nil {
				return // The test then waits in vain for a report.
			}
		}
	})
	return standby
}

func TestResultsGoOnWhileAnAwaitedStandbyCatchesUp(t *testing.T) {
	t.Parallel()
	pgtest.NeedRelease(t, 17)
	s := newSite(t, ledger, "synchronized_standby_slots=standby", "wal_sender_timeout=0")
	s.sql("SELECT pg_create_physical_replication_slot('standby', true)")
	v := s.start(1).view(ledgerQuery)
	stop := s.writeSteadily(s.server)
	standby := s.startSlowStandby()
	eventually(t, "the reader to have looked at the standby several times", func() bool { return standby.reports.Load() > 120 })
	v.awaitSteps()
	s.stopNodes()
	s.startNodes()
	v.awaitSteps()
	s.awaitStatus("has yet to catch up")

	standby.keepsUp.Store(true)
	eventually(t, "the slot to be marked", func() bool { return s.sql("SELECT count(*) FROM pg_replication_slots WHERE failover") == "1" })
	v.awaitSteps()
	standby.keepsUp.Store(false)
	s.awaitStatus("Results wait for a standby that lags")
	standby.keepsUp.Store(true)
	v.awaitSteps()
	stop()
	v.agree()
}
