package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// fakeImages stands in for Pebble, whose goroutines would make a seed's run differ from the last. An image is
// one file on the simulated disk, so it meets all of that disk's faults.
type fakeImages struct{}

func (fakeImages) Create(dir vfs.Dir, prefix string) (image.Image, error) {
	return image.WithForks(&fakeImage{dir: dir, name: prefix + "entries", entries: map[string]string{}})
}

func (fakeImages) Open(dir vfs.Dir, prefix string) (image.Image, error) {
	f := &fakeImage{dir: dir, name: prefix + "entries", entries: map[string]string{}}
	var content []byte
	err := changelog.ReadFile(dir, f.name, func(file io.Reader) (err error) { content, err = io.ReadAll(file); return err })
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, changelog.ErrCorrupt) {
		return nil, fmt.Errorf("%w: %s", image.ErrDamaged, err.Error())
	}
	next := func() (text string) {
		size, n := binary.Uvarint(content)
		text, content = string(content[n:][:size]), content[n+int(size):]
		return text
	}
	for f.bytes = int64(len(content)); len(content) > 0; {
		key := next()
		f.entries[key] = next()
	}
	if err != nil {
		return nil, err
	}
	return image.WithForks(f)
}

func (images fakeImages) Receive(dir vfs.Dir, prefix string, from io.Reader) (image.Image, error) {
	err := changelog.WriteFile(dir, prefix+"entries", func(file io.Writer) error { _, err := io.Copy(file, from); return err })
	if err != nil {
		return nil, err
	}
	return images.Open(dir, prefix)
}

type fakeImage struct {
	dir     vfs.Dir
	name    string
	entries map[string]string
	bytes   int64
	failure error
}

func (f *fakeImage) Scan(span image.Span, yield func(key, value []byte) error) error {
	return f.scan(span, slices.All, yield)
}

func (f *fakeImage) ScanBackward(span image.Span, yield func(key, value []byte) error) error {
	return f.scan(span, slices.Backward, yield)
}

func (f *fakeImage) Get(keys []string, yield func(i int, value []byte)) error {
	for i, key := range keys {
		if value, found := f.entries[key]; found && f.failure == nil {
			yield(i, []byte(value))
		}
	}
	return f.failure
}

func (f *fakeImage) scan(span image.Span, order func([]string) iter.Seq2[int, string], yield func(key, value []byte) error) error {
	err := f.failure
	for _, key := range order(slices.Sorted(maps.Keys(f.entries))) {
		if err == nil && span.From <= key && key < span.To {
			err = yield([]byte(key), []byte(f.entries[key]))
		}
	}
	return err
}

func (f *fakeImage) Write(fill func(image.Writer) error) error {
	w := &fakeWriter{entries: maps.Clone(f.entries)}
	if err := errors.Join(f.failure, fill(w)); err != nil {
		return err
	}
	content := encodeEntries(w.entries)
	f.entries, f.bytes = w.entries, int64(len(content))
	f.failure = changelog.WriteFile(f.dir, f.name, func(file io.Writer) error { _, err := file.Write(content); return err })
	return f.failure
}

func encodeEntries(entries map[string]string) (content []byte) {
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		for _, text := range []string{key, entries[key]} {
			content = append(binary.AppendUvarint(content, uint64(len(text))), text...)
		}
	}
	return content
}

func (f *fakeImage) Send(to io.Writer, _ ...string) error {
	_, err := to.Write(encodeEntries(f.entries))
	return errors.Join(f.failure, err)
}

func (f *fakeImage) Reclaim([]image.Span) error { return f.failure }

func (f *fakeImage) ReclaimSoon([]image.Span) error { return f.failure }

func (f *fakeImage) Reclaiming() bool   { return false }
func (f *fakeImage) Bulk() func() error { return f.Err }
func (f *fakeImage) Bytes() int64       { return f.bytes }
func (f *fakeImage) Err() error         { return f.failure }
func (f *fakeImage) Close()             {}

// fakeWriter insists on the order that Pebble needs.
type fakeWriter struct {
	entries map[string]string
	least   string
}

func (w *fakeWriter) Set(key, value []byte) error {
	err := w.Delete(key)
	w.entries[string(key)] = string(value)
	return err
}

func (w *fakeWriter) Delete(key []byte) error {
	delete(w.entries, string(key))
	return w.pass(image.Span{From: string(key), To: string(key) + "\x00"})
}

func (w *fakeWriter) Clear(span image.Span) error {
	maps.DeleteFunc(w.entries, func(key, _ string) bool { return span.From <= key && key < span.To })
	return w.pass(span)
}

func (w *fakeWriter) pass(span image.Span) error {
	if span.From < w.least {
		return fmt.Errorf("the key %q is out of order", span.From)
	}
	w.least = span.To
	return nil
}
