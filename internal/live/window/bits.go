package window

import "math/bits"

// bitList is an endless list of bits, of which few are set and all those near the start. Bits can
// be put in and taken out, which moves the later ones. It must not be copied once one is set.
type bitList struct {
	words []uint64
	small [2]uint64
}

// lowBits has the n lowest bits set, for any n.
func lowBits(n int) uint64 { return 1<<uint(max(n, 0)) - 1 }

// wordOf and bitOf say where bit i is.
func wordOf(i int) int   { return i >> 6 }
func bitOf(i int) uint64 { return 1 << (i & 63) }

func (b *bitList) has(i int) bool {
	return wordOf(i) < len(b.words) && b.words[wordOf(i)]&bitOf(i) != 0
}

// reach makes sure that bit i lies in a word.
func (b *bitList) reach(i int) {
	for wordOf(i) >= len(b.words) {
		if b.words == nil {
			b.words = b.small[:0]
		}
		b.words = append(b.words, 0)
	}
}

func (b *bitList) set(i int) {
	b.reach(i)
	b.words[wordOf(i)] |= bitOf(i)
}

// clearFrom clears bit i and all later ones.
func (b *bitList) clearFrom(i int) {
	if w := wordOf(i); w < len(b.words) {
		b.words[w] &= bitOf(i) - 1
		b.words = b.words[:w+1]
	}
}

// before counts the set bits before bit i.
func (b *bitList) before(i int) (n int) {
	for w, word := range b.words {
		if w == wordOf(i) {
			return n + bits.OnesCount64(word&(bitOf(i)-1))
		}
		n += bits.OnesCount64(word)
	}
	return n
}

// nth is the place of the set bit that has n others before it.
func (b *bitList) nth(n int) int {
	for w, word := range b.words {
		if count := bits.OnesCount64(word); n >= count {
			n -= count
			continue
		}
		at := 0
		for width := 32; width > 0; width >>= 1 {
			// It is all ones if the bit is further on. A branch here could not be predicted.
			further := (bits.OnesCount64(word&(bitOf(at+width)-1)) - n - 1) >> 63
			at += width & further
		}
		return 64*w + at
	}
	panic("window: too few bits are set")
}

// insert puts in a clear bit at i.
func (b *bitList) insert(i int) {
	words, low, carry := b.words, bitOf(i)-1, uint64(0)
	for w := wordOf(i); w < len(words); w++ {
		word := words[w]
		words[w], carry, low = word&low|word&^low<<1|carry, word>>63, 0
	}
	if carry != 0 {
		b.words = append(b.words, carry)
	}
}

// remove takes out bit i.
func (b *bitList) remove(i int) {
	words, carry := b.words, uint64(0)
	for w := len(words) - 1; w >= wordOf(i); w-- {
		word, low := words[w], uint64(0)
		if w == wordOf(i) {
			low = bitOf(i) - 1
		}
		words[w], carry = word&low|word>>1&^low|carry, word<<63
	}
}
