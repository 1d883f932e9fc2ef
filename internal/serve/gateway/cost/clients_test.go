package cost

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/fanlight/fanlight/client"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// clientsVariable, in its environment, makes the test binary play the clients.
const clientsVariable = "FANLIGHT_TEST_CLIENTS"

func TestMain(m *testing.M) {
	if os.Getenv(clientsVariable) == "" {
		os.Exit(m.Run())
	}
	if err := playClients(); !errors.Is(err, io.EOF) {
		log.Fatal(err)
	}
}

// assignment has a gateway's URL and a token, or else the address of a floor.
type assignment struct {
	URL, Token, Address string
	TLS                 bool
}

// observation is what the clients saw and spent since the last one.
type observation struct {
	Steps, Faults       int64
	Bytes, P50Ms, P99Ms float64
	Cores, GarbageBytes float64
}

// clients is their process. It answers each request with an observation, and ends with its input.
type clients struct {
	requests *json.Encoder
	answers  *json.Decoder
}

func startClients(b *testing.B, a assignment) *clients {
	process := exec.Command(os.Args[0])
	process.Env = append(os.Environ(), clientsVariable+"=1", fmt.Sprint("GOMAXPROCS=", runtime.GOMAXPROCS(0)))
	process.Stderr = os.Stderr
	requests, err := process.StdinPipe()
	gt.Check(b, err)
	answers, err := process.StdoutPipe()
	gt.Check(b, err)
	gt.Check(b, process.Start())
	b.Cleanup(func() {
		requests.Close()
		gt.Check(b, process.Wait())
	})
	c := &clients{json.NewEncoder(requests), json.NewDecoder(answers)}
	gt.Check(b, c.requests.Encode(a))
	return c
}

func (c *clients) take(b *testing.B) (seen observation) {
	gt.Check(b, c.requests.Encode(nil))
	gt.Check(b, c.answers.Decode(&seen))
	return seen
}

// trusting skips the check of a certificate that the benchmark itself serves, over loopback.
var trusting = &tls.Config{InsecureSkipVerify: true}

// observer counts in the clients' process.
type observer struct {
	bytes, faults atomic.Int64
	mu            sync.Mutex
	delayMicros   *hdrhistogram.Histogram
}

func playClients() error {
	requests, answers := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var a assignment
	if err := requests.Decode(&a); err != nil {
		return err
	}
	o := &observer{delayMicros: hdrhistogram.New(1, time.Minute.Microseconds(), 3)}
	for range sockets {
		if err := o.connect(a); err != nil {
			return err
		}
	}
	for before := used(); ; before = used() {
		if err := requests.Decode(new(any)); err != nil {
			return err
		}
		if err := answers.Encode(o.take(before.ratesSince())); err != nil {
			return err
		}
	}
}

func (o *observer) take(spent rates) observation {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer o.delayMicros.Reset()
	return observation{
		Steps: o.delayMicros.TotalCount(), Faults: o.faults.Swap(0), Bytes: float64(o.bytes.Swap(0)),
		P50Ms: float64(o.delayMicros.ValueAtQuantile(50)) / 1e3, P99Ms: float64(o.delayMicros.ValueAtQuantile(99)) / 1e3,
		Cores: spent.cores, GarbageBytes: spent.garbageBytes,
	}
}

func (o *observer) connect(a assignment) error {
	if a.URL == "" {
		return o.connectToFloor(a)
	}
	c, err := client.New(client.Config{URLs: []string{a.URL}, Token: a.Token, TLS: trusting, Dial: o.dial, OnEvent: o.onEvent})
	if err == nil {
		_, err = c.Subscribe(client.Query{SQL: "SELECT * FROM vehicles"}).Wait(context.Background())
	}
	return err
}

func (o *observer) connectToFloor(a assignment) error {
	conn, err := o.dial(context.Background(), "tcp", a.Address)
	if err != nil {
		return err
	}
	if a.TLS {
		conn = tls.Client(conn, trusting)
	}
	go func() {
		for frame := make([]byte, frameBytes); ; {
			if _, err := conn.Read(frame); err != nil {
				return
			}
		}
	}()
	return nil
}

func (o *observer) onEvent(e *client.Event) {
	switch {
	case e.Kind == client.EventStale || e.Kind == client.EventDisconnected:
		o.faults.Add(1)
	case e.Kind == client.EventStep && e.Changes[0].Kind == client.ChangeUpdate:
		delay := time.Since(e.CommitTime)
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.delayMicros.RecordValue(delay.Microseconds()) != nil {
			o.faults.Add(1)
		}
	}
}

func (o *observer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &countedConn{conn, &o.bytes}, nil
}

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}
