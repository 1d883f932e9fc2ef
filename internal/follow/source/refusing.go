package source

import (
	"context"
	"net"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// mayPassOver reports whether a host that has refused a login counts as one that is down. The driver would try no other.
//
// The host that the cluster follows never does, and none does until the node knows which that is. The one that refuses
// could be the promoted server, and the next a former primary that only the known timeline would show up.
func (s *Source) mayPassOver(ctx context.Context, at net.Addr, state, otherPassword string) bool {
	known := s.Timeline()
	if known.Number == 0 || !slices.Contains([]string{stateBadPassword, stateNoDatabase, stateNoPrivilege}, state) {
		return false
	}
	if followed := s.serverNamed(known.Host); followed == nil || len(s.servers) == 1 || listensAt(ctx, followed, at) {
		return false
	}
	if state != stateBadPassword || s.passwords.both[1] == "" || s.pin.Load() != nil {
		return true
	}
	// Logins change to the other password for a promoted server that takes it, and not for a former primary.
	i := slices.IndexFunc(s.servers, func(server *pgconn.Config) bool { return listensAt(ctx, server, at) })
	if i < 0 {
		return false
	}
	found := s.askServer(ctx, s.servers[i], otherPassword)
	return ctx.Err() == nil && !found.full && (found.Number == 0 || precedes(found.Timeline, known) || found.bare)
}
