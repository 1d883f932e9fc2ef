// Package checker tests a cluster's promises from the outside. It commits a small workload, records
// what the database confirms and what clients get, and compares the two with a model in plain Go.
// It shares no code with the nodes but the public client and the signing of tokens.
package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

const pollPeriod = 20 * time.Millisecond

// Config says what to check, and under how much load.
type Config struct {
	// DB is the URL of the database, as its owner. A run makes a schema of its own there, so runs
	// can share a cluster.
	DB        string
	URLs      []string
	JWTSecret string
	// Binary, if set, is the fanlight command. Two of the clients are then fanlight watch processes.
	Binary string
	// Lanes is the number of writers, and Rate the commits a second that each aims for.
	Lanes, Rate int
	// Users is the number of Go clients for each lane. They start on the URLs in turn.
	Users int
	// Seed chooses the transactions.
	Seed uint64
	// Causes, if set, is asked at the end what may have reset subscriptions. In a cause's table, @ stands for the run's schema.
	Causes func() Causes
}

// Run is a workload that is being recorded.
type Run struct {
	config Config
	schema string
	// seeded is a position that has the schema and each lane's first commit.
	seeded  client.Position
	writers []*writer
	users   []*user

	stop       chan struct{}
	cancel     context.CancelFunc
	acting     errgroup.Group // the writers and the users' habits, which end at stop
	background sync.WaitGroup // what ends at cancel

	mutex  sync.Mutex // guards eraEnds and the record's restores, stalls and faults
	record record
	// eraEnds has, for each restore, each lane's last commit on the disk that was given up.
	eraEnds [][]journalEntry
}

// Start creates the tables and starts the load. It returns when every client has its first results.
// The run lasts until Finish or Close, and ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Run, error) {
	if config.Lanes < 1 || config.Rate < 1 || config.Users < 1 || len(config.URLs) == 0 {
		return nil, errors.New("a check needs at least one lane, one commit a second, one user and one URL")
	}
	r := &Run{config: config, schema: fmt.Sprintf("checker_%08x", rand.Uint32()), stop: make(chan struct{})}
	var life context.Context
	life, r.cancel = context.WithCancel(context.WithoutCancel(ctx))
	if err := r.start(ctx, life); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Run) start(ctx, life context.Context) error {
	if err := r.exec(ctx, schema); err != nil {
		return fmt.Errorf("creating the checker's tables: %w", err)
	}
	for lane := range r.config.Lanes {
		w := &writer{run: r, lane: lane, random: r.random(lane), eras: []ledger{nil}, attempts: map[int64]state{}}
		if err := w.commit(ctx); err != nil {
			return err
		}
		r.writers, r.seeded = append(r.writers, w), client.Position(w.reached.Load())
		r.acting.Go(func() error { return w.write(life, time.Second/time.Duration(r.config.Rate), r.stop) })
	}
	r.background.Go(func() { r.timeStalls(life) })
	if err := r.startClients(life); err != nil {
		return err
	}
	if err := poll(ctx, func() bool { return !slices.ContainsFunc(r.users, func(u *user) bool { return !u.loaded() }) }); err != nil {
		return fmt.Errorf("waiting for first results: %w", err)
	}
	for i, u := range r.users {
		r.acting.Go(func() error { u.behave(r.random(len(r.writers)+i), r.stop); return nil })
	}
	return r.Settle(ctx)
}

func (r *Run) startClients(life context.Context) error {
	var tokens [members]string
	for member := range tokens {
		var err error
		if tokens[member], err = auth.Sign(r.config.JWTSecret, map[string]any{"sub": memberName(member), "role": "authenticated"}); err != nil {
			return err
		}
	}
	for i := range r.config.Lanes * r.config.Users {
		habit := habits[i%r.config.Users%len(habits)]
		t, urls := r.newTrace(string(habit), i/r.config.Users, i%members)
		u := &user{trace: t, run: r, habit: habit}
		if err := u.start(urls, tokens[t.member]); err != nil {
			return err
		}
		r.users = append(r.users, u)
	}
	if r.config.Binary == "" {
		return nil
	}
	for _, query := range []int{latestQuery, notesQuery} {
		t, urls := r.newTrace("watch", 0, 0)
		t.steady = query == latestQuery
		if err := r.watch(life, t, query, urls, tokens[t.member]); err != nil {
			return err
		}
	}
	return nil
}

// newTrace adds a client to the record, and gives it the URLs with its own first.
func (r *Run) newTrace(kind string, lane, member int) (*trace, []string) {
	number := len(r.record.traces)
	t := &trace{name: fmt.Sprintf("client %d (%s, lane %d)", number, kind, lane), lane: lane, member: member, secrets: map[string]bool{}}
	r.record.traces = append(r.record.traces, t)
	own := number % len(r.config.URLs)
	return t, slices.Concat(r.config.URLs[own:], r.config.URLs[:own])
}

