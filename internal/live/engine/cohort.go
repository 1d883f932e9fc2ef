package engine

import "time"

// cohort is some visits whose steps are queued, and yet to be written. A worker computes several and then writes them all, since
// the windows' code and the kernel's push each other out of the processor's caches. See journal/cohorts.md.
type cohort struct {
	visits []computed
	// began is when the first did.
	began time.Duration
}

// computed is a visit that has only its writes left. Until then its scope has no other driver.
type computed struct {
	scope *scope
	// behind is set if it stopped short of what its shard had posted, and long if it used up a time slice.
	behind, long bool
	// commitMicros is the visit's.
	commitMicros int64
}

// maxCohort keeps the scopes' memory in a core's own cache.
const maxCohort = 32

func (c *cohort) add(v computed, began time.Duration) {
	if len(c.visits) == 0 {
		c.began = began
	}
	c.visits = append(c.visits, v)
}

func (c *cohort) isDue(now time.Duration, p *pace) bool {
	return len(c.visits) >= maxCohort || len(c.visits) > 0 && now-c.began >= p.cohortTime
}

func (c *cohort) send() {
	for i := range c.visits {
		c.visits[i].finish()
	}
	clear(c.visits)
	c.visits = c.visits[:0]
}

func (v *computed) finish() {
	sc := v.scope
	done, delivered := sc.settle() && !v.behind, sc.epoch.metrics.delivered
	sc.endVisit(done, v.long || v.behind || done && !sc.set.Inbox.Seated())
	if v.commitMicros != 0 {
		observeSince(delivered, v.commitMicros)
	}
}
