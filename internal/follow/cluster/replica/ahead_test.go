package replica

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
)

func TestOfferedParts(t *testing.T) {
	r := &Replica{grown: make(chan struct{})}
	cursor := r.Cursor(0)
	offer := func(bytes int) *entry.Part {
		part := &entry.Part{Bytes: make([]byte, bytes)}
		r.Offer(part)
		return part
	}
	commit := func(parts ...*entry.Part) {
		run, _, err := chain.NewRun([]*entry.Entry{{Position: r.head.Position + 1, Parts: parts}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		r.Append(run.Link(r.head))
		if got := cursor.takeOffered(); got != nil {
			t.Fatalf("%d parts went before a batch", len(got))
		}
		cursor.after = r.head.Position
	}
	want := func(when string, parts ...*entry.Part) {
		if got := cursor.takeOffered(); !slices.Equal(got, parts) {
			t.Fatalf("%s: got %d parts, want %d", when, len(got), len(parts))
		}
	}
	aborted, own := offer(1), offer(1)
	if got := r.Cursor(1).takeOffered(); got != nil {
		t.Fatalf("%d parts went to a peer that is further on", len(got))
	}
	want("at first", aborted, own)
	want("again")
	next := offer(1)
	commit()
	commit(own)
	want("after a commit", next)
	offer(maxAheadBytes)
	want("without room")
	commit(&entry.Part{})
	want("after a commit that was not offered", offer(maxAheadBytes))
}
