package protocol

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/gobwas/ws"
	"github.com/klauspost/compress/flate"
)

// Messages may be compressed as RFC 7692 says, each by itself, so that a connection holds no state for it.
const (
	// deflatedBit is the first reserved bit of a frame's header.
	deflatedBit = 0x40
	// flushMark ends a flushed stream, and is left off on the wire.
	flushMark = "\x00\x00\xff\xff"
	// finalBlock is empty, and lets a reader end without an error.
	finalBlock = "\x01\x00\x00\xff\xff"
	// deflateLevel is weighed in journal/offline.md.
	deflateLevel = 3
)

type deflater struct {
	writer *flate.Writer
	out    bytes.Buffer
}

var (
	deflaters = sync.Pool{New: func() any {
		writer, _ := flate.NewWriter(nil, deflateLevel) // The level is valid.
		return &deflater{writer: writer}
	}}
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// DeflateFrame gives a frame that WriteBatch or WriteFullParts wrote with its message compressed, or as it
// is if that is no shorter.
func DeflateFrame(frame []byte) []byte {
	const headerBytes = Headroom - 1
	if frame[1] != longerLength {
		return frame
	}
	d := deflaters.Get().(*deflater)
	defer deflaters.Put(d)
	d.out.Reset()
	d.writer.Reset(&d.out)
	_, _ = d.writer.Write(frame[headerBytes:]) // A buffer takes all.
	_ = d.writer.Flush()
	payload := bytes.TrimSuffix(d.out.Bytes(), []byte(flushMark))
	switch size := len(payload); {
	case size >= len(frame)-headerBytes:
		return frame
	case size < longerLength:
		return slices.Concat([]byte{finalBinary | deflatedBit, byte(size)}, payload)
	default:
		return slices.Concat([]byte{finalBinary | deflatedBit, longerLength, byte(size >> 8), byte(size)}, payload)
	}
}

// AllowDeflate lets messages be compressed. Before it keeps the bytes that one unpacks to, the reader
// tells grown of them, which may wait or fail. It tells of zero before it begins.
func (r *MessageReader) AllowDeflate(grown func(bytes int) error) { r.grown = grown }

// Some payloads grow when they are compressed, though by less than this share and these bytes.
func deflatedLimit(limit int) int { return limit + limit/8 + 64 }

// isDeflated takes the bit off the header of a message's first frame, if it is allowed there.
func (r *MessageReader) isDeflated(header *ws.Header, state ws.State) bool {
	if r.grown == nil || state.Fragmented() || header.OpCode != ws.OpBinary || header.Rsv != ws.Rsv(true, false, false) {
		return false
	}
	header.Rsv = 0
	return true
}

// inflate replaces the payload in dst[start:] by up to limit bytes of its message. It unpacks no more than that,
// so a small payload cannot take much time or memory. cut is ErrTooLong if the payload is not whole.
func (r *MessageReader) inflate(dst []byte, start, limit int, cut error) ([]byte, error) {
	if refusal := r.grown(0); refusal != nil {
		return dst[:start], refusal
	}
	var source io.Reader = bytes.NewReader(dst[start:])
	if cut == nil {
		source = io.MultiReader(source, strings.NewReader(flushMark+finalBlock))
	}
	inflater := inflaters.Get().(io.Reader)
	defer inflaters.Put(inflater)
	_ = inflater.(flate.Resetter).Reset(source, nil)
	defer inflater.(flate.Resetter).Reset(nil, nil) //nolint:errcheck // It only lets go of the payload.
	out := slices.Clone(dst[:start])
	for len(out)-start <= limit {
		out = slices.Grow(out, 64)
		n, err := inflater.Read(out[len(out):min(cap(out), start+limit+1)])
		if refusal := r.grown(n); refusal != nil {
			return out, refusal
		}
		switch out = out[:len(out)+n]; {
		case err == nil || len(out)-start > limit:
		case cut != nil || errors.Is(err, io.EOF):
			return out, cut
		default:
			return out, Violation("a compressed message is damaged")
		}
	}
	return out[:start+limit], ErrTooLong
}
