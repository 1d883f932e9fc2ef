package source

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/hosts"
)

// The distance is the least of the last keptTrips to one server. Load only ever adds to one, but may do so for seconds.
const keptTrips, visitTrips, tripEvery = 40, 10, 700 * time.Millisecond

// distance has the times of the last empty statements. The kernel's own figure would end at a proxy.
type distance struct {
	mu     sync.Mutex
	server uint64
	trips  []time.Duration
	lastAt time.Time
}

func (d *distance) due() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.lastAt) >= tripEvery
}

func (d *distance) measure(ctx context.Context, conn *pgx.Conn) error {
	server, err := hosts.Identify(ctx, conn.PgConn())
	if err != nil {
		return err
	}
	began := time.Now()
	if err := conn.Ping(ctx); err != nil {
		return err
	}
	took := time.Since(began)
	d.mu.Lock()
	defer d.mu.Unlock()
	if server != d.server {
		d.server, d.trips = server, nil
	}
	d.trips, d.lastAt = append(d.trips[max(0, len(d.trips)+1-keptTrips):], took), time.Now()
	return nil
}

// measureAnew forgets the earlier trips. It takes fewer at a distance, where other nodes wait for their turns.
func (d *distance) measureAnew(ctx context.Context, conn *pgx.Conn) (err error) {
	const enough = 100 * time.Millisecond
	d.mu.Lock()
	d.server = 0
	d.mu.Unlock()
	for n, began := 0, time.Now(); err == nil && n < visitTrips && time.Since(began) < enough; n++ {
		err = d.measure(ctx, conn)
	}
	return err
}

// Distance is the time of a round trip to the database, as of the last Visit, Measure or StandBy. It is zero before any.
func (s *Source) Distance() time.Duration {
	d := &s.distance
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.trips) == 0 {
		return 0
	}
	return slices.Min(d.trips)
}

// Measure keeps Distance current, with a round trip now and then. It is for a node that has a connection anyway.
func (s *Source) Measure(ctx context.Context) {
	if s.distance.due() {
		_ = s.conns.With(ctx, func(conn *pgx.Conn) error { return s.distance.measure(ctx, conn) }) // The next call reports a failure.
	}
}
