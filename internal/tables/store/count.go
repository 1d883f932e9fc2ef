package store

import (
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// exceeds reports whether an open stream would take a read past its request's Most. An index counts
// a range in a few steps, to within a factor of about two.
//
// Only a range that an index finds exactly is counted. Any other is read, since that is what has a
// better index built.
func (r *reading) exceeds(s *stream) bool {
	return r.request.Most > 0 && s.path.exact && s.path.pinned < len(s.path.index.columns) &&
		r.examined+s.path.index.tree.Estimate(tree.Borrow(s.bounds.low), tree.Borrow(s.bounds.high)) > r.request.Most
}

// openCounted is open for a stream that will be read to its end.
func (r *reading) openCounted(s *stream, i int) bool {
	if r.open(s, i) && r.exceeds(s) {
		r.err = access.ErrTooMany
	}
	return r.err == nil
}
