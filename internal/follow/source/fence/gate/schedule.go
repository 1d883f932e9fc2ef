package gate

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

const (
	// IdleEvery is the most time between two ticks or glances.
	IdleEvery = 100 * time.Millisecond
	// stirredEvery takes its place while the log moves without commits for the stream, as it does for DDL.
	stirredEvery = 10 * time.Millisecond
	// While the witness clears the application's writes, a tick can only repeat what it says, and commits would wait for
	// that. So there is one in routineEvery, until no write has come for activeFor.
	routineEvery, activeFor = 10 * time.Second, time.Second
	// After a slow round the next comes later, up to longestRoutine, so that they take one part in routineShare of the time.
	longestRoutine, routineShare = time.Minute, 500

	// After a burst there is one tick in tickEvery, which bounds what a busy stream costs the primary. See journal/fence-pace.md.
	tickEvery, tickBurst = 2 * time.Millisecond, 4
	// A commit that has not ended is asked about again at once, and then after pauses up to maxPause.
	maxPause = 10 * time.Millisecond

	// A glance follows each arrival, unless the last was within leastGlanceGap.
	leastGlanceGap, glanceEvery = 400 * time.Microsecond, time.Millisecond
	// To a primary that is further than glanceEvery, glances are sent ahead of the commits, so that both travel back together.
	// There are up to glancesPerTrip, and they stop when glancesAhead have brought no write.
	glancesPerTrip, glancesAhead = 8, 200
	// MaxInFlight bounds the glances that are asked for and not answered.
	MaxInFlight = glancesPerTrip + 2
)

// Kind is what the gate asks for.
type Kind uint8

const (
	// Wait lasts until there is news, or until a time.
	Wait Kind = iota
	// TakeGlance is answered with Glanced, in order. Others may be asked for meanwhile.
	TakeGlance
	// MakeRound is answered with BeginRound, Suspects and EndRound.
	MakeRound
	// CallWitness is answered with Testify any number of times, and then with LoseWitness.
	CallWitness
	// DismissWitness is answered with LoseWitness.
	DismissWitness
)

// Question is what the gate wants done next.
type Question struct {
	Kind Kind
	// Until is for Wait, and From for CallWitness.
	Until time.Time
	From  lsn.Position
	// Ended is for TakeGlance. It lists transactions that may have been rolled back.
	Ended []uint32
}

// schedule has what decides the time of the next question.
type schedule struct {
	// arrived is the position of the last commit, which came at arrivedAt. writtenAt is when the last with rows did.
	arrived              lsn.Position
	arrivedAt, writtenAt time.Time
	// progressAt is when commits were last cleared, or began to wait.
	progressAt, stirredAt time.Time

	// roundAt is when the last round began or ended. roundOwed is set if nothing else will do now.
	roundAt   time.Time
	roundTook time.Duration
	roundOwed bool
	tickPace  *rate.Limiter

	// glancedAt is when the last was asked for, and roundTrip the least time that one has taken.
	glancedAt time.Time
	inFlight  int
	roundTrip time.Duration
}

// Stir says that the primary's log has moved.
func (g *Gate) Stir(now time.Time) { g.stirredAt = now }

// Next gives the next question. The caller has passed the commits that are cleared.
func (g *Gate) Next(now time.Time) Question {
	if q := g.tendWitness(now); q.Kind != Wait {
		return q
	}
	g.tendCensus(now)
	until := g.roundDue(now)
	if !until.After(now) {
		return g.askForRound(now)
	}
	if due, wanted := g.glanceDue(now); wanted && !due.After(now) {
		return g.askForGlance(now)
	} else if wanted {
		until = earlier(until, due)
	}
	if w := &g.witness; w.chased != 0 && !w.late {
		until = earlier(until, w.chasedAt.Add(lateAfter))
	}
	return Question{Kind: Wait, Until: until}
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// askForRound first waits for the glances in flight, since both use one session.
func (g *Gate) askForRound(now time.Time) Question {
	switch {
	case g.inFlight > 0:
		return Question{Kind: Wait, Until: now.Add(IdleEvery)}
	case g.tickPace.AllowN(now, 1):
		return Question{Kind: MakeRound}
	}
	return Question{Kind: Wait, Until: now.Add(time.Duration((1-g.tickPace.TokensAt(now))*float64(tickEvery)) + time.Microsecond)}
}

func (g *Gate) askForGlance(now time.Time) Question {
	g.glancedAt, g.inFlight = now, g.inFlight+1
	q := Question{Kind: TakeGlance}
	if census := g.counting.census; census != nil {
		q.Ended = census.missing()
	}
	return q
}

func (g *Gate) roundDue(now time.Time) time.Time {
	waiting, counts, witnessed := g.waiting(), g.counting.census != nil, g.witnessServes()
	chores, active := g.chores != Chores{}, now.Sub(g.writtenAt) < activeFor
	pause := IdleEvery
	switch {
	case g.roundOwed:
		return now
	case counts:
	case len(waiting) > 0 && (!witnessed || !g.withinWitness(waiting[0])):
		pause = min(time.Duration(g.blocked*g.blocked)*20*time.Microsecond, maxPause)
	case len(g.witness.changes) > 0, g.stirredAt.After(g.roundAt) && (!witnessed || chores && !active):
		pause = stirredEvery
	case witnessed && active && !g.chores.AfterEachEnding && !g.chores.Soon:
		pause = min(max(routineEvery, routineShare*g.roundTook), longestRoutine)
	}
	return g.roundAt.Add(pause)
}

func (g *Gate) glanceDue(now time.Time) (due time.Time, wanted bool) {
	switch {
	case g.counting.census != nil:
		return g.glancedAt.Add(g.censusGap(now)), g.inFlight == 0
	case !g.witnessServes():
		return due, false
	}
	room, gap := 2, max(glanceEvery, g.roundTrip/glancesPerTrip)
	if g.roundTrip > glanceEvery {
		room = MaxInFlight
	}
	if g.roundTrip <= glanceEvery || now.Sub(g.writtenAt) >= glancesAhead*gap {
		gap = g.gapOnDemand()
	}
	if gap == IdleEvery && g.glancedAt.Before(g.roundAt) { // A tick has seen to reloads too.
		return g.roundAt.Add(gap), g.inFlight < room
	}
	return g.glancedAt.Add(gap), g.inFlight < room
}

// gapOnDemand is the time between the witness's glances while none is sent ahead.
func (g *Gate) gapOnDemand() time.Duration {
	waiting, seen := g.waiting(), g.witness.seen
	unseen := len(waiting) > 0 && (seen == nil || seen.Runs(waiting[0].Transaction) || seen.Runs(waiting[len(waiting)-1].Transaction))
	switch {
	case unseen && g.arrivedAt.After(g.glancedAt):
		return leastGlanceGap
	case unseen && g.inFlight == 0:
		return min(max(g.glancedAt.Sub(g.progressAt)/4, leastGlanceGap), maxPause)
	case g.stirredAt.After(g.glancedAt):
		return stirredEvery
	}
	return IdleEvery
}
