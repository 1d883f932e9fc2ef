package fence

import (
	"context"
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
	// buildsNames is set if one of them may use a name that is not among those.
	buildsNames bool
}

// words gives those of the latest catalog, in order. A function that has changed since is in doubt by itself.
func (f *Fence) words() []string {
	b, cat := &f.bodyWords, f.account.catalog
	if b.of != cat {
		words := map[string]bool{}
		b.buildsNames = slices.ContainsFunc(cat.Functions, (*catalog.Function).BuildsNames)
		for _, function := range cat.Functions {
			for word := range function.Words() {
				words[word] = true
			}
		}
		b.of, b.words = cat, slices.Sorted(maps.Keys(words))
	}
	return b.words
}

// doubtBuiltNames follows a round's look, if it made one. No search can find what came and went under a name that a body builds.
// So the few plans that miss such a name are doubted if anything at all may have.
func (f *Fence) doubtBuiltNames(ctx context.Context, t *tick, looked bool) error {
	if f.words(); !f.bodyWords.buildsNames || t.loneAt != nil {
		return nil
	}
	if !looked { // The probes miss it only while old dead rows are being cleared.
		ids, listed := f.interval.unexcused(t.Snapshot.Activity(0), nil)
		if listed && len(ids) <= 1 || !slices.ContainsFunc(f.watch.read, func(c readCatalog) bool { return c.release != nil }) {
			return nil
		}
	}
	var dead bool
	if err := f.watch.conn.QueryRow(ctx, deadObjectsSQL).Scan(&dead); err != nil || !dead {
		return err
	}
	until, err := insertPosition(ctx, f.watch.conn)
	if err == nil {
		f.account.prolong(missingDoubt([]string{catalog.AnyBuiltName}), until)
		f.nudger.wantEntry()
	}
	return err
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
