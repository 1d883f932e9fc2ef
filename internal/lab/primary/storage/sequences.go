package storage

import (
	"maps"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Sequences holds the value of each counter that has one. Values never roll back. They become
// durable with the next commit of any transaction, since that may have stored one.
type Sequences struct {
	mu       sync.Mutex
	counters map[catalog.TableID]counter
	// owed lists the counters that the next commit logs, whichever it names.
	owed []catalog.TableID
}

type counter struct {
	value int64
	// unused is set if the value is the next to be given, and not the last that was.
	unused bool
}

// unusedBit is set in the ID under which an unused value is stored.
const unusedBit catalog.TableID = 1 << 31

// Next advances a sequence.
func (s *Sequences) Next(def *catalog.Sequence) (int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id, first := def.Counter()
	c, ok := s.counters[id]
	next := c.value
	switch {
	case !ok:
		next = first
	case !c.unused:
		next += def.Increment
		if next > def.Max || next < def.Min || (next > c.value) != (def.Increment > 0) {
			return 0, sqlerr.New("2200H", "nextval: reached the end of sequence %q", def.Name)
		}
	}
	s.set(id, counter{value: next})
	return next, nil
}

// Copy gives a new counter the value of another, if that has one.
func (s *Sequences) Copy(to, from catalog.TableID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c, ok := s.counters[from]; ok {
		s.counters[to] = c
	}
}

// CheckLimits fails if a sequence's value is outside its limits.
func (s *Sequences) CheckLimits(def *catalog.Sequence) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	id, present := def.Counter()
	if c, ok := s.counters[id]; ok {
		present = c.value
	}
	if present < def.Min || present > def.Max {
		return sqlerr.New(sqlerr.InvalidParameterValue, "sequence %q is at %d, which is not between its MINVALUE and MAXVALUE", def.Name, present)
	}
	return nil
}

// Set makes a value the last one that a sequence gave, or else the next that it gives.
func (s *Sequences) Set(def *catalog.Sequence, value int64, given bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id, _ := def.Counter()
	s.set(id, counter{value, !given})
}

func (s *Sequences) set(id catalog.TableID, c counter) {
	s.counters[id] = c
	if !slices.Contains(s.owed, id) {
		s.owed = append(s.owed, id)
	}
}

// Forget empties the counters whose IDs are being given out. A transaction that rolled back may have had them.
func (s *Sequences) Forget(after, through catalog.TableID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := after + 1; id <= through; id++ {
		delete(s.counters, id)
	}
}

func (s *Sequences) owes() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.owed) > 0
}

// values gives what a commit logs.
func (s *Sequences) values(ids []catalog.TableID) map[catalog.TableID]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.owed) > 0 {
		ids, s.owed = append(s.owed, ids...), nil
	}
	return s.stored(ids)
}

// all gives what a checkpoint holds. It leaves out the counters that cat has done with.
func (s *Sequences) all(cat *catalog.Catalog) map[catalog.TableID]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(s.counters)), func(id catalog.TableID) bool { return id <= cat.StandIn.LastID })
	for _, def := range cat.StandIn.Sequences {
		id, _ := def.Counter()
		ids = append(ids, id)
	}
	return s.stored(ids)
}

func (s *Sequences) stored(ids []catalog.TableID) map[catalog.TableID]int64 {
	if len(ids) == 0 {
		return nil
	}
	values := make(map[catalog.TableID]int64, len(ids))
	for _, id := range ids {
		if c, ok := s.counters[id]; c.unused {
			values[id|unusedBit] = c.value
		} else if ok {
			values[id] = c.value
		}
	}
	return values
}

// restore is for recovery, which runs alone.
func (s *Sequences) restore(values map[catalog.TableID]int64) {
	for id, value := range values {
		s.counters[id&^unusedBit] = counter{value, id&unusedBit != 0}
	}
}
