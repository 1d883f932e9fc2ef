package match

import (
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Changes were written by another core, or long ago. These functions ask for many at once, so that the cache misses overlap.

const (
	// lookAhead is how many changes of a commit are asked for together.
	lookAhead = 16
	// keyBytes is the start of a row, where its offsets and most keys are.
	keyBytes = 96
)

func keysOf(row value.Row) prefetch.Span { return prefetch.Text(row[:min(len(row), keyBytes)]) }

// warm asks for the rows of the first changes.
func warm(changes []entry.TableChange) {
	for i := range min(len(changes), lookAhead) {
		prefetch.All([]prefetch.Span{keysOf(changes[i].Old), keysOf(changes[i].New)})
	}
}

// Expect takes the commits that follow the one which is about to be routed. Called for each in turn, it asks
// for a commit's list of changes, and two commits later for their rows.
func Expect(commits []entry.Commit) {
	if len(commits) > 3 {
		prefetch.Items(commits[3].Changes).Fetch()
	}
	if len(commits) > 1 {
		warm(commits[1].Changes)
	}
}
