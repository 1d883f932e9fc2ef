package simulation

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

const (
	// staleAfter is how far behind the primary a node that takes clients may be.
	staleAfter = 2 * second
	// ampleLogBytes is a log that holds four times retain of the primary's writes. With less, a node
	// that loads a checkpoint may bring back less history.
	ampleLogBytes = 128 << 10
)

func (c *client) violate(format string, args ...any) {
	c.w.violate("%s %s", c.name, fmt.Sprintf(format, args...))
}

// checkMove judges a step before it is applied, and reports whether it can be. The step's commit is
// taken from the node's line of commits, which checkBatch has tied to the primary's.
func (c *client) checkMove(step *delivery.Step, to *commit) bool {
	switch {
	case to == nil || to.Position != step.Position:
		c.violate("was moved to %s, where its node has no commit", step.Position)
	case step.History != c.connection.held.History() && !c.connection.answered && !c.stranded(to):
		c.violate("was taken off its node's history at %s", step.Position)
	case c.at != nil && step.History == c.history && step.Position < c.at.Position:
		c.violate("went back from %s to %s", c.at.Position, step.Position)
	case c.checkEnds(step, to):
	case (!c.checkResets(step, to) || endsDoubt(step, to)) && len(c.results) > 0:
		c.checkNoGap(step, to)
	}
	return c.w.violation == nil
}

// checkEnds reports whether the step takes results away. That is right only in place of a reset that
// is due at a doubted commit, and with a time to retry.
func (c *client) checkEnds(step *delivery.Step, to *commit) (dropped bool) {
	due := !c.connection.answered && to.doubted && (c.deserves(delivery.ReasonHistory, step, to) || c.damaged)
	for _, end := range step.Ends {
		_, held := c.results[end.ID]
		dropped = dropped || held
		if held && !due || end.RetryAfter == 0 {
			c.violate("lost query %d: %v", end.ID, end.Err)
		}
	}
	return dropped
}

// stranded reports that the primary was restored to before the client's position: it has made a
// commit since the client connected, and that comes earlier.
func (c *client) stranded(to *commit) bool {
	return c.at != nil && to.Position < c.at.Position && to.madeAt >= c.connection.openedAt
}

// checkNoGap: no commit between the last step and this one changed a result.
func (c *client) checkNoGap(step *delivery.Step, to *commit) {
	if step.History != c.history {
		c.violate("changed history with no reset")
		return
	}
	if len(step.Updates) > 0 && step.Position == c.at.Position {
		c.violate("got the commit at %s twice", step.Position)
	}
	if to.doubted && !c.connection.answered && c.deserves(delivery.ReasonExpired, step, to) {
		return // Its results are stale, and the reset will follow. No node can tell whether so old a commit was lost.
	}
	if to.at(c.at.Position) != c.at {
		c.violate("went on from the lost commit at %s with no reset", c.at.Position)
	}
	// A node that has clients counts the history from when a commit reached it.
	if missed := to.after(c.at.Position); missed != nil && !c.connection.answered &&
		c.connection.openedAt-max(missed.madeAt, c.connection.held.arrivedAt[missed]) > retain+staleAfter {
		c.violate("resumed from %s, which is past the history", c.at.Position)
	}
	if c.merge {
		return // It asked for no more than the right rows at each position that it is told.
	}
	for between := to.at(step.Position - 1); between != nil && between.Position >= c.at.Position; between = between.parent {
		// Only a stale mark or a reset excuses the steps of a doubted span.
		if !between.doubted || !to.doubted && !endsDoubt(step, to) {
			c.checkResults(between, "missed a step")
		}
	}
}

func (c *client) checkResults(at *commit, failure string) {
	for id, want := range at.results(c.user) {
		if got, held := c.results[uint32(id)]; held && !slices.Equal(got, want) {
			c.violate("%s at %s: query %d is %v, and it holds %v", failure, at.Position, id, want, got)
		}
	}
}

// checkResets reports whether the step replaces the results that the client holds. It must replace
// all or none, and only in answer to a resume or at the end of a doubt.
func (c *client) checkResets(step *delivery.Step, to *commit) bool {
	replaced := 0
	for _, reset := range step.Resets {
		_, held := c.results[reset.ID]
		if held {
			replaced++
		}
		if held && reset.Reason == delivery.ReasonSchema && endsDoubt(step, to) {
			continue
		}
		if held && (c.connection.answered || !c.deserves(reset.Reason, step, to)) || !held && reset.Reason != delivery.ReasonInitial {
			c.violate("was reset at %s for no good reason: %s", step.Position, reset.Reason)
		}
		if to.madeAt < c.connection.openedAt {
			c.violate("was given a whole result from %v before it asked", c.connection.openedAt-to.madeAt)
		}
	}
	if replaced != 0 && replaced != len(c.results) {
		c.violate("had only some of its results reset at %s", step.Position)
	}
	return replaced > 0
}

func (c *client) deserves(reason delivery.Reason, step *delivery.Step, to *commit) bool {
	if step.History != c.history {
		return reason == delivery.ReasonHistory
	}
	switch reason {
	case delivery.ReasonExpired:
		forgotten := c.w.logBytes < ampleLogBytes && c.at.Position < c.connection.held.loaded
		return forgotten || c.w.now-c.at.madeAt > retain
	case delivery.ReasonHistory:
		// A restore lost the client's commit, and no node that knows of it has met the reader yet.
		return to.at(c.at.Position) != c.at
	case delivery.ReasonMismatch:
		return c.damaged
	default:
		return false
	}
}

// tally counts what clients got, and digests it so that two runs can be compared.
type tally struct {
	steps, replayed, expired, histories, stale int
	digest                                     uint32
}

func (t *tally) add(c *client, step *delivery.Step) {
	if len(step.Updates) > 0 {
		t.steps++
	}
	t.stale += len(step.Stale)
	if step.Replayed {
		t.replayed++
	}
	if len(step.Resets) > 0 {
		switch step.Resets[0].Reason {
		case delivery.ReasonExpired:
			t.expired++
		case delivery.ReasonHistory:
			t.histories++
		default:
		}
	}
	// The rows follow from the commit, since they have been checked.
	t.digest = crc32.Update(t.digest, crc32.IEEETable, fmt.Append(nil, c.name, c.w.now, c.at.CommitMicros, len(step.Updates), len(step.Resets)))
}

func (t *tally) sum(other tally) {
	t.steps += other.steps
	t.replayed += other.replayed
	t.expired += other.expired
	t.histories += other.histories
	t.stale += other.stale
	t.digest ^= other.digest
}
