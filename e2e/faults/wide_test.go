package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

var wideRounds = flag.Int("wide-rounds", 3, "the number of rounds in TestWideCommitsAmidFaults")

// A banner is in every user's results, so a change to it is a wide commit. Each user is in one team,
// whose tasks have parts that no other team's have. So a commit to a task or a part reaches few users,
// who go ahead of the others.
const (
	wideUsers, teams, tasksPerTeam = 600, 120, 12

	wideSchema = `
		CREATE TABLE banners (id int PRIMARY KEY, n int);
		CREATE TABLE members (member int PRIMARY KEY, team int);
		CREATE TABLE tasks (id int PRIMARY KEY, team int, rank int, part int, n int);
		CREATE TABLE parts (id int PRIMARY KEY, n int);
		INSERT INTO banners SELECT i, 0 FROM generate_series(1, 50) i;
		INSERT INTO members SELECT i, i %% %[2]d FROM generate_series(0, %[1]d - 1) i;
		INSERT INTO tasks SELECT i, i %% %[2]d, i, i, 0 FROM generate_series(0, %[3]d - 1) i;
		INSERT INTO parts SELECT i, 0 FROM generate_series(0, 2 * %[3]d - 1) i;
		CREATE TABLE notices AS SELECT 1 AS id;
		GRANT SELECT ON banners, members, tasks, parts, notices TO authenticated;
		ALTER TABLE tasks ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own ON tasks USING (` + ownTasks + `);`
	ownTasks = "team = (SELECT team FROM members WHERE member = (auth.jwt() ->> 'sub')::int)"
	tasks    = teams * tasksPerTeam
	// revocable is a query whose grant comes and goes.
	revocable = "SELECT id FROM notices"
)

var wideQueries = []string{
	"SELECT min(md5(repeat((id + n)::text, 20))), sum(n) FROM banners", // It is costly, so that fewer users make a commit wide.
	"SELECT t.id, t.n, p.n FROM tasks t JOIN parts p ON p.id = t.part ORDER BY t.rank, t.id LIMIT 3",
	"SELECT count(*), sum(n) FROM tasks",
	"SELECT id, rank FROM tasks WHERE n % 2 = 0 ORDER BY rank, id LIMIT 2",
	revocable,
}

// wideBurst is a wide commit, and then narrow ones to rows that it may have had some users watch.
func wideBurst(random *rand.Rand) (statements []string) {
	const wide = "UPDATE banners SET n = n + 1;"
	team, other := random.IntN(teams), random.IntN(teams)
	switch random.IntN(8) {
	case 0: // It changes what nobody watches.
		statements = append(statements, wide)
	case 1, 2: // A join finds other rows.
		statements = append(statements, wide+fmt.Sprintf("UPDATE tasks SET part = (part + %d) %% %d WHERE team = %d", tasks, 2*tasks, team),
			fmt.Sprintf("UPDATE parts SET n = n + 1 WHERE id %% %d = %d", teams, team))
	case 3, 4: // Policies let users see other rows, and no longer those that they had.
		member := random.IntN(wideUsers)
		statements = append(statements, wide+fmt.Sprintf("UPDATE members SET team = %d WHERE member IN (%d, %d)", team, member, wideUsers-1-member),
			fmt.Sprintf("UPDATE tasks SET n = n + 1 WHERE team = %d", team))
	case 5: // Limits read on.
		statements = append(statements, wide+fmt.Sprintf("UPDATE tasks SET rank = rank + %d WHERE team = %d AND id %% 7 <> %d", tasks, team, random.IntN(7)),
			fmt.Sprintf("UPDATE parts SET n = n + 1 WHERE id %% %d = %d", teams, team))
	case 6: // Every user's join finds other rows.
		statements = append(statements, fmt.Sprintf("UPDATE tasks SET part = (part + %d) %% %d", tasks, 2*tasks))
	case 7: // It is undone, and a third follows both.
		statements = append(statements, wide, "UPDATE banners SET n = n - 1")
	}
	for range 4 {
		task := other + teams*random.IntN(tasksPerTeam)
		statements = append(statements, []string{
			fmt.Sprintf("UPDATE tasks SET n = n + 1 WHERE id = %d", task),
			fmt.Sprintf("UPDATE tasks SET rank = rank - %d WHERE id = %d", random.IntN(tasks), task),
			fmt.Sprintf("UPDATE parts SET n = n + 1 WHERE id IN (%d, %d)", task, task+tasks),
		}[random.IntN(3)])
		other = random.IntN(teams)
	}
	return statements
}

