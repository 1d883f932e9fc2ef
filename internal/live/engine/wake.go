package engine

import (
	"math"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// wake has a runner look at the scope, and run the session's commands if there is one.
func (sc *scope) wake(p priority, s *session) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if sc.woken = true; s != nil {
		sc.ready = append(sc.ready, s)
	}
	if !sc.running {
		sc.running = true
		go newRunner(sc, p).run()
	}
}

// nextCommand takes the sessions' commands in turn.
func (sc *scope) nextCommand() (*session, command) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for len(sc.ready) > 0 {
		s := sc.ready[0]
		sc.ready = sc.ready[1:]
		if c := s.dequeue(sc); c != nil {
			sc.ready = append(sc.ready, s)
			return s, c
		}
	}
	sc.ready, sc.woken = nil, false
	return nil, nil
}

// rest ends the runner's watch, unless the scope was woken since its last command.
func (sc *scope) rest() bool {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.running = sc.woken
	return !sc.running
}

// alarm is when a scope next needs its runner: at a position or at a time, whichever comes first.
type alarm struct {
	position lsn.Position
	time     time.Duration
}

var noAlarm = alarm{position: never, time: math.MaxInt64}

func (sc *scope) alarm() alarm {
	a := noAlarm
	for _, s := range sc.sessions {
		for _, position := range s.awaited {
			a.position = min(a.position, position)
		}
		for _, w := range s.waiting {
			if w.After > sc.at.Position {
				a.position = min(a.position, w.After)
			} else if w.unknown == nil {
				a.time = clock() + admissionPoll
			}
		}
	}
	return a
}
