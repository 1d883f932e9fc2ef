package store

import (
	"math"
	"slices"
	"sort"
	"sync/atomic"
)

const (
	// none is the number of no item.
	none = math.MaxUint32
	// Pools and queues grow by a chunk at a time, so a large one is never copied. Each table with a row has several.
	chunkItems = 256
)

// pool holds numbered items that never move. Only at may be called beside the writer.
type pool[T any] struct {
	chunks atomic.Pointer[[]*[chunkItems]T]
	used   uint32
	free   []uint32
	// released lists the chunks whose memory has gone. Their items are free, but not in that list.
	released []uint32
	// leastFree is the least length of free since the last shrink.
	leastFree int
}

func (p *pool[T]) at(number uint32) *T {
	chunk := (*p.chunks.Load())[number/chunkItems]
	if chunk == nil { // The compiler's own check would read the chunk's first item, and miss the cache.
		return nil
	}
	return &chunk[number%chunkItems]
}

func (p *pool[T]) take() (number uint32) {
	if len(p.free) == 0 && len(p.released) > 0 {
		p.regain()
	}
	if last := len(p.free) - 1; last >= 0 {
		number, p.free = p.free[last], p.free[:last]
		return number
	}
	if p.used%chunkItems == 0 {
		var chunks []*[chunkItems]T
		if p.used > 0 {
			chunks = *p.chunks.Load()
		}
		chunks = append(chunks, new([chunkItems]T))
		p.chunks.Store(&chunks)
	}
	p.used++
	return p.used - 1
}

func (p *pool[T]) give(number uint32) { p.free = append(p.free, number) }

// shrink lets go of the chunks that have only free items, once most items are free. Those then read as zero.
func (p *pool[T]) shrink() {
	const minFreeItems = 1 << 14
	p.leastFree = min(p.leastFree, len(p.free))
	if held := int(p.used) - len(p.released)*chunkItems; len(p.free) < 2*p.leastFree+minFreeItems || 4*len(p.free) < 3*held {
		return
	}
	chunks, zero := slices.Clone(*p.chunks.Load()), new([chunkItems]T)
	counts := make([]int, len(chunks))
	for _, number := range p.free {
		chunk := number / chunkItems
		if counts[chunk]++; counts[chunk] == chunkItems {
			chunks[chunk], p.released = zero, append(p.released, chunk)
		}
	}
	p.free = slices.Clone(slices.DeleteFunc(p.free, func(number uint32) bool { return counts[number/chunkItems] == chunkItems }))
	p.leastFree = len(p.free)
	p.chunks.Store(&chunks)
}

// regain gives memory to some released chunks. It copies the list of all, so it takes many at a time.
func (p *pool[T]) regain() {
	const share = 32
	chunks := slices.Clone(*p.chunks.Load())
	left := max(0, len(p.released)-1-len(chunks)/share)
	for _, chunk := range p.released[left:] {
		chunks[chunk] = new([chunkItems]T)
		for i := range uint32(chunkItems) {
			p.give((chunk+1)*chunkItems - 1 - i)
		}
	}
	p.released, p.leastFree = p.released[:left], len(p.free)
	p.chunks.Store(&chunks)
}

// queue is a first-in, first-out list.
type queue[T any] struct {
	chunks [][]T
}

func (q *queue[T]) push(item T) {
	last := len(q.chunks) - 1
	if last < 0 || len(q.chunks[last]) == cap(q.chunks[last]) {
		q.chunks, last = append(q.chunks, make([]T, 0, chunkItems)), last+1
	}
	q.chunks[last] = append(q.chunks[last], item)
}

// last finds the last item that passes a test, which all before it must pass too.
func (q *queue[T]) last(test func(T) bool) (item T, found bool) {
	passed := sort.Search(len(q.chunks), func(i int) bool { return len(q.chunks[i]) == 0 || !test(q.chunks[i][0]) })
	if passed == 0 {
		return item, false
	}
	chunk := q.chunks[passed-1]
	return chunk[sort.Search(len(chunk), func(i int) bool { return !test(chunk[i]) })-1], true
}

// popIf removes the first item if there is one and it is due.
func (q *queue[T]) popIf(due func(T) bool) (item T, found bool) {
	if len(q.chunks) == 0 || len(q.chunks[0]) == 0 || !due(q.chunks[0][0]) {
		return item, false
	}
	item = q.chunks[0][0]
	clear(q.chunks[0][:1]) // Or its chunk would keep alive what it points to.
	q.chunks[0] = q.chunks[0][1:]
	if cap(q.chunks[0]) == 0 {
		q.chunks[0], q.chunks = nil, q.chunks[1:]
	}
	return item, true
}
