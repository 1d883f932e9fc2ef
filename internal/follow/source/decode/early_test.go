package decode

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// within gives a message the ID of its transaction.
func within(xid uint32, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{message[0]}, xid), message[1:]...)
}

func block(xid uint32, first byte, messages ...[]byte) (framed [][]byte) {
	for _, message := range slices.Insert(messages, 0, []byte{messageStreamStart, first}) {
		framed = append(framed, within(xid, message))
	}
	return append(framed, []byte{messageStreamStop})
}

func streamCommit(xid uint32, end uint64) []byte {
	return within(xid, append([]byte{messageStreamCommit}, commit(end)[1:]...))
}

func streamAbort(xid, subtransaction uint32) []byte {
	return within(xid, binary.BigEndian.AppendUint32([]byte{messageStreamAbort}, subtransaction))
}

func TestBlocks(t *testing.T) {
	jobs := describe(jobsID, "public", "jobs", "id", "title", "twice")
	insert := func(id string) []byte { return changeOf('I', jobsID, tuple('N', id, null, null)) }
	d := NewDecoder(10, testCatalog(), func(*entry.Part) {})
	var got [][]value.Row
	for _, message := range slices.Concat(
		block(7, 1, jobs, insert("1")), block(8, 1, insert("2")), block(9, 1, insert("3")), block(6, 1, insert("4")),
		[][]byte{streamCommit(6, 10), begin(10), insert("5"), commit(20), streamAbort(8, 8)},
		block(7, 0, insert("6")), [][]byte{streamCommit(9, 30), streamCommit(7, 40)},
	) {
		e, err := d.Feed(message)
		if err != nil {
			t.Fatal(err)
		}
		if e == nil {
			continue
		}
		var rows []value.Row
		for _, op := range e.Ops {
			rows = append(rows, op.New)
		}
		if packed, err := entry.Join(e.Parts); e.Position > 20 && (err != nil || !slices.Equal(packed, e.Ops)) {
			t.Errorf("the parts at %s hold %v: %v", e.Position, packed, err)
		}
		got = append(got, rows)
	}
	want := [][]value.Row{nil, {job(5, value.Null)}, {job(3, value.Null)}, {job(1, value.Null), job(6, value.Null)}}
	if !slices.EqualFunc(got, want, slices.Equal) || len(d.early) > 0 {
		t.Errorf("got %q, want %q", got, want)
	}
}

// The guess fails in each of these, or there is nothing to guess.
func TestBlocksGiveTheEntriesOfWholeCommits(t *testing.T) {
	jobs := describe(jobsID, "public", "jobs", "id", "title", "twice")
	insert := func(id string) []byte { return changeOf('I', jobsID, tuple('N', id, null, null)) }
	under := func(subtransaction uint32, messages ...[]byte) [][]byte {
		framed := block(subtransaction, 0, messages...)
		framed[0] = within(7, []byte{messageStreamStart, 0})
		return framed
	}
	abort := func(subtransaction uint32) [][]byte { return [][]byte{streamAbort(7, subtransaction)} }
	large := slices.Repeat([][]byte{insert("9")}, chunkBytes/4)
	for name, test := range map[string]struct{ blocks, whole [][]byte }{
		"a truncate": {block(7, 1, jobs, insert("1"), truncation(jobsID)), [][]byte{insert("1"), truncation(jobsID)}},
		"nested subtransactions": {
			slices.Concat(block(7, 1, jobs, insert("1")), under(8, insert("2")), under(9, large...), under(8, insert("3")), abort(9), abort(8), under(10, insert("4"))),
			[][]byte{insert("1"), insert("4")},
		},
		"a bad row that is taken back": {slices.Concat(block(7, 1, jobs, insert("1")), under(8, insert("x")), abort(8)), [][]byte{insert("1")}},
		"no change is left":            {slices.Concat(block(7, 1, jobs), under(8, insert("1")), abort(8)), nil},
		"no change":                    {block(7, 1), nil},
	} {
		d := NewDecoder(10, testCatalog(), nil)
		for _, message := range test.blocks {
			if _, err := d.Feed(message); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		got, err := d.Feed(streamCommit(7, 20))
		want, wantErr := decodeCommit(test.whole...)
		if err != nil || wantErr != nil || (got == nil) != (test.whole == nil) || got != nil && !slices.Equal(got.Ops, want.Ops) || d.EarlyBytes() != 0 {
			t.Errorf("%s: got %+v, %v with %d bytes left, want %+v, %v", name, got, err, d.EarlyBytes(), want, wantErr)
		}
	}
}

func TestMalformedBlocks(t *testing.T) {
	for name, messages := range map[string][][]byte{
		"no first block":      block(7, 0),
		"no block":            {streamCommit(7, 20)},
		"a commit in a block": block(7, 1, commit(20)),
	} {
		if _, err := decodeCommit(messages...); !errors.Is(err, errMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzBlocks(f *testing.F) {
	f.Add(within(8, changeCases[2].message), streamAbort(7, 8), within(7, truncation(logID)))
	f.Fuzz(func(_ *testing.T, first, between, second []byte) {
		stop := []byte{messageStreamStop}
		_, _ = decodeCommit(block(7, 1)[0], first, stop, between, block(7, 0)[0], second, stop, streamCommit(7, 20))
	})
}
