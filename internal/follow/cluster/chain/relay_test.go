package chain

import (
	"errors"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// packed returns a commit whose ops are in three parts.
func packed(position lsn.Position) *entry.Entry {
	e := &entry.Entry{Position: position, CommitMicros: 1}
	for _, small := range commits(position, position+20, 5) {
		e.Ops, e.Parts = append(e.Ops, small.Ops...), append(e.Parts, entry.NewPart(small.Ops))
	}
	return e
}

func TestPartsGoAhead(t *testing.T) {
	first, second, lost := packed(100), packed(200), packed(300)
	for name, test := range map[string]struct {
		ahead      []*entry.Part
		partFrames int
	}{
		"none":                      {nil, 6},
		"all, out of order":         {[]*entry.Part{first.Parts[2], first.Parts[0], first.Parts[1]}, 6},
		"some of each":              {[]*entry.Part{first.Parts[0], first.Parts[1], first.Parts[2], second.Parts[1]}, 6},
		"one that comes to nothing": {[]*entry.Part{lost.Parts[0], first.Parts[1]}, 7},
		"one that is dropped early": {[]*entry.Part{second.Parts[0], first.Parts[0]}, 7},
	} {
		var reader Reader
		var got []*entry.Entry
		partFrames := 0
		writer := NewWriter(func(header, body []byte) error {
			batch, part, err := reader.Read(slices.Concat(header, body))
			if part != nil {
				partFrames++
				entry.Unpack([]*entry.Part{part})
			} else if err == nil {
				var entries []*entry.Entry
				entries, err = joinedEntries(batch)
				got = append(got, entries...)
			}
			return err
		})
		batch := link(t, Origin(7, 0), []*entry.Entry{first})
		err := errors.Join(writer.Parts(test.ahead), writer.Batch(batch), writer.Batch(link(t, batch.Last, []*entry.Entry{second})))
		if err != nil || len(got) != 2 {
			t.Fatalf("%s: %d entries, %v", name, len(got), err)
		}
		if diff := cmp.Diff(first.Ops, got[0].Ops) + cmp.Diff(second.Ops, got[1].Ops); diff != "" {
			t.Errorf("%s: %s", name, diff)
		}
		if partFrames != test.partFrames || len(reader.received)+len(writer.sent) > 0 {
			t.Errorf("%s: %d parts were sent, and %d are still held", name, partFrames, len(reader.received))
		}
	}
}

func TestABatchNeedsItsParts(t *testing.T) {
	err := NewWriter(func(header, body []byte) (err error) {
		_, _, err = new(Reader).Read(slices.Concat(header, body))
		return err
	}).Batch(link(t, Origin(7, 0), []*entry.Entry{packed(100)}))
	if !errors.Is(err, ErrMalformed) {
		t.Errorf("got %v", err)
	}
}
