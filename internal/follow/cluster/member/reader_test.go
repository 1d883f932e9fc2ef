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

func TestOnlyTheFirstStreamTakesWholeCommitsAfterTheLastReader(t *testing.T) {
	for _, whole := range []bool{false, true} {
		m := New(Config{Address: "a", History: 1, Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, &feedCounter{})
		m.database = 1
		for i, said := range []bool{true, whole} {
			now := time.Duration(i + 1)
			m.Receive(now, Status{From: "b", Incarnation: 1, Stamp: now, Database: 1, Term: 1, Leading: true, For: m.incarnation, Echo: now, Disk: Disk{WholeCommits: said}})
		}
		m.takeOffice(Row{}, lease{History: 1})
		for i, want := range []bool{whole, false} {
			m.feed.Kind, m.reader.mayEvict = NoFeed, true
			m.useSlot(Stream)
			if m.feed.Kind != Stream || m.feed.WholeCommits != want {
				t.Errorf("after a reader that said %v, feed %d is %+v", whole, i, m.feed.Feed)
			}
		}
	}
}
