package image

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblefs "github.com/cockroachdb/pebble/v2/vfs"
)

// stagedPrefix marks the sorted files that are not yet part of the database.
const stagedPrefix = "staged-"

// sharedFileBytes bounds a file that has several sections. It overlaps all that lies between them, so it must be merged.
const sharedFileBytes = 256 << 10

// stagedWriter puts the changes of one Write in sorted files.
type stagedWriter struct {
	files   *files
	options sstable.WriterOptions
	prefix  string
	noteRun func(section string) (bulk bool)
	section string // of the last key
	names   []string
	// open is the last of names, or nil once that is finished. It has taken so many bytes, before compression.
	open  *sstable.Writer
	bytes int
	// shared is set if it has keys of several sections.
	shared bool
}

func (w *stagedWriter) Set(key, value []byte) error {
	if err := w.makeRoom(key, len(value)); err != nil {
		return err
	}
	return w.open.Set(key, value)
}

func (w *stagedWriter) Delete(key []byte) error {
	if err := w.makeRoom(key, 0); err != nil {
		return err
	}
	return w.open.Delete(key)
}

func (w *stagedWriter) Clear(span Span) error {
	if err := w.makeRoom([]byte(span.From), len(span.To)); err != nil {
		return err
	}
	return w.open.DeleteRange([]byte(span.From), []byte(span.To))
}

// makeRoom gives a large section files of its own, so that merging them touches no other.
func (w *stagedWriter) makeRoom(key []byte, moreBytes int) error {
	full := w.bytes > 2*fileBytes || w.shared && w.bytes > sharedFileBytes
	if section := key[:min(len(key), sectionBytes)]; string(section) != w.section {
		w.section, w.shared = string(section), w.open != nil
		bulk := w.noteRun(w.section)
		full = bulk || w.bytes > sharedFileBytes
		if bulk { // Those files end up in the lowest level.
			w.options.FilterPolicy = pebble.NoFilterPolicy
		}
	}
	if full {
		if err := w.finishFile(); err != nil {
			return err
		}
	}
	w.bytes += len(key) + moreBytes
	if w.open != nil {
		return nil
	}
	name := fmt.Sprint(w.prefix, len(w.names), sortedSuffix)
	file, err := w.files.Create(name, pebblefs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = pebblefs.NewSyncingFile(file, pebblefs.SyncingFileOptions{BytesPerSync: syncEveryBytes})
	w.names, w.open = append(w.names, name), sstable.NewWriter(objstorageprovider.NewFileWritable(file), w.options)
	return nil
}

func (w *stagedWriter) finishFile() error {
	if w.open == nil {
		return nil
	}
	err := w.open.Close()
	w.open, w.bytes, w.shared = nil, 0, false
	return cmp.Or(w.files.err(), err)
}
