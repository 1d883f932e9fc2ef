package image

import (
	"fmt"
	"maps"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// countingDir counts the files that are open for reading.
type countingDir struct {
	vfs.Dir
	open atomic.Int32
}

type countedFile struct {
	vfs.File
	dir *countingDir
}

func (d *countingDir) Open(name string) (vfs.File, error) {
	file, err := d.Dir.Open(name)
	if err != nil {
		return nil, err
	}
	d.open.Add(1)
	return countedFile{file, d}, nil
}

func (f countedFile) Close() error {
	f.dir.open.Add(-1)
	return f.File.Close()
}

func TestATransferOpensOneFileAtATime(t *testing.T) {
	t.Parallel()
	const sections = 3 * minOpenFiles
	dir := &countingDir{Dir: vfs.NewMemory()}
	source, err := Pebble{}.Create(dir, prefix)
	check(t, err)
	defer source.Close()
	source.Bulk()
	check(t, source.Write(func(w Writer) (err error) {
		for n := 0; n < sections && err == nil; n++ {
			err = w.Set(fmt.Appendf(nil, "%04d key", n), []byte("value"))
		}
		return err
	}))
	want, err := read(source) // That opens as many as the image keeps open by itself.
	check(t, err)
	before := dir.open.Load()
	sent := &meddler{first: func() {
		if more := dir.open.Load() - before; more > sections/4 {
			t.Errorf("the transfer holds %d files open", more)
		}
	}}
	check(t, source.Send(sent))
	target, err := Pebble{}.Receive(vfs.NewMemory(), prefix, sent)
	check(t, err)
	defer target.Close()
	if got, err := read(target); err != nil || !maps.Equal(got, want) || len(got) != sections {
		t.Errorf("got %d entries and %v", len(got), err)
	}
}
