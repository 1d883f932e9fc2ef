package image

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	pebblefs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// A transfer has, for each file, a line with its name and size, then its bytes and their CRC-32C. An empty line ends it.
// From format 4 on, those follow a line with the sender's id, and one for each file that the receiver has kept.
const (
	senderMark, keptMark = "= ", "+ "

	transferBytes = 256 << 10
	// A node that receives has no log whose syncs could wait for these.
	receiveSyncBytes = 16 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	plainName  = regexp.MustCompile(`^[\w.-]+$`)
)

func (d *database) Send(to io.Writer, kept ...string) error {
	dir := fmt.Sprint(outgoingPrefix, d.stagings.Add(1))
	defer func() { _ = d.outgoing.RemoveAll(dir) }()
	if err := d.use(func() error { return d.files.explain(d.db.Checkpoint(dir)) }); err != nil {
		return err
	}
	names, err := d.outgoing.List(dir)
	if err == nil {
		names, err = d.sendHead(to, names, kept)
	}
	buffer := make([]byte, transferBytes)
	for i := 0; i < len(names) && err == nil; i++ {
		err = d.sendFile(to, dir, names[i], buffer)
	}
	if err == nil {
		_, err = fmt.Fprintln(to)
	}
	return err
}

// sendHead gives the files that are left to send.
func (d *database) sendHead(to io.Writer, names, kept []string) (lacking []string, err error) {
	lines, sorted := []string{senderMark + d.id + "\n"}, slices.Sorted(slices.Values(kept))
	for _, name := range names {
		if _, found := slices.BinarySearch(sorted, keptName(d.id, name)); found {
			lines = append(lines, keptMark+name+"\n")
		} else {
			lacking = append(lacking, name)
		}
	}
	_, err = io.WriteString(to, strings.Join(lines, ""))
	return lacking, err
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

// Receive implements Format.
func (p Pebble) Receive(dir vfs.Dir, prefix string, from io.Reader) (Image, error) {
	a := &arrival{into: newFiles(dir, prefix)}
	if err := a.receive(bufio.NewReaderSize(from, transferBytes)); err != nil {
		a.keep()
		return nil, err
	}
	if err := dir.Sync(); err != nil {
		return nil, err
	}
	return p.Open(dir, prefix)
}

func (a *arrival) receive(source *bufio.Reader) error {
	for {
		line, err := source.ReadSlice('\n')
		if err == nil && len(line) == 1 {
			_, err := source.WriteTo(io.Discard) // The sender's own failure comes last.
			return err
		}
		if err == nil {
			err = a.follow(string(line[:len(line)-1]), source)
		}
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("receiving an image: %w", io.ErrUnexpectedEOF)
		}
		if err != nil {
			return err
		}
	}
}

// follow does what one line of a transfer says.
func (a *arrival) follow(line string, source io.Reader) error {
	if id, found := strings.CutPrefix(line, senderMark); found && plainName.MatchString(id) {
		return a.meet(id)
	}
	if name, found := strings.CutPrefix(line, keptMark); found && plainName.MatchString(name) {
		return a.reuse(name)
	}
	var name string
	var size int64
	if _, err := fmt.Sscanln(line, &name, &size); err != nil || !plainName.MatchString(name) {
		return errors.New("receiving an image: a file has no proper name or size")
	}
	if err := a.dropNeedless(); err != nil {
		return err
	}
	if err := receiveFile(a.into, name, size, source); err != nil {
		return err
	}
	a.add(name, size)
	return nil
}

func receiveFile(into *files, name string, size int64, source io.Reader) error {
	made, err := into.dir.Create(into.onDisk(name))
	if err != nil {
		return err
	}
	defer made.Close()
	checksum := crc32.New(castagnoli)
	to := io.MultiWriter(io.NewOffsetWriter(made, 0), checksum)
	for ; size > 0; size -= receiveSyncBytes {
		if _, err := io.CopyN(to, source, min(size, receiveSyncBytes)); err != nil {
			return err
		}
		if err := made.Sync(); err != nil {
			return err
		}
	}
	var sent uint32
	err = binary.Read(source, binary.LittleEndian, &sent)
	if err == nil && sent != checksum.Sum32() {
		return fmt.Errorf("receiving an image: %s has changed on the way", name)
	}
	return err
}
