package sqltest

import (
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store"
)

type coldCopy struct {
	image  *hookedImage
	tables *store.Store
}

// GoCold gives the tables as a node with little memory has them after a restart. Until the next call they follow
// Store, and Exec gives their commits. Query is still answered from memory.
func (db *DB) GoCold(maxBytes int64) *store.Store {
	db.t.Helper()
	must := func(err error) {
		if err != nil {
			db.t.Fatal(err)
		}
	}
	if db.cold == nil {
		made, err := image.Pebble{}.Create(vfs.NewMemory(), "")
		must(err)
		db.t.Cleanup(made.Close)
		db.cold = &coldCopy{&hookedImage{Image: made}, db.Store}
	}
	pin, quiet := db.cold.tables.PinHead(), func(int) error { return nil }
	defer pin.Release()
	must(pin.Snapshot().Save(db.cold.image, nil, quiet))
	tables, err := store.Load(db.cold.image, store.Options{MaxBytes: maxBytes, MaxPastBytes: db.ColdPastBytes}, quiet)
	must(err)
	db.cold.tables = tables
	return tables
}

// BeforeDiskRead has each scan of the cold tables' image call hook, and fail with its error.
func (db *DB) BeforeDiskRead(hook func() error) { db.cold.image.hook.Store(&hook) }

type hookedImage struct {
	image.Image
	hook atomic.Pointer[func() error]
}

func (h *hookedImage) Scan(span image.Span, yield func(key, value []byte) error) error {
	if hook := h.hook.Load(); hook != nil {
		if err := (*hook)(); err != nil {
			return err
		}
	}
	return h.Image.Scan(span, yield)
}

// TendCold builds the indexes that the cold tables' image lacks.
func (db *DB) TendCold() {
	db.t.Helper()
	for db.cold.tables.FilesIndex() {
		if _, err := db.cold.tables.Tend(db.cold.image, func(int) error { return nil }); err != nil {
			db.t.Fatal(err)
		}
	}
}
