package window

import (
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/live/offer"
)

// A node's windows fit no cache, so a change would spend most of its time waiting for one pointer after
// another. So each source notes where its last change led, and the next asks for all of that at once.

const (
	// maxWarmed bounds the rows that are fetched ahead.
	maxWarmed = 64
	// cellHeadBytes is the part of a cell that a policy reads.
	cellHeadBytes = unsafe.Offsetof(cell{}.readers)
)

// trail is the memory that a source's next change will probably need, apart from the source.
type trail [20]prefetch.Span

// Prefetch starts to fetch what Advance will need, and what the caller has put Beside the set. It reads
// little but the set and the sources that were offered changes.
func (set *Set) Prefetch() {
	for s, i := set.dirtySources, 0; s != nil && i < fewTaps; s, i = s.nextDirty, i+1 {
		prefetch.All(s.trail[:])
	}
	prefetch.All(set.Beside[:])
}

// warm fetches the source of a scanner that has been offered a change, beside the set. Only a source has
// that much memory of its own, and a cell's scanner brings some of its neighbours'.
func (s *scanner) warm() {
	prefetch.Bytes(s, unsafe.Sizeof(source{})).Fetch()
	prefetch.Of(s.home.set).Fetch()
}

// noteTrail follows the pointers that a change is about to, which are in the cache if the last trail held.
func (s *source) noteTrail() {
	s.trail[0], s.trail[1] = prefetch.Items(s.rows.Head), prefetch.Items(s.account.args)
	spans := s.trail[:2]
	if policy := s.dependent.first.cell; policy != nil {
		spans = append(spans, prefetch.Bytes(policy, cellHeadBytes), prefetch.Text(policy.key))
	}
	if len(s.taps) > len(s.firstTap) {
		spans = append(spans, prefetch.Items(s.taps))
	}
	for _, t := range s.taps {
		if len(spans)+tapSpans > len(s.trail) {
			break
		}
		spans = t.appendTrail(spans)
	}
	clear(s.trail[len(spans):])
}

// tapSpans is the most that appendTrail adds.
const tapSpans = 3 + len(Window{}.Beside)

func (t *tap) appendTrail(spans []prefetch.Span) []prefetch.Span {
	w := t.window
	if t.page != nil {
		w, spans = t.page.window, append(spans, prefetch.Bytes(t, unsafe.Sizeof(pagedWindow{})))
	} else {
		spans = append(spans, prefetch.Of(t), prefetch.Of(w), prefetch.Of(t.group))
	}
	if w == nil {
		return spans
	}
	return append(spans, w.Beside[:]...)
}

// fewOffers is how many changes are applied to a source without fetching their rows ahead.
const fewOffers = 3

// warmRows fetches the rows of the first changes.
func (s *source) warmRows(offered offer.List) {
	count := offered.Len()
	if count <= fewOffers {
		return
	}
	count = min(count, maxWarmed)
	// A stretch has other readers, so its rows are in the cache.
	left := count
	for c := range offered.Singles {
		prefetch.All([]prefetch.Span{prefetch.Text(c.Old), prefetch.Text(c.New)})
		if left--; left == 0 {
			break
		}
	}
	if s.rows.Len <= 4*count {
		for row := range s.rows.All() {
			prefetch.Text(row).Fetch()
		}
	}
}
