package image

import (
	"io/fs"
	"strings"
	"sync"

	pebblefs "github.com/cockroachdb/pebble/v2/vfs"
)

// outgoingPrefix marks the directories that Pebble writes a checkpoint for a peer to.
const outgoingPrefix = "outgoing-"

// outgoing adds those directories to files. They are in memory, so a crash leaves nothing of them. A link to a
// sorted file is an empty file there, and puts off the real one's removal. It takes no descriptor.
type outgoing struct {
	*files
	memory *pebblefs.MemFS

	mu sync.Mutex
	// links has the real file of each path, and loans has those files.
	links map[string]string
	loans map[string]loan
}

type loan struct {
	links int
	// removed is set once a merge is done with the file.
	removed bool
}

func newOutgoing(f *files) *outgoing {
	return &outgoing{files: f, memory: pebblefs.NewMem(), links: map[string]string{}, loans: map[string]loan{}}
}

func (o *outgoing) holder(name string) pebblefs.FS {
	if strings.HasPrefix(name, outgoingPrefix) {
		return o.memory
	}
	return o.files
}

func (o *outgoing) Create(name string, category pebblefs.DiskWriteCategory) (pebblefs.File, error) {
	return o.holder(name).Create(name, category)
}

func (o *outgoing) MkdirAll(dir string, mode fs.FileMode) error {
	return o.holder(dir).MkdirAll(dir, mode)
}
func (o *outgoing) OpenDir(dir string) (pebblefs.File, error)   { return o.holder(dir).OpenDir(dir) }
func (o *outgoing) List(dir string) ([]string, error)           { return o.holder(dir).List(dir) }
func (o *outgoing) Stat(name string) (pebblefs.FileInfo, error) { return o.holder(name).Stat(name) }

func (o *outgoing) Link(from, to string) error {
	if !strings.HasPrefix(to, outgoingPrefix) {
		return o.files.Link(from, to)
	}
	empty, err := o.memory.Create(to, pebblefs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	l := o.loans[from]
	l.links++
	o.links[to], o.loans[from] = from, l
	return empty.Close()
}

func (o *outgoing) Remove(name string) error {
	o.mu.Lock()
	l, lent := o.loans[name]
	if lent {
		o.loans[name] = loan{l.links, true}
	}
	o.mu.Unlock()
	if lent {
		return nil
	}
	return o.files.Remove(name)
}

func (o *outgoing) unlink(name string) {
	o.mu.Lock()
	from, found := o.links[name]
	delete(o.links, name)
	l := o.loans[from]
	if l.links--; l.links > 0 {
		o.loans[from] = l
	} else {
		delete(o.loans, from)
	}
	o.mu.Unlock()
	if found && l.links == 0 && l.removed {
		_ = o.files.Remove(from) // It reports through err.
	}
}

// take opens a file of an outgoing directory, once.
func (o *outgoing) take(name string) (pebblefs.File, error) {
	o.mu.Lock()
	from, found := o.links[name]
	o.mu.Unlock()
	if !found {
		return o.memory.Open(name)
	}
	defer o.unlink(name)
	return o.Open(from)
}

func (o *outgoing) RemoveAll(dir string) error {
	names, _ := o.memory.List(dir) // If there is none, it has no links.
	for _, name := range names {
		o.unlink(dir + "/" + name)
	}
	return o.holder(dir).RemoveAll(dir)
}
