package textsearch

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

// Ranks are sent with all their digits, so each step here has the width that it has in PostgreSQL.
// A conversion around a product keeps the compiler from fusing it with a sum.

// Weights says how much the weights D to A count.
type Weights [4]float32

// DefaultWeights is what PostgreSQL takes if none are given.
var DefaultWeights = Weights{0.1, 0.2, 0.4, 1}

// The bits of a normalization. Each divides the rank by something.
const (
	byLogOfLength = 1 << iota
	byLength
	bySpread
	byWords
	byLogOfWords
	byItselfPlusOne
)

// Normalization says what a rank is divided by.
type Normalization struct {
	Flags int
	// Skew is a relative error to give each logarithm, which shows whether another C library could change the rank.
	Skew float64
}

// TakesLogarithm reports whether some flags ask for one.
func TakesLogarithm(flags int) bool { return flags&(byLogOfLength|byLogOfWords) != 0 }

// ln leaves a power of two as it is, since libraries agree on those.
func (n Normalization) ln(count int) float64 {
	log := libm.Functions["ln"](float64(count))
	if count&(count-1) != 0 {
		log *= 1 + n.Skew
	}
	return log
}

// nearness says how much two words count together, by their distance up to 100. No last digit of exp changes any of these.
var nearness = sync.OnceValue(func() (table [101]float32) {
	for distance := range table {
		table[distance] = float32(1 / (1.005 + float64(0.05*libm.Functions["exp"](float64(distance)/1.5-2))))
	}
	return table
})

// Rank is ts_rank.
func (q *Query) Rank(vector string, w Weights, by Normalization) (float32, error) {
	if vector == "" || q.root == nil {
		return 0, nil
	}
	v := lexeme.Read(vector)
	operands, err := q.distinctOperands()
	if err != nil {
		return 0, err
	}
	var rank float32
	steps := maxSteps
	if len(operands) > 1 && (q.root.Op == lexeme.And || q.root.Op == lexeme.Phrase) {
		rank = rankPairs(v, operands, w, &steps)
	} else {
		rank = rankWords(v, operands, w, &steps)
	}
	if steps <= 0 {
		return 0, errTooComplex
	}
	if rank < 0 {
		rank = 1e-20
	}
	if by.Flags&byLogOfLength != 0 {
		rank = float32(float64(rank) / (by.ln(length(v)+1) / math.Ln2))
	}
	if by.Flags&byLength != 0 {
		rank /= float32(length(v))
	}
	if by.Flags&byWords != 0 {
		rank /= float32(len(v))
	}
	if by.Flags&byLogOfWords != 0 {
		rank = float32(float64(rank) / (by.ln(len(v)+1) / math.Ln2))
	}
	if by.Flags&byItselfPlusOne != 0 {
		rank /= rank + 1
	}
	return rank, nil
}

func length(v lexeme.Vector) (n int) {
	for _, e := range v {
		n += max(len(e.Positions), 1)
	}
	return n
}

// distinctOperands has each word once, in order. PostgreSQL's sort keeps the order of fewer than seven.
func (q *Query) distinctOperands() (operands []*lexeme.Query, err error) {
	operands = slices.Clone(q.operands)
	slices.SortStableFunc(operands, func(a, b *lexeme.Query) int { return strings.Compare(a.Word, b.Word) })
	operands = slices.CompactFunc(operands, func(a, b *lexeme.Query) bool {
		if a.Word == b.Word && a.Prefix != b.Prefix && len(q.operands) >= 7 {
			err = sqlerr.Unsupported("ts_rank of a long query that has a word both whole and as a prefix")
		}
		return a.Word == b.Word
	})
	return operands, err
}

// nowhere stands for the positions of a word that has none.
var nowhere = []lexeme.Position{{Place: lexeme.MaxPlace}}

func positionsOf(e *lexeme.Entry) []lexeme.Position {
	if len(e.Positions) == 0 {
		return nowhere
	}
	return e.Positions
}

// rankWords counts each word by itself, and its later occurrences less and less.
func rankWords(v lexeme.Vector, operands []*lexeme.Query, w Weights, steps *int) (rank float32) {
	const limitOfSum = 1.64493406685 // of 1/n²
	for _, operand := range operands {
		for _, e := range entriesOf(v, operand) {
			var sum, heaviest, share float32 = 0, -1, 0
			for i, p := range positionsOf(&e) {
				part := w[p.Weight] / float32((i+1)*(i+1))
				sum += part
				if w[p.Weight] > heaviest {
					heaviest, share = w[p.Weight], part
				}
			}
			if *steps -= 1 + len(e.Positions); *steps <= 0 {
				return 0
			}
			rank = float32(float64(rank) + float64(heaviest+sum-share)/limitOfSum)
		}
	}
	return rank / float32(len(operands))
}

