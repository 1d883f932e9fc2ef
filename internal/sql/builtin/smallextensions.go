package builtin

import (
	"crypto/sha1"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// maxLevenshtein is fuzzystrmatch's limit, in characters.
const maxLevenshtein = 255

func defineFuzzyStrMatch(r *registry) {
	r.def("levenshtein(text, text) int4", binary(func(from, to value.Value) (value.Value, error) {
		a, b := []rune(from.Str()), []rune(to.Str())
		if len(a) == 0 || len(b) == 0 {
			return integer(len(a) + len(b)), nil
		} else if max(len(a), len(b)) > maxLevenshtein {
			return value.Null, invalidParameter("levenshtein argument exceeds maximum length of %d characters", maxLevenshtein)
		}
		var costs [maxLevenshtein + 1]int
		for j := range len(b) + 1 {
			costs[j] = j
		}
		for i := range a {
			replaced := i
			costs[0] = i + 1
			for j := range b {
				if a[i] != b[j] {
					replaced++
				}
				replaced, costs[j+1] = costs[j+1], min(replaced, costs[j]+1, costs[j+1]+1)
			}
		}
		return integer(costs[len(b)]), nil
	}))
}

func defineUUIDOSSP(r *registry) {
	r.total("uuid_nil() uuid", func([]value.Value) value.Value { return value.UUID([16]byte{}) })
	r.total("uuid_generate_v5(uuid, text) uuid", func(a []value.Value) value.Value {
		sum := sha1.Sum([]byte(a[0].Str() + a[1].Str()))
		sum[6], sum[8] = sum[6]&0x0f|0x50, sum[8]&0x3f|0x80 // These are the version and the variant.
		return value.UUID([16]byte(sum[:16]))
	})
}
