package builtin

import (
	"cmp"

	"github.com/fanlight/fanlight/internal/sql/builtin/recent"
	"github.com/fanlight/fanlight/internal/sql/builtin/trigram"
	"github.com/fanlight/fanlight/internal/sql/builtin/unaccent"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// defineExtensions declares the functions of unaccent and pg_trgm.
func defineExtensions(r *registry) {
	r.styled("unaccent(text) text", always(value.Release17|value.Release18), func(s *value.Style, a []value.Value) (value.Value, error) {
		return textOrError(unaccent.Text(a[0].Str(), cmp.Or(s.Release, resolve.Newest)))
	})
	for i, m := range similarities {
		m.define(r, i)
	}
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
