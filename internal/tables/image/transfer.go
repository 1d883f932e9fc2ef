package image

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblefs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// A transfer has, for each file, a line with its name and size, then its bytes and their CRC-32C. An empty line ends it.
// First come the files that the receiver has already, each as a line with its name and the one that it has there.
// One that differs gets such a line too, with noMatch. Comparing takes time, and the receiver gives up on a silent peer.
const (
	noMatch       = "-"
	transferBytes = 256 << 10
	// A node that receives has no log whose syncs could wait for these.
	receiveSyncBytes = 16 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	plainName  = regexp.MustCompile(`^[\w.-]+$`)
)

func (d *database) Send(to io.Writer, arrived ...string) error {
	dir := fmt.Sprint(outgoingPrefix, d.stagings.Add(1))
	defer func() { _ = d.outgoing.RemoveAll(dir) }()
	if err := d.use(func() error { return d.files.explain(d.db.Checkpoint(dir)) }); err != nil {
		return err
	}
	names, err := d.outgoing.List(dir)
	buffer := make([]byte, transferBytes)
	if err == nil {
		names, err = d.skipArrived(to, dir, names, slices.Sorted(slices.Values(arrived)), buffer)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = d.sendFile(to, dir, names[i], buffer)
	}
	if err == nil {
		_, err = fmt.Fprintln(to)
	}
	return err
}

// skipArrived gives the files that must be sent, oldest first. Those are the least likely to be merged away before another attempt.
func (d *database) skipArrived(to io.Writer, dir string, names, arrived []string, buffer []byte) (missing []string, err error) {
	slices.Sort(names)
	for _, name := range names {
		at, _ := slices.BinarySearch(arrived, arrivedStem(name))
		if at == len(arrived) || !strings.HasPrefix(arrived[at], arrivedStem(name)) {
			missing = append(missing, name)
			continue
		}
		match := arrived[at]
		if !d.isArrived(dir, name, match, buffer) {
			missing, match = append(missing, name), noMatch
		}
		if _, err := fmt.Fprintln(to, name, match); err != nil {
			return nil, err
		}
	}
	return missing, nil
}

// isArrived leaves a file that cannot be read to sendFile.
func (d *database) isArrived(dir, name, arrived string, buffer []byte) bool {
	sorted, found := d.outgoing.links.Load(dir + "/" + name)
	if !found {
		return false
	}
	digest := xxhash.New()
	_, err := io.CopyBuffer(digest, io.NewSectionReader(sorted.(pebblefs.File), 0, math.MaxInt64), buffer)
	return err == nil && arrivedName(name, digest.Sum64()) == arrived
}

func (d *database) sendFile(to io.Writer, dir, name string, buffer []byte) error {
	from, err := d.outgoing.take(dir + "/" + name)
	if err != nil {
		return err
	}
	defer from.Close()
	info, err := from.Stat()
	if err == nil && strings.HasSuffix(name, sortedSuffix) {
		err = d.checkBlocks(from)
	}
	if err := d.files.explain(err); err != nil {
		return err
	}
	if _, err := fmt.Fprintln(to, name, info.Size()); err != nil {
		return err
	}
	checksum := crc32.New(castagnoli)
	if _, err := io.CopyBuffer(io.MultiWriter(to, checksum), io.NewSectionReader(from, 0, info.Size()), buffer); err != nil {
		return err
	}
	return binary.Write(to, binary.LittleEndian, checksum.Sum32())
}

// keptOpen lends a file to a reader that would close it.
type keptOpen struct{ pebblefs.File }

func (keptOpen) Close() error { return nil }

func (d *database) checkBlocks(sorted pebblefs.File) error {
	readable, err := sstable.NewSimpleReadable(keptOpen{sorted})
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, d.reading)
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// reception is one attempt at a transfer.
type reception struct {
	dir    vfs.Dir
	source *bufio.Reader
	// whole has the files so far: the sender's names, by those that they have here.
	whole map[string]string
	// tidied is set once what the sender had no use for is gone.
	tidied bool
}

// Receive implements Format.
func (p Pebble) Receive(dir vfs.Dir, prefix string, from io.Reader) (Image, error) {
	r := reception{dir: dir, source: bufio.NewReaderSize(from, transferBytes), whole: map[string]string{}}
	for {
		line, err := r.source.ReadSlice('\n')
		if err == nil && len(line) == 1 {
			break
		}
		if err == nil {
			err = r.take(string(line))
		}
		if errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("receiving an image: %w", io.ErrUnexpectedEOF)
		}
		if err != nil {
			return nil, err
		}
	}
	if _, err := r.source.WriteTo(io.Discard); err != nil { // The sender's own failure comes last.
		return nil, err
	}
	into := newFiles(dir, prefix)
	for _, arrived := range slices.Sorted(maps.Keys(r.whole)) {
		if err := dir.Rename(arrived, into.onDisk(r.whole[arrived])); err != nil {
			return nil, err
		}
	}
	if err := dir.Sync(); err != nil {
		return nil, err
	}
	return p.Open(dir, prefix)
}

func (r *reception) take(line string) error {
	name, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
	size, err := strconv.ParseInt(rest, 10, 64)
	switch {
	case rest == noMatch:
		return nil
	case plainName.MatchString(rest) && strings.HasPrefix(rest, arrivedStem(name)):
		r.whole[rest] = name
		return nil
	case err != nil || !plainName.MatchString(name):
		return errors.New("receiving an image: a file has no proper name or size")
	case !r.tidied:
		r.tidied = true
		if err := discardArrivedBut(r.dir, r.whole); err != nil {
			return err
		}
	}
	hash, err := r.writePart(size)
	if err != nil {
		return err
	}
	r.whole[arrivedName(name, hash)] = name
	return r.dir.Rename(partName, arrivedName(name, hash))
}

func (r *reception) writePart(size int64) (hash uint64, err error) {
	made, err := r.dir.Create(partName)
	if err != nil {
		return 0, err
	}
	defer made.Close()
	checksum, digest := crc32.New(castagnoli), xxhash.New()
	to := io.MultiWriter(io.NewOffsetWriter(made, 0), checksum, digest)
	for ; size > 0; size -= receiveSyncBytes {
		if _, err := io.CopyN(to, r.source, min(size, receiveSyncBytes)); err != nil {
			return 0, err
		}
		if err := made.Sync(); err != nil {
			return 0, err
		}
	}
	var sent uint32
	err = binary.Read(r.source, binary.LittleEndian, &sent)
	if err == nil && sent != checksum.Sum32() {
		return 0, errors.New("receiving an image: a file has changed on the way")
	}
	return digest.Sum64(), err
}
