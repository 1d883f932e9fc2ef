package trial

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/lab/workload"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/peers/crowd"
	"github.com/fanlight/fanlight/peers/judge"
)

// member is a user with the subscriptions that the system can serve.
type member struct {
	workload.User
	subscriptions []crowd.Subscription
}

// enrol numbers the subscriptions of the first users from 1, and lists them in that order.
func enrol(users []workload.User, watched int, inexpressible []string) (members []member, questions []question) {
	for i, user := range users {
		m := member{User: user}
		for _, s := range user.Subscriptions {
			if slices.Contains(inexpressible, s.Name) {
				continue
			}
			subscription := crowd.Subscription{Name: s.Name, SQL: s.SQL}
			for _, param := range s.Params {
				subscription.Params = append(subscription.Params, param.Text)
			}
			if i < watched {
				subscription.Watch = len(questions) + 1
				questions = append(questions, question{Subscription: subscription, user: user})
			}
			m.subscriptions = append(m.subscriptions, subscription)
		}
		members = append(members, m)
	}
	return members, questions
}

// audience is the clients of one system, and what the watched ones have held.
type audience struct {
	processes []*crowd.Process

	mutex sync.Mutex
	// held has each watched subscription's results by when they came, and made by their commits' times.
	held, made [][]judge.State
	troubles   []string
}

// gather signs the members in, dealt out evenly to the servers and to crowds. The caller must call
// dismiss, also after an error.
func (a *audience) gather(ctx context.Context, s *system, members []member, watched int) error {
	a.held, a.made = make([][]judge.State, watched), make([][]judge.State, watched)
	shares := make([]crowd.Assignment, (len(members)-1)/s.crowdSize+1)
	for i, m := range members {
		token, err := auth.Sign(s.jwtSecret, m.Claims)
		if err != nil {
			return err
		}
		share := &shares[i/teamSize%len(shares)]
		share.Users = append(share.Users, crowd.User{URL: s.urls[i/teamSize%len(s.urls)], Token: token, Sub: subOf(m.User), Subscriptions: m.subscriptions})
	}
	for _, share := range shares {
		p, err := crowd.Start(s.crowd, share, a.note)
		if err != nil {
			return err
		}
		a.processes = append(a.processes, p)
	}
	for _, p := range a.processes {
		if err := p.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (a *audience) note(n *crowd.Notice) {
	var rows [][]any
	if n.Trouble == "" {
		if err := json.Unmarshal(n.Rows, &rows); err != nil {
			n.Trouble = err.Error()
		}
	}
	digest := judge.DigestOf(rows)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if n.Trouble != "" {
		a.troubles = append(a.troubles, n.Trouble)
		return
	}
	i := n.Watch - 1
	if n.CommitMicros == 0 && len(a.made[i]) > 0 && a.made[i][len(a.made[i])-1].Micros != 0 {
		a.troubles = append(a.troubles, "a subscription was reset")
	}
	a.held[i] = append(a.held[i], judge.State{Micros: n.Micros, Digest: digest})
	a.made[i] = append(a.made[i], judge.State{Micros: n.CommitMicros, Digest: digest})
}

// behind counts the watched subscriptions that do not hold these results.
func (a *audience) behind(answers []judge.Digest) (count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for i, held := range a.held {
		if len(held) == 0 || held[len(held)-1].Digest != answers[i] {
			count++
		}
	}
	return count
}

func (a *audience) pids() (pids []int) {
	for _, p := range a.processes {
		pids = append(pids, p.PID())
	}
	return pids
}

// dismiss ends the clients, and gives the troubles that they had until then.
func (a *audience) dismiss() []string {
	a.mutex.Lock()
	troubles := a.troubles
	a.mutex.Unlock()
	for _, p := range a.processes {
		p.Stop()
	}
	a.processes = nil
	return troubles
}
