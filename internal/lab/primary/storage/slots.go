package storage

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	slotsFile = "slots"
	// maxSlots bounds the slots, each of which keeps a catalog.
	maxSlots = 64
)

var slotName = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

// Slot is a reader's place in the log.
type Slot struct {
	Name      string `json:"name"`
	Temporary bool   `json:"-"`
	// Confirmed is the position up to which the reader needs nothing more.
	Confirmed lsn.Position `json:"confirmed"`
	// Restart is where the next stream begins to read, and Catalog is the catalog there. It is
	// at most Confirmed, and the log after it is retained.
	Restart lsn.Position     `json:"restart"`
	Catalog *catalog.Catalog `json:"catalog"`
	// Lost is set once the slot has passed the cap. It then retains nothing.
	Lost bool `json:"lost,omitempty"`
	// Holder is the session that streams from the slot or owns a temporary one, or else zero.
	Holder int32 `json:"-"`
}

// Slots is the replication slots. Their positions reach the disk within a second, so after a crash
// a reader may be sent commits again, as on PostgreSQL.
type Slots struct {
	storage *Storage
	// system tells this database from all others. A backup shares it.
	system uint64

	// streams counts the open streams.
	streams atomic.Int32

	saving sync.Mutex
	saved  []Slot

	mu  sync.Mutex
	all map[string]*Slot
}

type slotsDocument struct {
	Version int    `json:"version"`
	System  uint64 `json:"system"`
	Slots   []Slot `json:"slots"`
}

// load only reads. The slots are of use after start.
func (s *Slots) load(storage *Storage) error {
	s.storage, s.all = storage, map[string]*Slot{}
	var document slotsDocument
	err := changelog.ReadFile(storage.dir, slotsFile, func(r io.Reader) error {
		return cmp.Or(json.NewDecoder(r).Decode(&document), checkVersion(document.Version))
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s.system, s.saved = document.System, document.Slots
	for _, slot := range document.Slots {
		s.all[slot.Name] = &slot
		if slot.Catalog != nil {
			slot.Catalog.Upgrade()
		}
	}
	return err
}

// start follows recovery. If that has changed history, it drops the slots, whose readers then start afresh.
// A slot that needs records which were set aside is lost.
func (s *Slots) start(changed bool) error {
	first, _ := s.storage.log.Bounds()
	for _, slot := range s.all {
		if slot.Restart < first {
			slot.Lost, slot.Catalog = true, nil
		}
	}
	if s.system != 0 && !changed {
		return nil
	}
	s.system = cmp.Or(s.system, uint64(time.Now().UnixNano()))
	clear(s.all)
	return s.write(nil)
}

// System is the database's identifier.
func (s *Slots) System() uint64 { return s.system }

// List gives a copy of each slot, by name.
func (s *Slots) List() []Slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	var slots []Slot
	for _, name := range slices.Sorted(maps.Keys(s.all)) {
		slots = append(slots, *s.all[name])
	}
	return slots
}

// save writes the slots if they have changed. It returns the position after which they need the
// log, now or after a crash.
func (s *Slots) save() (needed lsn.Position, err error) {
	s.saving.Lock()
	defer s.saving.Unlock()
	needed = math.MaxUint64
	var lasting []Slot
	for _, slot := range s.List() {
		if !slot.Lost {
			needed = min(needed, slot.Restart)
		}
		slot.Holder = 0
		if !slot.Temporary {
			lasting = append(lasting, slot)
		}
	}
	if !slices.Equal(lasting, s.saved) {
		err = s.write(lasting)
	}
	return needed, err
}

func (s *Slots) write(slots []Slot) error {
	err := changelog.WriteFile(s.storage.dir, slotsFile, func(w io.Writer) error {
		return json.NewEncoder(w).Encode(slotsDocument{formatVersion, s.system, slots})
	})
	if err != nil {
		return fmt.Errorf("saving the slots: %w", err)
	}
	s.saved = slots
	return nil
}

// Create makes a slot at the newest visible commit, and pins the tables there for the caller.
func (s *Slots) Create(name string, temporary bool, session int32) (*store.Pin, error) {
	pin, err := s.add(name, temporary, session)
	if err != nil {
		return nil, err
	}
	if _, err := s.save(); err != nil {
		pin.Release()
		return nil, err
	}
	return pin, nil
}

func (s *Slots) add(name string, temporary bool, session int32) (*store.Pin, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !slotName.MatchString(name):
		return nil, sqlerr.New("42602", "replication slot name %q must have 1 to 63 lower-case letters, digits or underscores", name)
	case s.all[name] != nil:
		return nil, sqlerr.New("42710", "replication slot %q already exists", name)
	case len(s.all) >= maxSlots:
		return nil, sqlerr.New("53400", "all %d replication slots are in use", maxSlots)
	}
	pin := s.storage.Tables.PinHead()
	at := pin.Snapshot()
	s.all[name] = &Slot{Name: name, Temporary: temporary, Confirmed: at.Position(), Restart: at.Position(), Catalog: at.Catalog()}
	if temporary {
		s.all[name].Holder = session
	}
	return pin, nil
}

// available finds a slot that no other session holds. The caller holds the mutex.
func (s *Slots) available(name string, session int32) (*Slot, error) {
	switch slot := s.all[name]; {
	case slot == nil:
		return nil, sqlerr.New(sqlerr.UndefinedObject, "replication slot %q does not exist", name)
	case slot.Holder != 0 && slot.Holder != session:
		return nil, sqlerr.New("55006", "replication slot %q is active for PID %d", name, slot.Holder)
	default:
		return slot, nil
	}
}

// Drop removes a slot.
func (s *Slots) Drop(name string, session int32) error {
	s.mu.Lock()
	_, err := s.available(name, session)
	if err == nil {
		delete(s.all, name)
	}
	s.mu.Unlock()
	if err == nil {
		_, err = s.save()
	}
	return err
}

// DropTemporary removes the temporary slots of a session that ends.
func (s *Slots) DropTemporary(session int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.all, func(_ string, slot *Slot) bool { return slot.Temporary && slot.Holder == session })
}

func (s *Slots) enforceCap() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, slot := range s.all {
		if bytes := s.storage.log.BytesAfter(slot.Restart); !slot.Lost && bytes > s.storage.options.MaxSlotBytes {
			slog.Warn("a replication slot retained more log than the cap allows, and is lost", "slot", slot.Name, "bytes", bytes)
			slot.Lost, slot.Catalog = true, nil
		}
	}
}

// tendSlots trims the log only to what the slots on disk allow. A slot that is made meanwhile
// starts at or after the checkpoint that was read first.
func (s *Storage) tendSlots() error {
	checkpoint := lsn.Position(s.checkpointed.position.Load())
	s.Slots.enforceCap()
	needed, err := s.Slots.save()
	if err != nil {
		return err
	}
	return s.log.Trim(min(needed, checkpoint))
}
