package engine

import (
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/match"
)

// While the crew applies a wide commit to some of a shard's scopes, the shard goes on with later commits for
// the others. Once the crew is done, it turns back and applies the same commits to those that were behind.
// Both passes probe the one index, each for the seats of its lane, so no route moves and nobody catches up alone.

// overtakeEvery is how long a shard leaves the cores to the crew between its batches.
const overtakeEvery = 10 * time.Millisecond

// rear is the scopes of a shard that later commits are overtaking.
type rear struct {
	job *job
	// missed is those commits.
	missed []entry.Commit
	// goal is how far the shard goes before it next waits.
	goal lsn.Position
	// turned is set once the shard is applying them, and rest is then what was left of its batch.
	turned bool
	rest   []entry.Commit
}

// shareOut leaves the commit in progress to the crew. It waits for that only if there is a rear already.
func (s *shard) shareOut() {
	j := s.callCrew()
	s.roster.Lock()
	for _, set := range j.sets {
		sc := set.Tag.(*scope)
		if sc.unflushed = false; s.rear == nil {
			s.members[sc.slot].behind = true
		}
	}
	s.roster.Unlock()
	overtakes := s.rear == nil
	if overtakes {
		s.rear = &rear{job: j}
		s.router.LeaveBehind(j.sets)
	}
	s.epoch.crew.start(j)
	s.at = match.MarkOf(j.commit)
	if s.flushSteps(); !overtakes {
		s.collect(j)
	}
}

// next makes the batch start with the next commit to route, and reports whether there is one. While there
// is a rear, it waits for one.
func (s *shard) next() bool {
	for r := s.rear; r != nil; r = s.rear {
		switch {
		case r.turned && len(s.batch) > 0:
			return true
		case r.turned:
			s.rejoin()
		case r.job.isDone() || len(s.batch) > 0 && reshapes(&s.batch[0], s.at):
			s.turnBack()
		case len(s.batch) > 0:
			r.missed = append(r.missed, s.batch[0])
			return true
		case s.at.Position < r.goal:
			if !s.takeRetained() {
				s.turnBack()
			}
		default:
			s.flush()
			select {
			case <-r.job.done:
			case <-time.After(overtakeEvery):
				r.goal = s.epoch.log.Head().Position
			}
		}
	}
	return len(s.batch) > 0
}

func (s *shard) turnBack() {
	r := s.rear
	s.flushSteps()
	s.collect(r.job)
	r.turned, r.rest = true, s.batch
	s.batch, s.at = r.missed, match.MarkOf(r.job.commit)
	s.router.TurnBack()
}

func (s *shard) rejoin() {
	s.batch, s.rear = s.rear.rest, nil
	s.router.Rejoin()
	for i := range s.members {
		s.members[i].behind = false
	}
}
