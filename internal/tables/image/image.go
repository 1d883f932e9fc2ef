// Package image keeps sorted keys and values on a node's disk, and changes them in steps that are
// whole or absent after a power cut. Package store decides what they mean.
package image

import (
	"errors"
	"io"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// ErrDamaged says that an image's files cannot be trusted. Any other failure is the disk's.
var ErrDamaged = errors.New("the image of the tables is damaged")

// Span is the keys from From on that are less than To.
type Span struct{ From, To string }

// Everything holds all keys, none of which may begin with the byte 0xff.
var Everything = Span{"", "\xff"}

// sectionBytes is the size of the prefix that the keys of one table or index share. No 0xff follows it.
const sectionBytes = 4

// Image is a Flat whose sections can be forked. layers.go explains that.
type Image interface {
	Flat
	// Fork gives each of some unused sections all the entries of an earlier one. Later changes to that one show in the fork too,
	// except at the keys that the fork has written. No value in either may be empty. A scan of a fork is not all of one
	// moment, and a Clear of either takes effect only just after the rest of its Write.
	Fork(origins map[string]string) error
	// Fold does a step towards making forks as cheap to read as other sections, and reports whether there was one. It must not
	// overlap with a Write, except to a fork whose origin has not been cleared.
	Fold(progress func(bytes int) error) (worked bool, err error)
	Layers() Layers
}

// Flat is safe for concurrent use, if writes that overlap have no key in common. Once a call has failed for damage or
// for the disk, the files stay as a crash at that moment would have left them, and all later calls fail.
type Flat interface {
	// Scan passes the entries in a span to yield, in order and all of one moment. Their memory is reused.
	// An error from yield ends the scan, and is returned as it is.
	Scan(span Span, yield func(key, value []byte) error) error
	// ScanBackward is Scan from the last entry to the first.
	ScanBackward(span Span, yield func(key, value []byte) error) error
	// Get passes the value of each key that has one to yield. Its memory is reused. Sorted keys are found sooner.
	Get(keys []string, yield func(i int, value []byte)) error
	// Write makes the changes that fill gives, all at once and durably. If fill fails there are none.
	Write(fill func(Writer) error) error
	// Bulk says that many large writes follow, and few reads, until finish is called. No Write may run beside that.
	Bulk() (finish func() error)
	// Reclaim takes the bytes of cleared spans off the disk, at the latest when the scans under way have ended.
	Reclaim([]Span) error
	// ReclaimSoon is Reclaim if that is quick. Otherwise it leaves the work to the background, where Close or a crash ends it.
	ReclaimSoon([]Span) error
	// Reclaiming reports whether any such work is left.
	Reclaiming() bool
	// Send writes the image of one moment, for Receive. It checks all of that, so damage does not spread.
	// It may leave out what Kept gave for the receiver's directory.
	Send(to io.Writer, kept ...string) error
	// Bytes is the size on disk.
	Bytes() int64
	// Err reports a failure, which may be one of work in the background.
	Err() error
	// Close does not wait for scans. No file changes after it has returned.
	Close()
}

// Writer takes changes in rising order of their keys, which may not repeat or lie in a cleared span. See Layers.Place.
// It keeps none of their memory.
type Writer interface {
	Set(key, value []byte) error
	Delete(key []byte) error
	Clear(Span) error
}

// Format makes and opens images. One consists of the files in a directory whose names have a prefix.
type Format interface {
	// Create makes an empty image, where no file has the prefix.
	Create(dir vfs.Dir, prefix string) (Image, error)
	// Receive is Create for an image with all that Send wrote. If it fails, the caller removes the files that have the prefix.
	Receive(dir vfs.Dir, prefix string, from io.Reader) (Image, error)
	// Open fails with ErrDamaged if there is none. It does not read all entries, so a scan may still find damage.
	Open(dir vfs.Dir, prefix string) (Image, error)
}
