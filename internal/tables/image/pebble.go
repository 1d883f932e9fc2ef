package image

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

const (
	// fileBytes is the size at which a sorted file ends.
	fileBytes = 32 << 20
	// syncEveryBytes keeps a file from piling up dirty pages, which the log's next sync would have to wait for.
	syncEveryBytes = 1 << 20
	// An image keeps minOpenFiles open, or one in openShare of what the process may have. Clients leave twice that.
	minOpenFiles, openShare = 128, 40
	// minCacheBytes is enough for scans, which read each block once.
	minCacheBytes = 8 << 20
)

var errClosed = errors.New("the image is closed")

// Pebble is the Format of real nodes. See journal/image-as-checkpoint.md for its settings.
type Pebble struct {
	// CacheBytes bounds the blocks that are kept in memory.
	CacheBytes int64
}

// Create implements Format.
func (p Pebble) Create(dir vfs.Dir, prefix string) (Image, error) {
	return openPebble(dir, prefix, &pebble.Options{ErrorIfExists: true, CacheSize: p.CacheBytes})
}

// Open implements Format.
func (p Pebble) Open(dir vfs.Dir, prefix string) (Image, error) {
	open := func() (Image, error) {
		return openPebble(dir, prefix, &pebble.Options{ErrorIfNotExists: true, CacheSize: p.CacheBytes})
	}
	opened, err := open()
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && removeUnfinished(dir, prefix) == nil {
		return open()
	}
	return opened, err
}

// removeUnfinished removes the sorted files that are no part of an image, such as those of a merge that has filled the
// disk. Pebble does that too, but only after it has written a manifest.
func removeUnfinished(dir vfs.Dir, prefix string) error {
	d := &database{files: newFiles(dir, prefix), options: &pebble.Options{ReadOnly: true}}
	d.configure()
	defer d.options.Cache.Unref()
	db, err := pebble.Open("", d.options)
	if err != nil {
		return err
	}
	levels, err := db.SSTables()
	if err := errors.Join(err, db.Close(), d.Err()); err != nil {
		return err
	}
	inUse := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		inUse[table.BackingSSTNum.String()+sortedSuffix] = true
	}
	return d.files.removeAll(func(name string) bool { return strings.HasSuffix(name, sortedSuffix) && !inUse[name] })
}

// database gets all its entries as sorted files, so Pebble's own log and memory table stay empty.
type database struct {
	db       *pebble.DB
	files    *files
	outgoing *outgoing
	options  *pebble.Options
	reading  sstable.ReaderOptions
	// openCache lets the cache grow past minCacheBytes, which is of no use while all tables are in memory.
	openCache func()
	// Closing db waits for its merges. So it is left to a later call if the log may wait for a read meanwhile.
	readByKey atomic.Bool
	merging   atomic.Int32
	// promptBytes is a field so that tests need little data.
	promptBytes uint64
	// stagings numbers the writes and the transfers.
	stagings atomic.Int64
	// id is another at each Open. Under one id, a sorted file's name always means the same bytes.
	id string

	mu sync.Mutex
	// users counts the calls under way, and one more until Close. The last closes db.
	users  int
	closed bool
	// mustReopen is set while the manifest may name cleared keys, as the bounds of files that are gone, and
	// when a bulk load begins or ends.
	mustReopen bool
	// leftovers has the spans that a goroutine has yet to reclaim. It is at work on the first.
	leftovers [][]Span
	// runs counts the writes to each section in a bulk load, and is nil otherwise.
	runs map[string]int
}

func openPebble(dir vfs.Dir, prefix string, options *pebble.Options) (Image, error) {
	d := &database{files: newFiles(dir, prefix), options: options, users: 1, promptBytes: promptBytes, id: rand.Text()}
	if err := d.files.removeStaged(stagedPrefix); err != nil {
		return nil, err
	}
	d.configure()
	var err error
	if d.db, err = pebble.Open("", options); err != nil {
		options.Cache.Unref()
		return nil, d.files.explain(err)
	}
	if err := d.Err(); err != nil {
		d.Close()
		return nil, err
	}
	return WithForks(d)
}

