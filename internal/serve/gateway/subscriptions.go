package gateway

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// subscriptions is what a connection remembers to enforce its limits and to sign cursors.
//
// Ids only rise. So live stays sorted, and output that is still on its way for a subscription that
// has ended can never be taken for a later one's.
type subscriptions struct {
	secret string
	// bearer is the one that steps are computed for, and so the one that cursors bind.
	bearer     bearer
	live       []subscription
	lastID     uint32
	queryBytes int
	// memory has queryBytes among the node's.
	memory *Account
	// usage counts live among its user's. It is nil without a user.
	usage *usage
}

// bytesPerPiece is what a summary takes while its first result is awaited.
const bytesPerPiece = 4

type subscription struct {
	id uint32
	// firstSeconds is how long its first result took, or zero.
	firstSeconds float32
	bytes        int
	query        digest
}

// add records a subscription, or says which limit it is past. A resume that is past what other
// connections share with it is sent elsewhere, so that a failover loses nothing, unless it would be too much there by itself.
func (s *subscriptions) add(request *protocol.Request, permit Permit, limits *Limits) (excess *protocol.Error, err error) {
	if request.ID <= s.lastID {
		return nil, protocol.Violation("subscription %d follows %d, and ids must rise", request.ID, s.lastID)
	}
	s.lastID = request.ID
	if err := CheckSQLBytes(request.SQL, limits.SQLBytes); err != nil {
		return overLimit("%v", err), nil
	}
	query, bytes := queryDigest(request.SQL, request.Params)
	if permit.Canonical != "" {
		query, _ = queryDigest(permit.Canonical, request.Params)
	}
	if request.Kind == protocol.RequestSubscribe && request.Summary != nil {
		bytes += bytesPerPiece * len(request.Summary.Pieces)
	}
	switch bytes += bytesPerParam * len(request.Params); {
	case len(s.live) >= limits.Subscriptions:
		return overLimit("the limit is %d subscriptions a connection", limits.Subscriptions), nil
	case s.queryBytes+bytes > limits.queryBytes():
		return overLimit("the limit is %d bytes of SQL and parameters a connection", limits.queryBytes()), nil
	}
	if limit := s.usage.add(1, bytes, limits); limit != "" {
		excess = overLimit("%s", limit)
	} else if s.resize(s.queryBytes + bytes) {
		s.live = append(s.live, subscription{id: request.ID, bytes: bytes, query: query})
		return nil, nil
	} else {
		excess = protocol.NewError(sqlerr.InsufficientResources, errNoQueryMemory.Message, fullRetry)
	}
	if s.usage.remove(1, bytes); request.Kind == protocol.RequestResume && len(s.live) < limits.UserSubscriptions {
		return nil, &delivery.Refusal{Message: excess.Message, RetryAfter: quotaRetry}
	}
	return excess, nil
}

// resize reports whether the node has room for queryBytes to change.
func (s *subscriptions) resize(bytes int) bool {
	fits := s.memory.Resize(bytes, NewWork)
	if fits {
		s.queryBytes = bytes
	}
	return fits
}

var errNoQueryMemory = &delivery.Refusal{Message: "this node has no memory to spare for more SQL and parameters", RetryAfter: fullRetry}

func overLimit(format string, args ...any) *protocol.Error {
	return protocol.NewError(sqlerr.ProgramLimitExceeded, fmt.Sprintf(format, args...), 0)
}

func (s *subscriptions) find(id uint32) (int, bool) {
	return slices.BinarySearchFunc(s.live, id, func(sub subscription, id uint32) int { return cmp.Compare(sub.id, id) })
}

// remove reports whether the subscription was live.
func (s *subscriptions) remove(id uint32) bool {
	i, ok := s.find(id)
	if ok {
		s.usage.remove(1, s.live[i].bytes)
		s.resize(s.queryBytes - s.live[i].bytes)
		s.live = slices.Delete(s.live, i, i+1)
	}
	return ok
}

// Cursor implements encode.Signer.
func (s *subscriptions) Cursor(reset *delivery.Reset, step *delivery.Step) string {
	return s.sign(reset.ID, step, heldCursor{binding: reset.Binding})
}

// appendCursors renews the cursors of the results that a step leaves stale, or keeps.
func (s *subscriptions) appendCursors(batch []byte, step *delivery.Step) []byte {
	renew := func(ids []uint32, stale bool) {
		for _, id := range ids {
			if cursor := s.sign(id, step, heldCursor{stale: stale, binding: step.Bindings[id]}); cursor != "" {
				batch = protocol.AppendCursor(batch, id, cursor)
			}
		}
	}
	renew(step.Kept, false)
	renew(step.Stale, true)
	return batch
}

// sign completes a cursor. It is empty for a subscription that has ended.
func (s *subscriptions) sign(id uint32, step *delivery.Step, held heldCursor) string {
	i, ok := s.find(id)
	if !ok {
		return ""
	}
	held.signed = string((&grounds{s.bearer, s.live[i].query, step.History}).sign(s.secret, step.Position))
	return held.String()
}

// checkCursor checks the cursor of a resume request that has been added. One that holds only under the alternate
// secret, or for a named query's present spelling, is renewed to outlive that. The new one vouches for no more.
func (c *connection) checkCursor(request *protocol.Request, history lsn.History, from lsn.Position) (reason delivery.Reason, newToken bool) {
	s, held := &c.subscriptions, splitCursor(request.Cursor)
	cursor := []byte(held.signed)
	i, _ := s.find(request.ID)
	g := &grounds{s.bearer, s.live[i].query, history}
	if reason, newToken = g.check(s.secret, cursor, from); reason == "" {
		return reason, newToken
	}
	spelled, _ := queryDigest(request.SQL, request.Params)
	for _, secret := range []string{s.secret, cmp.Or(c.gateway.config.AlternateCursorSecret, s.secret)} {
		for _, query := range []digest{g.query, spelled} {
			if reason, newToken = (&grounds{s.bearer, query, history}).check(secret, cursor, from); reason == "" {
				held.signed = string(g.signAgain(s.secret, cursor))
				c.reply(protocol.AppendCursor(newBatch(), request.ID, held.String()))
				return reason, newToken
			}
		}
	}
	return reason, newToken
}
