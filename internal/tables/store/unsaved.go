package store

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	// A list's chunks double from minChunkBytes to maxChunkBytes.
	minChunkBytes, maxChunkBytes = 256, 64 << 10
	// anyKey stands for changes whose keys were not kept.
	anyKey = ""
)

// unsaved lists the keys whose rows have changed since the image's position, oldest first. It holds no
// versions, so a slow disk does not hold the horizon back.
//
// A chunk has records of a position, a key's size and the key. It is only appended to, so a clone of
// the list can be read beside the writer.
type unsaved struct{ chunks [][]byte }

func (u *unsaved) add(at lsn.Position, key string) {
	last := u.roomFor(8 + binary.MaxVarintLen32 + len(key))
	*last = append(binary.AppendUvarint(binary.LittleEndian.AppendUint64(*last, uint64(at)), uint64(len(key))), key...)
}

// stamp gives all keys one position. The list must not be shared yet.
func (u unsaved) stamp(at lsn.Position) {
	for _, chunk := range u.chunks {
		for rest := chunk; len(rest) > 0; _, _, rest = nextUnsaved(rest) {
			binary.LittleEndian.PutUint64(rest, uint64(at))
		}
	}
}

// roomFor gives the last chunk, which has room for some bytes.
func (u *unsaved) roomFor(bytes int) *[]byte {
	last := len(u.chunks) - 1
	if last < 0 || cap(u.chunks[last])-len(u.chunks[last]) < bytes {
		size := minChunkBytes << min(len(u.chunks), 8)
		u.chunks, last = append(u.chunks, make([]byte, 0, max(min(size, maxChunkBytes), bytes))), last+1
	}
	return &u.chunks[last]
}

func nextUnsaved(chunk []byte) (at lsn.Position, key string, rest []byte) {
	size, n := binary.Uvarint(chunk[8:])
	rest = chunk[8+n:]
	return lsn.Position(binary.LittleEndian.Uint64(chunk)), tree.Borrow(rest[:size]), rest[size:]
}

// through gives the keys that changed up to a position, and the place after them.
func (u unsaved) through(position lsn.Position) (keys iter.Seq[string], count int, after unsavedPlace) {
	for ; after.chunk < len(u.chunks); after.chunk, after.offset = after.chunk+1, 0 {
		chunk := u.chunks[after.chunk]
		for after.offset < len(chunk) {
			at, _, rest := nextUnsaved(chunk[after.offset:])
			if at > position {
				return u.first(count), count, after
			}
			count, after.offset = count+1, len(chunk)-len(rest)
		}
		if after.chunk == len(u.chunks)-1 {
			break // The writer may add to that one.
		}
	}
	return u.first(count), count, after
}

func (u unsaved) first(count int) iter.Seq[string] {
	return func(yield func(string) bool) {
		left := count
		for _, chunk := range u.chunks {
			for ; len(chunk) > 0 && left > 0; left-- {
				var key string
				if _, key, chunk = nextUnsaved(chunk); !yield(key) {
					return
				}
			}
		}
	}
}

// unsavedPlace is where a record begins, or will.
type unsavedPlace struct{ chunk, offset int }

// dropBefore takes a place that was found in a clone.
func (u *unsaved) dropBefore(place unsavedPlace) {
	u.chunks = slices.Delete(u.chunks, 0, place.chunk)
	if place.offset > 0 {
		u.chunks[0] = u.chunks[0][place.offset:]
	}
}

// noteUnsaved lists the keys of a draft that has been written.
func (s *Store) noteUnsaved(v *view, d *draft) {
	tx, changes := &s.tx, d.changes
	if slices.Contains(tx.sliced, v.definition.ID) && v.partial.Load() == nil {
		v.unlistedAt = tx.position
		v.unsaved.add(tx.position, anyKey)
		return
	}
	if d.staged != nil {
		for _, g := range d.staged {
			v.unsaved.chunks = append(v.unsaved.chunks, g.keys.chunks...)
		}
		return
	}
	note := func(c *change, row value.Row) {
		s.unsavedKey.text = s.unsavedKey.text[:0]
		v.unsaved.add(tx.position, v.primary.key(&s.unsavedKey, v, row, c.slot))
	}
	for i := range changes {
		c := &changes[i]
		// Where both have one key, the new row is the one in the cache.
		if c.old != "" && (c.new == "" || v.primary.keyless || !v.primary.ignores(c)) {
			note(c, c.old)
		}
		if c.new != "" {
			note(c, c.new)
		}
	}
}
