package match

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSearchHashesFindsWhatBisectionDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for size := range 300 {
		hashes := []uint64{0, hashBits}
		for range r.IntN(size + 1) {
			hashes = append(hashes, r.Uint64()&hashBits)
		}
		draw := func() uint64 { return hashes[r.IntN(len(hashes))] | uint64(r.IntN(100)) }
		index := make([]uint64, size)
		for i := range index {
			index[i] = draw()
		}
		slices.Sort(index)
		for range 100 {
			key := draw()
			if want, _ := slices.BinarySearch(index, key); searchHashes(index, key) != want {
				t.Fatalf("%x in %x: got %d, want %d", key, index, searchHashes(index, key), want)
			}
		}
	}
}
