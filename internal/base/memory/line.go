package memory

import (
	"container/list"
	"sync"
)

const (
	// Half of a line's room is shared out in minPlaces, or one for each core. Work that outgrows its place is large.
	minPlaces = 32
	// Once large work has half of the room, only the oldest leaders go on, as far as they fit in all of it.
	leaders = 4
	// The nth piece of work in a full line still has an nth of a tailShare of the room, so that a modest
	// one passes those that are slow and large.
	tailShare = 4
	// A kind is rare while it has at most one in rareShare of the line.
	rareShare = 8
)

// line is costly work in progress, the oldest first, but for the work whose kind was rare when it came.
type line struct {
	mu          sync.Mutex
	works       list.List
	room, place int
	payers      map[Payer]bool // scratch
}

// enter keeps the first place for the oldest, so that all work ends. What is passed keeps its memory, so a line may hold twice its room.
func (l *line) enter(w *Work) *list.Element {
	last, alike := l.works.Front(), 0
	for e := last; e != nil && w.kind != 0; e = e.Next() {
		other := e.Value.(*Work)
		if other.kind == w.kind {
			alike++
		}
		if other.rare || other.payer == w.payer && w.payer != 0 {
			last = e
		}
	}
	w.rare = w.kind != 0 && alike <= l.works.Len()/rareShare
	if !w.rare || last == nil {
		return l.works.PushBack(w)
	}
	return l.works.InsertAfter(w, last)
}

// change also admits those who then have room.
func (l *line) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	var scratch [minPlaces]*Work
	placed, allLarge := l.appendPlaced(scratch[:0]), 0
	for _, w := range placed {
		if w.counted > l.place {
			allLarge += w.counted
		}
	}
	rank, upToHere := 0, 0
	for _, w := range placed {
		if w.counted > l.place {
			rank, upToHere = rank+1, upToHere+w.counted
			if rank > 1 && allLarge > l.room/2 && (rank > leaders || upToHere > l.room) {
				continue
			}
		}
		w.admit()
	}
}

func (w *Work) admit() {
	if w.admitted != nil {
		close(w.admitted)
		w.admitted = nil
	}
}

// oneEach yields the oldest work of each payer.
func (l *line) oneEach(yield func(*Work) bool) {
	defer clear(l.payers)
	for e := l.works.Front(); e != nil; e = e.Next() {
		if w := e.Value.(*Work); !l.payers[w.payer] {
			l.payers[w.payer] = w.payer != 0
			if !yield(w) {
				return
			}
		}
	}
}

// appendPlaced appends the work that has a place. It admits what is behind that and needs little.
func (l *line) appendPlaced(placed []*Work) []*Work {
	taken, nth := 0, minPlaces
	for w := range l.oneEach {
		if taken >= l.room/2 {
			nth++
			share := l.room / tailShare / nth
			if share < NextAsk(CostlyBytes) {
				break
			}
			if NextAsk(w.counted) <= share {
				w.admit()
			}
		} else {
			placed = append(placed, w)
			if w.reserved {
				taken += l.place
			} else {
				taken += min(w.counted, l.place)
			}
		}
	}
	return placed
}
