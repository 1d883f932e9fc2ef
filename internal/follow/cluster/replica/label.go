package replica

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/tables/image"
)

const (
	// labelName is where every release looks for the format.
	labelName = "checkpoint"
	// arrivingName holds a new image's label until the old replica is gone.
	arrivingName = "arriving"
	// format rises whenever earlier releases could not read a checkpoint, on disk or from a peer.
	// An image or a log of format 3 or 4 is also one of format 5.
	format = 5

	// A directory has room for two images, so that it keeps its own while a peer's arrives.
	imagePrefix             = "image-"
	firstImage, secondImage = imagePrefix + "a-", imagePrefix + "b-"
)

// Format is that of the checkpoints which this release sends.
const Format = format

// ErrOutdated says that a replica is from before release 0.2.0. It may hold wrong rows, so it counts as none.
var ErrOutdated = errors.New("the copy of the tables is from an earlier release")

// label says which image is the checkpoint. It is the first line of its file, and of what Send writes.
type label struct {
	Format  int // missing in format 1
	History lsn.History
	// Image is the prefix of the image's files.
	Image string
}

func readLabel(dir vfs.Dir) (l label, err error) {
	var line []byte
	err = changelog.ReadFile(dir, labelName, func(file io.Reader) error {
		line, _ = bufio.NewReader(file).ReadBytes('\n') // ReadFile meets the same error.
		return nil
	})
	if err != nil {
		return l, err
	}
	return parseLabel(line)
}

// IsEarlier reports whether an earlier release wrote the replica in a directory, and could not use it after Open.
func IsEarlier(dir vfs.Dir) bool {
	l, err := readLabel(dir)
	return errors.Is(err, ErrOutdated) || err == nil && l.Format < format
}

func (l label) write(to io.Writer) error { return json.NewEncoder(to).Encode(l) }

func parseLabel(line []byte) (l label, err error) {
	if err := json.Unmarshal(line, &l); err != nil {
		return l, fmt.Errorf("%w: the checkpoint's label: %w", changelog.ErrCorrupt, err)
	}
	switch {
	case l.Format > format:
		return l, fmt.Errorf("%w: the checkpoint has format %d and this release reads %d, so run the release that wrote it", changelog.ErrVersion, l.Format, format)
	case l.History == 0:
		return l, fmt.Errorf("%w: its checkpoint is not a node's", changelog.ErrKind)
	case l.Format < streamFormat:
		return l, ErrOutdated
	}
	return l, nil
}

// isUnusable reports whether an error says that a directory has no replica which is worth keeping.
func isUnusable(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, changelog.ErrCorrupt) || errors.Is(err, ErrOutdated)
}

// tidy removes what an interrupted replacement left, and reads the label.
func tidy(dir vfs.Dir) (label, error) {
	l, labelErr := readLabel(dir)
	if labelErr != nil && !isUnusable(labelErr) {
		return l, labelErr
	}
	if err := errors.Join(changelog.Discard(dir, arrivingName), removeImagesBut(dir, l.Image)); err != nil {
		return l, err
	}
	return l, labelErr
}

// removeImagesBut removes all if the name is empty.
func removeImagesBut(dir vfs.Dir, kept string) error {
	return removeAll(dir, func(name string) bool {
		return strings.HasPrefix(name, imagePrefix) && (kept == "" || !strings.HasPrefix(name, kept))
	})
}

// removeAll syncs, so that no old file returns among a new image's.
func removeAll(dir vfs.Dir, unwanted func(name string) bool) error {
	names, err := dir.List()
	removed := false
	for _, name := range names {
		if err == nil && unwanted(name) {
			err, removed = dir.Remove(name), true
		}
	}
	if err == nil && removed {
		err = dir.Sync()
	}
	return err
}

// imageSource makes an image under a prefix.
type imageSource func(prefix string) (image.Image, error)

// filledBy is for an image that begins empty.
func filledBy(dir vfs.Dir, options Options, fill func(image.Image) error) imageSource {
	return func(prefix string) (image.Image, error) {
		made, err := options.images().Create(dir, prefix)
		if err != nil {
			return nil, err
		}
		if err := fill(made); err != nil {
			made.Close()
			return nil, err
		}
		return made, nil
	}
}

// replace gets a new image, and then makes it the replica of a directory, whose old one must not be open.
func replace(dir vfs.Dir, options Options, from imageSource) (*Replica, error) {
	old, err := tidy(dir)
	if err != nil && !isUnusable(err) {
		return nil, err
	}
	l := label{Format: format, Image: firstImage}
	if old.Image == firstImage {
		l.Image = secondImage
	}
	if l.History, err = makeImage(l.Image, from); err != nil {
		_ = removeImagesBut(dir, old.Image) // Only to free the space: the next call does it too.
		return nil, asCorrupt(err)
	}
	err = changelog.WriteFile(dir, arrivingName, l.write)
	if err == nil {
		err = erase(dir)
	}
	if err == nil {
		err = errors.Join(dir.Rename(arrivingName, labelName), dir.Sync())
	}
	if err != nil {
		return nil, err
	}
	return Open(dir, options)
}

func makeImage(name string, from imageSource) (lsn.History, error) {
	made, err := from(name)
	if err != nil {
		return 0, err
	}
	defer made.Close()
	n, _, err := readNote(made)
	return n.History, err
}

// erase ends the replica in a directory, which must not be open. Its image is left to tidy.
func erase(dir vfs.Dir) error {
	if err := changelog.Discard(dir, labelName); err != nil {
		return err
	}
	if err := dir.Sync(); err != nil {
		return err
	}
	return changelog.Remove(dir)
}
