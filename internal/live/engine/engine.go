// Package engine drives the windows: it decides which goroutine applies which commit to which
// user, and turns the outcomes into steps for connections.
//
// The windows and connections of one security context form a scope, which has a position of its own. Shards
// route each commit to the scopes' inboxes, and one pool of workers drains those. A scope gets a runner, which takes
// turns with others, for anything that may be slow: a new subscription, a resume, a migration, or a commit that
// proves expensive. Its routes stay where they are meanwhile.
//
// Start with wake.go for who drives a scope, shard.go for routing, and worker.go for a commit's path.
package engine

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/summary"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// Config sets up an Engine.
type Config struct {
	// Retain is how far back a connection can resume.
	Retain time.Duration
	Limits window.Limits
	// Memory, if set, is the account that the engine shares with the rest of its node.
	Memory *memory.Node
	// Inherit lets narrower windows take their rows from wider ones.
	Inherit bool
	// Summaries says which aggregates are added up once for all users. None is if it has no bytes.
	Summaries summary.Limits
	// Ready reports whether the node's tables are current. Nothing new starts while they are not.
	Ready func() bool
	// FreshAsOf gives the latest instant at which a position is known to have covered every commit.
	FreshAsOf func(lsn.History, lsn.Position) time.Time
	// WantProof, if set, has FreshAsOf reach an instant sooner. It must not block.
	WantProof  func(asOf time.Time)
	Registerer prometheus.Registerer
}

// A node has a shard for every coresPerShard. Each probes every change, but routes that change at the same time
// in different shards do not wait for each other.
const coresPerShard, maxShards = 2, 16

// Engine implements delivery.Engine over the commits that it is given.
type Engine struct {
	config  Config
	windows window.Config
	pace    pace
	plans   *planCache
	costs   *ledger
	turns   *turns
	places  places
	retries retries
	metrics *metrics
	current atomic.Pointer[epoch]
	// summaryBytes belongs to the caller of Advance, and follows the current epoch.
	summaryBytes memory.Account
}

// New makes an engine, which refuses connections until Install.
func New(config Config) *Engine {
	config.Memory = cmp.Or(config.Memory, new(memory.Node))
	e := &Engine{
		config:  config,
		windows: window.Config{Limits: config.Limits, Inherit: config.Inherit, OnPanic: logPanic, Memory: config.Memory},
		pace:    usualPace,
		plans:   newPlanCache(config.Memory),
		costs:   newLedger(),
		turns:   newTurns(spareCores()),
		places:  newPlaces(max(minPlaces, config.Limits.NodeBytes/bytesPerPlace)),
	}
	e.summaryBytes = config.Memory.Account(memory.Summaries, 0)
	e.metrics = newMetrics(e)
	return e
}

// spareCores is how many runners can work at once. It leaves a quarter of the cores to
// the pool, the log, the store and the collector.
func spareCores() int { return max(1, runtime.GOMAXPROCS(0)*3/4) }

func logPanic(value any, stack []byte) {
	slog.Error("a query hit an internal error; please report it", "panic", value, "stack", string(stack))
}

// Install starts serving from a store's head. Connections to an earlier store are told to come
// back, and then resume or reset as they would on any other node.
func (e *Engine) Install(history lsn.History, tables *store.Store) {
	e.replace(newEpoch(e, history, tables, min(max(runtime.GOMAXPROCS(0)/coresPerShard, 1), maxShards)))
}

// Close ends all connections.
func (e *Engine) Close() { e.replace(nil) }

func (e *Engine) replace(next *epoch) {
	if previous := e.current.Swap(next); previous != nil {
		previous.end()
	}
}

// Advance takes the commits that were just applied to the store. It never waits for a reader:
// see retention.go.
func (e *Engine) Advance(commits []entry.Commit) {
	if ep := e.current.Load(); ep != nil && len(commits) > 0 {
		ep.noteArrival()
		ep.settleForecast(commits)
		oldest := ep.log.Append(commits)
		ep.routeSoon(commits)
		ep.pin.Advance(oldest)
		ep.checkProofs()
		e.plans.followLog(commits, oldest)
		ep.summaries.Tend()
		_, bytes := ep.summaries.Size()
		e.summaryBytes.Resize(int64(bytes))
		observeSince(e.metrics.applied, commits[0].CommitMicros)
	}
}

// Open implements delivery.Engine.
func (e *Engine) Open(who delivery.Identity, options delivery.Options, sink delivery.Sink) (delivery.Session, error) {
	ep := e.current.Load()
	if ep == nil || !e.config.Ready() {
		e.metrics.refusals.Inc()
		return nil, refusal("this node is not up to date with the database")
	}
	s := &session{sink: sink, who: who, merge: options.Merge, congested: options.Congested, makeRoom: options.MakeRoom, subscriptions: map[uint32]*subscription{}}
	s.tenant = uint64(memory.PayerOf(who.Tenant))
	s.ctx, s.cancel = context.WithCancel(ep.ctx)
	if resume := options.Resume; resume != nil {
		s.scope = ep.newScope(who.Context)
		inTime := ep.expect(s, resume)
		s.enqueue(priorityResume, func(r *runner) {
			defer ep.resumes.remove(s)
			r.resume(s, resume, inTime)
		})
	} else {
		s.scope = ep.join(scopeKey{context: who.Context}, nil)
		s.enqueue(priorityNew, func(r *runner) { r.scope.admit(s) })
	}
	return s, nil
}

// retryAfter is when a refused client should try again. The gateway adds jitter.
const retryAfter = 500 * time.Millisecond

func refusal(message string) *delivery.Refusal {
	return &delivery.Refusal{Message: message, RetryAfter: retryAfter}
}
