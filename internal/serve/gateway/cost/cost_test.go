// Package cost measures delivery alone, under the traffic of one node at Tallyhouse's peak:
//
//	go test -run '^$' -bench . -benchtime 20x -cpu 4 ./internal/serve/gateway/cost
//
// One operation is a second of that traffic. The clients are another process, so that the CPU time
// is all the node's. Add -tags goroutines for the gateway that keeps a goroutine for each connection.
package cost

import (
	"crypto/tls"
	"net/http/httptest"
	"runtime"
	"runtime/metrics"
	"slices"
	"syscall"
	"testing"
	"time"
)

// outlet is what the traffic is sent through.
type outlet interface {
	// send delivers the commit to one socket, at once.
	send(socket int, c *commit)
	// idle gives a socket that has had nothing for a while whatever it needs.
	idle(socket int, c *commit)
}

// BenchmarkTraffic is the cost of drawing the traffic, which is part of each other figure.
func BenchmarkTraffic(b *testing.B) { b.ReportMetric(run(b, newTraffic(nowhere{})).cores, "cores") }

type nowhere struct{}

func (nowhere) send(int, *commit) {}
func (nowhere) idle(int, *commit) {}

// BenchmarkFloor writes one ready-made frame for each step, and nothing to an idle socket.
func BenchmarkFloor(b *testing.B) { overEachTransport(b, startFloor) }

// BenchmarkGateway serves real clients, with their progress records and pings.
func BenchmarkGateway(b *testing.B) { overEachTransport(b, startGateway) }

func overEachTransport(b *testing.B, start func(*testing.B, *tls.Config) (outlet, *clients)) {
	server := httptest.NewTLSServer(nil) // It has a certificate for loopback.
	server.Close()
	b.Run("plain", func(b *testing.B) { measure(b, start, nil) })
	b.Run("tls", func(b *testing.B) {
		measure(b, start, &tls.Config{Certificates: server.TLS.Certificates, DynamicRecordSizingDisabled: true})
	})
}

func measure(b *testing.B, start func(*testing.B, *tls.Config) (outlet, *clients), secure *tls.Config) {
	empty := collect()
	out, clients := start(b, secure)
	t := newTraffic(out)
	t.warmUp()
	clients.take(b)

	spent := run(b, t)
	seen := clients.take(b)
	b.ReportMetric(spent.cores, "cores")
	b.ReportMetric(spent.garbageBytes/1e3, "garbage-kB/s")
	b.ReportMetric(seen.Bytes/float64(b.N)/stepsPerSecond, "bytes/step")
	if seen.Steps > 0 {
		b.ReportMetric(seen.P50Ms, "p50-ms")
		b.ReportMetric(seen.P99Ms, "p99-ms")
		b.ReportMetric(seen.Cores, "client-cores")
		b.ReportMetric(seen.GarbageBytes/1e3, "client-garbage-kB/s")
	}
	if seen.Faults > 0 {
		b.Errorf("clients were disconnected or turned stale %d times", seen.Faults)
	}

	bursts := make([]time.Duration, 5)
	for i := range bursts {
		t.play(100 * time.Millisecond)
		bursts[i] = t.burst()
	}
	slices.Sort(bursts)
	b.ReportMetric(bursts[len(bursts)/2].Seconds()*1e3, "burst-ms")

	full := collect()
	b.ReportMetric((full.collectorSeconds-empty.collectorSeconds)*1e3, "collector-cpu-ms")
	b.ReportMetric((full.heapBytes-empty.heapBytes)/sockets, "heap-B/socket")
	b.ReportMetric((full.stackBytes-empty.stackBytes)/sockets, "stack-B/socket")
	runtime.KeepAlive(out)
}

func run(b *testing.B, t *traffic) rates {
	before := used()
	for b.Loop() {
		t.play(time.Second)
	}
	b.ReportMetric(0, "ns/op")
	return before.ratesSince()
}

// usage is what this process has used by some time.
type usage struct {
	at           time.Time
	cpu          time.Duration
	garbageBytes float64
}

// rates are for each second.
type rates struct{ cores, garbageBytes float64 }

func used() usage {
	var u syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &u); err != nil {
		panic(err)
	}
	return usage{time.Now(), time.Duration(u.Utime.Nano() + u.Stime.Nano()), runtimeBytes("/gc/heap/allocs:bytes")}
}

func (u usage) ratesSince() rates {
	now := used()
	seconds := now.at.Sub(u.at).Seconds()
	return rates{(now.cpu - u.cpu).Seconds() / seconds, (now.garbageBytes - u.garbageBytes) / seconds}
}

func runtimeBytes(name string) float64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return float64(sample[0].Value.Uint64())
}

// holding is the memory in use, and the CPU time of the collection that followed it.
type holding struct{ stackBytes, collectorSeconds, heapBytes float64 }

func collect() holding {
	stackBytes, before := runtimeBytes("/memory/classes/heap/stacks:bytes"), used()
	runtime.GC()
	return holding{stackBytes, (used().cpu - before.cpu).Seconds(), runtimeBytes("/gc/heap/live:bytes")}
}
