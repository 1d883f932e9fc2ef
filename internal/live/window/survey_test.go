package window

import (
	"fmt"
	"math"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// leastAllowance is what the best of a query's plans needs to end. That may be more than it has cost by then.
func (h *harness) leastAllowance(spec Spec) int {
	least := math.MaxInt32
	for i := range spec.Query.Plans() {
		set, most := NewSet(h.config), 0
		w := newWindow(set, spec, spec.key())
		h.pass.enter(set, h.job(Start))
		if w.openBy(&h.pass, starting, i, func(cost int) int { most = max(most, cost+1); return most }) == nil {
			least = min(least, most)
			w.close()
		}
		h.pass.leave()
		set.publish()
	}
	return least
}

func TestRandomQueriesThatAreOftenOpenedFindTheirBestPlans(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g := sqlgen.New(seed)
			h := newHarness(t, g.Schema()...)
			h.config.AlwaysChoose, h.summaries = true, nil
			for range 8 {
				h.plans = nil // A query that comes again has no past.
				u, q := g.User(), g.Query()
				spec, err := h.spec(u, q)
				if err != nil || spec.Query.Alternatives == nil {
					continue
				}
				last := 0
				for range surveyEvery + winsInARow {
					if h.try(u, q).err == nil {
						last = h.pass.spent
					}
					h.closeAll()
				}
				best := h.leastAllowance(spec)
				if last <= maxSurveyed*h.config.cheap() && best < last*surveyPercent/100 {
					t.Errorf("%s still costs %d, and its best plan %d", q.SQL, last, best)
				}
			}
		})
	}
}

func TestSurveysThatFindNothingGrowRare(t *testing.T) {
	var s surveys
	const cost, rivals, starts = 1000, 10, 100_000
	held := 0
	for i := range starts {
		if _, due := s.begin(cost); !due {
			continue
		}
		held++
		if _, again := s.begin(cost); again || i < surveyEvery-1 {
			t.Fatalf("start %d holds one too early, or beside another", i)
		}
		s.end(anyPlan, rivals*cost)
	}
	if share := float64(held*rivals) / starts; share < 0.005 || share > 0.01 {
		t.Errorf("surveys may cost %.3f of the starts", share)
	}
}

func TestAPlanThatSuitsFewUsersWinsNoSurvey(t *testing.T) {
	var s surveys
	tries := 0
	for range 100 * surveyEvery {
		if _, due := s.begin(1); !due {
			continue
		}
		winner := 3
		if tries++; tries%winsInARow == 0 {
			winner = anyPlan
		}
		if s.end(winner, 1) {
			t.Fatalf("it is the favourite after %d tries", tries)
		}
	}
	if tries < 2*winsInARow {
		t.Errorf("it had %d tries", tries)
	}
}
