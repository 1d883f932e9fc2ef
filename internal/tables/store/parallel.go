package store

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// pieceItems is the number of rows that are worth a goroutine.
const pieceItems = 2048

// onEveryCore calls work once for each of count tasks.
func onEveryCore(count int, work func(task int)) {
	var next atomic.Int64
	take := func() {
		for task := int(next.Add(1)) - 1; task < count; task = int(next.Add(1)) - 1 {
			work(task)
		}
	}
	var wg sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), count) - 1 {
		wg.Go(take)
	}
	take()
	wg.Wait()
}

// inPieces calls work for consecutive pieces of count items, on every core if there are several.
//
// Here and in gather, the job is an argument because a closure would be allocated for every small commit.
func inPieces[J any](count int, job J, work func(job J, start, end int)) {
	if count <= pieceItems {
		work(job, 0, count)
		return
	}
	shared := job
	onEveryCore((count+pieceItems-1)/pieceItems, func(i int) { work(shared, i*pieceItems, min((i+1)*pieceItems, count)) })
}

// batch is index entries and the memory of their keys.
type batch struct {
	entries []tree.Entry
	text    []byte
}

// renew makes room for about so many more bytes of text. Growing would copy it, and the keys would keep every copy alive.
func (b *batch) renew(bytes int) {
	if cap(b.text)-len(b.text) < bytes {
		b.text = make([]byte, 0, max(bytes, min(2*cap(b.text), maxChunkBytes)))
	}
}

// keepRoom is called between keys. It keeps a large text from growing.
func (b *batch) keepRoom() {
	if len(b.text) > maxChunkBytes/2 {
		b.renew(maxChunkBytes / 8)
	}
}

// join copies two texts into the batch's memory, as one.
func (b *batch) join(first, second string) string {
	b.renew(len(first) + len(second))
	start := len(b.text)
	b.text = append(append(b.text, first...), second...)
	return tree.Borrow(b.text[start:])
}

// gather gives the entries that add makes for count items, in order. They may be in the memory of scratch.
func gather[J any](count int, job J, scratch *batch, add func(job J, b *batch, i int)) []tree.Entry {
	scratch.entries, scratch.text = scratch.entries[:0], scratch.text[:0]
	if count <= pieceItems {
		for i := range count {
			add(job, scratch, i)
		}
		return scratch.entries
	}
	// Most large transactions treat all rows alike, so the first tells what the others need.
	// Their entries are then made where they belong, and not copied.
	add(job, scratch, 0)
	each, keyBytes := min(len(scratch.entries), 2), min(len(scratch.text)+4, 64)
	if cap(scratch.entries) < each*count {
		scratch.entries = make([]tree.Entry, each*count)
	}
	all := scratch.entries[:each*count]
	pieces := make([][]tree.Entry, 1+count/pieceItems)
	var uneven atomic.Bool
	inPieces(count, job, func(job J, start, end int) {
		b := batch{entries: all[each*start : each*start : each*end], text: make([]byte, 0, keyBytes*(end-start))}
		for i := start; i < end; i++ {
			add(job, &b, i)
			b.keepRoom()
		}
		pieces[start/pieceItems] = b.entries
		if len(b.entries) != each*(end-start) {
			uneven.Store(true)
		}
	})
	if uneven.Load() {
		return slices.Concat(pieces...)
	}
	return all
}
