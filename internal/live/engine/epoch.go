package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/summary"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// maxSessionsPerScope bounds the connections that share windows. All anonymous visitors have one
// security context, and must not all wait on one goroutine. See visitors.go for their costly queries.
const maxSessionsPerScope = 64

type scopeKey struct {
	context delivery.Context
	group   group
}

// epoch is all that the engine derives from one store.
type epoch struct {
	*Engine
	ctx     context.Context
	end     context.CancelFunc
	history lsn.History
	tables  *store.Store
	log     *match.Log
	// forecast belongs to the log's writer.
	forecast match.Forecast
	// pin keeps the store readable as far back as the log goes.
	pin        *store.Pin
	migrations migrations
	summaries  *summary.Registry
	proofs     proofWatch

	// hadClient is set once any scope has had a request.
	hadClient atomic.Bool
	pool      pool
	retention retention
	resumes   resumes
	shards    []*shard
	nextShard atomic.Uint64

	mu sync.Mutex
	// scopes holds the scope that the next connection of each context and group joins.
	scopes map[scopeKey]*scope
}

func newEpoch(e *Engine, history lsn.History, tables *store.Store, shards int) *epoch {
	ep := &epoch{Engine: e, history: history, tables: tables, pin: tables.PinHead(), scopes: map[scopeKey]*scope{}}
	ep.ctx, ep.end = context.WithCancel(context.Background())
	ep.migrations, ep.retention.needed = newMigrations(), never
	ep.proofs.moved = make(chan struct{}, 1)
	start := ep.pin.Snapshot()
	ep.log = match.NewLog(match.Mark{Position: start.Position(), NowMicros: tables.NowMicros(), Catalog: start.Catalog()}, e.config.Retain)
	e.plans.startLog(ep.log.Head())
	ep.log.Slabs, ep.log.Wanted = tables.Slab, ep.wanted
	ep.log.SpareBytes = max(e.config.Limits.NodeBytes/spareShare, leastSpareBytes)
	ep.summaries = summary.NewRegistry(ep.log, e.config.Summaries)
	for range shards {
		ep.shards = append(ep.shards, newShard(ep))
	}
	ep.pool.epoch = ep
	context.AfterFunc(ep.ctx, ep.dismissAll)
	return ep
}

// dismissAll has each scope find that the epoch has ended, and tell its clients to resume.
func (ep *epoch) dismissAll() {
	ep.pool.stop()
	for _, s := range ep.shards {
		for _, sc := range s.roster.all {
			sc.wake(priorityLive, nil)
		}
	}
}

// lagOf is how far a commit is behind the log's head, in the primary's time.
func (ep *epoch) lagOf(elapsedMicros int64) time.Duration {
	return time.Duration(ep.log.Head().ElapsedMicros-elapsedMicros) * time.Microsecond
}

// newScope makes a scope for one session, which no other will join.
func (ep *epoch) newScope(context delivery.Context) *scope {
	sc := &scope{epoch: ep, scopeKey: scopeKey{context: context}, members: 1, alarm: noAlarm}
	sc.shard = ep.shards[ep.nextShard.Add(1)%uint64(len(ep.shards))]
	sc.set = window.NewSet(&ep.windows)
	sc.set.Inbox.Tag, sc.sessions = sc, sc.room[:0]
	if ep.config.Summaries.MaxBytes > 0 {
		sc.set.Summaries = ep.summaries
	}
	return sc
}

// join reserves a place for a session in a scope of its context and group. If none has room, the session's
// own scope becomes the one that others join, or a new one if own is nil.
func (ep *epoch) join(key scopeKey, own *scope) *scope {
	ep.mu.Lock()
	defer ep.mu.Unlock()
	if sc := ep.scopes[key]; sc != nil && sc.members < maxSessionsPerScope {
		sc.members++
		return sc
	}
	if own == nil {
		own = ep.newScope(key.context)
	}
	ep.scopes[key], own.group = own, key.group
	return own
}

// leave gives up a session's place.
func (ep *epoch) leave(sc *scope) {
	ep.mu.Lock()
	defer ep.mu.Unlock()
	if sc.members--; sc.members == 0 && ep.scopes[sc.scopeKey] == sc {
		delete(ep.scopes, sc.scopeKey)
	}
}
