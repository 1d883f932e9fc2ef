package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
)

// A frame is a length and that many bytes. An empty one is the clean end.
const (
	bufferBytes = 64 << 10
	// pieceBytes is how much of a large frame counts as progress.
	pieceBytes = 256 << 10
	// trustedBytes is how much is allocated on the word of a length alone.
	trustedBytes = 16 << 20
)

// Sender writes frames.
type Sender struct {
	sink *bufio.Writer
}

func newSender(conn net.Conn) *Sender {
	return &Sender{sink: bufio.NewWriterSize(patientWriter{conn}, bufferBytes)}
}

// patientWriter fails on a peer that takes nothing for idleTimeout, however long the whole takes.
type patientWriter struct{ conn net.Conn }

func (w patientWriter) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, pieceBytes) {
		_ = w.conn.SetWriteDeadline(time.Now().Add(idleTimeout))
		n, err := w.conn.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// Frame buffers one frame, made of two parts.
func (s *Sender) Frame(first, second []byte) error {
	// The buffer's errors stick, so the last one covers all three.
	_, _ = s.sink.Write(binary.AppendUvarint(s.sink.AvailableBuffer(), uint64(len(first)+len(second))))
	_, _ = s.sink.Write(first)
	_, err := s.sink.Write(second)
	return err
}

// Write buffers bytes for Receiver.Read.
func (s *Sender) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	return len(data), s.Frame(data, nil)
}

// Flush sends what is buffered.
func (s *Sender) Flush() error { return s.sink.Flush() }

func (s *Sender) end() error { return errors.Join(s.Frame(nil, nil), s.Flush()) }

// Receiver reads frames. It gives io.EOF only at a clean end.
type Receiver struct {
	source   *bufio.Reader
	progress func(bytes int)
	left     int // of the frame that Read is in
}

func (r *Receiver) start() (int, error) {
	size, err := binary.ReadUvarint(r.source)
	switch {
	case err != nil:
		return 0, unexpected(err)
	case size == 0:
		return 0, io.EOF
	case size > chain.MaxBytes:
		return 0, fmt.Errorf("a peer sent a frame of %d bytes", size)
	}
	return int(size), nil
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Frame returns the next frame, which the caller may keep.
func (r *Receiver) Frame() ([]byte, error) {
	size, err := r.start()
	if err != nil {
		return nil, err
	}
	frame := make([]byte, 0, min(size, trustedBytes))
	for len(frame) < size {
		if len(frame) == cap(frame) {
			frame = slices.Grow(frame, min(size-len(frame), len(frame)))
		}
		piece := frame[len(frame):min(len(frame)+pieceBytes, cap(frame), size)]
		if _, err := io.ReadFull(r.source, piece); err != nil {
			return nil, unexpected(err)
		}
		frame = frame[:len(frame)+len(piece)]
		if size > pieceBytes {
			r.progress(len(piece))
		}
	}
	return frame, nil
}

// Read reads the frames as one stream.
func (r *Receiver) Read(buffer []byte) (n int, err error) {
	if r.left == 0 {
		if r.left, err = r.start(); err != nil {
			return 0, err
		}
	}
	n, err = r.source.Read(buffer[:min(len(buffer), r.left)])
	r.left -= n
	r.progress(n)
	return n, unexpected(err)
}
