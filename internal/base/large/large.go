// Package large handles buffers that one huge value can make as large as itself. Such a value is copied
// several times on its way to the tables, and no copy should outlast its use.
package large

import (
	"slices"
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/memory"
)

// Bytes is the size from which a buffer is large.
const Bytes = 16 << 20

// Grow is slices.Grow. Before a large buffer it has the collector free the earlier copies, and it then
// takes just what is asked for, in memory that counts only as it is written.
func Grow(buffer []byte, bytes int) []byte {
	if bytes < Bytes || cap(buffer)-len(buffer) >= bytes {
		return slices.Grow(buffer, bytes)
	}
	if bytes >= 4*Bytes {
		memory.Collect()
	}
	return append(make([]byte, 0, len(buffer)+bytes), buffer...)
}

// Keep gives a buffer to use again, or nil if it is large. Its memory is then free for other uses.
func Keep(buffer []byte) []byte {
	if cap(buffer) >= Bytes {
		return nil
	}
	return buffer
}

// Take gives what a buffer holds, and empties it. A large one is given away in place of a copy.
func Take(buffer *[]byte) (text string) {
	if len(*buffer) < Bytes {
		text, *buffer = string(*buffer), Keep(*buffer)[:0]
	} else {
		text, *buffer = unsafe.String(unsafe.SliceData(*buffer), len(*buffer)), nil
	}
	return text
}
