// Package trigram measures how alike texts are, as the extension pg_trgm does.
package trigram

import (
	"hash/crc32"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/builtin/words"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/sketch"
)

const (
	maxTextBytes = 1 << 20
	maxSteps     = 20_000_000
)

var errTooComplex = sqlerr.New(sqlerr.ProgramLimitExceeded, "a comparison of trigrams has too long a text, or needs too many steps")

// trigram has three bytes.
type trigram uint32

// Text is a text's trigrams. It is safe for concurrent use.
type Text struct {
	// all is in the text's order, and distinct is sorted.
	all, distinct []trigram
	// starts has the index in all of each word's first trigram.
	starts []int
}

// Read finds the trigrams of each word, with two spaces before it and one after.
func Read(text string, s *value.Style) (*Text, error) {
	if len(text) > maxTextBytes {
		return nil, errTooComplex
	}
	if err := words.Check(text, s.Alphabet); err != nil {
		return nil, err
	}
	t := &Text{all: make([]trigram, 0, len(text)+1)}
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return !words.InWord(r, s.Alphabet) }) {
		t.starts = append(t.starts, len(t.all))
		a, b := ' ', ' '
		for _, c := range s.WordCase.Lower(word) {
			t.all, a, b = append(t.all, of(a, b, c)), b, c
		}
		t.all = append(t.all, of(a, b, ' '))
	}
	t.distinct = slices.Clone(t.all)
	slices.Sort(t.distinct)
	t.distinct = slices.Compact(t.distinct)
	return t, nil
}

// of packs three characters. Longer ones become a checksum, whose collisions show in the results. It
// takes the table of CRC-32, and shifts the other way.
func of(a, b, c rune) trigram {
	if a|b|c < utf8.RuneSelf {
		return trigram(a | b<<8 | c<<16)
	}
	sum := ^uint32(0)
	for _, each := range []byte(string([]rune{a, b, c})) {
		sum = crc32.IEEETable[byte(sum>>24)^each] ^ sum<<8
	}
	return trigram(^sum & 0xffffff)
}

// overlap is the share of two sets' union that both have.
func overlap(shared, first, second int) float32 {
	return float32(shared) / float32(first+second-shared)
}

// Similarity compares the whole texts.
func Similarity(a, b *Text) (float32, error) {
	if len(a.distinct) > len(b.distinct) {
		a, b = b, a
	}
	shared := 0
	for _, t := range a.distinct {
		if _, found := slices.BinarySearch(b.distinct, t); found {
			shared++
		}
	}
	if shared == 0 {
		return 0, nil
	}
	return overlap(shared, len(a.distinct), len(b.distinct)), nil
}

// WordSimilarity compares a text with the best stretch of another.
func WordSimilarity(sought, within *Text) (float32, error) { return bestStretch(sought, within, false) }

// StrictWordSimilarity takes only stretches of whole words.
func StrictWordSimilarity(sought, within *Text) (float32, error) {
	return bestStretch(sought, within, true)
}

// stretch is a run of trigrams that ends at the latest one.
type stretch struct{ start, distinct, shared int }

// bestStretch is greedy, as pg_trgm is: at each possible end it moves the start to where it does best, and never back.
func bestStretch(sought, within *Text, whole bool) (best float32, err error) {
	type use struct {
		latest int // counted from 1, and stale if that is not inside the stretch
		shared int
	}
	uses, inOrder := make([]use, len(within.distinct)), make([]*use, len(within.all))
	startsWord := make([]bool, len(within.all)+1)
	for _, start := range append(slices.Clip(within.starts), len(within.all)) {
		startsWord[start] = true
	}
	var kept stretch
	steps := maxSteps
	for end, t := range within.all {
		i, _ := slices.BinarySearch(within.distinct, t)
		u := &uses[i]
		if _, found := slices.BinarySearch(sought.distinct, t); found {
			u.shared = 1
		}
		if u.latest <= kept.start {
			kept.distinct, kept.shared = kept.distinct+1, kept.shared+u.shared
		}
		inOrder[end], u.latest = u, end+1
		if whole && !startsWord[end+1] || !whole && u.shared == 0 {
			continue
		}
		if steps -= end - kept.start; steps < 0 {
			return 0, errTooComplex
		}
		score := overlap(kept.shared, len(sought.distinct), kept.distinct)
		for shorter := kept; shorter.start <= end; shorter.start++ {
			if other := overlap(shorter.shared, len(sought.distinct), shorter.distinct); other > score && (!whole || startsWord[shorter.start]) {
				kept, score = shorter, other
			}
			if first := inOrder[shorter.start]; first.latest == shorter.start+1 {
				shorter.distinct, shorter.shared = shorter.distinct-1, shorter.shared-first.shared
			}
		}
		best = max(best, score)
	}
	return best, nil
}

// AppendTerms appends a term for each distinct trigram.
func (t *Text) AppendTerms(terms []sketch.Term) []sketch.Term {
	for _, each := range t.distinct {
		terms = append(terms, sketch.TermOf(uint64(each)))
	}
	return terms
}
