package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/serve/node/status"
)

// lastYearInJSON bounds the times that can be encoded. A token that expires later is shown as one that never does.
const lastYearInJSON = 9999

// Inspect describes the connections whose token has a claim, at most so many. It waits for the engine until ctx ends.
func (g *Gateway) Inspect(ctx context.Context, target revocation.Target, limit int) (found []status.Connection, more int) {
	may := revocation.Sift([]revocation.Entry{{Target: target}})
	var chosen []*connection
	for _, c := range g.openConnections() {
		c.mu.Lock()
		claims, served := c.borne.latest, c.session != nil && !c.ended
		c.mu.Unlock()
		if served && may(claims) && g.config.Verifier.Has(claims, target.Issuer, target.Claim, target.Value) {
			chosen = append(chosen, c)
		}
	}
	found = make([]status.Connection, min(len(chosen), limit))
	var asking sync.WaitGroup
	for i := range found {
		asking.Go(func() { found[i] = chosen[i].describe(ctx) })
	}
	asking.Wait()
	return found, len(chosen) - len(found)
}

// opened notes the engine's session, for the reader and for Inspect.
func (c *connection) opened(session delivery.Session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session = session
	c.gateway.sessions.Add(1)
}

func (c *connection) describe(ctx context.Context) status.Connection {
	answer, about := make(chan map[uint32]delivery.Holding, 1), status.Connection{Remote: c.remote()}
	c.session.Describe(func(holdings map[uint32]delivery.Holding) { answer <- holdings })
	var holdings map[uint32]delivery.Holding
	select {
	case holdings = <-answer:
	case <-ctx.Done():
		about.Busy = true
	}

	c.mu.Lock()
	about.Role, about.Since = c.holder.role, time.Unix(c.caller.signedInAt, 0).UTC()
	if c.expires.UTC().Year() <= lastYearInJSON {
		about.Expires = c.expires.UTC()
	}
	about.Position, about.BacklogBytes = c.encoder.Position, c.Backlog()
	if c.caller.party != nil {
		about.ID = c.caller.party.Connection
	}
	claims, live, awaiting := c.borne.latest, slices.Clone(c.subscriptions.live), slices.Clone(c.awaited)
	c.mu.Unlock()

	about.Iss, about.Sub = auth.Names(claims)
	if reached := c.reachedMicros.Load(); reached != 0 {
		about.Reached = time.UnixMicro(reached).UTC()
	}
	for _, s := range live {
		held := holdings[s.id]
		next := status.Subscription{
			ID: s.id, SQL: held.SQL, WaitsFor: held.WaitsFor, Rows: held.Rows, Bytes: held.Bytes, Child: held.Child,
			FirstResultMS: 1000 * float64(s.firstSeconds), OpenMS: 1000 * held.OpenedIn.Seconds(), CommitMSPerS: 1000 * held.CommitCores,
		}
		if at := slices.IndexFunc(awaiting, func(a awaited) bool { return a.id == s.id }); at >= 0 {
			next.SQL, next.WaitedMS = c.gateway.names.Of(awaiting[at].sql), 1000*time.Since(awaiting[at].asked).Seconds()
			next.WaitsFor = cmp.Or(next.WaitsFor, "a core, or for its own or the user's other work")
		}
		about.Subscriptions = append(about.Subscriptions, next)
	}
	return about
}
