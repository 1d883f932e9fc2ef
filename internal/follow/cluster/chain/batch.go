package chain

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Errors of Batch.After.
var (
	ErrGap  = errors.New("commits are missing")
	ErrFork = errors.New("the commits differ from those held")
	// ErrRetold means that the last commit held is the primary's, but what led up to it is told in another
	// way. A reader has put other things into the commits, so the batch's chain must be taken whole.
	ErrRetold = errors.New("another reader has given another account of the commits held")
)

const (
	// Smaller bodies cross a network faster than the compressor starts up.
	compressFromBytes  = 64 << 10
	compressBlockBytes = 256 << 10
)

// Batch is one or more consecutive entries. It is immutable. Only the reader encodes the body: the
// other nodes store and forward the same bytes, and decode them only to apply them.
type Batch struct {
	// Prev is the mark before the first item, and Last that of the last.
	Prev, Last Mark
	Items      []Item
	// Catalog is the catalog document at Last, if an entry changed it. With it a node can become
	// the reader, however far behind its tables are.
	Catalog []byte
	// Parts holds the ops of the large entries, which body leaves out. Like body, it ends with the items'.
	Parts []*entry.Part

	// body starts with receipts and claims, and ends with the items' entries. Between may be others, which were
	// cut off by slicing Items, so that overlapping batches join up without being encoded again.
	body []byte
	// plainBytes is the length of body before it was compressed, or zero if it was not.
	plainBytes int
}

// Item describes one entry.
type Item struct {
	Position     lsn.Position
	CommitMicros int64
	bytes, parts int
	reader       uint64
}

// Run is what the reader got from the primary at one time. It is not yet linked to a chain.
type Run struct {
	batch Batch
	// Beat is the last heartbeat in the run, if any, and BeatPosition is where it committed.
	Beat         entry.Beat
	BeatPosition lsn.Position
}

// NewRun encodes one or more entries. It uses scratch, and returns it for the next call.
func NewRun(entries []*entry.Entry, scratch []byte) (run *Run, _ []byte, err error) {
	run = &Run{batch: Batch{Items: make([]Item, len(entries))}}
	scratch = appendClaims(appendReceipts(scratch[:0], entries), entries)
	for i, e := range entries {
		start, inBody, parts := len(scratch), *e, e.Parts
		if parts == nil {
			parts = entry.Split(e.Ops)
		}
		if parts != nil {
			inBody.Ops, run.batch.Parts = nil, append(run.batch.Parts, parts...)
		}
		scratch = entry.Append(scratch, &inBody)
		run.batch.Items[i] = Item{e.Position, e.CommitMicros, len(scratch) - start, len(parts), e.Reader}
		if e.Beat != (entry.Beat{}) {
			run.Beat, run.BeatPosition = e.Beat, e.Position
		}
		var set *catalog.Catalog
		err = e.Bookkeeping(func(op *entry.Op) { set = cmp.Or(op.Catalog, set) })
		if err == nil && set != nil {
			run.batch.Catalog, err = set.Encode()
		}
		if err != nil {
			return nil, nil, err
		}
	}
	if len(scratch) < compressFromBytes {
		run.batch.body = bytes.Clone(scratch)
		return run, scratch, nil
	}
	compressed := bytes.NewBuffer(make([]byte, 0, len(scratch)/3))
	writer := s2.NewWriter(compressed, s2.WriterBlockSize(compressBlockBytes))
	err = errors.Join(writer.EncodeBuffer(scratch), writer.Close())
	run.batch.body, run.batch.plainBytes = compressed.Bytes(), len(scratch)
	return run, nil, err
}

// Items describes the run's entries.
func (r *Run) Items() []Item { return r.batch.Items }

// Link makes a batch of the entries that lie after head, or returns nil if there are none. The
// caller knows that the primary's log passes through head.
func (r *Run) Link(head Mark) *Batch {
	first := slices.IndexFunc(r.batch.Items, func(item Item) bool { return item.Position > head.Position })
	if first < 0 {
		return nil
	}
	b := r.batch
	b.Prev, b.Items = head, b.Items[first:]
	b.seal()
	return &b
}

