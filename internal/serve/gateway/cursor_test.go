package gateway

import (
	"bytes"
	"testing"
)

// No cursor passes but one that was signed, for a position that is not after the replay's start.
func FuzzCursor(f *testing.F) {
	const secret, began, from = "secret", 1000, 2000
	g := &grounds{bearer: bearer{context: digest{1}}, query: digest{2}, history: 3}
	signed := g.sign(secret, began)
	for _, cursor := range [][]byte{signed, signed[1:], g.sign("other", began), g.sign(secret, from+1), nil} {
		f.Add(cursor)
	}
	f.Fuzz(func(t *testing.T, cursor []byte) {
		if reason, _ := g.check(secret, cursor, from); (reason == "") != bytes.Equal(cursor, signed) {
			t.Errorf("%x gave the reason %q", cursor, reason)
		}
	})
}
