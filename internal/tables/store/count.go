package store

import "github.com/fanlight/fanlight/internal/tables/store/tree"

// announce tells a request's Expected how many rows a stream has, if they will all be looked at. An
// index counts a range in a few steps, to within a factor of about two.
//
// Only a range that an index finds exactly is counted. Any other may soon get a better index.
func (r *reading) announce(s *stream) {
	whole := len(r.request.Order) == 0 || s.path.sorted == 0
	if r.request.Expected != nil && whole && s.path.exact && s.path.pinned < len(s.path.index.columns) {
		r.err = r.request.Expected(r.unreported + s.path.index.tree.Estimate(tree.Borrow(s.bounds.low), tree.Borrow(s.bounds.high)))
	}
}
