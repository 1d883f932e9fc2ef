package audit

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// reads is a Reader that notes the ranges it is asked for. It is the audit's filter: the executor
// is deterministic, so a commit that changes no row in any range that it read cannot change its answer.
type reads struct {
	access.Reader
	catalog *catalog.Catalog
	ranges  map[catalog.TableID][]access.Range
	// rows counts the rows that were read, and now is set if the time was too.
	rows int
	now  bool
	// due is where to evaluate again, once a sweep has found a commit that touches the ranges.
	due lsn.Position
}

func newReads(at moment) *reads {
	return &reads{Reader: at.reader, catalog: at.catalog, ranges: map[catalog.TableID][]access.Range{}}
}

// Read implements access.Reader.
func (r *reads) Read(request *access.Request, yield func(value.Row) bool) error {
	for _, asked := range request.Ranges {
		asked = request.Derived.Without(asked)
		// The executor may reuse the request's memory.
		kept := access.Range{Equal: slices.Clone(asked.Equal)}
		if asked.Span != nil {
			kept.Span = new(*asked.Span)
		}
		r.ranges[request.Table] = append(r.ranges[request.Table], kept)
	}
	return r.Reader.Read(request, func(row value.Row) bool {
		r.rows++
		return yield(row)
	})
}

// touchedBy reports whether the commit may change what was read.
func (r *reads) touchedBy(commit *entry.Commit) bool {
	if commit.Catalog != r.catalog || len(commit.Reshaped) > 0 {
		return true
	}
	for _, change := range commit.Changes {
		ranges := r.ranges[change.Table]
		for i := range ranges {
			if change.Old != "" && ranges[i].Contains(change.Old) || change.New != "" && ranges[i].Contains(change.New) {
				return true
			}
		}
	}
	return false
}
