package source

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/hosts"
)

// listHosts takes the URL's configuration before anything meters or rations its logins.
func (s *Source) listHosts(plain *pgconn.Config) *hosts.List {
	login := plain.Copy()
	login.RuntimeParams["application_name"] = "fanlight survey"
	dburl.SetAtLogin(login, loginSettings)
	return hosts.New(hosts.Config{
		Login: login, Passwords: s.passwords.inOrder, Fenced: s.config.Fenced || s.config.Private,
		Stored: s.config.Timeline, Withdrawn: s.leavePinned,
	})
}

// Timeline gives the cluster's record of the server that it follows, as far as this node knows.
func (s *Source) Timeline() lsn.Timeline { return s.hosts.Record() }

// LearnTimeline takes a peer's Timeline.
func (s *Source) LearnTimeline(told lsn.Timeline) { s.hosts.Learn(told) }

// Contradicts reports whether a peer's Timeline has another of the URL's servers than this node's.
func (s *Source) Contradicts(told lsn.Timeline) bool { return s.hosts.Contradicts(told) }

// Follow takes the operator's word that one of the URL's hosts is the primary, and gives the new Timeline.
func (s *Source) Follow(ctx context.Context, host string) (lsn.Timeline, error) {
	return s.hosts.Name(ctx, host)
}

// Undecided says why the node follows none of the URL's hosts and what to run, if that takes an operator.
func (s *Source) Undecided() string { return s.hosts.Doubt() }
