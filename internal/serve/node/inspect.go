package node

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/claimpath"
	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/serve/node/status"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// describeTimeout is how long a user's own work may keep the engine from describing it.
	describeTimeout = time.Second
	// maxInspected bounds the connections that each node describes.
	maxInspected = 100
)

// inspected is a peer's answer. An earlier release sends a report instead, and so no User.
type inspected struct {
	User *status.User `json:"user"`
}

func (n *node) serveInspect(w http.ResponseWriter, r *http.Request) {
	var target revocation.Target
	err := decodeBody(w, r, "claim, value and perhaps issuer", &target)
	if err == nil {
		err = checkClaim(target)
	}
	if err == nil && target.Issuer != "" {
		if err = n.verifier.CheckIssuer(target.Issuer); err != nil {
			err = sqlerr.New(codePrerequisiteUnmet, "%v", err)
		}
	}
	if err != nil {
		writeFailure(w, err)
		return
	}
	if target.Issuer == auth.AnyIssuer {
		target.Issuer = ""
	}
	ctx, cancel := context.WithTimeout(r.Context(), describeTimeout+reportTimeout)
	defer cancel()
	own := make(chan *status.User, 1)
	go func() { own <- n.inspectHere(ctx, target) }()
	answers, user := askPeers[inspected](ctx, n, question{Inspect: &target}), <-own
	for _, peer := range n.member.Status().Peers {
		if there := answers[peer.Address].User; there != nil {
			user.Connections, user.More = append(user.Connections, there.Connections...), user.More+there.More
		} else {
			user.Unasked = append(user.Unasked, peer.Address)
		}
	}
	slices.SortFunc(user.Connections, func(a, b status.Connection) int {
		return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.Remote, b.Remote))
	})
	user.Revoked = slices.ContainsFunc(n.revocations.List().Entries(), func(e revocation.Entry) bool {
		return !e.Undone && e.Claim == target.Claim && e.Value == target.Value && (e.Issuer == "" || target.Issuer == "" || e.Issuer == target.Issuer)
	})
	writeJSON(w, http.StatusOK, user)
}

// checkClaim refuses a target that could match no token.
func checkClaim(target revocation.Target) error {
	if target.Claim == "" || target.Value == "" {
		return sqlerr.New(sqlerr.ProtocolViolation, "name a claim and its value, as in sub=42")
	}
	if _, err := claimpath.Parse(target.Claim); err != nil {
		return sqlerr.New(sqlerr.ProtocolViolation, "%v", err)
	}
	return nil
}

func (n *node) inspectHere(ctx context.Context, target revocation.Target) *status.User {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	user := &status.User{Connections: []status.Connection{}}
	if front := n.front.Load(); front != nil {
		user.Connections, user.More = front.Inspect(ctx, target, maxInspected)
	}
	address := n.member.Status().Address
	for i := range user.Connections {
		user.Connections[i].Node = address
	}
	return user
}
