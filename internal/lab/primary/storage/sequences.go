package storage

import (
	"maps"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Sequences holds the last value of each sequence that has given one. Values never roll back.
// They become durable with the next commit that names the sequence.
type Sequences struct {
	mu   sync.Mutex
	last map[catalog.TableID]int64
}

// Next advances a sequence.
func (s *Sequences) Next(def *catalog.Sequence) (int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := def.Start
	if last, ok := s.last[def.ID]; ok {
		next = last + def.Increment
		if next > def.Max || next < def.Min || (next > last) != (def.Increment > 0) {
			return 0, sqlerr.New("2200H", "nextval: reached the end of sequence %q", def.Name)
		}
	}
	s.last[def.ID] = next
	return next, nil
}

// Set makes a value the last one that a sequence gave, and returns a function that takes it back.
func (s *Sequences) Set(id catalog.TableID, last int64) (undo func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	previous, used := s.last[id]
	s.last[id] = last
	return func() {
		if used {
			s.Set(id, previous)
		} else {
			s.Forget(id)
		}
	}
}

// Forget returns a sequence to its start.
func (s *Sequences) Forget(id catalog.TableID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.last, id)
}

func (s *Sequences) values(ids []catalog.TableID) map[catalog.TableID]int64 {
	if len(ids) == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	values := make(map[catalog.TableID]int64, len(ids))
	for _, id := range ids {
		if last, ok := s.last[id]; ok {
			values[id] = last
		}
	}
	return values
}

func (s *Sequences) all() map[catalog.TableID]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.last)
}

// restore is for recovery, which runs alone.
func (s *Sequences) restore(values map[catalog.TableID]int64) { maps.Copy(s.last, values) }
