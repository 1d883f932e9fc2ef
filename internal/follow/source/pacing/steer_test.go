package pacing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	step         = 100 * time.Microsecond
	messageBytes = 150
)

// link plays a sender, TCP's window and a reader, in steps.
type link struct {
	steering *steering
	holdback Holdback
	now      time.Duration
	// trip is the true one. made has the time of each message, of which sent have left and read have been read.
	trip       time.Duration
	made       []time.Duration
	sent, read int
	// sentBy and offeredBy have the messages that had left, and that there was room for, at each step.
	sentBy, offeredBy []int
	owed              float64

	// alone counts the messages that left at once, and ages has the time that each waited for the window.
	alone int
	ages  []time.Duration
}

func newLink(least, trip time.Duration) *link {
	return &link{steering: newSteering(least), trip: trip, sentBy: []int{0}, offeredBy: []int{leastOpenWindow / messageBytes}}
}

// play has the sender make about so many megabytes a second, in bursts.
func (l *link) play(random *rand.Rand, length time.Duration, rate float64, pressed bool) {
	l.alone, l.ages = 0, nil
	arrivedOf := func(by []int) int { return by[max(0, len(by)-1-int(l.trip/2/step))] }
	for end := l.now + length; l.now < end; {
		l.now += step
		for l.owed += random.ExpFloat64() * rate * 1e6 * step.Seconds() / messageBytes; l.owed >= 1; l.owed-- {
			l.made = append(l.made, l.now)
		}
		for ; l.sent < min(len(l.made), arrivedOf(l.offeredBy)); l.sent++ {
			l.ages = append(l.ages, l.now-l.made[l.sent])
			if l.made[l.sent] == l.now {
				l.alone++
			}
		}
		l.sentBy = append(l.sentBy, l.sent)
		arrived := arrivedOf(l.sentBy)
		if l.now%readEvery == 0 && arrived > l.read {
			l.holdback.readAt, l.holdback.SentAt, l.holdback.offset = l.now, l.made[arrived-1], l.steering.leastTrip/2
			l.steering.steer(&l.holdback, (arrived-l.read)*messageBytes, pressed)
			l.read = arrived
		}
		l.offeredBy = append(l.offeredBy, max(l.offeredBy[len(l.offeredBy)-1], arrived+l.steering.window/messageBytes))
	}
}

func TestASteeredWindowStaysClosedAndFollowsTheSender(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		least := ms + time.Duration(random.IntN(46))*2*step
		l := newLink(least, least+time.Duration(random.IntN(3))*least/2)
		expect := func(phase string, longest time.Duration, aloneShare float64) {
			t.Helper()
			if got := slices.Max(l.ages); got > longest || float64(l.alone) > aloneShare*float64(len(l.ages)) {
				t.Errorf("seed %d, %s, at %v of %v: messages waited up to %v, and %d of %d left alone", seed, phase, least, l.trip, got, l.alone, len(l.ages))
			}
		}
		l.play(random, 200*ms, 4, false)
		l.play(random, 200*ms, 4, false)
		expect("calm", 2*l.trip, 1)
		l.play(random, 400*ms, 15, true)
		expect("pressed", 5*l.trip+2*longestHold, .3)
		l.play(random, 100*ms, 4, false)
		l.play(random, 200*ms, 4, false)
		expect("calm again", 2*l.trip, 1)
		l.play(random, 300*ms, 200, false)
		expect("in a flood", 10*l.trip+2*longestHold, 1)
	}
}
