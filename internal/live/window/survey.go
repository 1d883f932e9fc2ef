package window

import "sync"

// A contest gives each plan that has never won only a sliver of the favourite's cost, so it misses one that is
// a few times cheaper. That is right for one window, but all users of a query would pay for it. So once starts have
// cost enough, one that has ended holds a survey: each rival may spend most of what it did. See journal/surveys.md.

const (
	// A rival wins a survey with surveyPercent of the favourite's cost.
	surveyPercent = 70
	// It may suit only a few users. So the next starts try it too, and it is the favourite after winsInARow.
	winsInARow = 4
	// Between two surveys, starts cost surveyGap times what the first may have. That doubles with each that finds nothing,
	// up to maxSurveyDoublings times.
	surveyGap, maxSurveyDoublings = 8, 4
	// At most one in surveyEvery costly starts holds one, so a query that few users open has none.
	surveyEvery = 32
	// A start of over maxSurveyed times cheapCost has waited long enough.
	maxSurveyed = 64
)

// surveys says when a query's next is due. A start's chance of holding it is in proportion to its cost.
type surveys struct {
	mu       sync.Mutex
	underWay bool
	// starts counts those since the last, spent is what they have cost, and due what they must have.
	starts, spent, due int
	// futile counts the last surveys that changed nothing.
	futile int
	// candidate is a plan that has had so many wins in a row.
	candidate, wins int
}

// anyPlan stands for all rivals, or for no winner.
const anyPlan = -1

// begin notes a start, and reports whether it must try some plan and then call end.
func (s *surveys) begin(cost int) (plan int, due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.starts, s.spent = s.starts+1, s.spent+cost
	switch {
	case s.underWay || s.wins == 0 && (s.starts < surveyEvery || s.spent < s.due):
		return 0, false
	case s.wins > 0:
		s.underWay = true
		return s.candidate, true
	}
	s.underWay = true
	return anyPlan, true
}

// end takes what the rivals were allowed together, and reports whether the winner is now the favourite.
func (s *surveys) end(winner, allowed int) (adopted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wins == 0 {
		s.starts, s.spent, s.due = 0, 0, surveyGap*allowed<<min(s.futile, maxSurveyDoublings)
		s.futile++
	}
	s.underWay, s.candidate, s.wins = false, winner, s.wins+1
	if adopted = winner != anyPlan && s.wins == winsInARow; adopted {
		s.futile = 0
	}
	if adopted || winner == anyPlan {
		s.wins = 0
	}
	return adopted
}

// survey seeks a better plan for later starts, if that is due. The window keeps the one that has computed it.
func (c *contest) survey(past *standing) {
	cost := c.pass.spent
	if c.kind != starting || cost <= c.cheap || cost > maxSurveyed*c.cheap {
		return
	}
	plan, due := past.surveys.begin(cost)
	if !due {
		return
	}
	if c.level == 0 {
		c.enlist()
	}
	for _, r := range c.rivals {
		if plan == anyPlan || plan == r.plan {
			c.advance(r, cost*surveyPercent/100)
		}
	}
	winner := anyPlan
	if c.winner != nil {
		winner = c.winner.plan
	}
	if !past.surveys.end(winner, len(c.rivals)*cost) {
		return
	}
	if !c.winner.proven { // No other parameters have had a fair choice either.
		for i := range past.byParams {
			past.byParams[i].Store(nil)
		}
	}
	c.announce(past)
}

// announce makes the winner the favourite.
func (c *contest) announce(past *standing) {
	past.note(c.window, verdict{c.winner.plan, c.winner.pass.spent, 0})
	past.crown(c.winner.plan, c.winner.pass.spent)
}
