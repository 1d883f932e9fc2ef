package parse

import (
	"hash/maphash"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	maxNameBytes  = 2000
	maxKnownTexts = 16 << 10
)

// Redactor says what operators are shown of queries. It may be used from any goroutine.
type Redactor struct {
	seed maphash.Seed
	// known has the name of each recent text, by its hash.
	known *lru.Cache[uint64, string]
}

// NewRedactor knows no text yet.
func NewRedactor() *Redactor {
	known, _ := lru.New[uint64, string](maxKnownTexts) // It fails only for a size below 1.
	return &Redactor{maphash.MakeSeed(), known}
}

// Of is the start of what Redact gives. It is empty for a text that cannot be scanned.
func (r *Redactor) Of(sql string) string {
	hash := maphash.String(r.seed, sql)
	name, known := r.known.Get(hash)
	if !known {
		name, _ = Redact(sql)
		if len(name) > maxNameBytes {
			name = strings.ToValidUTF8(name[:maxNameBytes], "") + "…"
		}
		r.known.Add(hash, name)
	}
	return name
}
