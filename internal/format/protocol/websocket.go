package protocol

import (
	"bufio"
	"errors"
	"io"
	"slices"

	"github.com/gobwas/ws"
)

// ErrTooLong comes with the start of a message that was past the limit. The rest has been skipped,
// so the next message can be read.
var ErrTooLong = errors.New("the message is too long")

// MessageReader reads binary WebSocket messages. It owns no buffer for them, so an idle connection
// holds none.
type MessageReader struct {
	source *bufio.Reader
	side   ws.State
	pong   func(payload []byte)
	// grown is nil unless messages may be compressed.
	grown  func(bytes int) error
	header [ws.MaxHeaderSize]byte
}

// NewMessageReader reads for one side of a connection. It calls pong to answer WebSocket's own pings.
func NewMessageReader(source *bufio.Reader, side ws.State, pong func(payload []byte)) *MessageReader {
	return &MessageReader{source: source, side: side, pong: pong}
}

// Append appends the next message to dst, up to limit bytes of it. A close frame gives io.EOF.
func (r *MessageReader) Append(dst []byte, limit int) ([]byte, error) {
	state, start, end := r.side, len(dst), len(dst)+limit
	var outcome error
	for deflated := false; ; {
		header, marked, err := r.dataFrame(state)
		if err != nil {
			return dst, err
		}
		if marked {
			deflated, end = true, start+deflatedLimit(limit)
		}
		kept := min(header.Length, int64(end-len(dst)))
		if dst, err = r.appendPayload(dst, header, int(kept)); err != nil {
			return dst, err
		}
		if kept < header.Length {
			outcome = ErrTooLong
			if _, err := io.CopyN(io.Discard, r.source, header.Length-kept); err != nil {
				return dst, err
			}
		}
		if header.Fin && deflated {
			return r.inflate(dst, start, limit, outcome)
		}
		if header.Fin {
			return dst, outcome
		}
		state = state.Set(ws.StateFragmented)
	}
}

// dataFrame deals with control frames until it has the header of one with data.
func (r *MessageReader) dataFrame(state ws.State) (_ ws.Header, deflated bool, _ error) {
	for {
		header, err := ws.ReadHeaderBuffer(r.source, r.header[:])
		if err != nil {
			return header, false, err
		}
		deflated = r.isDeflated(&header, state)
		if err := ws.CheckHeader(header, state); err != nil {
			return header, false, Violation("%v", err)
		}
		switch header.OpCode {
		case ws.OpBinary, ws.OpContinuation:
			return header, deflated, nil
		case ws.OpText:
			return header, false, Violation("messages must be binary")
		case ws.OpClose:
			return header, false, io.EOF
		}
		payload, err := r.appendPayload(nil, header, int(header.Length))
		if err != nil {
			return header, false, err
		}
		if header.OpCode == ws.OpPing {
			r.pong(payload)
		}
	}
}

// appendPayload grows dst as bytes arrive, so a header alone cannot make it allocate much.
func (r *MessageReader) appendPayload(dst []byte, header ws.Header, size int) ([]byte, error) {
	start := len(dst)
	for size > 0 {
		piece := min(size, PartBytes+1)
		dst = slices.Grow(dst, piece)
		if _, err := io.ReadFull(r.source, dst[len(dst):len(dst)+piece]); err != nil {
			return dst, err
		}
		dst, size = dst[:len(dst)+piece], size-piece
	}
	if header.Masked {
		ws.Cipher(dst[start:], header.Mask, 0)
	}
	return dst, nil
}

// AppendBatch appends a node's next batch to dst, joined from its parts.
func (r *MessageReader) AppendBatch(dst []byte) ([]byte, error) {
	for {
		start := len(dst)
		var err error
		if dst, err = r.Append(dst, 1+PartBytes); err != nil {
			return dst, err
		}
		if len(dst) == start || dst[start] > MoreParts {
			return dst, Violation("a message is not part of a batch")
		}
		last := dst[start] == LastPart
		dst = append(dst[:start], dst[start+1:]...)
		if last {
			return dst, nil
		}
	}
}

// Headroom is the number of bytes before a batch that WriteBatch needs for a frame's header.
const Headroom = 5

const (
	finalBinary  = 0x80 | byte(ws.OpBinary)
	longerLength = 126 // the length is in the next two bytes
)

// WriteFullParts starts to write a batch that is still growing, and returns buf with what is left.
func WriteFullParts(w io.Writer, buf []byte) ([]byte, error) {
	rest, err := writeFullParts(w, buf)
	if len(rest) == len(buf) {
		return buf, err
	}
	return append(buf[:0], rest...), err
}

func writeFullParts(w io.Writer, buf []byte) (rest []byte, err error) {
	for ; len(buf) > Headroom+PartBytes && err == nil; buf = buf[PartBytes:] {
		copy(buf, []byte{finalBinary, longerLength, (1 + PartBytes) >> 8, (1 + PartBytes) & 0xff, MoreParts})
		_, err = w.Write(buf[:Headroom+PartBytes])
	}
	return buf, err
}

// WriteBatch writes the batch in buf[Headroom:] with one write for each part, and no copy. It
// spoils buf, because each part's header goes over the bytes before it.
func WriteBatch(w io.Writer, buf []byte) error {
	buf, err := writeFullParts(w, buf)
	if err != nil {
		return err
	}
	if size := 1 + len(buf) - Headroom; size < longerLength {
		buf = buf[2:]
		buf[0], buf[1], buf[2] = finalBinary, byte(size), LastPart
	} else {
		buf[0], buf[1], buf[2], buf[3], buf[4] = finalBinary, longerLength, byte(size>>8), byte(size), LastPart
	}
	_, err = w.Write(buf)
	return err
}