func (b *Batch) seal() {
	b.Last = b.Prev
	for _, item := range b.Items {
		b.Last = b.Last.next(item)
	}
}

// MarkFrom gives the mark of the first entry at or after a position, which must not be past Last.
func (b *Batch) MarkFrom(position lsn.Position) Mark {
	mark := b.Prev
	for i := 0; mark.Position < position; i++ {
		mark = mark.next(b.Items[i])
	}
	return mark
}

// After returns the part of the batch that continues a chain from head, which must be before Last.
// Two readers batch the same commits differently, so head may lie inside the batch.
func (b *Batch) After(head Mark) (*Batch, error) {
	if b.Prev == head {
		return b, nil
	}
	if b.Prev.Position > head.Position {
		return nil, ErrGap
	}
	rest := *b
	for rest.Prev.Position < head.Position && len(rest.Items) > 1 {
		rest.Prev, rest.Items = rest.Prev.next(rest.Items[0]), rest.Items[1:]
	}
	switch {
	case rest.Prev == head:
		return &rest, nil
	case rest.Prev.Position == head.Position && rest.Prev.CommitMicros == head.CommitMicros && !head.IsOrigin():
		return nil, ErrRetold
	}
	return nil, ErrFork
}

// Bytes is about how much the batch holds, in memory or on shelves.
func (b *Batch) Bytes() int {
	bytes := len(b.body) + len(b.Catalog) + 32*len(b.Items) + 128
	for _, part := range b.Parts {
		bytes += part.Size()
	}
	return bytes
}

// Entries decodes the entries into an arena. The largest stay packed.
func (b *Batch) Entries(arena *entry.Arena) ([]*entry.Entry, error) {
	entries, err := b.UnjoinedEntries(arena)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if err := e.Join(); err != nil {
			return nil, fmt.Errorf("the entry at %s: %w", e.Position, err)
		}
	}
	return entries, nil
}

// A decompressor has buffers of half a megabyte, and most bodies are much shorter.
var decompressors = sync.Pool{New: func() any { return s2.NewReader(nil, s2.ReaderMaxBlockSize(compressBlockBytes)) }}

func decompress(plain, compressed []byte) error {
	reader := decompressors.Get().(*s2.Reader)
	defer decompressors.Put(reader)
	defer reader.Reset(nil)
	reader.Reset(bytes.NewReader(compressed))
	_, err := io.ReadFull(reader, plain)
	return err
}

func (b *Batch) plainBody() ([]byte, error) {
	if b.plainBytes == 0 {
		return b.body, nil
	}
	body := make([]byte, b.plainBytes)
	if err := decompress(body, b.body); err != nil {
		return nil, fmt.Errorf("the batch at %s: %w", b.Last.Position, err)
	}
	return body, nil
}

// UnjoinedEntries is Entries for tables that have staged the parts. It leaves all of those packed.
func (b *Batch) UnjoinedEntries(arena *entry.Arena) ([]*entry.Entry, error) {
	body, err := b.plainBody()
	if err != nil {
		return nil, err
	}
	entries, parts := make([]*entry.Entry, len(b.Items)), b.Parts
	for i, item := range slices.Backward(b.Items) {
		start := len(body) - item.bytes
		e, err := arena.Decode(body[start:])
		if first := len(parts) - item.parts; err == nil && item.parts > 0 {
			e.Parts, parts = parts[first:], parts[:first]
			e.Unjoined = entry.Joinable(e.Parts)
		}
		if err != nil {
			return nil, fmt.Errorf("the entry at %s: %w", item.Position, err)
		}
		if e.Position != item.Position {
			return nil, fmt.Errorf("the entry at %s is listed at %s", e.Position, item.Position)
		}
		entries[i], body = e, body[:start]
	}
	_, err = readReceipts(body, entries)
	return entries, err
}
