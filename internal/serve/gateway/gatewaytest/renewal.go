package gatewaytest

import (
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// Renewal is an await for a position that the client has. It sends one by itself when its results are about to turn stale.
type Renewal lsn.Position

// notingSink remembers the positions that a client may be at, which tells a Renewal from an Awaited.
type notingSink struct {
	delivery.Sink
	positions sync.Map
}

func newNotingSink(sink delivery.Sink, resume *delivery.Resume) *notingSink {
	s := &notingSink{Sink: sink}
	if resume != nil {
		s.positions.Store(resume.Position, true)
	}
	return s
}

func (s *notingSink) Step(step *delivery.Step) {
	s.positions.Store(step.Position, true)
	s.Sink.Step(step)
}

func (s *notingSink) Flush(history lsn.History, position lsn.Position, commitMicros int64) {
	s.positions.Store(position, true)
	s.Sink.Flush(history, position, commitMicros)
}

// awaitCall gives the call that stands for an await.
func (s *notingSink) awaitCall(position lsn.Position) any {
	if _, sent := s.positions.Load(position); sent && position != 0 {
		return Renewal(position)
	}
	return Awaited(position)
}
