package tree

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

const (
	// Up to fewEntries are sorted by comparing whole keys.
	fewEntries = 12
	// From manyEntries on, a part gets a goroutine.
	manyEntries = 4096
)

// Sort orders entries by key, and those with one key by Begin.
//
// It is a three-way quicksort on 8 bytes of the key at a time, cached in the entry. Comparing whole
// keys would miss the cache twice for each comparison, and read their long common prefixes again.
func Sort(entries []Entry) {
	if len(entries) <= fewEntries {
		sortFew(entries)
		return
	}
	for i := 1; i < len(entries); i++ {
		if compare(entries[i-1], entries[i]) > 0 {
			var wg sync.WaitGroup
			loadWords(entries, 0)
			sortFrom(entries, 0, &wg)
			wg.Wait()
			return
		}
	}
}

func compare(a, b Entry) int {
	if c := strings.Compare(a.Key, b.Key); c != 0 {
		return c
	}
	return cmp.Compare(a.Begin, b.Begin)
}

// sortFew is an insertion sort of entries whose words are all of one offset, or all unset.
func sortFew(entries []Entry) {
	for i := 1; i < len(entries); i++ {
		for j := i; j > 0; j-- {
			a, b := &entries[j-1], &entries[j]
			if a.word < b.word || a.word == b.word && compare(*a, *b) <= 0 {
				break
			}
			*a, *b = *b, *a
		}
	}
}

func loadWords(entries []Entry, offset int) {
	for i := range entries {
		entries[i].word = wordAt(entries[i].Key, offset)
	}
}

// sortFrom sorts entries that agree before offset, and hold their words for it.
func sortFrom(entries []Entry, offset int, wg *sync.WaitGroup) {
	for len(entries) > fewEntries {
		lesser, equal, greater := partition(entries)
		for _, part := range [...][]Entry{lesser, greater} {
			if len(part) >= manyEntries {
				at := offset
				wg.Go(func() { sortFrom(part, at, wg) })
			} else {
				sortFrom(part, offset, wg)
			}
		}
		if entries, offset = equal, offset+8; len(entries[0].Key) <= offset {
			slices.SortFunc(entries, compare) // No key is a prefix of another, so these are equal.
			return
		}
		loadWords(entries, offset)
	}
	sortFew(entries)
}

func partition(entries []Entry) (lesser, equal, greater []Entry) {
	pick := func() uint64 { return entries[rand.IntN(len(entries))].word }
	a, b, c := pick(), pick(), pick()
	pivot := max(min(a, b), min(max(a, b), c))
	low := moveFirst(entries, pivot, false)
	high := low + moveFirst(entries[low:], pivot, true)
	return entries[:low], entries[low:high], entries[high:]
}

// moveFirst moves the entries whose word is below pivot, or equal if orEqual is set, to the front,
// and counts them.
func moveFirst(entries []Entry, pivot uint64, orEqual bool) int {
	first := func(i int) bool { return entries[i].word < pivot || orEqual && entries[i].word == pivot }
	for low, high := 0, len(entries)-1; ; low, high = low+1, high-1 {
		for low <= high && first(low) {
			low++
		}
		for low <= high && !first(high) {
			high--
		}
		if low > high {
			return low
		}
		entries[low], entries[high] = entries[high], entries[low]
	}
}
