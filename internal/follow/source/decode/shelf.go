package decode

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/fanlight/fanlight/internal/base/large"
	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/base/vfs"
)

// shelving says when a transaction's runs go on a shelf. Such a run keeps its messages and its part in
// a spool, and no ops.
type shelving struct {
	dir          vfs.Dir
	maxHeldBytes int
}

// crowdShare is how many times maxHeldBytes all open transactions may hold together.
const crowdShare = 4

// ShelveIn gives a directory for each transaction's messages past maxHeldBytes. Its entry is then
// packed. It is for a decoder that offers parts, and precedes Feed.
func (d *Decoder) ShelveIn(dir vfs.Dir, maxHeldBytes int) {
	d.tx.shelving = shelving{dir, maxHeldBytes}
}

// shelved is the content of a run on a shelf.
type shelved struct {
	// relations has each of the changes' once.
	relations []*relation
	// piece is compressed. It has the number of each change's relation and its end, and then the messages.
	piece spool.Piece
}

type shelfBuffers struct{ plain, packed []byte }

var spareBuffers = sync.Pool{New: func() any { return new(shelfBuffers) }}

func (b *shelfBuffers) putBack() {
	b.plain, b.packed = large.Keep(b.plain), large.Keep(b.packed)
	spareBuffers.Put(b)
}

// shelve moves the run's content to its shelf, unless it has none or that is done.
func (r *run) shelve() error {
	if r.shelf == nil || r.shelved != nil {
		return nil
	}
	b := spareBuffers.Get().(*shelfBuffers)
	defer b.putBack()
	var relations []*relation
	b.plain = binary.AppendUvarint(b.plain[:0], uint64(len(r.changes)))
	for _, c := range r.changes {
		number := slices.Index(relations, c.relation)
		if number < 0 {
			number, relations = len(relations), append(relations, c.relation)
		}
		b.plain = binary.AppendUvarint(binary.AppendUvarint(b.plain, uint64(number)), uint64(c.end))
	}
	b.plain = append(large.Grow(b.plain, len(r.messages)), r.messages...)
	b.packed = s2.Encode(b.packed[:cap(b.packed)], b.plain)
	piece, err := r.shelf.Put(b.packed)
	if err == nil {
		r.content, r.shelved = content{}, &shelved{relations, piece}
	}
	return err
}

// load gives the run's content, wherever it is.
func (r *run) load() (c content, err error) {
	c = r.content
	if r.shelved != nil {
		if c, err = r.shelved.read(); err != nil {
			return c, err
		}
	}
	c.changes = c.changes[:r.count]
	return c, nil
}

func (s *shelved) read() (c content, err error) {
	b := spareBuffers.Get().(*shelfBuffers)
	defer b.putBack()
	packed, err := s.piece.Read(&b.packed)
	if err == nil {
		b.plain, err = s2.Decode(b.plain[:cap(b.plain)], packed)
	}
	if err != nil {
		return c, err
	}
	rest := b.plain
	number := func() int {
		n, size := binary.Uvarint(rest)
		rest = rest[size:]
		return int(n)
	}
	c.changes = make([]change, number())
	for i := range c.changes {
		c.changes[i] = change{s.relations[number()], number()}
	}
	c.messages = string(rest)
	return c, nil
}

// mayHave reports whether one of the run's changes is on a relation that passes a test, or was before a
// savepoint took it back.
func (r *run) mayHave(test func(*relation) bool) bool {
	if r.shelved != nil {
		return slices.ContainsFunc(r.shelved.relations, test)
	}
	return slices.ContainsFunc(r.changes, func(c change) bool { return test(c.relation) })
}
