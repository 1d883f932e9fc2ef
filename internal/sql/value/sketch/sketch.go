// Package sketch sums up the terms of a text, such as its trigrams or words, in a few bits. A sketch can
// show that a text lacks what a search needs, in a small part of the time that the search takes.
// It may seem to have a term that it lacks, but never the reverse.
package sketch

import "math"

const (
	// MaxTextBytes is about where a sketch has so many bits set that it rules out little.
	MaxTextBytes = 4096

	bytesPerTerm       = 2
	minBytes, maxBytes = 8, 224
	// The top bit of each byte is set, so that a sketch is a text without a zero.
	usedBits, topBit = 7, 0x80
)

// Term is where a term shows in a sketch of any size.
type Term struct {
	place uint32
	bit   byte
}

// TermOf gives the term for a number.
func TermOf(n uint64) Term {
	const odd = 0x9e3779b97f4a7c15
	n *= odd
	n = (n ^ n>>32) * odd
	return Term{uint32(n >> 32), 1 << (uint32(n>>8) % usedBits)}
}

func (t Term) byteIn(size int) uint64 { return uint64(t.place) * uint64(size) >> 32 }

// AppendTrigrams appends a term for each run of three bytes.
func AppendTrigrams(terms []Term, text string) []Term {
	for i := 2; i < len(text); i++ {
		terms = append(terms, TermOf(uint64(text[i-2])<<16|uint64(text[i-1])<<8|uint64(text[i])))
	}
	return terms
}

// AppendWord appends terms for the first three and five bytes of a word, and if whole is set, for all of it.
// So those of a word include those of each of its starts.
func AppendWord(terms []Term, word string, whole bool) []Term {
	const prime = 1099511628211
	hash := uint64(1)
	for i := range len(word) {
		hash = (hash ^ uint64(word[i])) * prime
		if i == 2 || i == 4 {
			terms = append(terms, TermOf(hash))
		}
	}
	if whole {
		terms = append(terms, TermOf(^hash))
	}
	return terms
}

// Of gives the sketch of some terms.
func Of(terms []Term) string {
	var room [maxBytes]byte
	bits := room[:min(max(bytesPerTerm*len(terms), minBytes), maxBytes)]
	for i := range bits {
		bits[i] = topBit
	}
	for _, t := range terms {
		bits[t.byteIn(len(bits))] |= t.bit
	}
	return string(bits)
}

// Need is met if at least Least of its terms and parts are. So the zero Need is always met.
type Need struct {
	Terms []Term
	Parts []Need
	Least int
	// Overlap, if set, also wants the shared terms to be that share of the terms of both sides together. Terms must
	// be distinct, and the sketch of one text's distinct terms, so that its size tells their number.
	Overlap float64
}

// All needs each of some terms.
func All(terms []Term) Need { return Need{Terms: terms, Least: len(terms)} }

// ShareOf is the least number of terms that a float4 could take for a share of so many.
func ShareOf(terms int, share float64) int {
	const rounding = 0.001
	return int(math.Ceil(share*float64(terms) - rounding))
}

// MetBy reports whether a text with this sketch may meet the need.
func (n *Need) MetBy(sketch []byte) bool {
	spare := len(n.Terms) + len(n.Parts) - n.Least
	if n.Overlap > 0 && len(sketch) > minBytes {
		both := len(n.Terms) + len(sketch)/bytesPerTerm
		spare = len(n.Terms) - max(n.Least, ShareOf(both, n.Overlap/(1+n.Overlap)))
	}
	for _, t := range n.Terms {
		if sketch[t.byteIn(len(sketch))]&t.bit == 0 {
			spare--
		}
	}
	for i := 0; i < len(n.Parts) && spare >= 0; i++ {
		if !n.Parts[i].MetBy(sketch) {
			spare--
		}
	}
	return spare >= 0
}

// RulesOutAny reports whether any sketch fails the need.
func (n *Need) RulesOutAny() bool { return !n.MetBy([]byte{topBit}) }
