package source

import (
	"context"

	"github.com/fanlight/fanlight/internal/follow/source/hosts"
)

// Lead is Open for the node that has the lease. It first evicts the others, and for as long as the stream lasts it also does
// what one node does for all: it publishes tables, moves the slot's restart point, and watches the servers and its own progress.
func (s *Source) Lead(ctx context.Context, from Start) (*Stream, error) {
	from.evict = true
	return s.open(ctx, from, s.lead)
}

func (s *Source) lead(ctx context.Context, st *Stream) {
	st.running.Go(func() { st.watchLink(ctx) })
	if st.fence == nil {
		return
	}
	st.running.Go(func() { (&publisher{Source: s}).run(ctx, st.fence.Catalog) })
	st.running.Go(func() { s.dropUnkeyed(ctx, st.reindexed) })
	st.running.Go(func() { st.stop(st.watchProgress(ctx)) })
	st.running.Go(func() { st.explainWaits(ctx) })
	st.running.Go(func() { st.watchCap(ctx) })
	st.repeat(ctx, "move the slot's restart point", markEvery, s.markRestartPoint)
	st.repeat(ctx, "read the slot's cap", sweepEvery, s.checkCap)
	st.repeat(ctx, "count the slot's spills", sweepEvery, st.countSpills)
	st.repeat(ctx, "look at the URL's other servers", hosts.CheckEvery, st.tendOtherServers)
	st.repeat(ctx, "look at a former primary", hosts.CheckEvery, st.tendFormerPrimaries)
	st.running.Go(func() { st.watchOtherServers(ctx) })
	st.running.Go(func() { st.stop(s.conns.WatchAddress(ctx)) })
}
