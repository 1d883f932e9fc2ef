package fence

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A dead row can only be counted under a name that is asked for. The names of present objects find all that hid another of
// its kind. But an answer can also rest on a name that has no object of the kind that was looked for: a function's body may
// catch that error or raise it for some rows, and a call may be a cast instead. Those names are searched too.

// bodyWords remembers the words of a catalog's functions.
type bodyWords struct {
	of    *catalog.Catalog
	words []string
}

// words gives those of the latest catalog, in order. A function that has changed since is in doubt by itself.
func (f *Fence) words() []string {
	b, cat := &f.bodyWords, f.account.catalog
	if b.of != cat {
		words := map[string]bool{}
		for _, function := range cat.Functions {
			for word := range function.Words() {
				words[word] = true
			}
		}
		b.of, b.words = cat, slices.Sorted(maps.Keys(words))
	}
	return b.words
}

// missingDoubt is for names that something other than a relation may have had. It spares those who only read a relation of that name.
func missingDoubt(names []string) *catalog.Doubt {
	parts := map[string][]catalog.Part{}
	for _, name := range names {
		parts[name] = []catalog.Part{{Unplaced: true, Grantee: catalog.Public}}
	}
	return catalog.DoubtOfParts(parts)
}

// othersDoubt has the indexes and sequences that a body names, since it fails otherwise on one than on nothing.
func (f *finding) othersDoubt(*catalog.Catalog) *catalog.Doubt {
	return namesDoubt(slices.DeleteFunc(slices.Clone(f.changes[kindOther]), func(name string) bool {
		_, named := slices.BinarySearch(f.words, name)
		return !named
	}))
}
