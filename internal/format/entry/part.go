package entry

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/large"
	"github.com/fanlight/fanlight/internal/base/spool"
)

// PartBytes is about how many bytes of rows make a Part. A smaller transaction needs none.
const PartBytes = 64 << 10

// These are about what an entry takes beside its ops, and an op beside its rows.
const entryOverhead, opOverhead = 32, 12

func opBytes(op *Op) int { return opOverhead + len(op.Old) + len(op.New) }

// Part is a run of a large transaction's ops, compressed by itself. So parts can be made, sent and
// unpacked on every core while the rest is still arriving. A part means nothing until an entry names it.
type Part struct {
	// Bytes is the part as it is sent and stored, unless that is on a shelf.
	Bytes []byte
	shelf spool.Piece
	// bookkeeping is set by NewPart, if the part has something for Entry.Bookkeeping.
	bookkeeping bool
	// ops is what Bytes holds, from when that is known until Join. The log keeps a part for much longer.
	ops atomic.Pointer[[]Op]
}

// scratch holds buffers for parts before they are compressed.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

func putBack(buffer *[]byte) {
	*buffer = large.Keep(*buffer)
	scratch.Put(buffer)
}

// NewPart packs ops, and keeps them for Join.
func NewPart(ops []Op) *Part {
	plain, packed := scratch.Get().(*[]byte), scratch.Get().(*[]byte)
	defer putBack(plain)
	defer putBack(packed)
	bytes := entryOverhead
	for i := range ops {
		bytes += opBytes(&ops[i])
	}
	*plain = Append(large.Grow((*plain)[:0], bytes), &Entry{Ops: ops})
	*packed = large.Grow((*packed)[:0], s2.MaxEncodedLen(len(*plain)))
	p := &Part{Bytes: s2.Encode((*packed)[:cap(*packed)], *plain), bookkeeping: slices.ContainsFunc(ops, isBookkeeping)}
	if large.Keep(*packed) != nil || 2*len(p.Bytes) < cap(*packed) {
		p.Bytes = slices.Clone(p.Bytes)
	}
	p.ops.Store(&ops)
	return p
}

// ShelvedPart is the part whose bytes are in a file.
func ShelvedPart(bytes spool.Piece) *Part { return &Part{shelf: bytes} }

// Shelve gives the same part with its bytes in a spool, and next to nothing in memory.
func (p *Part) Shelve(s *spool.Spool) (*Part, error) {
	piece, err := s.Put(p.Bytes)
	return &Part{shelf: piece, bookkeeping: p.bookkeeping}, err
}

// Shelved reports whether the part's bytes are in a file.
func (p *Part) Shelved() bool { return p.shelf.Size() > 0 }

// Size is the length of the part's bytes.
func (p *Part) Size() int { return len(p.Bytes) + p.shelf.Size() }

// PlainBytes is the length of the ops of a part that is not shelved, before compression.
func (p *Part) PlainBytes() int {
	bytes, _ := s2.DecodedLen(p.Bytes) // Unpacking finds any error.
	return bytes
}

// Load gives the part's bytes, for which it may use a buffer.
func (p *Part) Load(buffer *[]byte) ([]byte, error) {
	if p.Shelved() {
		return p.shelf.Read(buffer)
	}
	return p.Bytes, nil
}

// Split packs ops on every core. It gives nothing if they are too few to be worth it.
func Split(ops []Op) []*Part {
	var runs [][]Op
	start, size := 0, 0
	for i := range ops {
		if size += opBytes(&ops[i]); size >= PartBytes || i == len(ops)-1 && start > 0 {
			runs, start, size = append(runs, ops[start:i+1]), i+1, 0
		}
	}
	parts, _ := inParallel(runs, func(run []Op) (*Part, error) { return NewPart(run), nil }) // It cannot fail.
	return parts
}

// Unpack does the work of Join ahead of time. Join finds any error again.
func Unpack(parts []*Part) { _, _ = inParallel(parts, (*Part).Ops) }

// Join gives the ops of parts, in order. It unpacks on every core those that are not unpacked yet.
func Join(parts []*Part) ([]Op, error) {
	runs, err := inParallel(parts, (*Part).take)
	return slices.Concat(runs...), err
}

// take gives the ops, and leaves the part packed.
func (p *Part) take() ([]Op, error) {
	if ops := p.ops.Swap(nil); ops != nil {
		return *ops, nil
	}
	return p.decode()
}

// Repack lets go of the ops, which are then unpacked again when they are needed.
func (p *Part) Repack() { p.ops.Store(nil) }

// Peek gives the ops, and leaves the part as it is.
func (p *Part) Peek() ([]Op, error) {
	if ops := p.ops.Load(); ops != nil {
		return *ops, nil
	}
	return p.decode()
}

// Ops unpacks the part, unless that has been done.
func (p *Part) Ops() ([]Op, error) {
	if ops := p.ops.Load(); ops != nil {
		return *ops, nil
	}
	ops, err := p.decode()
	if err == nil {
		p.ops.Store(&ops)
	}
	return ops, err
}

func (p *Part) decode() ([]Op, error) {
	loaded := scratch.Get().(*[]byte)
	defer putBack(loaded)
	packed, err := p.Load(loaded)
	if err != nil {
		return nil, err
	}
	plain, err := s2.Decode(nil, packed)
	if err != nil {
		return nil, fmt.Errorf("reading a part of a log entry: %w", err)
	}
	e, err := new(Arena).Decode(plain)
	if err != nil {
		return nil, err
	}
	return e.Ops, nil
}

func inParallel[T, R any](items []T, work func(T) (R, error)) ([]R, error) {
	if len(items) == 0 {
		return nil, nil
	}
	results := make([]R, len(items))
	var group errgroup.Group
	workers := min(runtime.GOMAXPROCS(0), len(items))
	for first := range workers {
		group.Go(func() (err error) {
			for i := first; i < len(items) && err == nil; i += workers {
				results[i], err = work(items[i])
			}
			return err
		})
	}
	return results, group.Wait()
}
