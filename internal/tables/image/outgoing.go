package image

import (
	"errors"
	"io/fs"
	"strings"
	"sync"

	pebblefs "github.com/cockroachdb/pebble/v2/vfs"
)

// outgoingPrefix marks the directories that Pebble writes a checkpoint for a peer to.
const outgoingPrefix = "outgoing-"

// outgoing adds those directories to files. They are in memory, so a crash leaves nothing of them. A link to a
// sorted file is an empty file there, and holds the real one open, which a merge may then remove.
type outgoing struct {
	*files
	memory *pebblefs.MemFS
	links  sync.Map // of pebblefs.File, by path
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
	opened, err := o.Open(from)
	if err == nil {
		o.links.Store(to, opened)
	}
	return errors.Join(err, empty.Close())
}

// take opens a file of an outgoing directory, once.
func (o *outgoing) take(name string) (pebblefs.File, error) {
	if opened, found := o.links.LoadAndDelete(name); found {
		return opened.(pebblefs.File), nil
	}
	return o.memory.Open(name)
}

func (o *outgoing) RemoveAll(dir string) error {
	names, _ := o.memory.List(dir) // If there is none, it has no links.
	for _, name := range names {
		if opened, err := o.take(dir + "/" + name); err == nil {
			opened.Close()
		}
	}
	return o.holder(dir).RemoveAll(dir)
}
