package source

import (
	"context"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Timeline gives the cluster's record of the server that it follows, as far as this node knows.
func (s *Source) Timeline() lsn.Timeline { return s.conns.Hosts.Record() }

// LearnTimeline takes a peer's Timeline.
func (s *Source) LearnTimeline(told lsn.Timeline) { s.conns.Hosts.Learn(told) }

// Contradicts reports whether a peer's Timeline has another of the URL's servers than this node's.
func (s *Source) Contradicts(told lsn.Timeline) bool { return s.conns.Hosts.Contradicts(told) }

// Follow takes the operator's word that one of the URL's hosts is the primary, and gives the new Timeline.
func (s *Source) Follow(ctx context.Context, host string) (lsn.Timeline, error) {
	return s.conns.Hosts.Name(ctx, host)
}

// Undecided says why the node follows none of the URL's hosts and what to run, if that takes an operator.
func (s *Source) Undecided() string { return s.conns.Hosts.Doubt() }
