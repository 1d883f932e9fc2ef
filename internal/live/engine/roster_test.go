package engine

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAMemberIsTakenOnceWhenItsLatestTimeHasCome(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var all roster
	scopes, want := make([]*scope, 3*pageMembers), map[*scope]time.Duration{}
	for i := range scopes {
		scopes[i] = new(scope)
		scopes[i].member = all.add(scopes[i])
	}
	for now := range time.Duration(2000) {
		for range 20 {
			sc := scopes[r.IntN(len(scopes))]
			if r.IntN(10) == 0 {
				all.remove(sc.member)
				sc.member = all.add(sc)
			}
			want[sc] = now + time.Duration(r.IntN(50))
			sc.member.setDue(want[sc])
		}
		all.takeDue(now, func(sc *scope) {
			if due, ok := want[sc]; !ok || due > now {
				t.Fatalf("at %d it took one that is due at %d (%v)", now, due, ok)
			}
			delete(want, sc)
		})
		for _, due := range want {
			if due <= now {
				t.Fatalf("at %d it left one that is due at %d", now, due)
			}
		}
	}
}

func TestATimeThatIsSetAmidASweepIsNotLost(t *testing.T) {
	var all roster
	m := all.add(new(scope))
	var taken atomic.Int64
	var stop atomic.Bool
	var sweeper sync.WaitGroup
	defer sweeper.Wait()
	defer stop.Store(true)
	sweeper.Go(func() {
		for !stop.Load() {
			if m.notBefore.Load() <= 1 && m.takeIfDue(1) {
				taken.Add(1)
			} else {
				runtime.Gosched()
			}
		}
	})
	for round, began := int64(0), time.Now(); time.Since(began) < 300*time.Millisecond; round++ {
		m.setDue(1)
		for m.due.Load() == 1 { // The next is set as soon as the sweeper has this one.
			if time.Since(began) > 30*time.Second {
				t.Fatalf("it was taken %d times of %d", taken.Load(), round+1)
			}
			runtime.Gosched()
		}
	}
}
