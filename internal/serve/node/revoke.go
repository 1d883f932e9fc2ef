package node

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster"
	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/serve/auditlog"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/serve/node/status"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// maxRevocations bounds a list that each change writes whole.
	maxRevocations = 50_000
	maxTargetBytes = 1024
)

// Revoked answers a POST to /revocations.
type Revoked struct {
	revocation.Entry
	cluster.Spread
}

func (n *node) serveRevocations(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, http.StatusOK, slices.DeleteFunc(n.revocations.List().Entries(), func(e revocation.Entry) bool { return e.Undone }))
}

func (n *node) serveRevoke(w http.ResponseWriter, r *http.Request) {
	var word revocation.Entry
	err := decodeBody(w, r, "claim, value and any of issuer, newer_too and undone", &word)
	if err == nil {
		err = n.checkRevocation(&word)
	}
	if err != nil {
		writeFailure(w, err)
		return
	}
	told := n.revocations.List().Next(word, time.Now())
	n.audit.Write(&auditlog.Line{Event: auditlog.Revocation, Party: auditlog.Party{Remote: r.RemoteAddr}, Revocation: &told})
	entry, spread, confirmed := n.member.Revoke(r.Context(), word, n.namesAt)
	if !confirmed {
		lacking := slices.Concat(spread.Failed, spread.Away)
		if !spread.InDatabase {
			lacking = append(lacking, "the database")
		}
		writeFailure(w, sqlerr.New(codeCannotConnectNow, "the change is stored on [%s], and not on [%s]. Those take it from a peer once they can, unless they run an earlier release",
			strings.Join(spread.Stored, ", "), strings.Join(lacking, ", ")))
		return
	}
	writeJSON(w, http.StatusOK, Revoked{entry, spread})
}

// namesAt is the cluster's Namer.
func (n *node) namesAt(ctx context.Context, addresses []string) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, unheardTimeout)
	defer cancel()
	names := map[string]string{}
	for address, report := range ask[status.Report](ctx, n, addresses, question{}) {
		names[address] = report.Node.Address
	}
	return names
}

// checkRevocation also spells "any" issuer as the list does.
func (n *node) checkRevocation(word *revocation.Entry) error {
	list, named := n.revocations.List(), word.Issuer
	if word.Issuer == auth.AnyIssuer {
		word.Issuer = ""
	}
	last, found := list.Find(word.Target)
	switch unreadable := checkClaim(word.Target); {
	case len(word.Issuer)+len(word.Claim)+len(word.Value) > maxTargetBytes:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the limit is %d bytes for the issuer, the claim and its value", maxTargetBytes)
	case word.Undone && found:
		return nil
	case unreadable != nil:
		return unreadable
	case word.Undone:
		return sqlerr.New(codePrerequisiteUnmet, "%s is not revoked: see fanlight revoke --list", word.Target)
	case word.Claim == "role" && !slices.Contains(n.config.Auth.AllRoles(), word.Value):
		return sqlerr.New(codePrerequisiteUnmet, "the claim role stands for the database role, which is one of %s", strings.Join(n.config.Auth.AllRoles(), ", "))
	case (!found || last.Undone) && list.InForce() >= maxRevocations:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the limit is %d revocations: undo those whose tokens have expired", maxRevocations)
	}
	if err := n.verifier.CheckIssuer(named); err != nil {
		return sqlerr.New(codePrerequisiteUnmet, "%v", err)
	}
	return nil
}

// enforceRevocations has the gateway act on each change of the list.
func (n *node) enforceRevocations(front *gateway.Gateway) {
	n.revocations.OnNews(func(news []revocation.Entry) {
		if wider := n.verifier.Widen(news); wider != nil {
			go n.revocations.Merge(wider) // It waits for this change to end.
		}
		front.Revoke(news)
		slog.Info("the revocations have changed", "changes", len(news), "in_force", n.revocations.List().InForce())
	})
}
