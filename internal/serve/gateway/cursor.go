package gateway

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// A cursor is a node's word that one security context has held one query since a position of one
// history. It lets any node replay from there on, and no earlier: a subscriber never reads a past
// that it was not there for. It outlives a token refresh, but names its token, which counts for
// queries that read the token's times.
//
// Its bytes are the position, the start of the context's digest, the start of the token's, and a MAC
// over all that it binds. The context's digest serves only to give a reset its right reason.
const (
	cursorHintBytes  = 4
	cursorTokenBytes = 8
	cursorMACBytes   = 16
	// cursorDomain keeps these MACs apart from any other use of the secret.
	cursorDomain = "fanlight cursor 1"
	// cursorBytes is the length without the position.
	cursorBytes = cursorHintBytes + cursorTokenBytes + cursorMACBytes
	staleMark   = "\x00"
)

// heldCursor is a cursor as a client holds it. That of a stale result has staleMark before it, since a resume
// does not say so and the next node's log may not. Any binding comes after it. Neither is signed: the mark earns
// only a reset at the present, and the binding lets a client keep rows that it has.
type heldCursor struct {
	signed  string
	stale   bool
	binding delivery.Binding
}

func splitCursor(cursor string) (held heldCursor) {
	held.signed, held.stale = strings.CutPrefix(cursor, staleMark)
	_, size := binary.Uvarint([]byte(held.signed))
	end := size + cursorBytes
	if rest := len(held.signed) - end; size > 0 && rest >= delivery.MinBindingBytes && rest <= delivery.MaxBindingBytes {
		held.signed, held.binding = held.signed[:end], delivery.Binding(held.signed[end:])
	}
	return held
}

func (h heldCursor) String() string {
	cursor := h.signed
	if h.stale {
		cursor = staleMark + cursor
	}
	return cursor + string(h.binding)
}

type digest [sha256.Size]byte

// bearer is an identity as cursors know it.
type bearer struct {
	context digest
	token   [cursorTokenBytes]byte
}

func bearerOf(who delivery.Identity) bearer {
	token := sha256.Sum256([]byte(who.AllClaims))
	return bearer{
		context: sha256.Sum256(protocol.AppendString(protocol.AppendString(nil, who.Role), who.Claims)),
		token:   [cursorTokenBytes]byte(token[:]),
	}
}

// queryDigest also gives the size of the query's SQL and parameters.
func queryDigest(sql string, params protocol.Row) (digest, int) {
	query := (&protocol.Request{Kind: protocol.RequestSubscribe, SQL: sql, Params: params}).Append(nil)
	return sha256.Sum256(query), len(query)
}

// grounds are what a cursor binds, besides its position.
type grounds struct {
	bearer
	query   digest
	history lsn.History
}

func (g *grounds) sign(secret string, began lsn.Position) []byte {
	mac := hmac.New(sha256.New, []byte(secret))
	signed := slices.Concat([]byte(cursorDomain), g.context[:], g.token[:], g.query[:])
	mac.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(signed, uint64(g.history)), uint64(began)))
	cursor := slices.Concat(binary.AppendUvarint(nil, uint64(began)), g.context[:cursorHintBytes], g.token[:])
	return mac.Sum(cursor)[:len(cursor)+cursorMACBytes]
}

// signAgain gives what a secret would make of the position and the token in a cursor that check has passed.
func (g *grounds) signAgain(secret string, cursor []byte) []byte {
	began, size := binary.Uvarint(cursor)
	return g.ofTokenIn(cursor[size:]).sign(secret, lsn.Position(began))
}

// ofTokenIn gives the grounds with the token that a cursor names after its position.
func (g *grounds) ofTokenIn(afterPosition []byte) *grounds {
	given := *g
	copy(given.token[:], afterPosition[cursorHintBytes:])
	return &given
}

// check gives the reason why a cursor allows no replay from a position, which is empty if it does.
// It also reports whether the cursor was given to another token of the context.
func (g *grounds) check(secret string, cursor []byte, from lsn.Position) (reason delivery.Reason, newToken bool) {
	began, size := binary.Uvarint(cursor)
	if size <= 0 || len(cursor) != size+cursorBytes {
		return delivery.ReasonMismatch, false
	}
	given := g.ofTokenIn(cursor[size:])
	switch {
	case !bytes.HasPrefix(cursor[size:], g.context[:cursorHintBytes]):
		return delivery.ReasonClaims, false
	case !hmac.Equal(cursor, given.sign(secret, lsn.Position(began))) || from < lsn.Position(began):
		return delivery.ReasonMismatch, false
	default:
		return "", given.token != g.token
	}
}
