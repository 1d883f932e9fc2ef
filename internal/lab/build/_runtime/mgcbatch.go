package runtime

import (
	"internal/runtime/gc"
	"internal/runtime/sys"
	"unsafe"
)

// Marking an object first loads a record of its span, which is seldom in the cache. Go waits for each such load in turn.
// Here pointers are marked in batches, whose loads overlap.

// markBatchSize is small because all spans' marks are at the same offset, and so share a few sets of the cache.
const markBatchSize = 32

// markBatch has pointers that gcDrain has found and not yet marked. It is empty and closed at any other time.
type markBatch struct {
	open bool
	n    int
	ptrs [markBatchSize]uintptr
}

func (w *gcWork) markSoon(p uintptr) {
	w.batch.ptrs[w.batch.n] = p
	if w.batch.n++; w.batch.n == markBatchSize {
		w.markNow()
	}
}

func (w *gcWork) markNow() {
	ptrs := w.batch.ptrs[:w.batch.n]
	w.batch.n = 0
	prefetchMarks(ptrs)
	for _, p := range ptrs {
		if tryDeferToSpanScan(p, w) {
			continue
		}
		if object, span, index := findObject(p, 0, 0); object != 0 {
			greyobject(object, 0, 0, span, w, index)
		}
	}
}

// prefetchMarks prefetches what marking the first batch of the pointers will load.
func prefetchMarks(ptrs []uintptr) {
	var slots [markBatchSize]uintptr
	n := 0
	for _, p := range ptrs[:min(len(ptrs), markBatchSize)] {
		arena := heapArenaOf(p)
		if arena == nil {
			continue
		}
		page := p / pageSize % pagesPerArena
		if arena.pageUseSpanInlineMarkBits[page/8]&(1<<(page%8)) != 0 {
			prefetchSpanEnd(p, unsafe.Sizeof(spanInlineMarkBits{}))
			continue
		}
		slots[n] = uintptr(unsafe.Pointer(&arena.spans[page]))
		sys.Prefetch(slots[n])
		n++
	}
	for _, slot := range slots[:n] {
		span := *(*uintptr)(unsafe.Pointer(slot))
		sys.Prefetch(span + unsafe.Offsetof(mspan{}.startAddr))
		sys.Prefetch(span + unsafe.Offsetof(mspan{}.gcmarkBits))
		sys.Prefetch(span + unsafe.Offsetof(mspan{}.limit))
	}
}

func prefetchSpanEnd(p, bytes uintptr) {
	const lineBytes = 64
	for end := alignDown(p, gc.PageSize) + gc.PageSize; bytes > 0; bytes -= lineBytes {
		sys.Prefetch(end - bytes)
	}
}

// prefetch fetches the marks and the map of pointers of a span that is soon to be scanned, and the object of a nearer one.
func (q *spanQueue) prefetch() {
	const far, near, size = 4, 1, uint32(len(q.ring))
	if q.tail-q.head > far {
		prefetchSpanEnd(q.ring[(q.head+far)%size].spanBase(), 2*unsafe.Sizeof(spanInlineMarkBits{}))
	}
	if q.tail-q.head > near {
		s := q.ring[(q.head+near)%size]
		class := spanInlineMarkBitsFromBase(s.spanBase()).class.sizeclass()
		sys.Prefetch(s.spanBase() + uintptr(s.objIndex())*uintptr(gc.SizeClassToSize[class]))
	}
}

const shadedBits = 10

// recentlyShaded has pointers that one processor's write barrier has shaded in a cycle. Most of what it gets are repeats.
// An object stays marked throughout a cycle, and one that is allocated in it starts marked, so a repeat needs nothing.
type recentlyShaded struct {
	cycle uint32
	ptrs  [1 << shadedBits]uintptr
}

// sift drops the repeats, in place. The caller must shade the rest.
func (r *recentlyShaded) sift(ptrs []uintptr) []uintptr {
	if cycle := work.cycles.Load(); cycle != r.cycle {
		r.cycle = cycle
		clear(r.ptrs[:])
	}
	n := 0
	for _, p := range ptrs {
		slot := &r.ptrs[uint64(p)*0x9e3779b97f4a7c15>>(64-shadedBits)]
		if p >= minLegalPointer && *slot != p {
			*slot, ptrs[n] = p, p
			n++
		}
	}
	return ptrs[:n]
}
