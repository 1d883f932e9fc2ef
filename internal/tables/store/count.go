package store

// minSampledRows is the least count that a sample gives to within a factor of two.
const minSampledRows = 64 * sampleShare

// announce tells a request's Expected how many rows a stream has, if they will all be looked at. An
// index counts a range in a few steps, to within a factor of about two.
//
// Only a range that an index finds exactly is counted. Any other may soon get a better index.
func (r *reading) announce(s *stream) {
	whole := len(r.request.Order) == 0 || s.path.sorted == 0
	if r.request.Expected != nil && whole && s.path.exact && s.path.pinned < len(s.path.index.columns) {
		if rows := s.path.measure(&s.bounds); !s.path.filed || rows >= minSampledRows {
			r.err = r.request.Expected(r.unreported + rows)
		}
	}
}
