package contest

import "testing"

// race is plans with known costs. It counts the work that they do.
type race struct {
	costs []int
	// midway is what the favourite seems to cost at its worst, if that is more than at its end.
	midway, work int
}

func (*race) Params() uint64 { return 0 }

func (r *race) Rivals() (plans []int) {
	for plan := range r.costs {
		plans = append(plans, plan)
	}
	return plans
}

func (r *race) Try(plan int, referee, _ Referee) (int, error) {
	return r.costs[plan], r.run(r.costs[plan], referee)
}

func (r *race) run(cost int, referee Referee) error {
	for done, allowance := 0, referee(0); done < cost; done += 10 {
		if r.work += 10; done > allowance {
			if allowance = referee(done); allowance == 0 {
				return ErrOutrun
			}
		}
	}
	return nil
}

func (r *race) open(s *Standing) (winner int) {
	favourite := s.Favourite(r.Params)
	c := New(s, r, favourite, 1000)
	defer c.End()
	if r.run(max(r.costs[favourite], r.midway), c.Judge) != nil {
		return c.Decide(0)
	}
	return c.Decide(r.costs[favourite])
}

func elevenRivals(favourite int) *race {
	r := &race{costs: []int{favourite}}
	for range 11 {
		r.costs = append(r.costs, 1_000_000)
	}
	return r
}

func TestTheFirstContestFindsAPlanThatIsTwiceAsCheap(t *testing.T) {
	r := elevenRivals(20_000)
	r.costs[7] = 10_000
	if winner := r.open(new(Standing)); winner != 7 {
		t.Errorf("plan %d has won", winner)
	}
}

func TestAFavouriteThatKeepsWinningCostsLittleMoreThanItself(t *testing.T) {
	for _, midway := range []int{0, 60_000} {
		r, s := elevenRivals(20_000), new(Standing)
		r.midway = midway
		for range 10 {
			r.open(s)
		}
		r.work = 0
		for range 100 {
			r.open(s)
		}
		if own := 100 * max(20_000, midway); r.work > own+own/4 {
			t.Errorf("its own work is %d, and all is %d", own, r.work)
		}
	}
}

func TestAPlanThatHasBecomeFarCheaperIsFoundInTime(t *testing.T) {
	r, s := elevenRivals(20_000), new(Standing)
	for range 50 {
		r.open(s)
	}
	r.costs[5] = 4000
	for opens := 0; r.open(s) != 5; opens++ {
		if opens == 100 {
			t.Fatal("the old favourite still wins")
		}
	}
}
