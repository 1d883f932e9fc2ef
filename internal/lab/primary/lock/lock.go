// Package lock holds the stand-in's locks: shared or exclusive, granted in order of arrival, with
// deadlocks found at the moment that a wait would close the cycle.
package lock

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Name identifies what is locked. It is a hash, so two things share a lock on rare occasions,
// which can cost a wait but never an answer.
type Name uint64

// Mode says who else may hold a lock.
type Mode uint8

// The modes.
const (
	Shared Mode = iota
	Exclusive
	// Joined is Shared that passes those who wait for the lock's sharers, as PostgreSQL's shared locks on rows do.
	Joined
)

// ErrDeadlock is returned to the owner whose wait would never end.
var ErrDeadlock = sqlerr.New("40P01", "deadlock detected")

// BlockBits is the number of low bits in which the names of one block differ. An owner's exclusive
// locks in a block share one entry until somebody else wants one of them, which makes a bulk write
// of neighbouring keys cheap.
const BlockBits = 6

const (
	stampSlots = 1 << 18
	// releaseBatch bounds how long a large transaction keeps others out of the table.
	releaseBatch = 256
	// shrinkAbove is the size from which an emptied table is given back, as maps never shrink.
	shrinkAbove = 1 << 18
)

// Owner is a transaction. Its zero value holds nothing. One goroutine uses it at a time.
type Owner struct {
	// held has a name twice if its lock was upgraded, so that a release can take back just that.
	held    []Name
	waiting *request // guarded by the table's mutex
}

// Held counts the owner's locks. It is a mark for Release.
func (o *Owner) Held() int { return len(o.held) }

// Grant describes a lock that was taken.
type Grant struct {
	// Fresh is set unless the owner held the lock already.
	Fresh bool
	// Written is at or after the last commit that held the lock exclusively. Whatever the lock
	// protects has not changed since.
	Written lsn.Position
}

// Table is all locks of a database.
type Table struct {
	mu     sync.Mutex
	locks  map[Name]state
	blocks map[Name]block
	grown  bool
	stamps [stampSlots]lsn.Position
}

// block is the exclusive locks that one owner has among some names, and that are not in locks.
type block struct {
	owner *Owner
	held  uint64
}

func (n Name) inBlock() (block Name, bit uint64) { return n >> BlockBits, 1 << (n % (1 << BlockBits)) }

// state is one lock that has no place in a block.
type state struct {
	writer *Owner
	crowd  *crowd
}

type crowd struct {
	readers []*Owner
	queue   []*request
}

type request struct {
	owner   *Owner
	name    Name
	mode    Mode
	granted chan struct{}
}

// NewTable returns a table without locks.
func NewTable() *Table { return &Table{locks: map[Name]state{}, blocks: map[Name]block{}} }

func (s state) holds(o *Owner) bool {
	return s.writer == o || s.crowd != nil && slices.Contains(s.crowd.readers, o)
}

// admits reports whether the present holders leave room for a request.
func (s state) admits(o *Owner, mode Mode) bool {
	if s.writer != nil {
		return s.writer == o
	}
	return mode != Exclusive || s.crowd == nil || len(s.crowd.readers) == 0 || len(s.crowd.readers) == 1 && s.crowd.readers[0] == o
}

func (s *state) admit(o *Owner, mode Mode) {
	switch {
	case mode == Exclusive:
		s.writer = o
	case s.crowd == nil:
		s.crowd = &crowd{readers: []*Owner{o}}
	default:
		s.crowd.readers = append(s.crowd.readers, o)
	}
}

// Written is that of a Grant, for a lock that need not be held.
func (t *Table) Written(name Name) lsn.Position {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.stamps[name%stampSlots]
}

// Waiting counts the owners that wait.
func (t *Table) Waiting() (count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.locks {
		if s.crowd != nil {
			count += len(s.crowd.queue)
		}
	}
	return count
}

// Try takes a lock if that needs no wait.
func (t *Table) Try(o *Owner, name Name, mode Mode) (Grant, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.try(o, name, mode)
}

func (t *Table) try(o *Owner, name Name, mode Mode) (Grant, bool) {
	t.grown = t.grown || len(t.locks)+len(t.blocks) > shrinkAbove
	s, listed := t.locks[name]
	grant := Grant{Fresh: !s.holds(o), Written: t.stamps[name%stampSlots]}
	if !listed {
		id, bit := name.inBlock()
		switch b := t.blocks[id]; {
		case b.held&bit != 0 && b.owner == o:
			grant.Fresh = false
			return grant, true
		case b.held&bit != 0:
			t.leaveBlock(name)
			t.locks[name] = state{writer: b.owner}
			return grant, false
		case mode == Exclusive && (b.owner == nil || b.owner == o):
			t.blocks[id], o.held = block{o, b.held | bit}, append(o.held, name)
			return grant, true
		}
	}
	if !grant.Fresh && (mode != Exclusive || s.writer == o) {
		return grant, true
	}
	if !s.admits(o, mode) || grant.Fresh && mode != Joined && s.crowd != nil && len(s.crowd.queue) > 0 {
		return grant, false
	}
	s.admit(o, mode)
	t.locks[name] = s
	o.held = append(o.held, name)
	return grant, true
}

