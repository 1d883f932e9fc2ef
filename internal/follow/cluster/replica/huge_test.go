package replica

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// A batch that is larger than the whole log goes from a spool to the log, and from there to a peer.
func TestAHugeBatchStaysOnDisk(t *testing.T) {
	dir, options := vfs.NewMemory(), Options{MaxLogBytes: 16 << 20}
	r, err := Create(dir, options, 7, store.New(store.Options{}), func(int) error { return nil })
	testkit.Check(t, err)
	var ops []entry.Op
	var held, shelved []*entry.Part
	for shelf := spool.New(dir); len(ops) < 300; {
		body := make([]byte, 100_000)
		_, _ = rand.Read(body)
		ops = append(ops, entry.Op{Kind: entry.Insert, Table: 1, New: value.NewRow(value.Bytes(string(body)))})
		part := entry.NewPart(ops[len(ops)-1:])
		onShelf, err := part.Shelve(shelf)
		testkit.Check(t, err)
		held, shelved = append(held, part), append(shelved, onShelf)
	}
	link := func(parts []*entry.Part) *chain.Batch {
		run, _, err := chain.NewRun([]*entry.Entry{{Position: 5, CommitMicros: 1, Parts: parts}}, nil)
		testkit.Check(t, err)
		return run.Link(chain.Origin(7, 0))
	}

	var written bytes.Buffer
	testkit.Check(t, link(shelved).EncodeLarge(&written))
	if header, body := link(held).Encode(nil); !bytes.Equal(written.Bytes(), append(header, body...)) {
		t.Error("shelved parts have another format")
	}
	r.Append(link(shelved))
	unsynced := r.Backlogged()
	if testkit.Check(t, r.Sync()); unsynced || r.Backlogged() {
		t.Errorf("one transaction is a backlog: %v before it is synced, and %v after", unsynced, r.Backlogged())
	}

	r, err = Open(dir, options)
	testkit.Check(t, err)
	cursor := r.Cursor(0)
	batches, _, err := cursor.Next()
	testkit.Check(t, err)
	cursor.Close()
	reader := chain.Reader{Dir: vfs.NewMemory()}
	var relayed *chain.Batch
	testkit.Check(t, chain.NewWriter(func(header, body []byte) (err error) {
		relayed, _, err = reader.Read(slices.Concat(header, body))
		return err
	}).Batch(batches[0]))

	for name, batch := range map[string]*chain.Batch{"read": batches[0], "relayed": relayed} {
		entries, err := batch.Entries(new(entry.Arena))
		testkit.Check(t, err)
		var got []entry.Op
		for run, err := range entries[0].Runs() {
			testkit.Check(t, err)
			got = append(got, run...)
		}
		if !entries[0].Packed() || !batch.Parts[len(ops)-1].Shelved() || !slices.Equal(got, ops) {
			t.Errorf("the batch that was %s is in memory, or its %d ops differ", name, len(got))
		}
	}
}

func TestASmallBatchLetsGoOfItsSpool(t *testing.T) {
	dir := vfs.NewMemory()
	r, err := Create(dir, Options{MaxLogBytes: 16 << 20}, 7, store.New(store.Options{}), func(int) error { return nil })
	testkit.Check(t, err)
	part, err := entry.NewPart([]entry.Op{{Kind: entry.Insert, Table: 1, New: value.NewRow(value.Int(1))}}).Shelve(spool.New(dir))
	testkit.Check(t, err)
	run, _, err := chain.NewRun([]*entry.Entry{{Position: 5, CommitMicros: 1, Parts: []*entry.Part{part}}}, nil)
	testkit.Check(t, err)
	r.Append(run.Link(chain.Origin(7, 0)))
	for range shelvedSyncs + 1 {
		testkit.Check(t, r.Sync())
	}
	cursor := r.Cursor(0)
	defer cursor.Close()
	batches, _, err := cursor.Next()
	if testkit.Check(t, err); len(batches) != 1 || batches[0].Parts[0] == part {
		t.Errorf("of %d batches, the first still refers to the spool", len(batches))
	}
}
