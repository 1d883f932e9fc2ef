package engine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of the property test")
	seeds     = flag.Uint64("seeds", 6, "how many seeds it runs")
)

// answer is what the plain executor gives for a subscription at a position.
type answer struct {
	position lsn.Position
	rows     []string
	failure  string
}

// watched is a subscription, and the executor's answers since it began.
type watched struct {
	client  *client
	id      uint32
	query   sqlgen.Query
	answers []answer
}

func (w *watched) ask() {
	db, who := w.client.h.db, w.client.who
	rows, err := db.Query(who.Role, who.Claims, w.query.SQL, w.query.Params...)
	a := answer{position: db.Store.Head()}
	if err != nil {
		a.failure, rows = string(sqlerr.From(err).Code), nil
	}
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = "NULL"
			if cell != nil {
				cells[i] = *cell
			}
		}
		a.rows = append(a.rows, strings.Join(cells, "|"))
	}
	w.answers = append(w.answers, a)
}

// check wants one event for the first answer and for each that differs from the one before.
func (w *watched) check(t *testing.T) {
	events := w.client.eventsOf(w.id)
	for i, a := range w.answers {
		due := i == 0 || a.failure != "" || !slices.Equal(a.rows, w.answers[i-1].rows)
		if len(events) == 0 || events[0].position != a.position {
			if due {
				t.Fatalf("%s: no step at %v for %q %s", w.query.SQL, a.position, a.rows, a.failure)
			}
			continue
		}
		e := events[0]
		events = events[1:]
		expected := a.failure == e.kind || a.failure == "" && (i == 0 && e.kind == "initial" || due && e.kind == "update" || e.kind == "schema")
		if !expected || !slices.Equal(e.rows, a.rows) {
			t.Fatalf("%s at %v:\n got %s %q\nwant %s %q", w.query.SQL, a.position, e.kind, e.rows, a.failure, a.rows)
		}
		if a.failure != "" {
			break
		}
	}
	if len(events) > 0 {
		t.Fatalf("%s: a step that no commit explains: %v", w.query.SQL, events[0])
	}
}

// While clients subscribe, leave and resume amid commits and migrations, each gets exactly one step
// for each commit that changes its result, and that step is right.
func TestEveryStepUnderChurn(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			churn(t, sqlgen.New(seed), rand.New(rand.NewPCG(seed, 0)), usualPace, newPlaces(minPlaces))
		})
		t.Run(fmt.Sprint("seed ", seed, " with a visit for every commit"), func(t *testing.T) {
			t.Parallel()
			churn(t, sqlgen.New(seed), rand.New(rand.NewPCG(seed, 0)), everyCommitIsWide, newPlaces(minPlaces))
		})
		t.Run(fmt.Sprint("seed ", seed, " with one place"), func(t *testing.T) {
			t.Parallel()
			churn(t, sqlgen.New(seed), rand.New(rand.NewPCG(seed, 0)), usualPace, crowdedPlaces())
		})
	}
}

func churn(t *testing.T, g *sqlgen.Generator, r *rand.Rand, p pace, places places) {
	h := newHarness(t, time.Hour, g.Schema()...)
	h.engine.pace, h.engine.windows.AlwaysChoose, h.engine.places = p, true, places
	taken := places.taken()
	var online, offline []*client
	for range 6 {
		u := g.User()
		online = append(online, h.connect(delivery.Identity{Context: delivery.Context(u), AllClaims: u.Claims}))
	}
	var all []*watched
	for step := range 80 {
		i := r.IntN(len(online))
		switch c := online[i]; {
		case step%4 == 0:
			q := g.Query()
			w := &watched{client: c, id: c.subscribe(q.SQL, q.Params...), query: q}
			w.ask()
			all = append(all, w)
		case len(online) > 2 && r.IntN(3) == 0:
			c.disconnect()
			online, offline = slices.Delete(online, i, i+1), append(offline, c)
		case len(offline) > 0 && r.IntN(2) == 0:
			offline[0].resume()
			online, offline = append(online, offline[0]), offline[1:]
		}
		if step%16 == 15 {
			h.commit(g.Migration()...)
		} else {
			h.commit(g.Transaction()...)
		}
		for _, w := range all {
			w.ask()
		}
	}
	for _, c := range offline {
		c.resume()
	}
	for _, c := range append(online, offline...) {
		c.sync()
		c.disconnect()
	}
	for _, w := range all {
		w.answers = slices.CompactFunc(w.answers, func(a, b answer) bool { return a.position == b.position })
		w.check(t)
	}
	h.eventually("no window or place is held", func() bool { return h.windows() == 0 && places.taken() == taken })
}
