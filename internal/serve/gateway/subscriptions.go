package gateway

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/protocol"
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
	// usage counts live among its user's. It is nil without a user.
	usage *usage
}

type subscription struct {
	id    uint32
	bytes int
	query digest
}

// add records a subscription, or says which limit it is past.
func (s *subscriptions) add(request *protocol.Request, limits *Limits) (excess string, err error) {
	if request.ID <= s.lastID {
		return "", protocol.Violation("subscription %d follows %d, and ids must rise", request.ID, s.lastID)
	}
	s.lastID = request.ID
	query, bytes := queryDigest(request)
	switch {
	case len(request.SQL) > limits.SQLBytes:
		return fmt.Sprintf("the SQL has %d bytes, and the limit is %d", len(request.SQL), limits.SQLBytes), nil
	case len(s.live) >= limits.Subscriptions:
		return fmt.Sprintf("the limit is %d subscriptions a connection", limits.Subscriptions), nil
	case s.queryBytes+bytes > limits.queryBytes():
		return fmt.Sprintf("the limit is %d bytes of SQL and parameters a connection", limits.queryBytes()), nil
	}
	if s.usage.add(1) > limits.UserSubscriptions {
		s.usage.add(-1)
		return fmt.Sprintf("the limit is %d subscriptions a user", limits.UserSubscriptions), nil
	}
	s.live, s.queryBytes = append(s.live, subscription{request.ID, bytes, query}), s.queryBytes+bytes
	return "", nil
}

func (s *subscriptions) find(id uint32) (int, bool) {
	return slices.BinarySearchFunc(s.live, id, func(sub subscription, id uint32) int { return cmp.Compare(sub.id, id) })
}

// remove reports whether the subscription was live.
func (s *subscriptions) remove(id uint32) bool {
	i, ok := s.find(id)
	if ok {
		s.usage.add(-1)
		s.queryBytes -= s.live[i].bytes
		s.live = slices.Delete(s.live, i, i+1)
	}
	return ok
}

// Cursor implements encode.Signer.
func (s *subscriptions) Cursor(reset *delivery.Reset, step *delivery.Step) string {
	return s.sign(reset.ID, step)
}

// appendCursors renews the cursors of the results that a step leaves stale, or keeps under new claims.
func (s *subscriptions) appendCursors(batch []byte, step *delivery.Step) []byte {
	for _, id := range step.Kept {
		if cursor := s.sign(id, step); cursor != "" {
			batch = protocol.AppendCursor(batch, id, cursor)
		}
	}
	for _, id := range step.Stale {
		if cursor := s.sign(id, step); cursor != "" {
			batch = protocol.AppendCursor(batch, id, heldCursor{cursor, true, step.Bindings[id]}.String())
		}
	}
	return batch
}

func (s *subscriptions) sign(id uint32, step *delivery.Step) string {
	i, ok := s.find(id)
	if !ok {
		return ""
	}
	return string((&grounds{s.bearer, s.live[i].query, step.History}).sign(s.secret, step.Position))
}

// checkCursor checks the cursor of a resume request that has been added. One that holds only under
// the alternate secret is renewed, so that it outlives that secret. The new one vouches for no more.
func (c *connection) checkCursor(request *protocol.Request, history lsn.History, from lsn.Position) (reason delivery.Reason, newToken bool) {
	s, alternate, held := &c.subscriptions, c.gateway.config.AlternateCursorSecret, splitCursor(request.Cursor)
	cursor := []byte(held.signed)
	i, _ := s.find(request.ID)
	g := &grounds{s.bearer, s.live[i].query, history}
	if reason, newToken = g.check(s.secret, cursor, from); reason == "" || alternate == "" {
		return reason, newToken
	}
	if reason, newToken = g.check(alternate, cursor, from); reason == "" {
		held.signed = string(g.signAgain(s.secret, cursor))
		c.reply(protocol.AppendCursor(newBatch(), request.ID, held.String()))
	}
	return reason, newToken
}
