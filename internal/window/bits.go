package window

import (
	"math/bits"
)

// bitList is an endless list of bits, of which few are set and all those near the start. Bits can
// be put in and taken out, which moves the later ones. It must not be copied once one is set.
type bitList struct {
	words []uint64
	small [2]uint64
}

func lowBits(n int) uint64 { return 1<<uint(min(max(n, 0), 64)) - 1 }

func (b *bitList) has(i int) bool { return i/64 < len(b.words) && b.words[i/64]>>(i%64)&1 != 0 }

// reach makes sure that bit i lies in a word.
func (b *bitList) reach(i int) {
	if b.words == nil {
		b.words = b.small[:0]
	}
	for i/64 >= len(b.words) {
		b.words = append(b.words, 0)
	}
}

func (b *bitList) set(i int) {
	b.reach(i)
	b.words[i/64] |= 1 << (i % 64)
}

// clearFrom clears bit i and all later ones.
func (b *bitList) clearFrom(i int) {
	if w := i / 64; w < len(b.words) {
		b.words[w] &= lowBits(i % 64)
		b.words = b.words[:w+1]
	}
}

// before counts the set bits before bit i.
func (b *bitList) before(i int) (n int) {
	for w := 0; w < len(b.words) && 64*w < i; w++ {
		n += bits.OnesCount64(b.words[w] & lowBits(i-64*w))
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
		for width := 32; width > 0; width /= 2 {
			if count := bits.OnesCount64(word >> at & lowBits(width)); n >= count {
				n, at = n-count, at+width
			}
		}
		return 64*w + at
	}
	panic("window: too few bits are set")
}

// insert puts in a bit at i.
func (b *bitList) insert(i int, bit bool) {
	if w := i / 64; w < len(b.words) {
		low, word := lowBits(i%64), b.words[w]
		b.words[w] = word&low | word&^low<<1
		for w++; w < len(b.words); w++ {
			word, b.words[w] = b.words[w], b.words[w]<<1|word>>63
		}
		if word>>63 != 0 {
			b.words = append(b.words, 1)
		}
	}
	if bit {
		b.set(i)
	}
}

// remove takes out bit i.
func (b *bitList) remove(i int) {
	w := i / 64
	if w >= len(b.words) {
		return
	}
	low, word := lowBits(i%64), b.words[w]
	b.words[w] = word&low | word>>1&^low
	for w++; w < len(b.words); w++ {
		b.words[w-1] |= b.words[w] << 63
		b.words[w] >>= 1
	}
}
