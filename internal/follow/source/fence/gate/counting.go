package gate

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
)

// Without a witness, a busy stream passes by a census between two ticks. Whatever that cannot explain ends it, and a tick follows.
// Nothing depends on the times here but speed.
const (
	// A stream is busy from one commit in busyEvery. Below that, the log is too often not past the last commit.
	busyEvery = 500 * time.Microsecond
	// Commits wait for at most maxIdleGlances that pass none, or maxSenderGlances if the sender is all that they wait for.
	maxIdleGlances, maxSenderGlances = 4, 16
	// If a census is spoilt sooner than fruitful, as it is beside savepoints or another database, the next waits up to maxRest.
	fruitful = 15 * time.Millisecond
	maxRest  = time.Second
	// A stream is dammed while leastDammed writers are running, for up to longestDam after it was busy.
	leastDammed = 16
	longestDam  = 2 * time.Second
)

// counting decides when there is a census.
type counting struct {
	// census is nil while each commit needs a tick, or the witness.
	census *census
	// idleGlances counts those since commits last passed, or began to wait. Nor would a tick pass one that
	// is not yet visible, as is common on a primary that is short of cores.
	idleGlances int
	begunAt     time.Time

	rest      time.Duration
	restUntil time.Time

	// arrivals counts the commits since sampledAt, and busy is from the sample before. busyAt ends the last that was so.
	arrivals          int
	sampledAt, busyAt time.Time
	busy              bool
}

// flows reports whether a busy stream is still bringing commits.
func (g *Gate) flows(now time.Time) bool {
	return g.counting.busy && now.Sub(g.arrivedAt) < stirredEvery
}

// dammed reports whether a lull would mean that writers wait, as for a bulk update's rows. They will all wake at once,
// and a tick can then take 50 ms.
func (c *counting) dammed(running []uint32, now time.Time) bool {
	return len(running) >= leastDammed && now.Sub(c.busyAt) < longestDam
}

// mayCount is false while a round has something to ask that a short commit in the stream could change.
func (g *Gate) mayCount() bool {
	return !g.chores.AfterEachCommit && !g.chores.AfterEachEnding && !g.chores.CountsEndings && !g.lingers && !g.witnessServes()
}

// beginCensus follows a calm round.
func (g *Gate) beginCensus(t *Tick, now time.Time) {
	c := &g.counting
	if span := now.Sub(c.sampledAt); span >= IdleEvery {
		c.busy, c.arrivals, c.sampledAt = c.arrivals >= int(span/busyEvery), 0, now
		if c.busy {
			c.busyAt = now
		}
	}
	if slices.ContainsFunc(t.Waiting, g.migrations.isOld) { // Only a tick shows that it still waits.
		return
	}
	if (g.flows(now) || c.dammed(t.Running, now)) && !now.Before(c.restUntil) && g.mayCount() {
		c.census, c.begunAt, c.idleGlances = newCensus(t.Snapshot, t.Running), now, 0
		g.enrol(g.held)
	}
}

// endCensus decides how soon another may begin.
func (g *Gate) endCensus(now time.Time) {
	c := &g.counting
	if c.census == nil {
		return
	}
	spoilt := len(c.census.missing()) > 0 || slices.ContainsFunc(g.waiting(), g.MayChangeCatalog)
	c.census, g.stirredAt = nil, now
	if now.Sub(c.begunAt) >= fruitful {
		c.rest = 0
	} else if spoilt {
		c.restUntil, c.rest = now.Add(c.rest), min(2*c.rest+fruitful, maxRest)
	}
}

func (g *Gate) enrol(commits []*decode.Commit) {
	census := g.counting.census
	for _, c := range commits {
		census.streamed = c.Position
		if !g.MayChangeCatalog(c) {
			census.markHarmless(c.Transaction)
		}
	}
	census.settle()
}

// excuseInCensus takes up what the stream has shown of open transactions since the census's snapshot was taken.
func (g *Gate) excuseInCensus() {
	waiting, census := g.waiting(), g.counting.census
	if len(waiting) == 0 || census == nil {
		return
	}
	if a, first := &census.counted, waiting[0].Position; a.complete < first && first <= a.Written {
		a.complete = max(a.complete, g.migrations.completeUpTo(a))
	}
}

// tendCensus ends one that is stuck, or no longer worth its glances.
func (g *Gate) tendCensus(now time.Time) {
	c := &g.counting
	if c.census == nil {
		return
	}
	limit := maxIdleGlances
	if c.census.awaitsSender() {
		limit = maxSenderGlances
	}
	stuck := c.idleGlances >= limit || slices.ContainsFunc(g.waiting(), g.MayChangeCatalog)
	if quiet := !g.flows(now) && !c.dammed(c.census.latest.Running, now); stuck || quiet || !g.mayCount() {
		g.endCensus(now)
	}
}

// count adds a glance to the census.
func (g *Gate) count(glance *Glance) {
	c, waiting := &g.counting, g.waiting()
	g.migrations.noteGlance(&glance.Activity)
	for _, id := range glance.RolledBack {
		c.census.markHarmless(id)
	}
	c.idleGlances++
	if len(waiting) == 0 || glance.Runs(waiting[0].Transaction) {
		c.idleGlances = 0
	}
	c.census.add(glance.Activity)
	c.census.settle()
}

// censusGap is the time from one of its glances to the next. It glances while no commit waits too, since the
// stream must pass a snapshot before that counts.
func (g *Gate) censusGap(now time.Time) time.Duration {
	switch {
	case g.arrivedAt.After(g.glancedAt):
		return leastGlanceGap
	case len(g.waiting()) > 0:
		return glanceEvery
	case g.counting.dammed(g.counting.census.latest.Running, now): // The first commit will need a snapshot from just after it.
		return 2 * glanceEvery
	}
	return stirredEvery
}
