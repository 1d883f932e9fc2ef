package image

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"
)

// A transfer is compressed, in blocks with checksums. It has each entry as its key and its value, each after
// its size, and ends with an empty key.
const transferBlockBytes = 64 << 10

// Send writes an image's entries of one moment, for Receive. It reads them all, so damage does not spread.
func Send(from Image, to io.Writer) error {
	compressor := s2.NewWriter(to, s2.WriterConcurrency(1), s2.WriterBlockSize(transferBlockBytes))
	var head []byte
	err := from.Scan(Everything, func(key, value []byte) error {
		head = append(binary.AppendUvarint(head[:0], uint64(len(key))), key...)
		head = binary.AppendUvarint(head, uint64(len(value)))
		if _, err := compressor.Write(head); err != nil {
			return err
		}
		_, err := compressor.Write(value)
		return err
	})
	if err != nil {
		return err
	}
	_, err = compressor.Write([]byte{0})
	return errors.Join(err, compressor.Close())
}

// Receive fills an empty image with all that Send wrote, or with nothing.
func Receive(to Image, from io.Reader) error {
	source := bufio.NewReaderSize(s2.NewReader(from, s2.ReaderMaxBlockSize(transferBlockBytes)), transferBlockBytes)
	return to.Write(func(w Writer) error {
		var key, value bytes.Buffer
		for {
			if err := readSized(source, &key); err != nil {
				return err
			}
			if key.Len() == 0 {
				_, err := source.WriteTo(io.Discard) // The sender's own failure comes last.
				return err
			}
			if err := readSized(source, &value); err != nil {
				return err
			}
			if err := w.Set(key.Bytes(), value.Bytes()); err != nil {
				return err
			}
		}
	})
}

// readSized grows the buffer as bytes arrive, so a wrong size cannot take much memory.
func readSized(source *bufio.Reader, into *bytes.Buffer) error {
	into.Reset()
	left, err := binary.ReadUvarint(source)
	for left > 0 && err == nil {
		var piece []byte
		piece, err = source.Peek(int(min(left, transferBlockBytes)))
		into.Write(piece)
		_, _ = source.Discard(len(piece))
		left -= uint64(len(piece))
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("receiving an image: %w", io.ErrUnexpectedEOF)
	}
	return err
}
