package protocol

import (
	"bufio"
	"bytes"
	"compress/flate"
	"crypto/rand"
	"errors"
	"io"
	"testing"

	"github.com/gobwas/ws"
)

type deflating struct{ io.Writer }

func (w deflating) Write(frame []byte) (int, error) { return w.Writer.Write(DeflateFrame(frame)) }

func readerOf(wire []byte, side ws.State, unpacked *int) *MessageReader {
	reader := NewMessageReader(bufio.NewReader(bytes.NewReader(wire)), side, nil)
	reader.AllowDeflate(func(n int) error { *unpacked += n; return nil })
	return reader
}

func TestCompressedBatchesReadBackAndNeverGrow(t *testing.T) {
	noise := make([]byte, 3*PartBytes)
	rand.Read(noise)
	for _, source := range [][]byte{noise, bytes.Repeat([]byte("job"), PartBytes)} {
		for _, size := range []int{0, 124, 125, 9000, PartBytes, PartBytes + 1, 3 * PartBytes} {
			var plain, wire bytes.Buffer
			for _, w := range []io.Writer{&plain, deflating{&wire}} {
				if err := WriteBatch(w, append(make([]byte, Headroom), source[:size]...)); err != nil {
					t.Fatal(err)
				}
			}
			got, err := readerOf(wire.Bytes(), ws.StateClientSide, new(int)).AppendBatch(nil)
			if err != nil || !bytes.Equal(got, source[:size]) || wire.Len() > plain.Len() {
				t.Errorf("%d bytes took %d, and came back as %d with %v", size, wire.Len(), len(got), err)
			}
		}
	}
}

// compressed gives a client's message in two frames.
func compressed(message []byte, spoil func([]byte)) []byte {
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, flate.BestCompression)
	_, _ = w.Write(message)
	_ = w.Flush()
	payload := out.Bytes()[:out.Len()-len(flushMark)]
	spoil(payload)
	first, second := ws.NewFrame(ws.OpBinary, false, payload[:1]), ws.NewFrame(ws.OpContinuation, true, payload[1:])
	first.Header.Rsv = ws.Rsv(true, false, false)
	return append(ws.MustCompileFrame(ws.MaskFrame(first)), ws.MustCompileFrame(ws.MaskFrame(second))...)
}

func TestTheLimitIsOnWhatAMessageUnpacksTo(t *testing.T) {
	const limit = 50_000
	noise, intact := make([]byte, 4*limit), func([]byte) {}
	rand.Read(noise)
	for _, message := range [][]byte{noise[:limit], noise[:limit+1], noise, make([]byte, limit), make([]byte, limit+1), make([]byte, 200*limit)} {
		var want error
		if len(message) > limit {
			want = ErrTooLong
		}
		unpacked := 0
		reader := readerOf(append(compressed(message, intact), compressed([]byte("next"), intact)...), ws.StateServerSide, &unpacked)
		got, err := reader.Append(nil, limit)
		if !errors.Is(err, want) || !bytes.Equal(got, message[:limit]) || unpacked < limit || unpacked > limit+1 {
			t.Errorf("of %d bytes, %d were unpacked and %d kept, with %v", len(message), unpacked, len(got), err)
		}
		if got, err = reader.Append(nil, limit); string(got) != "next" || err != nil {
			t.Errorf("after %d bytes came %q, %v", len(message), got, err)
		}
	}
}

func TestDamagedOrUnagreedCompressionIsAViolation(t *testing.T) {
	damaged := compressed([]byte("hello"), func(payload []byte) { payload[0] = 0xff })
	unagreed := bufio.NewReader(bytes.NewReader(compressed([]byte("hello"), func([]byte) {})))
	for _, reader := range []*MessageReader{readerOf(damaged, ws.StateServerSide, new(int)), NewMessageReader(unagreed, ws.StateServerSide, nil)} {
		if _, err := reader.Append(nil, 100); !errors.Is(err, ErrViolation) {
			t.Errorf("got %v", err)
		}
	}
}
