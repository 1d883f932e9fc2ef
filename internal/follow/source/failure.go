package source

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
)

// hopelessAfter is how many streams of whole commits must fail at one place before the log is given up.
const hopelessAfter = 3

// reportAfter is how many copies of a table must be refused before its queries fail. That takes several seconds.
const reportAfter = 5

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
	case sqlstate.Of(err) == sqlstate.NoObject: // Before version 18, no sender gets past the time without a publication.
		return fmt.Errorf("%w: %w", ErrHistory, err)
	case !sqlstate.StatementFailed(err):
		return err
	case !s.late.Load():
		return s.turnLate(err)
	case sqlstate.Passing(err): // The slot's cap bounds the wait for that to end.
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failures.generation != st.generation || s.failures.after != after {
		s.failures = senderFailures{generation: st.generation, after: after}
	}
	if s.failures.count++; s.failures.count < hopelessAfter {
		return fmt.Errorf("%w: %w", ErrReopen, err)
	}
	return fmt.Errorf("%w: the database cannot send the commit after %s: %w", ErrHistory, after, err)
}

// lasting reports whether the database refused a statement for its data, a limit, a right or a damaged file.
func lasting(err error) bool {
	return sqlstate.StatementFailed(err) && slices.ContainsFunc([]string{"22", "54", "58", "XX", sqlstate.NoPrivilege}, func(class string) bool {
		return strings.HasPrefix(sqlstate.Of(err), class)
	})
}

// failureOf gives why a table's queries should wait no longer, if they should not.
func (r *recopier) failureOf(j *job) (state string, cause error) {
	if j.refusals >= reportAfter {
		return sqlstate.Of(j.refusal), j.refusal
	}
	if count, lost := r.source.setbacks.of(j.table.ID); count >= starvedAfter && lost >= r.source.starvedFor {
		return sqlstate.InUse, fmt.Errorf("its copy has had to start again %d times, and has lost %v of work", count, lost.Round(time.Second))
	}
	return "", nil
}

// reportFailures tells all nodes of each copy that keeps failing. Its attempts go on. Only the SQLSTATE
// is passed on, since the database's message may quote a row.
func (r *recopier) reportFailures(ctx context.Context) {
	for id, j := range r.jobs {
		state, cause := r.failureOf(j)
		if cause == nil || j.table.CopyFailure != "" {
			continue
		}
		if _, err := r.fence.Send(ctx, fence.Step{Table: id, Mark: j.table.Copying, Failure: state}); err == nil {
			slog.Error("queries on a table fail until it can be copied", "table", copytext.TableName(j.table), "error", cause)
		}
	}
}
