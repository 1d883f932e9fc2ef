package node

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
)

const (
	// Operators may take one in operatorShare of the process's files, out of those that the gateway leaves.
	operatorShare              = 64
	minOperators, maxOperators = 16, 512
)

// operators bounds the connections to the admin address. A new one takes the place of the one that has
// been idle longest, or else of the oldest request, so idle strangers cannot keep a health check out.
type operators struct {
	room int

	mu           sync.Mutex
	idle, active []net.Conn
}

func newOperators() *operators {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // Zero gives the least.
	return &operators{room: int(min(max(files.Cur/operatorShare, minOperators), maxOperators))}
}

// track is an http.Server's ConnState.
func (o *operators) track(conn net.Conn, state http.ConnState) {
	o.mu.Lock()
	defer o.mu.Unlock()
	same := func(other net.Conn) bool { return other == conn }
	o.idle, o.active = slices.DeleteFunc(o.idle, same), slices.DeleteFunc(o.active, same)
	switch state {
	case http.StateNew:
		o.makeRoom()
		o.idle = append(o.idle, conn)
	case http.StateIdle:
		o.idle = append(o.idle, conn)
	case http.StateActive:
		o.active = append(o.active, conn)
	}
}

func (o *operators) makeRoom() {
	for len(o.idle)+len(o.active) >= o.room {
		queue := &o.idle
		if len(o.idle) == 0 {
			queue = &o.active
		}
		conn := (*queue)[0]
		*queue = slices.Delete(*queue, 0, 1)
		if secure, ok := conn.(*tls.Conn); ok {
			conn = secure.NetConn() // Saying goodbye could block.
		}
		conn.Close()
	}
}
