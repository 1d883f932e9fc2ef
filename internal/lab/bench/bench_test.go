package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/workload"
)

const ms = time.Millisecond

func TestSkewBoundsAnotherClock(t *testing.T) {
	for _, ahead := range []time.Duration{0, time.Hour, -time.Hour} {
		s, err := measureSkew(func() (time.Time, error) { return time.Now().Round(0).Add(ahead), nil })
		if wrong := (s.offset() - ahead).Abs(); err != nil || wrong > s.uncertainty() || ahead == 0 && wrong != 0 {
			t.Errorf("a clock %v ahead gives %v ± %v, %v", ahead, s.offset(), s.uncertainty(), err)
		}
	}
	worker, primary := skew{Low: 9 * ms, High: 11 * ms}, skew{Low: -3 * ms, High: -2 * ms}
	if s := worker.minus(primary); s.offset() != 11*ms || s.uncertainty() != 3*ms {
		t.Errorf("the worker is %v ± %v ahead of the primary, want 11ms ± 3ms", s.offset(), s.uncertainty())
	}
}

func TestDelaysAreCorrectedForADriftingClock(t *testing.T) {
	request := &DelayRequest{Offset: -20 * ms, Drift: -8 * ms, Drifting: Period{From: 100e6, To: 300e6}, Periods: []Period{{To: 300e6}}}
	users := []*user{{samples: []sample{{commitMicros: 250e6, delayMicros: -23_000, updates: 1}}}}
	if got := fanouts(users, request)[250e6].Longest; got != 3*ms {
		t.Errorf("the delay is %v, want 3ms", got)
	}
}

func TestDelaysCountEachSubscriptionAndTellBulkFromBystanders(t *testing.T) {
	// The worker's clock is 1 s ahead. Times are in milliseconds, and the bulk commits at 500.
	step := func(commit, delay, updates int64) sample {
		return sample{commitMicros: commit * 1000, delayMicros: (delay + 1000) * 1000, updates: int32(updates)}
	}
	period := func(from, to int64) []Period { return []Period{{From: from * 1000, To: to * 1000}} }
	users := []*user{
		{samples: []sample{step(50, 900, 1) /* in warm-up */, step(200, 2, 93), step(500, 80, 2), step(501, 150, 1)}},
		{samples: []sample{step(500, 120, 1)}},
		{samples: []sample{step(300, 70, 1), step(510, 30, 1), step(700, 60, 1)}},
	}
	ran := period(450, 520)
	micros, bulk := bulkOf(fanouts(users, &DelayRequest{Offset: time.Second, Periods: ran}), ran[0])
	if want := (Fanout{Deliveries: 3, Longest: 120 * ms}); micros != 500_000 || bulk != want {
		t.Errorf("the bulk is %+v at %d, want %+v at 500000", bulk, micros, want)
	}
	steps, bystanders := stepDelays(users, &DelayRequest{Offset: time.Second, Periods: period(100, 1000), Bulks: period(500, 620)})
	if got := fmt.Sprintf("%d %.0f %.0f %.0f %v", steps.TotalCount(), steps.ms(50), steps.ms(99), steps.ms(100), bystanders); got != "100 2 120 150 [30ms]" {
		t.Errorf("the count, p50, p99, maximum and bystanders' delay are %s", got)
	}
}