func (d *database) configure() {
	o := d.options
	d.outgoing = newOutgoing(d.files)
	o.FS, o.Logger = d.outgoing, logger{d.files}
	o.FormatMajorVersion = pebble.FormatTableFormatV6 // Raise the replica's format with it.
	o.DisableWAL, o.MemTableSize, o.CacheSize = true, 256<<10, max(o.CacheSize, minCacheBytes)
	o.Cache = pebble.NewCache(o.CacheSize)
	d.openCache = sync.OnceFunc(o.Cache.Reserve(int(o.CacheSize - minCacheBytes)))
	o.BytesPerSync = syncEveryBytes
	var allowed syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &allowed) // It fails only for a bad argument.
	o.MaxOpenFiles = max(minOpenFiles, int(min(allowed.Cur, 1<<20)/openShare))
	o.MaxManifestFileSize = 1 << 20
	o.L0StopWritesThreshold = 1000
	o.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
	o.Experimental.ReadSamplingMultiplier = -1
	o.Experimental.TombstoneDenseCompactionThreshold = -1 // Tables that are queues would be merged again and again.
	o.EventListener = &pebble.EventListener{
		CompactionBegin: func(pebble.CompactionInfo) { d.merging.Add(1) },
		CompactionEnd:   func(pebble.CompactionInfo) { d.merging.Add(-1) },
		BackgroundError: func(err error) { _ = d.files.explain(err) },
		DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = d.files.explain(info.Details) },
	}
	for i := range o.Levels {
		o.Levels[i].BlockSize, o.Levels[i].IndexBlockSize = 8<<10, 32<<10
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.MinLZCompression }
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		o.TargetFileSizes[i] = fileBytes
	}
	o.Levels[len(o.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	o.EnsureDefaults()
	d.reading = o.MakeReaderOptions()
}

// logger keeps Pebble from ending the process. Since files hides the disk's failures from it, what
// is fatal to it is damage, such as a missing file.
type logger struct{ files *files }

func (logger) Infof(string, ...any)  {}
func (logger) Errorf(string, ...any) {}

func (l logger) Fatalf(format string, args ...any) { _ = l.files.explain(fmt.Errorf(format, args...)) }

// use keeps the database open during a call.
func (d *database) use(call func() error) error {
	d.mu.Lock()
	if err := d.Err(); err != nil {
		d.mu.Unlock()
		return err
	}
	d.users++
	d.mu.Unlock()
	err := call()
	d.leave()
	return cmp.Or(err, d.Err())
}

func (d *database) leave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch d.users--; {
	case d.users == 0:
		if d.db != nil {
			_ = d.db.Close() // It has nothing to save.
		}
		d.options.Cache.Unref()
	case d.users == 1 && d.mustReopen && d.Err() == nil && (!d.readByKey.Load() || d.merging.Load() == 0):
		d.mustReopen = false
		_ = d.files.explain(d.reopen()) // Err reports it.
	}
}

// reopen opens the database again, which is the only sure way to make Pebble start another manifest, or take other options.
func (d *database) reopen() error {
	_ = d.db.Close()
	names, err := d.files.List("")
	d.db = nil
	if err != nil {
		return err
	}
	d.options.ErrorIfExists, d.options.ErrorIfNotExists = false, true
	d.options.DisableAutomaticCompactions = d.runs != nil
	if d.db, err = pebble.Open("", d.options); err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, manifestPrefix) {
			_ = d.files.Remove(name)
		}
	}
	return nil
}

func (d *database) Close() {
	d.files.stop(errClosed)
	d.files.settle()
	d.mu.Lock()
	again := d.closed
	d.closed = true
	d.mu.Unlock()
	if !again {
		d.leave()
	}
}

func (d *database) Err() error { return d.files.err() }

func (d *database) Bytes() (bytes int64) {
	_ = d.use(func() error { bytes = d.db.Metrics().Total().TablesSize; return nil })
	return bytes
}

func (d *database) Scan(span Span, yield func(key, value []byte) error) error {
	return d.scan(span, (*pebble.Iterator).First, (*pebble.Iterator).Next, (*joiner).value, yield)
}

func (d *database) ScanBackward(span Span, yield func(key, value []byte) error) error {
	return d.scan(span, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, (*joiner).value, yield)
}

func (d *database) Get(keys []string, yield func(i int, value []byte)) error {
	return d.use(func() error {
		d.openCache()
		d.readByKey.Store(true)
		opened, err := d.db.NewIter(nil)
		if err != nil {
			return d.files.explain(err)
		}
		entries := joiner{Iterator: opened}
		defer entries.close()
		for i := 0; i < len(keys) && entries.Error() == nil; i++ {
			if !entries.SeekPrefixGE([]byte(keys[i])) {
				continue
			}
			value, err := entries.value()
			if err != nil {
				return d.files.explain(err)
			}
			yield(i, value)
		}
		return d.files.explain(entries.Error())
	})
}

func (d *database) scan(span Span, first, next func(*pebble.Iterator) bool, read func(*joiner) ([]byte, error), yield func(key, value []byte) error) error {
	return d.use(func() error {
		opened, err := d.db.NewIter(span.bounds())
		if err != nil {
			return d.files.explain(err)
		}
		entries := joiner{Iterator: opened}
		defer entries.close()
		for found := first(opened); found; found = next(opened) {
			value, err := read(&entries)
			if err != nil {
				return d.files.explain(err)
			}
			if err := yield(entries.Key(), value); err != nil {
				d.openCache() // It was no scan of a whole table.
				return err
			}
		}
		return d.files.explain(entries.Error())
	})
}

func (d *database) Write(fill func(Writer) error) error {
	cut := func(values, pieces Writer) error { return d.cutting(values, pieces, fill) }
	return d.stage(cut, func(names []string) error { return d.db.Ingest(context.Background(), names) })
}

// stage has two writers, since each takes its keys in order.
func (d *database) stage(fill func(values, pieces Writer) error, ingest func(names []string) error) error {
	return d.use(func() error {
		prefix := fmt.Sprint(stagedPrefix, d.stagings.Add(1), "-")
		values := stagedWriter{files: d.files, options: d.options.MakeWriterOptions(0, d.db.TableFormat()), prefix: prefix, noteRun: d.noteRun}
		pieces := values
		pieces.prefix += "pieces-"
		err := cmp.Or(fill(&values, &pieces), values.finishFile(), pieces.finishFile())
		if names := slices.Concat(values.names, pieces.names); err == nil && len(names) > 0 {
			err = d.files.explain(ingest(names))
		}
		if err != nil {
			_ = d.files.removeStaged(prefix) // Only to free the space: the next Open does it too.
		}
		return err
	})
}
