package source

import (
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	// A table is named to the operator after namedAfter setbacks. Its queries fail after starvedAfter, which have gone on for starvedFor.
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
	count       int
	first, last time.Time
}

func (s *setbacks) note(table catalog.TableID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tables == nil {
		s.tables = map[catalog.TableID]setback{}
	}
	before, now := s.tables[table], time.Now()
	if now.Sub(before.last) > forgetSetbacks {
		before = setback{first: now}
	}
	s.tables[table] = setback{before.count + 1, before.first, now}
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

// of gives a table's count, and the time from the first to the last.
func (s *setbacks) of(table catalog.TableID) (count int, span time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.tables[table]
	return found.count, found.last.Sub(found.first)
}
