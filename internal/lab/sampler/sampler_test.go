package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestLinesHaveTheMachineThisProgramItsPeerAndChangedMetrics(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	var scrapes atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "# HELP steady 1\nsteady 7\nunknown NaN\nrising{by=\"a b\"} %d\n", scrapes.Add(1))
	}))
	defer node.Close()
	clock, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer clock.Close()
	go tellTime(clock)
	from, to := io.Pipe()
	defer from.Close()
	o := options{Peer: []string{clock.Addr().String()}, Metrics: node.URL}
	go func() { to.CloseWithError(o.run(t.Context(), to)) }()

	steady, rising, trips, ran := 0, 0, 0, false
	for lines := json.NewDecoder(from); rising < 2 || trips == 0 || !ran; {
		var s sample
		if err := lines.Decode(&s); err != nil {
			t.Fatal(err)
		}
		if s.Cores == 0 || s.CPU["user"] == 0 || s.Links["lo"].PacketsOut == 0 && rising > 0 || len(s.Metrics) > 2 || scrapes.Load() > 30 {
			t.Fatalf("a line is %+v", s)
		}
		steady += int(s.Metrics["steady"])
		rising = max(rising, int(s.Metrics[`rising{by="a b"}`]))
		trips += len(s.Peers[o.Peer[0]].Micros)
		ran = ran || s.Programs[programName(0, os.Args)].RunningS > 0
	}
	if steady > 7 {
		t.Error("a metric that never changed was repeated")
	}
}

func TestTheQuickestTripGivesThePeersClock(t *testing.T) {
	var p peer
	start := time.UnixMicro(1_000_000)
	p.note(start, 9*time.Millisecond, 1_009_000)
	p.note(start, 2*time.Millisecond, 1_001_300)
	p.note(start, 5*time.Millisecond, 1_000_400)
	if got := p.take(); fmt.Sprint(got.Micros, got.AheadMicros, p.take().Micros) != "[9000 2000 5000] 300 []" {
		t.Errorf("the trips are %+v", got)
	}
}

func TestProgramsAreNamedWithoutTheirArguments(t *testing.T) {
	for want, command := range map[string][]string{
		"kernel":       nil,
		"fanlight":     {"/usr/bin/fanlight", "node", "--jwt-secret", "hidden"},
		"postgres":     {"postgres: app app 10.0.0.1(5000) COMMIT"},
		"walsender 42": {"postgres: walsender app 10.0.0.1(5000) START_REPLICATION"},
	} {
		if got := programName(42, command); got != want {
			t.Errorf("%q is named %q, want %q", command, got, want)
		}
	}
}
