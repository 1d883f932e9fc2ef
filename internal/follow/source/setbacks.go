package source

import (
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	// A table is named to the operator after namedAfter setbacks. Its queries fail after starvedAfter, once the lost copies have run for starvedFor.
	// The time between those does not count: one migration may hold the table for as long as it needs.
	namedAfter, starvedAfter = 3, 10
	starvedFor               = 2 * time.Minute
	// forgetSetbacks is for a node that was not the reader when the copy ended.
	forgetSetbacks = time.Hour
)

// setbacks counts, for each table that is marked, how often its copy has had to start again. Its methods may be called concurrently.
type setbacks struct {
	mu     sync.Mutex
	tables map[catalog.TableID]setback
}

type setback struct {
	count int
	lost  time.Duration
	last  time.Time
}

// note counts a copy that was lost, and how long it had run.
func (s *setbacks) note(table catalog.TableID, ran time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tables == nil {
		s.tables = map[catalog.TableID]setback{}
	}
	before, now := s.tables[table], time.Now()
	if now.Sub(before.last) > forgetSetbacks {
		before = setback{}
	}
	s.tables[table] = setback{before.count + 1, before.lost + ran, now}
}

// keepMarked forgets the tables that need no copy.
func (s *setbacks) keepMarked(cat *catalog.Catalog) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.tables {
		if table := cat.Table(id); table == nil || table.Copying == 0 {
			delete(s.tables, id)
		}
	}
}

// of gives a table's count, and how long its lost copies had run.
func (s *setbacks) of(table catalog.TableID) (count int, lost time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.tables[table]
	return found.count, found.lost
}
