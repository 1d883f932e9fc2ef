package store

import "sort"

// A queue keeps one spare chunk, and another for each spareShare that it uses.
const spareShare = 16

// queue is a first-in, first-out list.
type queue[T any] struct {
	// The first popped items of the first chunk are gone. No chunk but the last has room, and none is all gone.
	chunks [][]T
	popped int
	// spares are used again, since a minute's commits pass through some queues.
	spares [][]T
}

func (q *queue[T]) push(item T) {
	last := len(q.chunks) - 1
	if last < 0 || len(q.chunks[last]) == chunkItems {
		q.chunks, last = append(q.chunks, q.emptyChunk()), last+1
	}
	q.chunks[last] = append(q.chunks[last], item)
}

func (q *queue[T]) emptyChunk() (chunk []T) {
	last := len(q.spares) - 1
	if last < 0 {
		return make([]T, 0, chunkItems)
	}
	chunk, q.spares[last], q.spares = q.spares[last], nil, q.spares[:last]
	return chunk
}

// items gives what is left of a chunk.
func (q *queue[T]) items(chunk int) []T {
	if chunk == 0 {
		return q.chunks[0][q.popped:]
	}
	return q.chunks[chunk]
}

// last finds the last item that passes a test, which all before it must pass too.
func (q *queue[T]) last(test func(T) bool) (item T, found bool) {
	passed := sort.Search(len(q.chunks), func(i int) bool { return !test(q.items(i)[0]) })
	if passed == 0 {
		return item, false
	}
	items := q.items(passed - 1)
	return items[sort.Search(len(items), func(i int) bool { return !test(items[i]) })-1], true
}

// popIf removes the first item if there is one and it is due.
func (q *queue[T]) popIf(due func(T) bool) (item T, found bool) {
	if len(q.chunks) == 0 || !due(q.items(0)[0]) {
		return item, false
	}
	item = q.items(0)[0]
	clear(q.items(0)[:1]) // Or its chunk would keep alive what it points to.
	if q.popped++; q.popped == len(q.chunks[0]) {
		q.dropFirstChunk()
	}
	return item, true
}

func (q *queue[T]) dropFirstChunk() {
	q.spares = append(q.spares, q.chunks[0][:0])
	q.chunks[0], q.popped = nil, 0
	if len(q.chunks) == 1 {
		q.chunks = q.chunks[:0]
	} else {
		q.chunks = q.chunks[1:]
	}
	kept := min(len(q.spares), 1+len(q.chunks)/spareShare)
	clear(q.spares[kept:])
	q.spares = q.spares[:kept]
}
