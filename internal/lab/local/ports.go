package local

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// A cluster's ports follow from the first. Node i has the three from first + 10i.
const (
	portsPerNode  = 10
	clientOffset  = 0
	adminOffset   = 1
	peerOffset    = 2
	appOffset     = 8
	primaryOffset = 9

	// Free ports come from below the range that the system gives to outgoing connections. One of
	// those could otherwise take a stopped process's port, and keep it from starting again.
	lowestFreePort  = 30000
	highestFreePort = 32768
	freePortTries   = 100
)

// Ports hands out the addresses of one cluster.
type Ports struct {
	// first is zero if any free ports will do.
	first int
	// A free port is even, and the cluster holds the odd one above it until Release. Clusters that
	// start at the same time therefore never pick one port, nor that of another's stopped process.
	held []net.PacketConn
}

// address gives the address at an offset from the first port, if nothing else is there.
func (p *Ports) address(offset int) (string, error) {
	if p.first != 0 {
		return claim(p.first + offset)
	}
	port, err := p.Free()
	return loopback(port), err
}

// Free gives a port of loopback, which stays the caller's until Release.
func (p *Ports) Free() (port int, err error) {
	for range freePortTries {
		port = lowestFreePort + 2*rand.IntN((highestFreePort-lowestFreePort)/2)
		var hold net.PacketConn
		if hold, err = net.ListenPacket("udp", loopback(port+1)); err != nil {
			continue
		}
		p.held = append(p.held, hold)
		if _, err = claim(port); err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("found no free port: %w", err)
}

// Release lets others have the ports.
func (p *Ports) Release() {
	for _, hold := range p.held {
		_ = hold.Close()
	}
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// claim checks that a loopback port is free.
func claim(port int) (string, error) {
	address := loopback(port)
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return "", fmt.Errorf("cannot use port %d (choose other ports with --port, or free ones with --port 0): %w", port, err)
	}
	return address, tcp.Close()
}
