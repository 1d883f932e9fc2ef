package entry

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"
)

// PartBytes is about how many bytes of rows make a Part. A smaller transaction needs none.
const PartBytes = 64 << 10

// opOverhead is about what an op takes beside its rows.
const opOverhead = 12

// Part is a run of a large transaction's ops, compressed by itself. So parts can be made, sent and
// unpacked on every core while the rest is still arriving. A part means nothing until an entry names it.
type Part struct {
	// Bytes is the part as it is sent and stored.
	Bytes []byte
	// ops is what Bytes holds, from when that is known until Join. The log keeps a part for much longer.
	ops atomic.Pointer[[]Op]
}

// scratch holds buffers for parts before they are compressed.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

// NewPart packs ops, and keeps them for Join.
func NewPart(ops []Op) *Part {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	plain := Append((*buffer)[:0], &Entry{Ops: ops})
	*buffer = slices.Grow(plain, s2.MaxEncodedLen(len(plain)))
	p := &Part{Bytes: slices.Clone(s2.Encode((*buffer)[len(plain):cap(*buffer)], plain))}
	p.ops.Store(&ops)
	return p
}

// Split packs ops on every core. It gives nothing if they are too few to be worth it.
func Split(ops []Op) []*Part {
	var runs [][]Op
	start, size := 0, 0
	for i := range ops {
		if size += opOverhead + len(ops[i].Old) + len(ops[i].New); size >= PartBytes || i == len(ops)-1 && start > 0 {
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
	runs, err := inParallel(parts, (*Part).Ops)
	for _, p := range parts {
		p.ops.Store(nil)
	}
	return slices.Concat(runs...), err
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
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	plain, err := s2.Decode((*buffer)[:cap(*buffer)], p.Bytes)
	if err != nil {
		return nil, fmt.Errorf("reading a part of a log entry: %w", err)
	}
	*buffer = plain
	e, err := Decode(plain)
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
