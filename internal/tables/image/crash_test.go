package image

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	pebblefs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// crashingDir is Pebble's own fake file system, whose model of a power cut is not ours. It loses power at a sync.
type crashingDir struct {
	fs  *pebblefs.MemFS
	rng *rand.Rand

	mu        sync.Mutex
	syncsLeft int
	after     *pebblefs.MemFS
}

func (d *crashingDir) sync(file pebblefs.File) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.syncsLeft--; d.syncsLeft >= 0 {
		return file.Sync()
	}
	if d.after == nil {
		d.after = d.fs.CrashClone(pebblefs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.rng.IntN(3), RNG: d.rng})
	}
	return vfs.ErrPowerCut
}

func (d *crashingDir) Create(name string) (vfs.File, error) {
	file, err := d.fs.Create(name, pebblefs.WriteCategoryUnspecified)
	return crashingFile{file, d}, err
}

func (d *crashingDir) Open(name string) (vfs.File, error) {
	file, err := d.fs.Open(name)
	return crashingFile{file, d}, err
}

func (d *crashingDir) Rename(from, to string) error { return d.fs.Rename(from, to) }
func (d *crashingDir) Remove(name string) error     { return d.fs.Remove(name) }

func (d *crashingDir) List() ([]string, error) {
	names, err := d.fs.List("")
	slices.Sort(names)
	return names, err
}

func (d *crashingDir) Sync() error {
	root, err := d.fs.OpenDir("")
	if err != nil {
		return err
	}
	return errors.Join(d.sync(root), root.Close())
}

type crashingFile struct {
	pebblefs.File
	dir *crashingDir
}

func (f crashingFile) Sync() error        { return f.dir.sync(f.File) }
func (crashingFile) Truncate(int64) error { return errors.ErrUnsupported }

func (f crashingFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func TestPowerCutsOnPebblesOwnFileSystem(t *testing.T) {
	t.Parallel()
	const never = 1 << 30
	r, disk := newRun(6), pebblefs.NewCrashableMem()
	create(t, &crashingDir{fs: disk, syncsLeft: never})
	for round := range uint64(100) {
		dir := &crashingDir{fs: disk, rng: rand.New(rand.NewPCG(round, 1)), syncsLeft: r.IntN(60)}
		if err := r.use(dir, 1000); !errors.Is(err, vfs.ErrPowerCut) {
			t.Fatalf("got %v", err)
		}
		disk = dir.after
		r.recover(t, &crashingDir{fs: disk, syncsLeft: never})
	}
}
