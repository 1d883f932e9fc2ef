// Package hugepages puts Go's heap on huge pages where Linux gives them only to those who ask.
//
// A node reads gigabytes at random, and on a virtual machine most of those reads also miss the cache of
// page tables. Go never asks for huge pages, and its new memory loses any advice given beforehand. But it
// never unmaps its heap, and fills it from the lowest address. So one large allocation is made, advised and
// freed without being touched, and the heap then grows into it.
package hugepages

const (
	// maxBytes bounds the memory that is advised. Go's own records of it take about a thousandth.
	maxBytes = 16 << 30
	// Huge pages cost a few hundred MiB, which a process with less than minLimitBytes cannot spare.
	minLimitBytes = 3 << 30
	// The first smallHeapBytes stay on ordinary pages, so a small node pays nothing.
	smallHeapBytes = 256 << 20
)

// Request is best called before the heap has grown, with the most memory that the process may take. It
// changes only speed, and does nothing where the system would not honour it. See journal/waiting-for-memory.md.
func Request(limitBytes int64) {
	if limitBytes >= minLimitBytes {
		request(int(min(maxBytes, limitBytes/4*3)))
	}
}