// rankPairs counts how near each word is to those before it. Of the words of an earlier prefix, only the last counts.
func rankPairs(v lexeme.Vector, operands []*lexeme.Query, w Weights, steps *int) float32 {
	rank := float32(-1)
	var earlier []*lexeme.Entry
	for _, operand := range operands {
		entries := entriesOf(v, operand)
		for i := range entries {
			for _, other := range earlier {
				if *steps -= len(positionsOf(&entries[i])) * len(positionsOf(other)); *steps <= 0 {
					return 0
				}
				rank = addPairs(rank, &entries[i], other, w)
			}
		}
		if len(entries) > 0 {
			earlier = append(earlier, &entries[len(entries)-1])
		}
	}
	return rank
}

func addPairs(rank float32, a, b *lexeme.Entry, w Weights) float32 {
	table := nearness()
	for _, p := range positionsOf(a) {
		for _, q := range positionsOf(b) {
			distance, near := max(p.Place, q.Place)-min(p.Place, q.Place), float32(1e-30)
			if distance == 0 && len(a.Positions) > 0 && len(b.Positions) > 0 {
				continue
			} else if 0 < distance && int(distance) < len(table) {
				near = table[distance]
			}
			if pair := float32(math.Sqrt(float64(w[p.Weight] * w[q.Weight] * near))); rank < 0 {
				rank = pair
			} else {
				rank = float32(1 - float64((1-float64(rank))*(1-float64(pair))))
			}
		}
	}
	return rank
}

// hit is a position of a word that some operands stand for.
type hit struct {
	lexeme.Position
	word     string
	operands []*lexeme.Query
}

// RankCovers is ts_rank_cd. It counts the shortest stretches of the document that match by themselves.
func (q *Query) RankCovers(vector string, w Weights, by Normalization) (float32, error) {
	if q.root == nil {
		return 0, nil
	}
	v := lexeme.Read(vector)
	m := matcher{seen: map[*lexeme.Query][]int{}, steps: maxSteps / 8}
	hits := q.hits(v, &m.steps)
	var rank, closeness, lastMiddle, covers float64
	for from := 0; m.steps > 0; from++ {
		var to int
		if from, to = m.cover(q.root, hits, from); to < 0 {
			break
		}
		rank += density(hits[from:to+1], w)
		middle := float64(int(hits[from].Place)+int(hits[to].Place)) / 2
		if covers > 0 && middle > lastMiddle {
			closeness += 1 / (middle - lastMiddle)
		}
		lastMiddle, covers = middle, covers+1
	}
	if m.steps <= 0 {
		return 0, errTooComplex
	} else if len(hits) == 0 {
		return 0, nil
	}
	for i, divisor := range []float64{by.ln(length(v) + 1), float64(length(v)), covers / closeness, float64(len(v)), by.ln(len(v)+1) / math.Ln2} {
		if by.Flags&(1<<i) != 0 && (1<<i != bySpread || closeness > 0) {
			rank /= divisor
		}
	}
	if by.Flags&byItselfPlusOne != 0 {
		rank /= rank + 1
	}
	return float32(rank), nil
}

func (q *Query) hits(v lexeme.Vector, steps *int) []hit {
	var all []hit
	for i, operand := range q.operands {
		for _, e := range entriesOf(v, operand) {
			if *steps -= 1 + 8*len(e.Positions); *steps <= 0 {
				return nil
			}
			for _, p := range e.Positions {
				if allows(operand, p) {
					all = append(all, hit{p, e.Word, q.operands[i : i+1 : i+1]})
				}
			}
		}
	}
	slices.SortFunc(all, func(a, b hit) int {
		return cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(a.Weight, b.Weight), strings.Compare(a.word, b.word))
	})
	hits := all[:0]
	for _, h := range all {
		if last := len(hits) - 1; last >= 0 && hits[last].Position == h.Position && hits[last].word == h.word {
			hits[last].operands = append(hits[last].operands, h.operands...)
		} else {
			hits = append(hits, h)
		}
	}
	return hits
}

// cover finds the first hit at which those from a start on match, and then the last from which they
// still do. The end is negative if there is none.
func (m *matcher) cover(root *lexeme.Query, hits []hit, start int) (from, to int) {
	matchesWith := func(h hit) bool {
		for _, operand := range h.operands {
			m.steps -= 1 + len(m.seen[operand])/64
			if i, known := slices.BinarySearch(m.seen[operand], int(h.Place)); !known {
				m.seen[operand] = slices.Insert(m.seen[operand], i, int(h.Place))
			}
		}
		return m.steps <= 0 || m.holds(root)
	}
	clear(m.seen)
	if to = slices.IndexFunc(hits[min(start, len(hits)):], matchesWith); to < 0 {
		return 0, -1
	}
	clear(m.seen)
	for from = start + to; from > start && !matchesWith(hits[from]); {
		from--
	}
	return from, start + to
}

// density is the harmonic mean of a cover's weights, over the other words inside it.
func density(cover []hit, w Weights) float64 {
	var inverse float64
	for _, h := range cover {
		inverse += 1 / float64(w[h.Weight])
	}
	others := int(cover[len(cover)-1].Place) - int(cover[0].Place) - (len(cover) - 1)
	if others < 0 {
		others = (len(cover) - 1) / 2
	}
	return float64(len(cover)) / inverse / float64(1+others)
}
