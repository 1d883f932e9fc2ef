package replica

import (
	"bufio"
	"encoding/json"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// streamFormat is that of release 0.2.0, on disk and from a peer. The first line also has the fields of a
// note, and the store's own stream follows, compressed.
const streamFormat = 2

// NarrowFormat is the first whose log can lack some columns' values, or have a copy that goes range by range.
const NarrowFormat = 5

// Follows reports whether a peer that reads up to a format can take a batch, having taken all before it.
func Follows(peerFormat int, batch *chain.Batch) bool {
	if peerFormat >= NarrowFormat || len(batch.Catalog) == 0 {
		return true
	}
	tables, err := catalog.Decode(batch.Catalog)
	return err != nil || !slices.ContainsFunc(tables.Tables, func(t *catalog.Table) bool {
		return t.CopyProgress != nil || slices.ContainsFunc(t.Columns, func(c *catalog.Column) bool { return c.Unheld })
	})
}

// convertStream fills an image from a checkpoint in streamFormat.
func convertStream(to image.Image, options Options, firstLine []byte, rest io.Reader) error {
	defer memory.BeFrugal()()
	var n note
	if err := json.Unmarshal(firstLine, &n); err != nil {
		return err
	}
	tables, err := store.ReadFrom(s2.NewReader(rest), store.Options{MaxBytes: options.Store.MaxBytes, Image: to})
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, rest); err != nil { // A bad checksum or the sender's failure comes last.
		return err
	}
	return n.save(tables.PinHead().Snapshot(), to, func(int) error { return nil })
}

// migrate gives a directory in streamFormat an image, and keeps its log. The old checkpoint stays good
// until the label takes its place.
func migrate(dir vfs.Dir, options Options) (l label, err error) {
	l = label{Format: format, Image: firstImage}
	l.History, err = makeImage(l.Image, filledBy(dir, options, func(to image.Image) error {
		return changelog.ReadFile(dir, labelName, func(file io.Reader) error {
			source := bufio.NewReader(file)
			line, err := source.ReadBytes('\n')
			if err != nil {
				return err
			}
			return convertStream(to, options, line, source)
		})
	}))
	if err != nil {
		return l, err
	}
	return l, changelog.WriteFile(dir, labelName, l.write)
}
