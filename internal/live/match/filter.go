package match

import "math/bits"

// filter is a Bloom filter of hashes. Most changes match no route, and it tells so from one word of
// a list that is small enough to stay in a cache, which a map is not. The zero filter is empty.
type filter struct {
	// words is nil while first is enough.
	words []uint64
	first uint64
	// added counts the hashes that have set bits. None is ever taken out.
	added int
}

// hashesPerWord keeps false matches to a few in a hundred.
const hashesPerWord = 8

func (f *filter) find(hash uint64) (word *uint64, mask uint64) {
	word = &f.first
	if f.words != nil {
		word = &f.words[hash&uint64(len(f.words)-1)]
	}
	return word, 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
}

func (f *filter) mayHave(hash uint64) bool {
	word, mask := f.find(hash)
	return *word&mask == mask
}

func (f *filter) add(hash uint64) {
	if word, mask := f.find(hash); *word&mask != mask {
		*word |= mask
		f.added++
	}
}

// worn reports whether the filter should be made anew.
func (f *filter) worn() bool { return f.added > hashesPerWord*max(len(f.words), 1) }

// reset empties the filter, and makes room for at least twice some hashes.
func (f *filter) reset(hashes int) {
	*f = filter{}
	if words := 2 * hashes / hashesPerWord; words > 0 {
		f.words = make([]uint64, 1<<bits.Len(uint(words)))
	}
}
