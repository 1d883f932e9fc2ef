package cluster

import (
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

func (c *Cluster) storeOptions() error {
	n := &c.notes
	if !n.settled.Load() {
		return nil
	}
	known := c.database.SetupOptions()
	if known.Number == n.storedOptions {
		return nil
	}
	n.storedOptions = known.Number
	return c.writeNote(optionsFile, known)
}

func (h host) LearnOptions(status member.Status) (lacks bool) {
	if status.Options != "" {
		h.database.LearnSetupOptions(source.SetupOptions{Number: status.OptionsNumber, Record: status.Options})
	}
	known := h.database.SetupOptions().Number
	if status.OptionsNumber < known {
		h.notes.tellOptionsUntil = time.Since(h.started) + tellOptionsFor
	}
	return status.OptionsNumber > known
}

func (h host) tellOptions(status *member.Status) {
	known := h.database.SetupOptions()
	status.OptionsNumber = known.Number
	if time.Since(h.started) < h.notes.tellOptionsUntil {
		status.Options = known.Record
	}
}