// wideMigration gives the one that is due in a burst, if any. A table that nobody may read is not published, so it is copied again.
func wideMigration(round, burst int) (string, []checker.Cause) {
	switch burst {
	case 4:
		return fmt.Sprintf("ALTER POLICY own ON tasks USING (%s AND id %% 11 <> %d)", ownTasks, round), []checker.Cause{changeTo("tasks")}
	case 10:
		return fmt.Sprintf("ALTER TABLE parts ADD COLUMN extra%d int", round), []checker.Cause{changeTo("parts")}
	case 16:
		return "REVOKE SELECT ON notices FROM authenticated", []checker.Cause{changeTo("notices"), copyOf("notices")}
	case 20:
		return "GRANT SELECT ON notices TO authenticated", []checker.Cause{changeTo("notices"), copyOf("notices")}
	}
	return "", nil
}

// wideUser is an audited client that has some of wideQueries open.
type wideUser struct {
	*audit.Client
	open []*client.Subscription
}

func (u *wideUser) toggle(query int) {
	if s := u.open[query]; s != nil {
		u.Drop(s)
		u.open[query] = nil
	} else {
		u.open[query] = u.Watch(wideQueries[query], client.Query{SQL: wideQueries[query]})
	}
}

func (u *wideUser) live() bool {
	return !slices.ContainsFunc(u.open, func(s *client.Subscription) bool {
		return s != nil && s.Result().State != client.Live && s.Result().Err == nil
	})
}

// wideCrowd has a security context for each user, two connections for some, merge on some, and
// on some a token that must often be refreshed.
type wideCrowd struct {
	*rig
	users []*wideUser

	mutex      sync.Mutex
	unexpected []string
	resets     map[*client.Subscription][]wideReset
}

type wideReset struct {
	reason string
	// held is the last position before it at which the subscription had a result.
	held, at client.Position
}

func (c *wideCrowd) join(auditor *audit.Auditor) {
	for i := range wideUsers + wideUsers/10 {
		sub, urls := fmt.Sprint(i%wideUsers), c.URLs()
		own := i % len(urls)
		config := client.Config{URLs: slices.Concat(urls[own:], urls[:own]), Token: c.token(map[string]any{"sub": sub}), Merge: i%7 == 0, OnEvent: c.observer()}
		if i%11 == 0 {
			config.Token, config.RefreshToken = "", func(context.Context) (string, error) {
				return c.token(map[string]any{"sub": sub, "exp": time.Now().Add(4 * time.Second).Unix()}), nil
			}
		}
		user := audit.User{Role: "authenticated", Claims: fmt.Sprintf(`{"role": "authenticated", "sub": %q}`, sub), Depth: audit.Commits}
		audited, err := audit.NewClient(config, user, auditor.Position())
		check(c.t, err)
		c.t.Cleanup(audited.Close)
		u := &wideUser{Client: audited, open: make([]*client.Subscription, len(wideQueries))}
		for query := range wideQueries {
			u.toggle(query)
		}
		c.users = append(c.users, u)
	}
}

// observer notes, for one client, what the audit would accept whatever its cause.
func (c *wideCrowd) observer() func(*client.Event) {
	var last client.Position
	staleSince := map[*client.Subscription]client.Position{}
	return func(e *client.Event) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, change := range e.Changes {
			s := change.Subscription
			held := cmp.Or(staleSince[s], last)
			switch {
			case change.Kind == client.ChangeStale:
				staleSince[s] = held
			case change.Kind == client.ChangeReset:
				c.resets[s] = append(c.resets[s], wideReset{change.Reason, held, e.Position})
				delete(staleSince, s)
			case change.Kind == client.ChangeEnd && s.Query().SQL != revocable:
				c.unexpected = append(c.unexpected, fmt.Sprint("the end of ", s.Query().SQL, " at ", e.Position, ": ", change.Err))
			}
		}
		if e.Kind == client.EventStep || e.Kind == client.EventProgress {
			last = e.Position
		}
	}
}