func TestTheTimelineTellsASlowNodeFromASlowWorker(t *testing.T) {
	// Node 1 is slow in the first second, and worker 0 in the next. That worker's clock is 5 s ahead.
	period, offsets := Period{From: 100e6, To: 102e6}, []time.Duration{5 * time.Second, 0}
	line := newTimeline(period)
	for worker, offset := range offsets {
		u := new(user)
		for node := range int32(2) {
			u.samples = append(u.samples,
				sample{commitMicros: 100.5e6, delayMicros: offset.Microseconds() + 1000 + 60_000*int64(node), updates: 3 - 2*node, node: node},
				sample{commitMicros: 101.5e6, delayMicros: offset.Microseconds() + 1000 + 30_000*int64(1-worker), updates: 1, node: node})
		}
		request := &DelayRequest{Offset: offset, Periods: []Period{period}}
		line.addWorker(&Seconds{Cells: cells([]*user{u}, request), Lags: map[int64]time.Duration{106: 29 * ms}}, offset)
	}
	line.sumUp([]string{"n0", "n1"}, []string{"w0", "w1"})
	var got []string
	for _, s := range line.lines {
		got = append(got, fmt.Sprintf("%d %.0f %.0f %.0f %v %s %s", s.Samples, s.P50MS, s.NodeP99MS, s.WorkerP99MS, s.WorkerLagMS, s.WorstNode, s.WorstWorker))
	}
	want := []string{"8 1 [1 61] [61 61] [0 0] n1 w0", "4 1 [32 32] [32 1] [29 0] n0 w0", "0 0 [0 0] [0 0] [0 0]  "}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestUsersAreDealtOutWithinEachWorkersRoom(t *testing.T) {
	users := make([]workload.User, 3000)
	for i := range users {
		users[i].Claims = map[string]any{"sub": fmt.Sprint(i), "role": "authenticated"}
	}
	shares, err := assign(users, []int{100, 5000, 5000}, &Config{Seed: 1}, local.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	claims, depths := map[string]bool{}, map[audit.Depth]int{}
	for _, u := range slices.Concat(shares...) {
		claims[u.Claims] = true
		depths[u.Depth]++
	}
	got := fmt.Sprint(len(shares[0]), len(shares[1]), len(shares[2]), len(claims), depths[audit.Commits], depths[audit.Steps])
	if got != "100 1450 1450 3000 20 480" {
		t.Errorf("the three shares, the distinct users and the two depths count %s", got)
	}
}

func TestEachWorkerHasUsersOfEveryNode(t *testing.T) {
	const nodes = 4
	shares, err := assign(make([]workload.User, 160), slices.Repeat([]int{100}, nodes), &Config{Seed: 1}, local.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	for worker, share := range shares {
		var counts [nodes]int
		for _, u := range share {
			counts[u.Node%nodes]++
		}
		if counts != [nodes]int{10, 10, 10, 10} {
			t.Errorf("worker %d has %v", worker, counts)
		}
	}
}

func TestOfflineTimesAreLogUniform(t *testing.T) {
	r, times := rand.New(rand.NewPCG(1, 1)), make([]time.Duration, 10_000)
	for i := range times {
		times[i] = offlineTime(r)
	}
	slices.Sort(times)
	// The median is the geometric mean of the bounds, 2.12 s.
	if least, median, most := times[0], times[5000], times[9999]; least < 100*ms || most > 45*time.Second || most < 44*time.Second || (median-2120*ms).Abs() > 200*ms {
		t.Errorf("the times run from %v over %v to %v", least, median, most)
	}
}

func TestARunCountsOnlyAtItsRateWithClientsThatKeepUp(t *testing.T) {
	for want, report := range map[string]Report{
		"":            {TargetTPS: 1000, TPS: 990, ClientLoad: 0.5, ClientLagP99MS: 2},
		"989 of 1000": {TargetTPS: 1000, TPS: 989},
		"90% of its":  {ClientLoad: 0.9},
		"25 ms late":  {ClientLagP99MS: 25},
	} {
		if report.judgeValidity(); report.Valid != (want == "") || !strings.Contains(strings.Join(report.Invalid, ""), want) {
			t.Errorf("got %v, %q, want %q", report.Valid, report.Invalid, want)
		}
	}
}

func TestOnlyTheOtherSideWithTheSameSecretIsAccepted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, c := range []struct {
		secret string
		side   side
		want   error
	}{{"right", sideWorker, nil}, {"wrong", sideWorker, errStranger}, {"right", sideBench, errStranger}} {
		theirs := make(chan error, 1)
		go func() {
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err == nil {
				defer conn.Close()
				err = introduce(conn, c.secret, c.side)
			}
			theirs <- err
		}()
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if ours, theirs := introduce(conn, "right", sideBench), <-theirs; !errors.Is(ours, c.want) || !errors.Is(theirs, c.want) {
			t.Errorf("%+v gives %v and %v", c, ours, theirs)
		}
		_ = conn.Close()
	}
}
