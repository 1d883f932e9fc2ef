package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/format/revocation"
)

// Limits on a node's log.
const (
	DefaultMaxLogBytes = 2 << 30
	minLogBytes        = 1 << 20
)

// Config describes one node.
type Config struct {
	// Proved, if set, is called whenever FreshAsOf may have a later answer. It must not block.
	Proved func()
	// DB is the URL of the primary, with the engine's role.
	DB string
	// AlternateDBPassword is source.Config's AlternatePassword.
	AlternateDBPassword string
	// Fenced and LogicalOnly are source.Config's.
	Fenced, LogicalOnly bool
	// Roles are those that clients may claim, as in source.Config.
	Roles []string
	// Dir holds the node's checkpoint and log.
	Dir string
	// PeerListen is where the node listens for peers. Advertise is where they find it, if elsewhere.
	PeerListen, Advertise string
	// Join lists peer addresses. One that answers is enough, and the node's own may be among them.
	Join []string
	// Zone names the nodes that are close together and may fail together. It may be empty.
	Zone string
	// Secret authenticates the node to its peers. They may have it, or AlternateSecret if that is set.
	Secret, AlternateSecret string
	// Answer, if set, answers the questions that peers put with Ask.
	Answer func(ctx context.Context, question []byte) []byte
	// Revocations, if set, is kept on disk and equal to the peers'.
	Revocations *revocation.Register
	// Retain is how long past versions of the tables can be read.
	Retain time.Duration
	// IdleAfter is how long no node must have had a client for the cluster to be idle. With zero it never is.
	IdleAfter time.Duration
	// MaxLogBytes bounds the log on disk. Zero means DefaultMaxLogBytes.
	MaxLogBytes int64
	// MaxTablesBytes bounds the rows and indexes in memory. Zero means a third of MemoryLimit.
	MaxTablesBytes int64
	// Memory, if set, is given its limit, and told what the tables and the cache of their image take.
	Memory *memory.Node
	// Registerer may be nil. A nil Logger means the default one.
	Registerer prometheus.Registerer
	Logger     *slog.Logger

	// memoryUsed is a field so that tests, which share a process, can give each node its own.
	memoryUsed func() int64
}

// listen checks the configuration, fills in its defaults and opens the peer port.
func (c *Config) listen() (net.Listener, error) {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Memory = cmp.Or(c.Memory, new(memory.Node))
	c.Revocations = cmp.Or(c.Revocations, new(revocation.Register))
	if c.memoryUsed == nil {
		c.memoryUsed = memoryUsed
	}
	if c.IdleAfter > 0 {
		c.IdleAfter = max(c.IdleAfter, leastIdleAfter)
	}
	c.MaxTablesBytes = cmp.Or(c.MaxTablesBytes, sharedMemory()/tablesShare)
	if c.MaxLogBytes = cmp.Or(c.MaxLogBytes, DefaultMaxLogBytes); c.MaxLogBytes < minLogBytes {
		return nil, fmt.Errorf("a log of %d bytes is too small: allow at least %d", c.MaxLogBytes, minLogBytes)
	}
	for _, address := range c.Join {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("--join wants HOST:PORT: %w", err)
		}
	}
	if c.Secret == "" {
		return nil, errors.New("peers exchange unfiltered rows, so they must authenticate each other: give every node the same --cluster-secret")
	}
	listener, err := wait.Listen(c.PeerListen)
	if err != nil {
		return nil, fmt.Errorf("listening for peers: %w", err)
	}
	if c.Advertise, err = advertised(cmp.Or(c.Advertise, c.PeerListen), listener.Addr()); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}

// advertised returns the address that peers are given, which is also the node's name.
func advertised(address string, listening net.Addr) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("--advertise wants HOST:PORT: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("peers cannot connect to %q: set --advertise to this machine's own address", address)
	}
	if port == "0" {
		_, port, err = net.SplitHostPort(listening.String())
	}
	return net.JoinHostPort(host, port), err
}
