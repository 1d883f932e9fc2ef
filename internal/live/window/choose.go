package window

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/sql/plan"
)

// One query needs different plans for a small tenant and a huge one, or for a rare tag and a common
// one. No estimate says how far a walk in some order must go before a filter and a policy have
// passed twenty rows. So the plans are tried, each with an allowance, and what they cost decides.
// Most that cannot win stop at once, since the store counts a range before it reads one.
//
// A window first tries the plan that served the query last, and allowances grow until some plan
// finishes. Each of the others may then try to do with a fraction of that cost.
//
// The cost includes hidden rows, so it must not decide whether a query fails. A query fails only
// if all its plans do.

const (
	// A cost is in rows looked at. Memory counts too, as what is held must also be kept current.
	bytesPerCost = 32
	// cheapCost is about a millisecond, or 64 KiB. A window that costs no more seeks no better plan.
	cheapCost = 2048
	// Each round of a race allows raceGrowth times as much as the last. The favourite is a round ahead.
	raceGrowth = 4
	// futileShare is the part of the work that changes no result which counts as a window's growth.
	futileShare = 8
)

var errOutrun = errors.New("window: a plan has cost more than its allowance")

// standing is how a query's plans have fared on the node. It affects only the order of trials, and their allowances.
type standing struct {
	favourite, cost atomic.Int64
	// unbeaten counts the challenges in a row that found no better plan.
	unbeaten atomic.Int64
}

func standingOf(q *plan.Query) *standing {
	if q.Memo.Load() == nil {
		q.Memo.CompareAndSwap(nil, new(standing))
	}
	return q.Memo.Load().(*standing)
}

// choice is a window's plan among those of its query, and what has become of its cost.
type choice struct {
	query *plan.Query
	// cost is what the plan took to compute, and zero if there is no other plan.
	cost int
	// grownBytes is what the window has gained since, and futile the rows that it has looked at since
	// its result last changed.
	grownBytes, futile int
}

func (c *choice) outgrown() bool {
	return c.cost > 0 && c.grownBytes/bytesPerCost+c.futile/futileShare > c.cost
}

// Plan is the plan that the window runs: its query's own, or one of the alternatives.
func (w *Window) Plan() *plan.Query { return w.spec.Query }

// use has a window that holds nothing run a plan.
func (w *Window) use(q *plan.Query) {
	w.spec.Query = q
	if scan, _ := pageOf(q); scan == nil {
		w.page = nil
	} else if w.page == nil {
		w.page = &page{tap: new(tap)}
	}
}

// choose computes the window by the cheapest plan that it finds. If it fails, the rest of the set is as it was.
func (w *Window) choose(p *Pass, kind work) error {
	q, config := w.choice.query, w.set.config
	if len(q.Alternatives) == 0 {
		return w.open(p, kind, 0)
	}
	c, past := newContest(p, w, kind), standingOf(q)
	if config.ForcedPlan > 0 {
		return c.settle((config.ForcedPlan-1)%len(c.plans), 0)
	}
	favourite := int(past.favourite.Load())
	// While the first plan is cheap it is kept, so that what other users have done makes no difference.
	if favourite != 0 && c.try(w, 0, c.cheap/2) {
		return c.keep()
	}
	if err := c.race(w, favourite, 2*int(past.cost.Load())); err != nil {
		return err
	}
	if c.cost <= c.cheap && c.best == favourite {
		past.cost.Store(past.cost.Load() / 2)
		return c.keep()
	}
	// A favourite that keeps winning is challenged with less, until all the others together get half of its cost.
	running := c.best
	c.challenge(min(2+int(past.unbeaten.Load()), max(4, 2*len(q.Alternatives))))
	if past.unbeaten.Add(1); c.best != favourite {
		past.unbeaten.Store(0)
	}
	past.favourite.Store(int64(c.best))
	past.cost.Store(int64(c.cost))
	return c.move(running)
}

// reconsider moves a window that has outgrown its plan to a better one, if there is any. The result
// stays as it is, so its subscribers notice nothing.
func (w *Window) reconsider(p *Pass) error {
	c := newContest(p, w, restarting)
	running := slices.Index(c.plans, w.spec.Query)
	if c.race(nil, running, 4*w.choice.cost) != nil { // What holds the window now has not failed.
		c.best, c.cost = running, 2*w.choice.cost
		return c.keep()
	}
	c.challenge(2)
	return c.move(running)
}

// contest is one choice among a window's plans.
type contest struct {
	pass   *Pass
	window *Window
	kind   work
	plans  []*plan.Query
	cheap  int
	// outran is the most that each plan has been allowed in vain, and failed why it is out.
	outran []int
	failed []error
	// best is the cheapest plan that has finished.
	best, cost int
}

