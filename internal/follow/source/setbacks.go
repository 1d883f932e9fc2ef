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
	// invested is the work of earlier attempts that the next can carry on.
	invested time.Duration
	// interruptions counts the waits behind autovacuum since the table's last whole read.
	interruptions int
	// held is set if the last read that needed it could not have the lock which keeps new expressions out.
	held bool
	// contestedAt is when a read first lost that lock to another session, since the last that succeeded.
	contestedAt time.Time
}

// note counts a copy that was lost, and how long it had run.
func (s *setbacks) note(table catalog.TableID, ran time.Duration) {
	s.update(table, func(b *setback) { b.count, b.lost = b.count+1, b.lost+ran })
}

// invest takes the time of an attempt whose work is kept.
func (s *setbacks) invest(table catalog.TableID, ran time.Duration) {
	s.update(table, func(b *setback) { b.invested += ran })
}

// forfeit counts the loss of the work that was kept.
func (s *setbacks) forfeit(table catalog.TableID) {
	s.update(table, func(b *setback) { b.count, b.lost, b.invested = b.count+1, b.lost+b.invested, 0 })
}

// addInterruptions gives the new count. It never goes below zero.
func (s *setbacks) addInterruptions(table catalog.TableID, more int) (count int) {
	s.update(table, func(b *setback) { b.interruptions = max(0, b.interruptions+more); count = b.interruptions })
	return count
}

func (s *setbacks) update(table catalog.TableID, change func(*setback)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tables == nil {
		s.tables = map[catalog.TableID]setback{}
	}
	found := s.tables[table]
	if time.Since(found.last) > forgetSetbacks {
		found = setback{}
	}
	change(&found)
	found.last = time.Now()
	s.tables[table] = found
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

// noteHeld says whether another session has that lock.
func (s *setbacks) noteHeld(table catalog.TableID, held bool) {
	s.update(table, func(b *setback) { b.held = held })
}

// noteContest takes a read that has lost that lock, or has succeeded.
func (s *setbacks) noteContest(table catalog.TableID, lost bool) {
	s.update(table, func(b *setback) {
		if !lost {
			b.contestedAt = time.Time{}
		} else if b.contestedAt.IsZero() {
			b.contestedAt = time.Now()
		}
	})
}

// contestedFor reports whether reads have been losing that lock for some time.
func (s *setbacks) contestedFor(table catalog.TableID, least time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	since := s.tables[table].contestedAt
	return !since.IsZero() && time.Since(since) >= least
}

func (s *setbacks) isHeld(table catalog.TableID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tables[table].held
}

// of gives a table's count, and how long its lost copies had run.
func (s *setbacks) of(table catalog.TableID) (count int, lost time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.tables[table]
	return found.count, found.lost
}
