package textsearch

import (
	"maps"
	"slices"
	"strings"

	"github.com/blevesearch/snowballstem"
	snowball "github.com/blevesearch/snowballstem/english"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// maxStemmedBytes is where PostgreSQL takes a token for something other than a word.
const maxStemmedBytes = 1000

var stopWords = func() map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(`a about above after again against all am an and any are as at be because been before
		being below between both but by can did do does doing don down during each few for from further had has have having he her
		here hers herself him himself his how i if in into is it its itself just me more most my myself no nor not now of off on once
		only or other our ours ourselves out over own s same she should so some such t than that the their theirs them themselves
		then there these they this those through to too under until up very was we were what when where which while who whom why
		will with you your yours yourself yourselves`) {
		set[word] = true
	}
	return set
}()

// StopWords lists those of the configuration english.
func StopWords() []string { return slices.Collect(maps.Keys(stopWords)) }

// english gives the stem of a word in lower case, or nothing for a stop word.
func english(word string, tokenBytes int, s *value.Style) string {
	if tokenBytes > maxStemmedBytes {
		return word
	} else if stopWords[word] {
		return ""
	}
	env := snowballstem.NewEnv(word)
	snowball.Stem(env)
	stem := env.Current()
	// Later releases of Snowball keep the double letter of "added", "egging" and "offing".
	if s.Since(18) && len(stem) == 2 && len(word) > 4 && word[1] == word[2] && strings.IndexByte("aeo", word[0]) >= 0 &&
		(strings.HasPrefix(word[3:], "ed") || strings.HasPrefix(word[3:], "ing")) {
		return word[:3]
	}
	return stem
}
