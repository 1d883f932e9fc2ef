package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/source"
)

const (
	memoryFile = "cluster"
	notesEvery = 100 * time.Millisecond
)

// memoryNote says whose options and revocations are on the disk.
type memoryNote struct {
	member.Memory
	// Secret is the mark of the cluster secret. It is empty for notes that an earlier release has left.
	Secret string `json:",omitempty"`
}

type notes struct {
	// memory is the latest, and stored the one on disk.
	memory atomic.Pointer[memoryNote]
	stored *memoryNote
	// hasAny is set if the disk had options or revocations at the start.
	hasAny bool
	// found are those options, which wait until the member has settled whose they are.
	found   source.SetupOptions
	settled atomic.Bool
	// storedOptions is the Number of those on disk.
	storedOptions int64
	// tellOptionsUntil is counted from the node's start.
	tellOptionsUntil time.Duration
}

func (c *Cluster) loadNotes() error {
	n := &c.notes
	memory, remembers, memoryErr := readNote[memoryNote](c, memoryFile)
	if remembers {
		n.stored = &memory
	}
	options, _, optionsErr := readNote[source.SetupOptions](c, optionsFile)
	n.found, n.storedOptions = options, options.Number
	if err := errors.Join(memoryErr, optionsErr, c.loadRevocations()); err != nil {
		return err
	}
	n.hasAny = options.Number != 0 || c.revocations.List().Digest() != 0
	return nil
}

// recall gives the member's Memory and OtherSecret, for a disk whose tables are of a history.
func (c *Cluster) recall(history lsn.History) (_ *member.Memory, otherSecret bool) {
	n, seal := &c.notes, c.revocations.seal
	memory := n.stored
	if memory == nil && history == 0 && !n.hasAny {
		n.settled.Store(true)
		n.memory.Store(&memoryNote{Secret: seal.Mark()})
		return nil, false
	}
	if memory == nil {
		memory = &memoryNote{Memory: member.Memory{History: history}}
	}
	n.memory.Store(memory)
	return &memory.Memory, memory.Secret != "" && !seal.HasMark(memory.Secret)
}

func (h host) Settle(own bool) {
	if own {
		h.database.LearnSetupOptions(h.notes.found)
	} else {
		h.disownRevocations()
		if h.notes.hasAny {
			h.config.Logger.Warn("the directory is another cluster's, so the setup's options and the revocations in it are ignored", "dir", h.config.Dir)
		}
	}
	h.notes.settled.Store(true)
}

func (h host) Remember(memory member.Memory) {
	h.notes.memory.Store(&memoryNote{memory, h.revocations.seal.Mark()})
}

// keepNotes writes each change to disk, until the node stops.
func (c *Cluster) keepNotes() {
	for running := true; running; {
		running = wait.Sleep(c.ctx, notesEvery) == nil
		if err := errors.Join(c.storeTimeline(), c.storeNotes()); err != nil {
			c.fail(err)
			return
		}
	}
}

// storeNotes writes the memory last, so that it never vouches for another cluster's notes.
func (c *Cluster) storeNotes() error {
	n := &c.notes
	memory := n.memory.Load()
	if err := errors.Join(c.storeOptions(), c.storeRevocations()); err != nil || memory == n.stored {
		return err
	}
	n.stored = memory
	return c.writeNote(memoryFile, memory)
}

// readNote reads a small file that is kept apart from the tables. One that is damaged counts as none, since peers have it too.
func readNote[T any](c *Cluster, name string) (note T, found bool, err error) {
	err = changelog.ReadFile(c.dir, name, func(file io.Reader) error {
		text, err := io.ReadAll(file)
		if err == nil && json.Unmarshal(text, &note) != nil {
			return changelog.ErrCorrupt
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, changelog.ErrCorrupt) {
		var none T
		return none, false, nil
	} else if err != nil {
		return note, false, fmt.Errorf("opening %s: %w", c.config.Dir, err)
	}
	return note, true, nil
}

func (c *Cluster) writeNote(name string, note any) error {
	if err := changelog.WriteFile(c.dir, name, func(file io.Writer) error { return json.NewEncoder(file).Encode(note) }); err != nil {
		return fmt.Errorf("writing to %s: %w", c.config.Dir, err)
	}
	return nil
}
