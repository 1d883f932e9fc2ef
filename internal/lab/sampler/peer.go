package main

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

const (
	tripPause   = 50 * time.Millisecond
	tripTimeout = 10 * time.Second
)

// trips is one second's round trips to a peer.
type trips struct {
	Micros []int64 `json:"us"`
	// AheadMicros is how far the peer's clock is ahead, to within half of the quickest trip.
	AheadMicros int64 `json:"ahead_us"`

	quickest time.Duration
}

type peer struct {
	mutex sync.Mutex
	trips trips
}

// tellTime answers each byte with the time.
func tellTime(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			for question := make([]byte, 1); ; {
				if _, err := conn.Read(question); err != nil || binary.Write(conn, binary.BigEndian, time.Now().UnixMicro()) != nil {
					return
				}
			}
		}()
	}
}

// follow keeps asking a peer the time. One that cannot be reached has no trips.
func (p *peer) follow(ctx context.Context, address string) {
	for wait.Sleep(ctx, tripPause) == nil {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		for err == nil {
			if err = p.ask(conn); err == nil {
				err = wait.Sleep(ctx, tripPause)
			}
		}
		_ = conn.Close()
	}
}

func (p *peer) ask(conn net.Conn) error {
	start := time.Now()
	if err := conn.SetDeadline(start.Add(tripTimeout)); err != nil {
		return err
	}
	if _, err := conn.Write([]byte{0}); err != nil {
		return err
	}
	var theirs int64
	if err := binary.Read(conn, binary.BigEndian, &theirs); err != nil {
		return err
	}
	p.note(start, time.Since(start), theirs)
	return nil
}

func (p *peer) note(start time.Time, took time.Duration, theirMicros int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := &p.trips
	if len(t.Micros) == 0 || took < t.quickest {
		t.quickest, t.AheadMicros = took, theirMicros-start.Add(took/2).UnixMicro()
	}
	t.Micros = append(t.Micros, took.Microseconds())
}

// take gives the trips since the last call.
func (p *peer) take() (t trips) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t, p.trips = p.trips, trips{}
	return t
}
