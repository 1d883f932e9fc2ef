// Package prefetch asks the processor for memory that is about to be used, and does not wait for it.
//
// A node's tables, windows and connections fit no cache. Following a pointer then costs a few hundred
// nanoseconds, and a delivery follows dozens, each found only through the one before. Asked for
// together, they cost little more than one.
//
// Nothing here reads or keeps memory. So a Span may be out of date, or name what another goroutine is
// writing, and the worst outcome is a wait that was not saved.
package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	lineBytes = 64
	// maxLines bounds a Span. More would push each other out of the nearest cache.
	maxLines = 32
	// A Span has its count of lines in the low bits of the first line's address.
	countMask = lineBytes - 1
)

// Span is some consecutive lines of memory. It is no pointer, so it costs the collector nothing. The
// zero Span is empty.
type Span uintptr

// Bytes gives the first lines of so many bytes from an address.
func Bytes[T any](first *T, bytes uintptr) Span { return at(uintptr(unsafe.Pointer(first)), bytes) }

func at(address, bytes uintptr) Span {
	if address == 0 || bytes == 0 {
		return 0
	}
	return Span(address&^countMask | min((address&countMask+bytes+countMask)/lineBytes, maxLines))
}

// Of gives an object's memory.
func Of[T any](object *T) Span { return Bytes(object, unsafe.Sizeof(*object)) }

// Items gives the memory of a list's first items.
func Items[T any](items []T) Span {
	return Bytes(unsafe.SliceData(items), uintptr(len(items))*unsafe.Sizeof(items[0]))
}

// Text gives the memory of the start of a string.
func Text[S ~string](text S) Span { return Bytes(unsafe.StringData(string(text)), uintptr(len(text))) }

// Behind gives the object that a pointer, or an interface with one, points to. It is for those whose type
// is private to another package, and is empty for any other value.
func Behind(v reflect.Value) Span {
	if v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	if v.Kind() != reflect.Pointer {
		return 0
	}
	return at(v.Pointer(), v.Type().Elem().Size())
}

// Fetch starts to bring the span into the cache.
func (s Span) Fetch() { fetch(&s, 1) }

// All is Fetch for each of some spans.
func All(spans []Span) { fetch(unsafe.SliceData(spans), len(spans)) }
