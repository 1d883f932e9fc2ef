package builtin

import (
	"math/bits"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// defineTextHashes declares the hashes of PostgreSQL's indexes, by which applications shuffle rows and
// assign buckets. They are Bob Jenkins's lookup3, as a little-endian server computes it.
func defineTextHashes(r *registry) {
	r.total("hashtext(text) int4", func(a []value.Value) value.Value { return value.Int(int64(int32(hashText(a[0].Str(), 0)))) })
	r.total("hashtextextended(text, int8) int8", func(a []value.Value) value.Value { return value.Int(hashText(a[0].Str(), a[1].Int())) })
}

func hashText(text string, seed int64) int64 {
	const blockBytes = 12
	start := 0x9e3779b9 + 3923095 + uint32(len(text))
	h := hashWords{start, start, start}
	if seed != 0 {
		h[0] += uint32(seed >> 32)
		h[1] += uint32(seed)
		h.mix()
	}
	for ; len(text) >= blockBytes; text = text[blockBytes:] {
		h.add(text[:blockBytes])
		h.mix()
	}
	if len(text) > 8 { // The least byte of the last word stays free.
		text = text[:8] + "\x00" + text[8:]
	}
	h.add(text)
	for i, turn := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		word, before := &h[(i+2)%3], h[(i+1)%3]
		*word = (*word ^ before) - bits.RotateLeft32(before, turn)
	}
	return int64(h[1])<<32 | int64(h[2])
}

type hashWords [3]uint32

func (h *hashWords) add(block string) {
	for i := range len(block) {
		h[i/4] += uint32(block[i]) << (8 * (i % 4))
	}
}

func (h *hashWords) mix() {
	for i, turn := range [...]int{4, 6, 8, 16, 19, 4} {
		word, before := &h[i%3], &h[(i+2)%3]
		*word = (*word - *before) ^ bits.RotateLeft32(*before, turn)
		*before += h[(i+1)%3]
	}
}
