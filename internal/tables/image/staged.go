package image

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblefs "github.com/cockroachdb/pebble/v2/vfs"
)

// stagedPrefix marks the sorted files that are not yet part of the database.
const stagedPrefix = "staged-"

// stagedWriter puts the changes of one Write in sorted files.
type stagedWriter struct {
	files   *files
	options sstable.WriterOptions
	names   []string
	// open is the last of names, or nil once that is finished. It has taken so many bytes, before compression.
	open  *sstable.Writer
	bytes int
}

func (w *stagedWriter) Set(key, value []byte) error {
	if err := w.makeRoom(len(key) + len(value)); err != nil {
		return err
	}
	return w.open.Set(key, value)
}

func (w *stagedWriter) Delete(key []byte) error {
	if err := w.makeRoom(len(key)); err != nil {
		return err
	}
	return w.open.Delete(key)
}

func (w *stagedWriter) Clear(span Span) error {
	if err := w.makeRoom(len(span.From) + len(span.To)); err != nil {
		return err
	}
	return w.open.DeleteRange([]byte(span.From), []byte(span.To))
}

func (w *stagedWriter) makeRoom(bytes int) error {
	if w.bytes > 2*fileBytes {
		if err := w.finishFile(); err != nil {
			return err
		}
	}
	if w.bytes += bytes; w.open != nil {
		return nil
	}
	name := fmt.Sprint(stagedPrefix, len(w.names), sortedSuffix)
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
	w.open, w.bytes = nil, 0
	return cmp.Or(w.files.err(), err)
}
