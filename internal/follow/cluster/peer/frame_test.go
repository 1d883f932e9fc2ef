package peer

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"testing"
)

// Reading any bytes as a stream and as frames gives the same content, and the same kind of end.
func FuzzReceiver(f *testing.F) {
	for _, data := range []string{"\x02ab\x01c\x00", "\x05ab", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"} {
		f.Add([]byte(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		receiver := func() *Receiver {
			return &Receiver{source: bufio.NewReader(bytes.NewReader(data)), progress: func(int) {}}
		}
		stream, streamErr := io.ReadAll(receiver())
		var frames, frame []byte
		var err error
		for r := receiver(); err == nil; frames = append(frames, frame...) {
			frame, err = r.Frame()
		}
		if clean := errors.Is(err, io.EOF); clean != (streamErr == nil) || !bytes.HasPrefix(stream, frames) || clean && len(frames) != len(stream) {
			t.Errorf("the stream is %q, %v, and the frames are %q, %v", stream, streamErr, frames, err)
		}
	})
}

func TestFrameLongerThanIsTrustedArrivesWhole(t *testing.T) {
	want := bytes.Repeat([]byte("1234567"), trustedBytes/3)
	var wire bytes.Buffer
	sender := &Sender{sink: bufio.NewWriter(&wire)}
	if err := errors.Join(sender.Frame(want, nil), sender.end()); err != nil {
		t.Fatal(err)
	}
	got, err := (&Receiver{source: bufio.NewReader(&wire), progress: func(int) {}}).Frame()
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes of %d, and %v", len(got), len(want), err)
	}
}
