package cluster

import (
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/source"
)

// Every node remembers the setup's options apart from the tables, since any may be the first to meet a restored database.
const (
	optionsFile = "options"
	// tellOptionsFor is how long statuses carry them after a peer was heard to lack them.
	tellOptionsFor = time.Second
)

type setupOptions struct {
	// stored is the Number of those on disk.
	stored int64
	// tellUntil is counted from the node's start.
	tellUntil atomic.Int64
}

func (c *Cluster) loadOptions() error {
	options, found, err := readNote[source.SetupOptions](c, optionsFile)
	if found {
		c.options.stored = options.Number
		c.database.LearnSetupOptions(options)
	}
	return err
}

func (c *Cluster) storeOptions() error {
	known := c.database.SetupOptions()
	if known.Number == c.options.stored {
		return nil
	}
	c.options.stored = known.Number
	return c.writeNote(optionsFile, known)
}

func (c *Cluster) hearOptions(status member.Status) {
	c.database.LearnSetupOptions(source.SetupOptions{Number: status.OptionsNumber, Record: status.Options})
	if status.OptionsNumber < c.database.SetupOptions().Number {
		c.options.tellUntil.Store(int64(time.Since(c.started) + tellOptionsFor))
	}
}

func (c *Cluster) tellOptions(status *member.Status) {
	known := c.database.SetupOptions()
	status.OptionsNumber = known.Number
	if int64(time.Since(c.started)) < c.options.tellUntil.Load() {
		status.Options = known.Record
	}
}