func (c *wideCrowd) judge() []string {
	causes := c.causes()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	faults := slices.Clone(c.unexpected)
	for s, resets := range c.resets {
		tab := causes.Tab(s.Query().SQL)
		for _, r := range resets {
			if tab.Hold(r.held); !tab.Reset(r.reason, r.at) && r.reason != "initial" {
				faults = append(faults, fmt.Sprintf("%s had the reset %+v, with no cause left among %+v", s.Query().SQL, r, causes))
			}
		}
	}
	return faults
}

func (c *wideCrowd) catchUp() {
	c.t.Helper()
	ctx, position := bounded(c.t), c.position()
	for _, u := range c.users {
		check(c.t, u.Reach(ctx, position))
		eventually(c.t, "a user to be live", u.live)
	}
}

// churn has users open and close queries, and leave for a moment, until ctx ends.
func (c *wideCrowd) churn(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		away := c.users[random.IntN(len(c.users))]
		away.Disconnect()
		for range 5 {
			c.users[random.IntN(len(c.users))].toggle(random.IntN(len(wideQueries)))
			time.Sleep(5 * time.Millisecond)
		}
		away.Reconnect()
	}
}

// It takes all the cores that it can get, so it does not run beside the other tests.
func TestWideCommitsAmidFaults(t *testing.T) {
	t.Run("alone", func(t *testing.T) { onBothDatabases(t, wideAmidFaults) })
}

func wideAmidFaults(t *testing.T, kind databaseKind) {
	r := prepare(t, kind, 3, nil)
	// That gives one shard with two workers, and two shards with four.
	r.Nodes[0].Env["GOMAXPROCS"], r.Nodes[1].Env["GOMAXPROCS"] = "2", "4"
	r.start(r.Nodes...)
	r.sql(fmt.Sprintf(wideSchema, wideUsers, teams, tasks))
	auditor, err := audit.Start(bounded(t), r.DB, slog.New(slog.DiscardHandler))
	check(t, err)
	defer auditor.Close()
	crowd := &wideCrowd{rig: r, resets: map[*client.Subscription][]wideReset{}}
	crowd.join(auditor)
	crowd.catchUp()

	conn, random := pgtest.Connect(t, r.DB), rand.New(rand.NewPCG(*mixSeed, 0))
	var wide, handedOver float64
	tally := func(node *local.Node) {
		wide += r.metric("fanlight_wide_commits_total", node)
		handedOver += r.metric("fanlight_hand_overs_total", node)
	}
	for round := range *wideRounds {
		ctx, stop := context.WithCancel(t.Context())
		var churning sync.WaitGroup
		churning.Go(func() { crowd.churn(ctx, rand.New(rand.NewPCG(*mixSeed, uint64(1+round)))) })
		victim := r.Nodes[(round+2)%len(r.Nodes)]
		for burst := range 24 {
			if burst == 16 {
				tally(victim)
			}
			statements := wideBurst(random)
			migration, causes := wideMigration(round, burst)
			var before client.Position
			if migration != "" {
				statements = slices.Insert(statements, 2, migration) // It follows a wide commit.
				before = r.position()
			}
			for _, sql := range statements {
				_, err := conn.Exec(t.Context(), sql)
				check(t, err)
			}
			if burst == 16 {
				victim.Kill()
			}
			if migration != "" {
				r.note(before, r.position(), causes...)
			}
			time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
		}
		stop()
		churning.Wait()
		r.start(victim)
		crowd.catchUp()
	}

	var records []*audit.Record
	for _, u := range crowd.users {
		records = append(records, u.Finish())
	}
	for _, node := range r.Nodes {
		tally(node)
	}
	report, err := auditor.Check(t.Context(), records)
	check(t, err)
	t.Logf("%d results audited and %d confirmed by the primary; %v wide commits, %v users handed over", report.Audited, report.Confirmed, wide, handedOver)
	if faults := slices.Concat(report.Faults, crowd.judge()); len(faults) > 0 {
		t.Errorf("%d faults, among them %q", len(faults), faults[:min(len(faults), 5)])
	}
	if wide == 0 || handedOver == 0 {
		t.Error("no commit was wide, or no user was handed over")
	}
}
