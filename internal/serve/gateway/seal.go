package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// sealDomain keeps the digest of a list of queries apart from that of any one.
const sealDomain = "fanlight seal 1"

// Seal signs one cursor for all the queries of a stream, so that the ID of its events stays short. Like any
// cursor, that says that one security context held them at a position, and it buys theirs from there on.
type Seal struct {
	config  *Config
	bearer  bearer
	queries []digest
	all     digest
}

// SealOf takes the context of a request to Config.HTTP, and the SQL and parameters of its queries.
func SealOf(ctx context.Context, who delivery.Identity, queries []protocol.Request) *Seal {
	s := &Seal{config: &Serving(ctx).config, bearer: bearerOf(who)}
	all := []byte(sealDomain)
	for _, query := range queries {
		if s.config.Allow != nil && len(query.SQL) <= s.config.Limits.SQLBytes {
			// A name stands for today's text. A query that is not allowed is rejected when it is sent.
			if permit, err := s.config.Allow(who.Role, query.SQL); err == nil {
				query.SQL = cmp.Or(permit.Canonical, permit.SQL)
			}
		}
		one, _ := queryDigest(query.SQL, query.Params)
		s.queries, all = append(s.queries, one), append(all, one[:]...)
	}
	s.all = sha256.Sum256(all)
	return s
}

// Sign is for a position at which the caller holds a result of every query. The cursor begins with it, as a uint.
func (s *Seal) Sign(history lsn.History, position lsn.Position) []byte {
	return (&grounds{s.bearer, s.all, history}).sign(s.config.CursorSecret, position)
}

// Cursor gives the cursor of one query for that of all. For one that is not right, it gives one that earns a reset.
func (s *Seal) Cursor(query int, sealed []byte, from protocol.Standpoint, stale bool) string {
	held := heldCursor{signed: string(sealed), stale: stale}
	for _, secret := range []string{s.config.CursorSecret, cmp.Or(s.config.AlternateCursorSecret, s.config.CursorSecret)} {
		if reason, _ := (&grounds{s.bearer, s.all, from.History}).check(secret, sealed, from.Position); reason == "" {
			held.signed = string((&grounds{s.bearer, s.queries[query], from.History}).signAgain(s.config.CursorSecret, sealed))
		}
	}
	return held.String()
}