func (t *Table) leaveBlock(name Name) {
	id, bit := name.inBlock()
	if b := t.blocks[id]; b.held == bit {
		delete(t.blocks, id)
	} else {
		t.blocks[id] = block{b.owner, b.held &^ bit}
	}
}

// Acquire waits for a lock. It fails with ErrDeadlock, or with the cause of ctx's end.
func (t *Table) Acquire(ctx context.Context, o *Owner, name Name, mode Mode) (Grant, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	grant, ok := t.try(o, name, mode)
	if ok {
		return grant, nil
	}
	r := &request{owner: o, name: name, mode: mode, granted: make(chan struct{})}
	t.enqueue(r, !grant.Fresh)
	err := ErrDeadlock
	if t.untangle(o) {
		t.mu.Unlock()
		select {
		case <-r.granted:
		case <-ctx.Done():
		}
		err = context.Cause(ctx)
		t.mu.Lock()
	}
	if o.waiting != nil {
		o.waiting = nil
		s := t.locks[name]
		s.crowd.queue = slices.DeleteFunc(s.crowd.queue, func(other *request) bool { return other == r })
		t.settle(name, s)
		return grant, err
	}
	o.held = append(o.held, name)
	grant.Written = t.stamps[name%stampSlots]
	return grant, nil
}

// enqueue puts an upgrade first, since all others wait for its owner anyway.
func (t *Table) enqueue(r *request, upgrade bool) {
	s := t.locks[r.name]
	if s.crowd == nil {
		s.crowd = &crowd{}
		t.locks[r.name] = s
	}
	place := len(s.crowd.queue)
	if upgrade {
		place = 0
	}
	s.crowd.queue = slices.Insert(s.crowd.queue, place, r)
	r.owner.waiting = r
}

// untangle breaks each cycle through o by letting a request pass that only a queue holds back. It reports whether none is left.
func (t *Table) untangle(o *Owner) bool {
	for {
		var cycle []*request
		if !t.waitsFor(o, o, map[*Owner]bool{}, &cycle) {
			return true
		}
		i := slices.IndexFunc(cycle, func(r *request) bool { return t.locks[r.name].admits(r.owner, r.mode) })
		if i < 0 {
			return false
		}
		r, s := cycle[i], t.locks[cycle[i].name]
		s.crowd.queue = slices.Insert(slices.DeleteFunc(s.crowd.queue, func(other *request) bool { return other == r }), 0, r)
		t.settle(r.name, s)
	}
}

// waitsFor reports whether from cannot go on before target does. Whoever is queued ahead waits
// for the same holders, so following the holders finds every cycle.
func (t *Table) waitsFor(from, target *Owner, visited map[*Owner]bool, path *[]*request) bool {
	if from.waiting == nil || visited[from] {
		return false
	}
	visited[from] = true
	s := t.locks[from.waiting.name]
	blocks := func(holder *Owner) bool {
		return holder != nil && holder != from && (holder == target || t.waitsFor(holder, target, visited, path))
	}
	found := blocks(s.writer) || slices.ContainsFunc(s.crowd.readers, blocks)
	if found {
		*path = append(*path, from.waiting)
	}
	return found
}

// settle grants what the holders now leave room for, and stores the state.
func (t *Table) settle(name Name, s state) {
	for s.crowd != nil && len(s.crowd.queue) > 0 {
		r := s.crowd.queue[0]
		if !s.admits(r.owner, r.mode) {
			break
		}
		s.admit(r.owner, r.mode)
		s.crowd.queue, r.owner.waiting = s.crowd.queue[1:], nil
		close(r.granted)
	}
	if s.writer == nil && (s.crowd == nil || len(s.crowd.readers) == 0) {
		delete(t.locks, name)
	} else {
		t.locks[name] = s
	}
}

// Release gives up the locks that the owner took after a mark. If it committed, written is the
// position of its commit, and otherwise zero.
func (t *Table) Release(o *Owner, mark int, written lsn.Position) {
	for batch := range slices.Chunk(o.held[mark:], releaseBatch) {
		t.mu.Lock()
		for _, name := range batch {
			t.release(o, name, written)
		}
		if t.grown && len(t.locks)+len(t.blocks) < shrinkAbove/64 {
			t.locks, t.blocks, t.grown = maps.Collect(maps.All(t.locks)), maps.Collect(maps.All(t.blocks)), false
		}
		t.mu.Unlock()
	}
	if o.held = o.held[:mark]; mark == 0 && cap(o.held) > releaseBatch {
		o.held = nil
	}
}

func (t *Table) release(o *Owner, name Name, written lsn.Position) {
	s, listed := t.locks[name]
	if s.writer == o || !listed {
		t.stamps[name%stampSlots] = max(t.stamps[name%stampSlots], written)
	}
	if !listed {
		t.leaveBlock(name)
		return
	}
	if s.writer == o {
		s.writer = nil
	} else if s.crowd != nil {
		if i := slices.Index(s.crowd.readers, o); i >= 0 {
			s.crowd.readers = slices.Delete(s.crowd.readers, i, i+1)
		}
	}
	t.settle(name, s)
}
