package builtin

import (
	"cmp"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha3"
	"crypto/sha512"
	"hash"

	"github.com/fanlight/fanlight/internal/sql/builtin/recent"
	"github.com/fanlight/fanlight/internal/sql/builtin/trigram"
	"github.com/fanlight/fanlight/internal/sql/builtin/unaccent"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// defineExtensions declares the functions of pgcrypto, unaccent and pg_trgm.
func defineExtensions(r *registry) {
	for _, t := range []string{"text", "bytea"} {
		r.def("digest("+t+", text) bytea", func(a []value.Value) (value.Value, error) {
			return hashWith(a[1], a[0], func(start func() hash.Hash) hash.Hash { return start() })
		})
		r.def("hmac("+t+", "+t+", text) bytea", func(a []value.Value) (value.Value, error) {
			return hashWith(a[2], a[0], func(start func() hash.Hash) hash.Hash { return hmac.New(start, []byte(a[1].Str())) })
		})
	}
	r.styled("unaccent(text) text", always(value.Release17|value.Release18), func(s *value.Style, a []value.Value) (value.Value, error) {
		return textOrError(unaccent.Text(a[0].Str(), cmp.Or(s.Release, resolve.Newest)))
	})
	for i, m := range similarities {
		m.define(r, i)
	}
}

// hashes has those that every build of OpenSSL has.
var hashes = map[string]func() hash.Hash{
	"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New,
	"sha3-256": func() hash.Hash { return sha3.New256() }, "sha3-512": func() hash.Hash { return sha3.New512() },
}

func hashWith(name, data value.Value, use func(start func() hash.Hash) hash.Hash) (value.Value, error) {
	start := hashes[value.ASCIIFolding.Lower(name.Str())]
	if start == nil {
		return value.Null, sqlerr.Unsupported("the hash algorithm %s", value.Excerpt(name.Str()))
	}
	return value.Bytes(string(digest(use(start), data))), nil
}

// DefaultThresholds are pg_trgm's, for the measures that ThresholdSettings name.
var (
	DefaultThresholds = [3]float64{0.3, 0.6, 0.5}
	ThresholdSettings = [3]string{"pg_trgm.similarity_threshold", "pg_trgm.word_similarity_threshold", "pg_trgm.strict_word_similarity_threshold"}
)

// similarity is one of pg_trgm's measures. A second operator takes its operands the other way round.
type similarity struct {
	name             string
	measure          func(a, b *trigram.Text) (float32, error)
	tests, distances []string
}

var similarities = [3]similarity{
	{"similarity", trigram.Similarity, []string{"%"}, []string{"<->"}},
	{"word_similarity", trigram.WordSimilarity, []string{"<%", "%>"}, []string{"<<->", "<->>"}},
	{"strict_word_similarity", trigram.StrictWordSimilarity, []string{"<<%", "%>>"}, []string{"<<<->", "<->>>"}},
}

var trigrams recent.Cache[wordRules, *trigram.Text]

func (m similarity) of(s *value.Style, a, b value.Value) (float32, error) {
	read := func(text string) (*trigram.Text, error) { return trigram.Read(text, s) }
	first, err := trigrams.Get(a.Str(), wordRulesOf(s, false), read)
	if err != nil {
		return 0, err
	}
	second, err := trigrams.Get(b.Str(), wordRulesOf(s, false), read)
	if err != nil {
		return 0, err
	}
	return m.measure(first, second)
}

func (m similarity) define(r *registry, threshold int) {
	r.styled(m.name+"(text, text) float4", always(value.Words), func(s *value.Style, a []value.Value) (value.Value, error) {
		score, err := m.of(s, a[0], a[1])
		return value.Float4(score), err
	})
	for i := range m.tests {
		r.styled(m.tests[i]+"(text, text) bool", always(value.Words|value.Thresholds), func(s *value.Style, a []value.Value) (value.Value, error) {
			score, err := m.of(s, a[i], a[1-i])
			return value.Bool(float64(score) >= cmp.Or(s.Thresholds, &DefaultThresholds)[threshold]), err
		})
		r.styled(m.distances[i]+"(text, text) float4", always(value.Words), func(s *value.Style, a []value.Value) (value.Value, error) {
			score, err := m.of(s, a[i], a[1-i])
			return value.Float4(float32(1 - float64(score))), err
		})
	}
}
