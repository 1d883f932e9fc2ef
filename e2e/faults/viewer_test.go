package faults

import (
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

// viewer is a client with one subscription, for what the checker's own clients cannot show.
type viewer struct {
	*client.Client
	subscription *client.Subscription

	mutex sync.Mutex
	log   []sighting
	// holding is set from a result until it is marked stale on its own.
	holding bool
}

// sighting is an event, or what a step did to the subscription.
type sighting struct {
	at       time.Time
	position client.Position
	// what is the event's kind or the change's, with a reset's reason after it.
	what string
	// value is the result's first cell.
	value string
	// holds is set if the event says that the result is right at the position.
	holds bool
}

func (r *rig) token(claims map[string]any) string {
	r.t.Helper()
	claims["role"] = "authenticated"
	token, err := auth.Sign(r.JWTSecret, claims)
	check(r.t, err)
	return token
}

// view subscribes on any node and as some user, unless config says otherwise.
func (r *rig) view(config client.Config, query client.Query) *viewer {
	r.t.Helper()
	if config.URLs == nil {
		config.URLs = r.URLs()
	}
	if config.Token == "" {
		config.Token = r.token(map[string]any{"sub": "viewer"})
	}
	v, also := &viewer{}, config.OnEvent
	config.OnEvent = func(e *client.Event) {
		v.observe(e)
		if also != nil {
			also(e)
		}
	}
	var err error
	v.Client, err = client.New(config)
	check(r.t, err)
	r.t.Cleanup(v.Close)
	v.subscription = v.Subscribe(query)
	return v
}

// viewNow is view that waits for a first result with every commit so far.
func (r *rig) viewNow(config client.Config, sql string) *viewer {
	r.t.Helper()
	v := r.view(config, client.Query{SQL: sql, After: r.position()})
	eventually(r.t, "a live result", func() bool { return len(v.seen("reset initial")) > 0 && v.state() == client.Live })
	return v
}

func (v *viewer) observe(e *client.Event) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	s := sighting{at: time.Now(), position: e.Position, what: string(e.Kind)}
	for _, change := range e.Changes {
		v.holding = change.Kind == client.ChangeReset || change.Kind == client.ChangeUpdate
		s.what = string(change.Kind)
		if change.Kind == client.ChangeReset {
			s.what += " " + change.Reason
		}
		if len(change.Rows) > 0 {
			s.value = change.Rows[0][0].Text
		}
	}
	s.holds = v.holding && (e.Kind == client.EventStep || e.Kind == client.EventProgress)
	v.log = append(v.log, s)
}

func (v *viewer) state() client.State { return v.subscription.Result().State }

func (v *viewer) seen(what string) []sighting {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(v.log), func(s sighting) bool { return s.what != what })
}

func (v *viewer) values(what string) (values []string) {
	for _, s := range v.seen(what) {
		values = append(values, s.value)
	}
	return values
}

const (
	counterTable = "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0); GRANT SELECT ON counter TO authenticated"
	counterQuery = "SELECT n FROM counter"
	countUp      = "UPDATE counter SET n = n + 1"
)
