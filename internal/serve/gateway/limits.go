package gateway

import (
	"cmp"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Limits bound what clients can cost. A zero field takes its default.
type Limits struct {
	// SQLBytes bounds one query's text.
	SQLBytes int
	// Subscriptions bounds those of one connection. The default is 1,000.
	Subscriptions int
	// UserConnections and UserSubscriptions bound those of one user. The defaults are 100 and 10,000.
	UserConnections, UserSubscriptions int
	// Connections bounds those of the node, with those that it dials to itself. The default leaves to the
	// rest of the node a twentieth of the process's open files, or up to a quarter if that is few.
	Connections int
	// BacklogBytes is how much unsent output ends a connection at its next step. So a single step of
	// any size gets through. The default is 64 MiB.
	BacklogBytes int
	// NodeBacklogBytes bounds the unsent output of all connections. As it runs out, those who hold most start no
	// large result, and then end at their next step if they are well behind. The default is 1 GiB, or a quarter of MemoryBytes.
	NodeBacklogBytes int
	// NodeQueryBytes bounds the memory of all requests and subscriptions' texts and parameters, beyond
	// smallQueryBytes a connection. The default is 384 MiB, or an eighth of MemoryBytes.
	NodeQueryBytes int
	// NodePlainBytes bounds what Config.HTTP holds in the same way. The default is 256 MiB, or an eighth of MemoryBytes.
	NodePlainBytes int
	// MemoryBytes is the memory that the node has, if that is known. It only lowers defaults.
	MemoryBytes int
	// Stall is how long a full socket may take nothing, and how long each part of signing in may
	// take. The default is 10 seconds.
	Stall time.Duration
	// DrainTime is the longest that sending all clients elsewhere takes. The default is 10 seconds.
	DrainTime time.Duration
}

// DefaultSQLBytes is the default of Limits.SQLBytes.
const DefaultSQLBytes = 64 << 10

// CheckSQLBytes fails for a query that is past a value of Limits.SQLBytes.
func CheckSQLBytes(sql string, limit int) error {
	if limit = cmp.Or(limit, DefaultSQLBytes); len(sql) > limit {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the SQL has %d bytes, and the limit is %d", len(sql), limit)
	}
	return nil
}

// The limits that operators have no reason to change.
const (
	tokenBytes = 32 << 10
	// paramBytes bounds the parameters of one query.
	paramBytes = 1 << 20
	// bytesPerParam is the memory that a parameter takes besides its text.
	bytesPerParam = 32
	// smallQueryBytes is what any connection may hold, so that a few large ones lock nobody out.
	smallQueryBytes = 64 << 10
	// leastOwnFiles covers the node's disk, database, peers and operators.
	leastOwnFiles = 256
	// smallBacklogBytes is what a healthy client may have unsent.
	smallBacklogBytes = 256 << 10
	// maxLateBytes is the replies and progress that may wait behind too much unsent output.
	maxLateBytes = 128 << 10
	// Past a burst that lets a connection subscribe to all that it may, its input is read this fast.
	requestsPerSecond   = 500
	inputBytesPerSecond = 1 << 20
	// refreshCost is how many requests one signature check counts for.
	refreshCost = 50
)

func (l Limits) withDefaults() (Limits, error) {
	if min(l.SQLBytes, l.Subscriptions, l.UserConnections, l.UserSubscriptions, l.Connections, l.BacklogBytes, l.NodeBacklogBytes, l.NodeQueryBytes, l.NodePlainBytes, l.MemoryBytes) < 0 || min(l.Stall, l.DrainTime) < 0 {
		return l, fmt.Errorf("a limit is negative: %+v", l)
	}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return l, fmt.Errorf("read the limit on open files: %w", err)
	}
	l.SQLBytes = cmp.Or(l.SQLBytes, DefaultSQLBytes)
	l.Subscriptions = cmp.Or(l.Subscriptions, 1000)
	l.UserConnections = cmp.Or(l.UserConnections, 100)
	l.UserSubscriptions = cmp.Or(l.UserSubscriptions, 10_000)
	l.Connections = cmp.Or(l.Connections, clientFiles(int(min(files.Cur, 1<<30))))
	l.BacklogBytes = cmp.Or(l.BacklogBytes, 64<<20)
	l.MemoryBytes = cmp.Or(l.MemoryBytes, math.MaxInt)
	l.NodeBacklogBytes = cmp.Or(l.NodeBacklogBytes, min(1<<30, l.MemoryBytes/4))
	l.NodeQueryBytes = cmp.Or(l.NodeQueryBytes, min(384<<20, l.MemoryBytes/8))
	l.NodePlainBytes = cmp.Or(l.NodePlainBytes, min(256<<20, l.MemoryBytes/8))
	l.Stall = cmp.Or(l.Stall, 10*time.Second)
	l.DrainTime = cmp.Or(l.DrainTime, 10*time.Second)
	return l, nil
}

func clientFiles(files int) int { return files - max(files/20, min(files/4, leastOwnFiles)) }

// requestBytes bounds one request from a client that has signed in.
func (l *Limits) requestBytes() int { return l.SQLBytes + paramBytes }

// queryBytes bounds the SQL and the parameters of all of a connection's subscriptions.
func (l *Limits) queryBytes() int { return l.Subscriptions*l.SQLBytes + paramBytes }

// userQueryBytes bounds those of a user. It allows for a full connection that has broken, beside its successor.
func (l *Limits) userQueryBytes() int { return 2 * l.queryBytes() }
