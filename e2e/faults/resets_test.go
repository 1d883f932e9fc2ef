package faults

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
)

// catalogReasons are those of the resets that a change to PostgreSQL's catalog may cause.
var catalogReasons = []string{"schema", "roles", "settings", "copy"}

// rolesChange is a change to the role authenticated, and so is no cause for the viewers of other roles.
var rolesChange = checker.Cause{Reason: "roles"}

func changeTo(table string) checker.Cause { return checker.Cause{Reason: "schema", Table: table} }

// copyOf is the copy that a change makes necessary. It ends when the reader gets to it.
func copyOf(table string) checker.Cause {
	return checker.Cause{Reason: "copy", Table: table, By: checker.Unbounded}
}

// membershipRevoked leaves a grave without an OID on version 15.
func (r *rig) membershipRevoked() checker.Cause {
	return checker.Cause{Reason: "roles", Lingers: !r.db.exact && r.major() < 16}
}

func (r *rig) major() int {
	major, err := strconv.Atoi(r.sql("SELECT current_setting('server_version_num')::int / 10000"))
	check(r.t, err)
	return major
}

// chronicle gathers a rig's causes of resets.
type chronicle struct {
	mutex sync.Mutex
	checker.Causes
	// term and confirmed are from the last look at the database.
	term      int64
	confirmed client.Position
	conn      *pgx.Conn
}

// during does something that may cause resets, and notes between which positions. The stand-in needs none.
func (r *rig) during(do func(), causes ...checker.Cause) {
	r.t.Helper()
	after := r.position()
	do()
	r.note(after, r.position(), causes...)
}

func (r *rig) note(after, by client.Position, causes ...checker.Cause) {
	if r.db.exact {
		return
	}
	r.past.mutex.Lock()
	defer r.past.mutex.Unlock()
	for _, c := range causes {
		c.After, c.By = after, max(c.By, by)
		r.past.Changes = append(r.past.Changes, c)
	}
}

func (r *rig) change(sql string, causes ...checker.Cause) {
	r.t.Helper()
	r.during(func() { r.sql(sql) }, causes...)
}

// restart is one of PostgreSQL amid writes. Nobody can tell which configuration it had
// while no node was connected. That is found out as the nodes catch up, so its span must last until they have.
var restart = checker.Cause{Reason: "settings"}

// causes gives all so far.
func (r *rig) causes() checker.Causes {
	r.t.Helper()
	if !r.db.exact {
		eventually(r.t, "a look at the lease", func() bool { return r.past.look(bounded(r.t), r.db.url) == nil })
	}
	r.past.mutex.Lock()
	defer r.past.mutex.Unlock()
	return checker.Causes{Changes: slices.Clone(r.past.Changes), Takeovers: slices.Clone(r.past.Takeovers)}
}

// watchTakeovers also sees those that a loaded machine causes.
func (r *rig) watchTakeovers() {
	if r.db.exact {
		return
	}
	ctx := r.t.Context()
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			_ = r.past.look(ctx, r.db.url) // This fails while a test has the database down.
		}
	})
	r.t.Cleanup(func() {
		if watcher.Wait(); r.past.conn != nil {
			r.past.conn.Close(ctx)
		}
	})
}

func (c *chronicle) look(ctx context.Context, url string) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.conn == nil || c.conn.IsClosed() {
		if c.conn, err = pgx.Connect(ctx, url); err != nil {
			return err
		}
	}
	// The slot is read before the term, and the end of the log after it.
	var term int64
	var confirmed, written client.Position
	var batch pgx.Batch
	for i, sql := range []string{
		"SELECT coalesce(min(confirmed_flush_lsn) - '0/0', 0)::int8 FROM pg_replication_slots WHERE NOT temporary",
		"SELECT coalesce(max(term), 0) FROM fanlight.control",
		"SELECT (pg_current_wal_insert_lsn() - '0/0')::int8",
	} {
		batch.Queue(sql).QueryRow(func(row pgx.Row) error { return row.Scan([]any{&confirmed, &term, &written}[i]) })
	}
	if err := c.conn.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	if term != c.term {
		c.Takeovers = append(c.Takeovers, checker.Takeover{From: min(c.confirmed, confirmed), By: written})
	}
	c.term, c.confirmed = term, confirmed
	return nil
}

func rate(commitsPerSecond int) func(*checker.Config) {
	return func(c *checker.Config) { c.Rate = commitsPerSecond }
}

// expectStepsOrResets checks that a viewer went through the given results, none of which repeats, and
// ended on the last. Only a reset with a cause of its own may leave some out.
func (r *rig) expectStepsOrResets(v *viewer, results ...string) {
	r.t.Helper()
	position := r.position()
	eventually(r.t, "the last result", func() bool {
		result := v.subscription.Result()
		check(r.t, result.Err)
		return result.Position >= position
	})
	r.judgeStepsOrResets(v, results)
}

// judgeStepsOrResets is expectStepsOrResets for a viewer that has caught up.
func (r *rig) judgeStepsOrResets(v *viewer, results []string) {
	r.t.Helper()
	check(r.t, v.WaitFor(bounded(r.t), v.Position()+1)) // An event is recorded after its result shows.
	v.mutex.Lock()
	log := slices.Clone(v.log)
	v.mutex.Unlock()
	causes := r.causes()
	tab, held := causes.Tab(v.subscription.Query().SQL), 0
	for _, s := range log {
		kind, reason, _ := strings.Cut(s.what, " ")
		next := slices.Index(results, s.value)
		switch {
		case kind != "update" && kind != "reset":
			if s.holds {
				tab.Hold(s.position)
			}
			continue
		case kind == "reset" && !tab.Reset(reason, s.position) && reason != "initial":
			r.t.Fatalf("the %s at %s has no cause among %+v", s.what, s.position, causes)
		case kind == "update" && next != held+1, reason == "initial" && next != 0, next < held:
			r.t.Fatalf("after %q came the %s to %q, and the results were %q", results[held], s.what, s.value, results)
		}
		held = next
		tab.Hold(s.position)
	}
	if held != len(results)-1 {
		r.t.Errorf("the last result was %q of %q", results[held], results)
	}
}