func newContest(p *Pass, w *Window, kind work) *contest {
	plans := w.choice.query.Plans()
	c := &contest{pass: p, window: w, kind: kind, plans: plans, cheap: cheapCost, outran: make([]int, len(plans)), failed: make([]error, len(plans))}
	if w.set.config.AlwaysChoose {
		c.cheap = 8
	}
	return c
}

// try reports whether a plan computes w within an allowance. Without w it is only measured, in a
// set of its own, where it gains nothing from the cells of the plan that it challenges.
func (c *contest) try(w *Window, i, allowance int) bool {
	if c.failed[i] != nil || c.outran[i] >= allowance {
		return false
	}
	measured := w == nil
	if measured {
		w = newWindow(NewSet(c.window.set.config, new(Router)), c.window.spec, c.window.key)
	}
	w.use(c.plans[i])
	switch err := w.open(c.pass, c.kind, allowance); {
	case errors.Is(err, errOutrun):
		c.outran[i] = allowance
	case errors.As(err, new(oversized)):
		c.failed = slices.Repeat([]error{err}, len(c.plans))
	case err != nil:
		c.failed[i] = err
	default:
		if c.best, c.cost = i, c.pass.spent; measured {
			w.close()
		}
	}
	w.set.publish()
	return c.best == i && c.failed[i] == nil && c.outran[i] < allowance
}

// race tries the plans with growing allowances, until one finishes or all have failed.
func (c *contest) race(w *Window, favourite, allowance int) error {
	for allowance = max(allowance, c.cheap); slices.Contains(c.failed, nil); allowance *= raceGrowth {
		if c.try(w, favourite, allowance) {
			return nil
		}
		for i := range c.plans {
			if i != favourite && c.try(w, i, max(allowance/raceGrowth, c.cheap)) {
				return nil
			}
		}
	}
	// A refusal is no verdict, so the query is tried again later.
	return c.failed[max(slices.IndexFunc(c.failed, IsRefusal), 0)]
}

// challenge has each other plan try to cost a fraction of the best so far.
func (c *contest) challenge(margin int) {
	for i := range c.plans {
		if allowance := c.cost / margin; i != c.best && c.cost > c.cheap && allowance > 2*c.outran[i] {
			c.try(nil, i, allowance)
		}
	}
}

// move computes the window again if the best plan is not the running one.
func (c *contest) move(running int) error {
	if c.best == running {
		return c.keep()
	}
	c.window.close()
	return c.settle(c.best, running)
}

// settle computes the window by one plan, or failing that by any, starting with another.
func (c *contest) settle(first, otherwise int) error {
	clear(c.outran)
	if !c.try(c.window, first, maxAllowance) {
		if err := c.race(c.window, otherwise, 4*c.cost); err != nil {
			return err
		}
	}
	return c.keep()
}

const maxAllowance = 1 << 50

func (c *contest) keep() error {
	c.window.choice = choice{query: c.plans[0], cost: max(c.cost, c.cheap)}
	return nil
}

// cost is what the work in progress has cost so far.
func (p *Pass) cost() int { return p.lookedAt + (p.set.bytes-p.bytesBefore)/bytesPerCost }

// outruns reports whether the work has passed its allowance. That sticks, as a guard may drop the error.
func (p *Pass) outruns() bool {
	p.outran = p.outran || p.allowance > 0 && p.cost() > p.allowance
	return p.outran
}

// mostRows is the most rows that a read to the end could take without outrunning the allowance. Zero is any number.
func (p *Pass) mostRows() int {
	if p.allowance == 0 {
		return 0
	}
	return max(p.allowance-p.cost(), 1)
}

// grow notes what a window's part of a commit has cost, which is all since the last call.
func (p *Pass) grow(w *Window) {
	if p.kind == applying && w != nil && w.choice.cost > 0 {
		before := w.choice.outgrown()
		w.choice.grownBytes += p.set.bytes - p.grownAt.bytes
		w.choice.futile += p.lookedAt - p.grownAt.lookedAt
		if !before && w.choice.outgrown() {
			p.outgrown = append(p.outgrown, w)
		}
	}
	p.grownAt.bytes, p.grownAt.lookedAt = p.set.bytes, p.lookedAt
}

// moveOutgrown has the windows that the commit made outgrow their plans seek better ones.
func (set *Set) moveOutgrown(p *Pass) {
	for _, w := range p.outgrown {
		if set.windows[w.key] != w || !w.choice.outgrown() || set.config.ForcedPlan > 0 {
			continue
		}
		before := w.spec.Query
		err := w.reconsider(p)
		if err != nil {
			p.outcomes = slices.DeleteFunc(p.outcomes, func(o Outcome) bool { return o.Window == w })
		} else if w.spec.Query != before {
			set.config.Counts.PlanChanges.Add(1)
		}
		set.report(p, Outcome{Window: w, Err: err})
	}
	p.outgrown = emptied(p.outgrown)
}