func (r *Run) random(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(r.config.Seed, uint64(stream)))
}

func (r *Run) qualify(sql string) string { return strings.ReplaceAll(sql, "@", r.schema) }

// Schema holds the run's tables.
func (r *Run) Schema() string { return r.schema }

func (r *Run) exec(ctx context.Context, sql string) error {
	conn, err := pgconn.Connect(ctx, r.config.DB)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.Exec(ctx, r.qualify(sql)).Close()
}

// Restoring tells the run that the primary is about to be put back to its past, so that the commits
// which it loses are no fault. Call it while the primary is down. db is the URL of a server that has
// recovered from the disk that is given up, and that neither the nodes nor the writers can find.
func (r *Run) Restoring(ctx context.Context, db string) error {
	conn, err := pgconn.Connect(ctx, db)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	lasts := make([]journalEntry, len(r.writers))
	for lane := range lasts {
		if lasts[lane], _, err = r.lastEntry(ctx, conn, lane); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.restores, r.eraEnds = append(r.record.restores, time.Now()), append(r.eraEnds, lasts)
	return nil
}

func (r *Run) endedEras() [][]journalEntry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.eraEnds
}

func (r *Run) report(promise Promise, format string, args ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.faults = append(r.record.faults, Fault{promise, fmt.Sprintf(format, args...)})
}

// timeStalls records when this process did not run, because a client cannot mark a result then.
func (r *Run) timeStalls(ctx context.Context) {
	for ctx.Err() == nil {
		from := time.Now()
		time.Sleep(pollPeriod)
		if to := time.Now(); to.Sub(from) > 5*pollPeriod {
			r.mutex.Lock()
			r.record.stalls = append(r.record.stalls, span{from, to})
			r.mutex.Unlock()
		}
	}
}

// Settle waits until each lane has made a new commit, and every client is live and has reached it.
func (r *Run) Settle(ctx context.Context) error {
	since := time.Now()
	for _, w := range r.writers {
		// The first of the two may have been under way.
		enough := w.count.Load() + 2
		if err := poll(ctx, func() bool { return w.count.Load() >= enough }); err != nil {
			return fmt.Errorf("waiting for lane %d to commit: %w", w.lane, err)
		}
	}
	return errors.Join(r.await(ctx, since)...)
}

// await waits for each client to be live at the lanes' last commits, by an event after since.
func (r *Run) await(ctx context.Context, since time.Time) (errs []error) {
	var position client.Position
	for _, w := range r.writers {
		position = max(position, client.Position(w.reached.Load()))
	}
	for _, t := range r.record.traces {
		var now standing
		if poll(ctx, func() bool {
			now = t.standing()
			return now.failed || !now.stale && now.position >= position && now.moved.After(since)
		}) != nil {
			errs = append(errs, fmt.Errorf("%s did not turn live at %s. It is at %s, stale: %t, last error: %v", t.name, position, now.position, now.stale, now.lastError))
		}
	}
	return errs
}

// Finish stops the load, waits for the clients to catch up, drops the tables and judges the record.
// The database and a node must be up. A client that has not caught up when ctx ends is a fault.
func (r *Run) Finish(ctx context.Context) (*Report, error) {
	defer context.AfterFunc(ctx, r.cancel)()
	since := time.Now()
	close(r.stop)
	if err := r.acting.Wait(); err != nil {
		r.Close()
		return nil, err
	}
	for _, err := range r.await(ctx, since) {
		r.report(Resumed, "%v", err)
	}
	for _, u := range r.users {
		if poll(ctx, u.loaded) != nil {
			r.report(Resumed, "%s has a subscription that got no answer, or no reset", u.name)
		}
	}
	r.Close()
	for _, w := range r.writers {
		r.record.ledgers = append(r.record.ledgers, w.eras)
	}
	if r.config.Causes != nil {
		r.record.causes = r.config.Causes()
	}
	report := r.record.judge()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), attemptTimeout)
	defer cancel()
	return report, r.exec(ctx, "DROP SCHEMA @ CASCADE")
}

// Close ends the run without a verdict. It may follow Finish.
func (r *Run) Close() {
	r.cancel()
	select {
	case <-r.stop:
	default:
		close(r.stop)
	}
	_ = r.acting.Wait() // The writers fail because they were cancelled.
	for _, u := range r.users {
		u.client.Close()
	}
	r.background.Wait()
}

func poll(ctx context.Context, done func() bool) error {
	for !done() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pollPeriod):
		}
	}
	return nil
}
