package member

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAReaderKeepsItsLeaseToOpenAStreamAgain(t *testing.T) {
	for _, err := range []error{ErrReopen, io.ErrUnexpectedEOF} {
		m := New(Config{Address: "a", History: 1, Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, &feedCounter{})
		m.reader, m.feed, m.awake = &reader{standby: "b"}, feed{Feed: Feed{Kind: Stream}, opened: true}, time.Minute
		if m.streamEnded(err); (m.reader != nil) != errors.Is(err, ErrReopen) {
			t.Errorf("after a minute without a commit and %q, it is the reader: %v", err, m.reader != nil)
		}
	}
}
