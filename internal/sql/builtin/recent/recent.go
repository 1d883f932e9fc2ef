// Package recent remembers what was lately made from a text, so that a pattern, a path or a query that
// many rows meet is read once.
package recent

import (
	"hash/maphash"
	"strings"
	"sync/atomic"
)

// Most texts are short. What is made from a long one may be large, so few of those are kept.
const (
	shortBytes, shortSlots = 128, 256
	longBytes, longSlots   = 8 << 10, 32
)

var seed = maphash.MakeSeed()

type key[O comparable] struct {
	text    string
	options O
}

type entry[O comparable, V any] struct {
	key[O]
	made V
}

// Cache holds each value in the one slot that its text and options hash to. It is safe for concurrent use.
type Cache[O comparable, V any] struct {
	slots [shortSlots + longSlots]atomic.Pointer[entry[O, V]]
}

// Get gives what build makes of a text, which must depend only on that and the options. It keeps no
// error, and none of the caller's memory.
func (c *Cache[O, V]) Get(text string, options O, build func(text string) (V, error)) (V, error) {
	if len(text) > longBytes {
		return build(text)
	}
	k := key[O]{text, options}
	hash := maphash.Comparable(seed, k)
	slot := &c.slots[hash%shortSlots]
	if len(text) > shortBytes {
		slot = &c.slots[shortSlots+hash%longSlots]
	}
	if e := slot.Load(); e != nil && e.key == k {
		return e.made, nil
	}
	k.text = strings.Clone(text)
	made, err := build(k.text)
	if err == nil {
		slot.Store(&entry[O, V]{k, made})
	}
	return made, err
}
