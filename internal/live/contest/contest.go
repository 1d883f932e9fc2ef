// Package contest finds the cheapest of a query's plans by running them in step.
//
// No estimate says how far a walk in some order must go before a filter and a policy have passed
// twenty rows. So the plan that served last, the favourite, does the real work, and once that is costly
// its rivals run beside it as coroutines, for a fraction of its cost. No work is repeated while the
// favourite holds, and little is lost before a far better plan is found.
package contest

import (
	"errors"
	"iter"
	"math/bits"
)

// ErrOutrun ends the work of a plan that may not go on.
var ErrOutrun = errors.New("contest: another plan has proved cheaper")

// A Referee is asked whenever work passes its allowance, and gives the next one. Zero ends the work with ErrOutrun.
type Referee func(cost int) (allowance int)

// Field is the plans of one query for one user.
type Field interface {
	// Params hashes the query's parameters.
	Params() uint64
	// Rivals lists the plans that may still win, with or without the favourite.
	Rivals() []int
	// Try computes a plan, throws the result away and gives the cost. The referee may block. Where others
	// wait for the work, so that it must not, the plan asks hurried in its place.
	Try(plan int, referee, hurried Referee) (cost int, err error)
}

// Contest has rivals try to beat a favourite.
type Contest struct {
	standing  *Standing
	field     Field
	favourite int
	rivals    []*rival
	// Up to cheap the favourite has no rivals, and up to usual it costs what it has won with before.
	cheap, usual, streak int
	// level is the cost that the rivals have had their parts of.
	level  int
	inDebt bool
	winner *rival
}

// rival is a plan on trial. It can stop at any row.
type rival struct {
	plan int
	// proven says that the plan has won before. Those that have not share their allowances.
	proven bool
	// chance is a part of the favourite's cost that it may have in any case.
	chance float64
	// allowed is the cost up to which it may run, wants the cost that it is waiting for, and cost that of all its work.
	allowed, wants, cost int
	resume               func() (struct{}, bool)
	stop                 func()
	err                  error
	done                 bool
}

// New makes a contest, which must End. The favourite has no rivals while it is cheap.
func New(standing *Standing, field Field, favourite, cheap int) Contest {
	c := Contest{standing: standing, field: field, favourite: favourite, cheap: cheap}
	if before := standing.recall(field.Params); before.plan == favourite {
		c.usual, c.streak = before.cost+before.cost/2, before.streak
	}
	return c
}

// Judge is the favourite's Referee.
func (c *Contest) Judge(cost int) int {
	if cost <= c.cheap {
		return c.cheap
	}
	if c.level == 0 {
		c.enlist()
	}
	for c.level < cost {
		c.level = min(max(c.level+c.level/2, c.cheap/2), cost)
		if c.round(cost <= c.usual); c.winner != nil {
			return 0
		}
	}
	return cost + cost/4
}

// round lets each rival go to its part of the level. That is a half, and the unproven ones get four such
// shares together, or two if the standing is in debt. While the favourite is no dearer than usual they get less, and less again as it keeps winning.
func (c *Contest) round(usual bool) {
	level := float64(c.level)
	share, shares := level/2, 4.0
	if c.inDebt {
		shares = 2
	}
	if usual {
		share, shares = level/min(3+float64(c.streak)/2, 8), max(2/float64(1+c.streak), 0.5)
	}
	unproven := 0.0
	for _, r := range c.rivals {
		if !r.proven && !r.done && float64(r.wants) <= share {
			unproven++
		}
	}
	for _, r := range c.rivals {
		allowed := share
		if !r.proven {
			allowed *= min(shares/max(unproven, 1), 1)
		}
		c.advance(r, int(max(allowed, r.chance*level)))
	}
}

// In a thorough contest every rival has thoroughChance. In the others, chancesEach take turns to have
// laterChance, as far as the standing affords that.
const (
	thoroughChance, laterChance = 3.0 / 4, 1.0 / 3
	chancesEach                 = 4
)

// thorough picks a query's first contest, its 16th, its 256th and so on. The first may have come before the
// indexes that a rival needs, or with an unusual user.
func thorough(contest uint64) bool {
	return bits.OnesCount64(contest) == 1 && bits.TrailingZeros64(contest)%4 == 0
}

func (c *Contest) enlist() {
	proven := c.standing.proven.Load()
	for _, plan := range c.field.Rivals() {
		if plan != c.favourite {
			c.rivals = append(c.rivals, &rival{plan: plan, proven: proven>>plan&1 == 1})
		}
	}
	if c.inDebt = c.standing.debt.Load() >= spareDebt; thorough(c.standing.contests.Add(1)) {
		for _, r := range c.rivals {
			r.chance = thoroughChance
		}
	} else if len(c.rivals) > 0 && !c.inDebt {
		turn := int(c.standing.turn.Add(chancesEach))
		for i := range chancesEach {
			c.rivals[(turn+i)%len(c.rivals)].chance = laterChance
		}
	}
}

func (c *Contest) advance(r *rival, allowed int) {
	if c.winner != nil {
		allowed = min(allowed, c.winner.cost)
	}
	if r.done || allowed <= r.wants {
		return
	}
	if r.resume == nil {
		c.start(r)
	}
	r.allowed = allowed
	if _, waits := r.resume(); waits {
		return
	}
	r.stop()
	r.resume, r.done = nil, !errors.Is(r.err, ErrOutrun)
	switch {
	case !r.done: // It could not wait where it was, and starts again when it may go much further.
		r.wants = 4 * allowed
	case r.err == nil && (c.winner == nil || r.cost < c.winner.cost):
		c.winner = r
	}
}

func (c *Contest) start(r *rival) {
	field := c.field
	r.resume, r.stop = iter.Pull(func(yield func(struct{}) bool) {
		hurried := func(cost int) int {
			if r.wants = cost; cost > r.allowed {
				return 0
			}
			return r.allowed
		}
		r.cost, r.err = field.Try(r.plan, func(cost int) int {
			for hurried(cost) == 0 {
				if !yield(struct{}{}) {
					return 0
				}
			}
			return r.allowed
		}, hurried)
	})
}

// Decide gives the winner, and notes it. The cost is the favourite's, or zero if that did not finish.
func (c *Contest) Decide(cost int) (winner int) {
	v := verdict{c.favourite, max(cost, c.level), c.streak + 1} // It may have cost more midway, and will again.
	if c.winner != nil {
		v = verdict{c.winner.plan, c.winner.cost, 0}
	} else if cost == 0 || c.level == 0 && c.usual <= c.cheap {
		return c.favourite
	}
	c.standing.note(c.field.Params(), v)
	debt := -v.cost / debtShare
	for _, r := range c.rivals {
		if r.chance == laterChance {
			debt += r.allowed
		}
	}
	if c.standing.debt.Add(int64(debt)) < 0 {
		c.standing.debt.Store(0)
	}
	return v.plan
}

// End stops the rivals, which frees what they hold.
func (c *Contest) End() {
	for _, r := range c.rivals {
		if r.resume != nil {
			r.stop()
		}
	}
}
