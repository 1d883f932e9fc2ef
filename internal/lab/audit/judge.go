package audit

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// commitsPerRow is how many commits the filter can rule out for the cost of the executor reading a row.
const commitsPerRow = 8

// accessRuleClass starts the SQLSTATEs of a missing right or object.
const accessRuleClass = "42"

// judge follows one track as the replay passes its steps. It reports only the first fault, since
// later ones mostly follow from it.
type judge struct {
	record  *Record
	track   *Track
	plans   *plans
	standIn bool
	// opinions holds, by step, the primary's answers that are not the client's word for word.
	opinions map[int]answer

	// next is the first step that no hearing has taken.
	next int
	// carried is what the last evaluation of the last stretch read.
	carried *reads

	// unjudged counts the steps whose answer the audit or the cluster did not know.
	unjudged atomic.Int64

	mutex   sync.Mutex
	fault   string
	faultIn int // the step whose hearing found it
}

// hearing judges one step, and the time until the next one, as far as they lie in a stretch. The
// hearings of a track do not depend on each other, so one costly and busy query can use every core.
type hearing struct {
	*judge
	step int
	// resumed is set if the step lies in an earlier stretch, and last if the next lies in a later one.
	resumed, last bool
	// reads is what the latest evaluation read.
	reads *reads
}

func (j *judge) done() bool { return j.fault != "" || j.next == len(j.track.Steps) }

// appendHearings takes all that falls within a stretch.
func (j *judge) appendHearings(hearings []hearing, s *stretch) []hearing {
	first := j.next
	for j.next < len(j.track.Steps) && j.track.Steps[j.next].Position <= s.head() {
		j.next++
	}
	if first > 0 && (first < j.next || j.record.Depth == Commits) {
		hearings = append(hearings, hearing{judge: j, step: first - 1, resumed: true, last: first == j.next, reads: j.carried})
	}
	for step := first; step < j.next; step++ {
		hearings = append(hearings, hearing{judge: j, step: step, last: step+1 == j.next})
	}
	return hearings
}

func (h *hearing) hold(ctx context.Context, s *stretch) {
	if !h.resumed && !h.checkStep(ctx, s) || h.step+1 == len(h.track.Steps) {
		return
	}
	from, following := h.track.Steps[h.step].Position, &h.track.Steps[h.step+1]
	begins := cmp.Or(following.First, following.Position)
	until := begins - 1
	switch {
	case h.excused(following) || begins <= max(from, s.base):
	case h.record.Depth == Commits:
		h.sweep(ctx, s, from, until)
	case following.Kind == Update && !h.last && (h.resumed || !h.surelyUnchanged(s, from, until)):
		h.checkHeld(ctx, s, until)
	}
	if h.last && h.record.Depth == Commits {
		h.carried = h.reads
	}
}

// excused reports whether nothing is claimed from the step until the following one. On PostgreSQL, an error
// that only the catalog can cause comes after its span of doubt, as a reset does.
func (h *hearing) excused(following *Step) bool {
	return h.track.Steps[h.step].Kind == Stale || following.Kind == Reset || following.Kind == Stale ||
		following.Kind == Failure && !h.standIn && strings.HasPrefix(string(following.Code), accessRuleClass)
}

// sweep checks that no commit after one position and up to another changed the result.
func (h *hearing) sweep(ctx context.Context, s *stretch, from, until lsn.Position) {
	for {
		if h.reads.due == 0 {
			h.reads.due = h.nextDue(s, from, until)
		}
		if from = h.reads.due; from == 0 || from > min(until, s.head()) || !h.checkHeld(ctx, s, from) {
			return
		}
	}
}

// nextDue gives the position at which to check the first commit that may change the result, or zero.
func (h *hearing) nextDue(s *stretch, from, until lsn.Position) lsn.Position {
	for i, end := s.after(from), s.after(until); i < end; i++ {
		if commit := &s.commits[i]; h.reads.touchedBy(commit) || h.reads.now && s.ticks(i) {
			return h.record.dueAt(commit.Position)
		}
	}
	return 0
}

// surelyUnchanged spares an evaluation, where it is cheaper to rule out each commit in between.
func (h *hearing) surelyUnchanged(s *stretch, from, until lsn.Position) bool {
	between := s.commits[s.after(from):s.after(until)]
	if h.reads.now || len(between) > commitsPerRow*h.reads.rows {
		return false
	}
	for i := range between {
		if h.reads.touchedBy(&between[i]) {
			return false
		}
	}
	return true
}

// The checks report whether they passed.

// checkHeld checks the step's result at a later position.
func (h *hearing) checkHeld(ctx context.Context, s *stretch, position lsn.Position) bool {
	held := h.track.answer(h.step)
	if want := h.evaluate(ctx, s, position); want.code != unknown && !want.allows(ctx, held) {
		return h.fail(h.step, position, "a step is missing: since %s the client held %s", h.track.Steps[h.step].Position, difference(held, want.answer))
	}
	return true
}

func (h *hearing) checkStep(ctx context.Context, s *stretch) bool {
	step := &h.track.Steps[h.step]
	if step.Position < s.base {
		return h.fail(h.step, step.Position, "the position is before the last step, or before the audit's copy")
	}
	if step.Kind == Update && !h.checkCommit(s, step) {
		return false
	}
	got, want := h.track.answer(h.step), h.evaluate(ctx, s, step.Position)
	if step.Kind == Stale && want.at.catalog.OnPostgreSQL() || step.Kind != Final && want.code == unknown {
		h.unjudged.Add(1)
		return true
	}
	if !want.allows(ctx, got) {
		return h.fail(h.step, step.Position, "the client held %s", difference(got, want.answer))
	}
	// The primary's now() is not that of the position.
	if opinion, differs := h.opinions[h.step]; differs && !h.reads.now && !want.resembles(ctx, opinion) {
		return h.fail(h.step, step.Position, "the client agrees with the executor, but not with the primary: it held %s", difference(got, opinion))
	}
	return true
}

func (h *hearing) checkCommit(s *stretch, step *Step) bool {
	switch i := s.after(step.Position - 1); {
	case i == len(s.commits) || s.commits[i].Position != step.Position:
		return h.fail(h.step, step.Position, "an update came at a position where no commit ends")
	case s.commits[i].CommitMicros != step.CommitMicros:
		return h.fail(h.step, step.Position, "an update came with the commit time %d, and the log has %d", step.CommitMicros, s.commits[i].CommitMicros)
	}
	return true
}

func (h *hearing) evaluate(ctx context.Context, s *stretch, position lsn.Position) *evaluation {
	at := s.at(ctx, position)
	h.reads = newReads(at)
	at.reader = h.reads
	e := h.plans.evaluate(ctx, at, h.record, h.track)
	h.reads.now = e.query != nil && e.query.ReadsNow
	return e
}

// fail notes a fault, unless an earlier step has one. It returns false.
func (j *judge) fail(step int, position lsn.Position, format string, args ...any) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.fault == "" || step < j.faultIn {
		params := Row(appendRow(nil, j.track.Params))
		j.fault, j.faultIn = fmt.Sprintf("%s%s for %s at %s: %s", j.track.Name, params, j.record.Claims, position, fmt.Sprintf(format, args...)), step
	}
	return false
}
