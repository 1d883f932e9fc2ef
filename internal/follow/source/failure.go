package source

import (
	"fmt"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// hopelessAfter is how many streams of whole commits must fail at one place before the log is given up.
const hopelessAfter = 3

// senderFailures counts how often PostgreSQL's sender has failed right after one commit.
type senderFailures struct {
	generation uint64
	after      lsn.Position
	count      int
}

// checkFailure takes the error that ended a stream of PostgreSQL's, and the last commit that it had reached.
//
// The sender fails in many ways on a row that it prints early, with outdated facts. On some rows it fails
// always, as on one whose text is over 1 GB. No stream gets past those.
func (st *Stream) checkFailure(err error, after lsn.Position) error {
	s := st.source
	switch {
	case sqlState(err) == stateNoObject: // Before version 18, no sender gets past the time without a publication.
		return fmt.Errorf("%w: %w", ErrHistory, err)
	case !statementFailed(err):
		return err
	case !s.late.Load():
		return s.turnLate(err)
	case sqlState(err) == stateCanceled:
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failures.generation != st.generation || s.failures.after != after {
		s.failures = senderFailures{generation: st.generation, after: after}
	}
	if s.failures.count++; s.failures.count < hopelessAfter {
		return err
	}
	return fmt.Errorf("%w: the database cannot send the commit after %s: %w", ErrHistory, after, err)
}
