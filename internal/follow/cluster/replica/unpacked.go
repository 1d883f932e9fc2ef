package replica

import (
	"github.com/fanlight/fanlight/internal/format/entry"
)

// maxUnpackedBytes bounds the parts that keep their ops for the tables, beside those of the last batch.
const maxUnpackedBytes = 16 << 20

// unpacked is the parts that were appended last. On the reader they still have their ops, which can take a hundred
// times their size. So those are let go if the tables are that far behind.
type unpacked struct {
	parts []*entry.Part
	bytes int
}

func (u *unpacked) add(parts []*entry.Part) {
	for u.bytes > maxUnpackedBytes && len(parts) > 0 {
		u.parts[0].Repack()
		u.bytes -= u.parts[0].PlainBytes()
		u.parts[0], u.parts = nil, u.parts[1:]
	}
	for _, part := range parts {
		if !part.Shelved() {
			u.parts, u.bytes = append(u.parts, part), u.bytes+part.PlainBytes()
		}
	}
}
