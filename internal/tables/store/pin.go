package store

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// The errors of Pin.
var (
	ErrTooOld = errors.New("the position is older than the retained history")
	ErrFuture = errors.New("the position has not been reached")
)

// Pin keeps a position and all later ones readable. The store grows for as long as it is held.
type Pin struct {
	store    *Store
	position atomic.Uint64
	// own is set in the store's own pins, which hold only the horizon.
	own bool
}

// Pin holds a position, which need not be that of a commit. It fails with ErrTooOld or ErrFuture.
func (s *Store) Pin(p lsn.Position) (*Pin, error) {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	switch {
	case p < s.oldest:
		return nil, ErrTooOld
	case p > s.Head():
		return nil, ErrFuture
	}
	return s.addPin(p), nil
}

// PinHead holds the last commit.
func (s *Store) PinHead() *Pin {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	return s.addPin(s.Head())
}

// pinHorizon keeps the horizon where it is.
func (s *Store) pinHorizon() *Pin { return s.pinOwn(&s.horizon) }

// pinImage holds a position that the image has reached, and that no reader is before. So a row that changes after
// it stays in memory. Holding the horizon would do too, but reads that overlap would then keep it from ever moving.
func (s *Store) pinImage() *Pin { return s.pinOwn(&s.nextHorizon) }

func (s *Store) pinOwn(position *lsn.Position) *Pin {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	pin := s.addPin(*position)
	pin.own = true
	return pin
}

func (s *Store) addPin(p lsn.Position) *Pin {
	pin := &Pin{store: s}
	pin.position.Store(uint64(p))
	s.pins[pin] = struct{}{}
	return pin
}

// Position is the oldest position that the pin holds.
func (p *Pin) Position() lsn.Position { return lsn.Position(p.position.Load()) }

// Snapshot reads at the pin's position.
func (p *Pin) Snapshot() Snapshot { return p.At(p.Position()) }

// At reads at a position from the pin's to the head, and panics for any other. It takes no lock.
// The snapshot is valid until the pin is released or advanced past it.
func (p *Pin) At(position lsn.Position) Snapshot {
	p.mustCover(position)
	return Snapshot{store: p.store, schema: p.store.schema.Load().at(position), position: position}
}

// Advance lets go of the positions before one that is at most the head. It never moves back.
func (p *Pin) Advance(position lsn.Position) {
	if position > p.Position() {
		p.mustCover(position)
		p.position.Store(uint64(position))
	}
}

func (p *Pin) mustCover(position lsn.Position) {
	if head := p.store.Head(); position < p.Position() || position > head {
		panic(fmt.Sprintf("store: %s is outside the pinned positions, %s to %s", position, p.Position(), head))
	}
}

// Release ends the pin. It may be called again.
func (p *Pin) Release() {
	p.store.pinning.Lock()
	defer p.store.pinning.Unlock()
	delete(p.store.pins, p)
}
