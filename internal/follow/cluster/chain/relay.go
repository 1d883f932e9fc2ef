package chain

import (
	"encoding/binary"
	"slices"

	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// Between nodes each part has a frame of its own, and can go before its transaction is whole. Both
// ends of a connection list the parts that were sent, and a batch names its own by their places in
// that list. Both then drop the list up to the last of those, with any parts that came to nothing.
const (
	batchFrame = iota + 1
	partFrame
)

// Writer is the sending end of one connection.
type Writer struct {
	send            func(header, body []byte) error
	places          map[*entry.Part]int
	sent            []*entry.Part
	scratch, loaded []byte
}

// NewWriter makes a Writer that gives each frame to send in two pieces, which are valid during the call.
func NewWriter(send func(header, body []byte) error) *Writer {
	return &Writer{send: send, places: map[*entry.Part]int{}}
}

// Parts sends those of some parts that the other end does not have.
func (w *Writer) Parts(parts []*entry.Part) error {
	for _, part := range parts {
		if _, sent := w.places[part]; sent {
			continue
		}
		w.places[part], w.sent = len(w.sent), append(w.sent, part)
		data, err := part.Load(&w.loaded)
		if err == nil {
			err = w.send([]byte{partFrame}, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Batch sends a batch.
func (w *Writer) Batch(b *Batch) error {
	if err := w.Parts(b.Parts); err != nil {
		return err
	}
	used := 0
	w.scratch = b.appendHeader(append(w.scratch[:0], batchFrame), func(dst []byte, part *entry.Part) []byte {
		used = max(used, w.places[part]+1)
		return binary.AppendUvarint(dst, uint64(w.places[part]))
	})
	if used > 0 {
		w.sent = slices.Delete(w.sent, 0, used)
		clear(w.places)
		for place, part := range w.sent {
			w.places[part] = place
		}
	}
	return w.send(w.scratch, b.body)
}

// maxHeldBytes is how much of the parts that wait for their batch a Reader keeps in memory.
const maxHeldBytes = 16 << 20

// Reader is the receiving end of one connection.
type Reader struct {
	// Dir, unless nil, takes the parts that do not fit in memory.
	Dir vfs.Dir

	received  []*entry.Part
	heldBytes int
	shelf     *spool.Spool
}

func (r *Reader) receive(data []byte) (part *entry.Part, err error) {
	part = (&entry.Part{Bytes: data})
	if r.Dir == nil || r.heldBytes+len(data) <= maxHeldBytes {
		r.heldBytes += len(data)
	} else {
		if r.shelf == nil {
			r.shelf = spool.New(r.Dir)
		}
		part, err = part.Shelve(r.shelf)
	}
	r.received = append(r.received, part)
	return part, err
}

// forget drops the first parts.
func (r *Reader) forget(count int) {
	for _, part := range r.received[:count] {
		r.heldBytes, r.shelf = r.heldBytes-len(part.Bytes), nil
	}
	r.received = slices.Delete(r.received, 0, count)
}

// Read takes the next frame, which it keeps, and gives the batch or the part in it.
func (r *Reader) Read(frame []byte) (*Batch, *entry.Part, error) {
	switch {
	case len(frame) > 0 && frame[0] == partFrame:
		part, err := r.receive(frame[1:])
		return nil, part, err
	case len(frame) == 0 || frame[0] != batchFrame:
		return nil, nil, ErrMalformed
	}
	used := 0
	b, err := decode(frame[1:], func(d *decoder) *entry.Part {
		place := d.size(len(r.received))
		if d.failed = d.failed || place == len(r.received); d.failed {
			return nil
		}
		used = max(used, place+1)
		return r.received[place]
	})
	r.forget(used)
	return b, nil, err
}
