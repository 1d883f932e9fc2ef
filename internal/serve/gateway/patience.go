package gateway

import (
	"syscall"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// A client says nothing while it waits for a pong, and that waits behind all earlier output. So
// output that is being taken is a sign of life too. That holds only after a good token: a stranger could make their own output.

// busyOutputBytes is more than progress records add up to between two looks.
const busyOutputBytes = 16 << 10

// steadyInputBytes is what a long request must bring in each protocol.SilenceLimit. That is about 2 kbit/s.
const steadyInputBytes = 16 << 10

// patience lets a read deadline move on for as long as the client takes output, or sends a long request.
type patience struct {
	allowed bool
	// limit is the latest deadline, or zero for none.
	limit time.Time
	// taken is the bytes that the client had taken at the last look.
	taken int64
}

// expectLife sets a read deadline that output can extend, though not past a limit unless that is zero.
func (s *socket) expectLife(within time.Duration, limit time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.wakeLocked()
	s.patience = patience{allowed: s.trusted.Load(), limit: limit, taken: s.written - s.untaken()}
	return s.deadlineIn(within)
}

// extendForOutput reports whether it has moved a deadline that has passed.
func (s *socket) extendForOutput() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := &s.patience
	if !p.allowed || passed(p.limit) {
		return false
	}
	untaken := s.untaken()
	progress := s.written - untaken - p.taken
	p.taken += progress
	return (progress > busyOutputBytes || progress > 0 && untaken > busyOutputBytes) && s.deadlineIn(s.gateway.config.Limits.Stall) == nil
}

// extendForInput reports whether it has moved a deadline that has passed.
func (s *socket) extendForInput() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.patience.allowed && !passed(s.patience.limit) && s.arrived.Swap(0) >= steadyInputBytes && s.deadlineIn(protocol.SilenceLimit) == nil
}

// progress gives how much the client has taken, and whether it can take more.
func (s *socket) progress() (taken int64, isOpen bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := syscall.Getpeername(s.fd) // It fails once the connection was reset or closed.
	return s.written - s.untaken(), err == nil
}

// The methods from here on need mu.

func (s *socket) deadlineIn(within time.Duration) error {
	if s.deadline = time.Now().Add(within); !s.patience.limit.IsZero() && s.patience.limit.Before(s.deadline) {
		s.deadline = s.patience.limit
	}
	return s.applyDeadline()
}

// untaken is the output that the other end has yet to acknowledge.
func (s *socket) untaken() int64 {
	if s.fd == closedFD {
		return 0
	}
	return s.backlog.Load() + int64(unacknowledged(s.fd))
}
