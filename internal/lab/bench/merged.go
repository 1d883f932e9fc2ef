package bench

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/client"
)

// span is the commits that a step covered, on a connection that asked for merge.
type span struct{ first, last client.Position }

// backdate makes each merged step's delay run from its first commit. A step has only its last commit's
// time, so the first one's is taken from the nearest position at or after it where any step ended.
func backdate(users []*user) {
	type mark struct {
		position     client.Position
		commitMicros int64
	}
	var marks []mark
	for _, u := range users {
		for i, covered := range u.spans {
			marks = append(marks, mark{covered.last, u.samples[i].commitMicros})
		}
	}
	slices.SortFunc(marks, func(a, b mark) int { return cmp.Compare(a.position, b.position) })
	for _, u := range users {
		for i, covered := range u.spans {
			at, _ := slices.BinarySearchFunc(marks, covered.first, func(m mark, p client.Position) int { return cmp.Compare(m.position, p) })
			s := &u.samples[i]
			s.delayMicros += s.commitMicros - marks[at].commitMicros
			s.commitMicros = marks[at].commitMicros
		}
	}
}
