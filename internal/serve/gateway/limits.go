package gateway

import (
	"cmp"
	"fmt"
	"syscall"
	"time"
)

// Limits bound what clients can cost. A zero field takes its default.
type Limits struct {
	// SQLBytes bounds one query's text. The default is 64 KiB.
	SQLBytes int
	// Subscriptions bounds those of one connection. The default is 1,000.
	Subscriptions int
	// UserConnections and UserSubscriptions bound those of one user. The defaults are 100 and 10,000.
	UserConnections, UserSubscriptions int
	// Connections bounds those of the node. The default leaves a twentieth of the process's open files
	// to the rest of the node.
	Connections int
	// BacklogBytes is how much unsent output ends a connection at its next step. So a single step of
	// any size gets through. The default is 64 MiB.
	BacklogBytes int
	// NodeBacklogBytes is how much unsent output, over all connections, ends each that is well behind
	// at its next step. The default is 1 GiB.
	NodeBacklogBytes int
	// Stall is how long a full socket may take nothing, and how long each part of signing in may
	// take. The default is 10 seconds.
	Stall time.Duration
	// DrainTime is the longest that sending all clients elsewhere takes. The default is 10 seconds.
	DrainTime time.Duration
}

// The limits that operators have no reason to change.
const (
	tokenBytes = 32 << 10
	// paramBytes bounds the parameters of one query.
	paramBytes = 1 << 20
	// smallBacklogBytes is what a healthy client may have unsent.
	smallBacklogBytes = 256 << 10
	// Past a burst that lets a connection subscribe to all that it may, its input is read this fast.
	requestsPerSecond   = 500
	inputBytesPerSecond = 1 << 20
	// refreshCost is how many requests one signature check counts for.
	refreshCost = 50
)

func (l Limits) withDefaults() (Limits, error) {
	if min(l.SQLBytes, l.Subscriptions, l.UserConnections, l.UserSubscriptions, l.Connections, l.BacklogBytes, l.NodeBacklogBytes) < 0 || min(l.Stall, l.DrainTime) < 0 {
		return l, fmt.Errorf("a limit is negative: %+v", l)
	}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return l, fmt.Errorf("read the limit on open files: %w", err)
	}
	l.SQLBytes = cmp.Or(l.SQLBytes, 64<<10)
	l.Subscriptions = cmp.Or(l.Subscriptions, 1000)
	l.UserConnections = cmp.Or(l.UserConnections, 100)
	l.UserSubscriptions = cmp.Or(l.UserSubscriptions, 10_000)
	l.Connections = cmp.Or(l.Connections, int(min(files.Cur, 1<<30))/20*19)
	l.BacklogBytes = cmp.Or(l.BacklogBytes, 64<<20)
	l.NodeBacklogBytes = cmp.Or(l.NodeBacklogBytes, 1<<30)
	l.Stall = cmp.Or(l.Stall, 10*time.Second)
	l.DrainTime = cmp.Or(l.DrainTime, 10*time.Second)
	return l, nil
}

// requestBytes bounds one request from a client that has signed in.
func (l *Limits) requestBytes() int { return l.SQLBytes + paramBytes }

// queryBytes bounds the SQL and the parameters of all of a connection's subscriptions.
func (l *Limits) queryBytes() int { return l.Subscriptions*l.SQLBytes + paramBytes }
