package faults

import (
	"bufio"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

func TestAStormOfResumesSpreadsAndSparesThePrimary(t *testing.T) {
	t.Parallel()
	const users = 450
	r := prepare(t, standIn, 3, nil)
	links := r.reroute()
	r.start(r.Nodes...)
	run := r.record(func(c *checker.Config) { c.Lanes, c.Rate, c.Users = 3, 2, users/3 })
	// sent is all that the nodes have sent the database since the last call.
	sent := func() (reads []string) {
		for _, l := range links {
			reads = append(reads, l.database.out.take()...)
		}
		return reads
	}
	victim := r.withRole("follower")
	survivors := r.others(victim)
	before := []float64{r.metric("fanlight_resumes_total", survivors[0]), r.metric("fanlight_resumes_total", survivors[1])}
	sent()
	started := time.Now()
	victim.Kill()
	r.settle(run)
	reads, took := sent(), time.Since(started)
	time.Sleep(took)
	calm := len(sent())
	t.Logf("the storm took %v. The database got %d messages in it, and %d in as long after it", took, len(reads), calm)
	// A message for each of the dead node's clients would be more than this slack.
	if len(reads) > calm*3/2+users/6 || strings.Contains(strings.Join(reads, ""), run.Schema()) {
		t.Error("the storm reached the database")
	}
	for i, node := range survivors {
		if resumes := r.metric("fanlight_resumes_total", node) - before[i]; resumes < users/12 {
			t.Errorf("%s took only %v of the dead node's clients", node.Name, resumes)
		}
	}
	seamless(t, run)
	eventually(t, "the nodes to let go of all that the clients held", func() bool {
		return r.metric("fanlight_windows ", survivors...)+r.metric("fanlight_subscriptions ", survivors...)+
			r.metric("fanlight_waiting_runners", survivors...)+r.metric("fanlight_connections ", survivors...) == 0
	})
}

func TestAClientThatStopsReadingIsCutAndMissesNothing(t *testing.T) {
	t.Parallel()
	const commits = 100
	r := start(t, standIn, 1)
	r.sql(counterTable)
	node, run := r.Nodes[0], r.record()
	stuck := make(chan struct{})
	release := sync.OnceFunc(func() { close(stuck) })
	defer release()
	v := r.viewNow(client.Config{OnEvent: func(e *client.Event) {
		if len(e.Changes) > 0 && e.Changes[0].Kind == client.ChangeUpdate {
			<-stuck
		}
	}}, "SELECT n, repeat(md5(n::text), 32768) FROM counter") // 1 MiB a step

	var most float64
	for range commits {
		r.sql(countUp)
		most = max(most, r.metric("fanlight_backlog_bytes", node))
	}
	r.settle(run)
	eventually(t, "the node to free the backlog", func() bool {
		backlog := r.metric("fanlight_backlog_bytes", node)
		most = max(most, backlog)
		return most > 1<<20 && backlog < 1<<20
	})
	if most > 66<<20 {
		t.Errorf("the node held %v bytes for one client, and its limit is 64 MiB", most)
	}
	release()
	r.expectCount(v, commits)
	seamless(t, run)
}

func TestAResumePastTheHistoryIsOneResetWithAReason(t *testing.T) {
	t.Parallel()
	r := prepare(t, standIn, 1, map[string]string{"FANLIGHT_HISTORY": "2s"})
	r.start(r.Nodes...)
	r.sql(counterTable)
	v := r.viewNow(client.Config{}, counterQuery)
	for _, long := range []bool{true, false} {
		v.Disconnect()
		r.sql(countUp)
		if long {
			time.Sleep(10 * time.Second)
		}
		r.sql(countUp)
		written := r.position()
		eventually(t, "the node to have the commit", func() bool { return r.status(r.Nodes[0]).Applied >= written })
		v.Reconnect()
		check(t, v.WaitFor(bounded(t), r.position()))
	}
	if resets, updates := v.values("reset expired"), v.values("update"); !slices.Equal(resets, []string{"2"}) || !slices.Equal(updates, []string{"3", "4"}) {
		t.Errorf("it was reset to %v and updated to %v, want 2, and then 3 and 4", resets, updates)
	}
}

func TestAnExpiredTokenStopsDelivery(t *testing.T) {
	t.Parallel()
	r := start(t, standIn, 1)
	r.sql(counterTable)
	expiry := time.Now().Add(8 * time.Second).Truncate(time.Second)
	token := r.token(map[string]any{"sub": "ann", "exp": expiry.Unix()})
	online, offline := r.viewNow(client.Config{Token: token}, counterQuery), r.viewNow(client.Config{Token: token}, counterQuery)
	offline.Disconnect()
	time.Sleep(time.Until(expiry))
	r.sql(countUp)
	offline.Reconnect()
	for _, v := range []*viewer{online, offline} {
		eventually(t, "the client to fail", func() bool { return v.state() == client.Failed })
		if err := v.subscription.Result().Err; len(v.seen("update")) > 0 || !strings.Contains(err.Error(), "expired") {
			t.Errorf("it got the updates %v, and failed with %v", v.values("update"), err)
		}
	}
}

func TestAQueryThatFailedIsNotSentAgain(t *testing.T) {
	t.Parallel()
	r := prepare(t, standIn, 1, map[string]string{"FANLIGHT_MAX_EXAMINED_ROWS": "1000"})
	r.start(r.Nodes...)
	r.sql("CREATE TABLE wide AS SELECT generate_series(1, 5000) AS n; GRANT SELECT ON wide TO authenticated")
	v := r.view(client.Config{}, client.Query{SQL: "SELECT sum(n) FROM wide", After: r.position()})
	eventually(t, "the query to fail", func() bool { return v.state() == client.Failed })
	// It would now succeed.
	r.sql("TRUNCATE wide")
	r.Nodes[0].Kill()
	r.start(r.Nodes...)
	check(t, v.WaitFor(bounded(t), r.position()))
	if subscriptions := r.metric("fanlight_subscriptions ", r.Nodes...); subscriptions != 0 || len(v.seen("end")) != 1 {
		t.Errorf("after a reconnect the node has %v subscriptions, and the query has ended %d times", subscriptions, len(v.seen("end")))
	}
}

// firstStep speaks the protocol by hand, as the Go client would not send another's cursor.
func firstStep(t *testing.T, url string, requests ...protocol.Request) *protocol.Record {
	t.Helper()
	conn, _, _, err := ws.Dial(bounded(t), url)
	check(t, err)
	defer conn.Close()
	check(t, conn.SetDeadline(time.Now().Add(patience)))
	for _, request := range requests {
		check(t, wsutil.WriteClientBinary(conn, request.Append(nil)))
	}
	messages := protocol.NewMessageReader(bufio.NewReader(conn), ws.StateClientSide, nil)
	decoder := protocol.Decoder{History: requests[0].History, Position: requests[0].Position}
	for {
		batch, err := messages.AppendBatch(nil)
		check(t, err)
		for len(batch) > 0 {
			var record *protocol.Record
			record, batch, err = decoder.Next(batch)
			check(t, err)
			if record.Kind == protocol.RecordStep {
				return record
			}
		}
	}
}

// Both users can read the table, so only the cursor keeps the second from a past that it never saw.
func TestACursorIsUselessToAnotherUser(t *testing.T) {
	t.Parallel()
	r := start(t, standIn, 2)
	r.sql(counterTable)
	ann, bob := r.token(map[string]any{"sub": "ann"}), r.token(map[string]any{"sub": "bob"})
	first := firstStep(t, r.Nodes[0].URL, protocol.Request{Kind: protocol.RequestHello, Token: ann},
		protocol.Request{Kind: protocol.RequestSubscribe, ID: 1, SQL: counterQuery, Position: r.position()})
	held := first.Items[0]
	r.sql(countUp)
	r.sql(countUp)
	r.viewNow(client.Config{URLs: []string{r.Nodes[1].URL}}, counterQuery)

	resume := func(token string) protocol.Item {
		return firstStep(t, r.Nodes[1].URL,
			protocol.Request{Kind: protocol.RequestHello, Token: token, History: first.History, Position: first.Position, Resumes: 1},
			protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: counterQuery, Cursor: held.Cursor, Hash: protocol.Hash(held.Columns, held.Rows)},
		).Items[0]
	}
	if item := resume(ann); item.Kind != protocol.ItemUpdate {
		t.Errorf("its owner got %+v, want a replay", item)
	}
	if item := resume(bob); item.Reason != "claims" || item.Rows[0][0].Text != "2" {
		t.Errorf("another user got %+v, want a reset to the present", item)
	}
}
