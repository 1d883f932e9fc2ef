// Package unaccent removes accents by the rules that each release of the extension comes with.
package unaccent

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// recorded has, for each release, what PostgreSQL makes of each character that it changes.
// TestRulesAreThoseOfPostgreSQL writes it.
//
//go:embed rules.gz
var recorded []byte

var rules = sync.OnceValue(func() (byRelease map[int]map[rune]string) {
	r, err := gzip.NewReader(bytes.NewReader(recorded))
	if err == nil {
		err = json.NewDecoder(r).Decode(&byRelease)
	}
	if err != nil {
		panic(err) // A test reads the file.
	}
	return byRelease
})

// Sample gives a text that shows whether a server has other rules. It has the alphabets, and all else that a release changes.
func Sample(release int) string {
	const firstIdeograph = 0x3400
	sample := slices.Collect(maps.Keys(rules()[release]))
	for r := rune(1); r < firstIdeograph; r++ {
		sample = append(sample, r)
	}
	return string(sample)
}

// Text gives a text without accents, in a major release of PostgreSQL.
func Text(text string, release int) (string, error) {
	first := strings.IndexFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
	if first < 0 {
		return text, nil
	}
	changes, plain := rules()[release], append(make([]byte, 0, len(text)), text[:first]...)
	for _, r := range text[first:] {
		if r < utf8.RuneSelf {
			plain = append(plain, byte(r))
		} else if to, changed := changes[r]; changed {
			plain = append(plain, to...)
		} else {
			plain = utf8.AppendRune(plain, r)
		}
	}
	if len(plain) > value.MaxBytes {
		return "", value.ErrTooLarge
	}
	return string(plain), nil
}
