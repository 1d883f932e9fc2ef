package window

import (
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// change takes back a row, gives one, or both. Keeping an update as a pair lets each operator
// replace a row where it stands.
type change = entry.Change

// fewChanges is how many changes are compared with each other rather than hashed.
const fewChanges = 8

// appendChange leaves out a change that changes nothing.
func appendChange(dst []change, c change) []change {
	if c.Old == c.New {
		return dst
	}
	return push(dst, c)
}

// copyChunk is how many changes are copied in one go, a megabyte.
const copyChunk = 32 << 10

// push is append. The runtime cannot interrupt one copy, and a collection that waits for it stops
// every user of the node. So a long buffer is copied in chunks.
func push(dst []change, c change) []change {
	if len(dst) == cap(dst) && len(dst) > copyChunk {
		dst = grow(dst, func() {})
	}
	return append(dst, c)
}

// push also gives up the turn between chunks, for a buffer that may reach millions of changes.
func (p *Pass) push(dst []change, c change) []change {
	if len(dst) == cap(dst) && len(dst) > copyChunk {
		dst = grow(dst, p.pause)
	}
	return append(dst, c)
}

func grow(full []change, pause func()) []change {
	grown := make([]change, 0, len(full)+len(full)/2)
	for chunk := range slices.Chunk(full, copyChunk) {
		grown = append(grown, chunk...)
		runtime.Gosched()
		pause()
	}
	return grown
}

// net cancels rows that changes both give and take back, in place. What is left may be applied in
// any order, and names no row that existed only midway.
func net(changes []change) []change {
	if len(changes) < 2 || !slices.ContainsFunc(changes, func(c change) bool { return c.Old != "" }) {
		return changes
	}
	if len(changes) <= fewChanges {
		cancelByComparing(changes)
	} else if mayCancel(changes) {
		cancelByCounting(changes)
	}
	return dropEmpty(changes)
}

func dropEmpty(changes []change) []change {
	return slices.DeleteFunc(changes, func(c change) bool { return c == change{} })
}

func cancelByComparing(changes []change) {
	for i := range changes {
		for j := 0; j < len(changes) && changes[i].Old != ""; j++ {
			if changes[i].Old == changes[j].New {
				changes[i].Old, changes[j].New = "", ""
			}
		}
	}
}

// mayCancel spares a bulk update the map. It is a Bloom filter of the new rows.
func mayCancel(changes []change) bool {
	const bits = 1 << 13
	var filter [bits / 64]uint64
	probe := func(row value.Row) (word *uint64, mask uint64) {
		hash := xxhash.Sum64String(string(row))
		return &filter[hash%(bits/64)], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
	}
	for _, c := range changes {
		word, mask := probe(c.New)
		*word |= mask
	}
	return slices.ContainsFunc(changes, func(c change) bool {
		word, mask := probe(c.Old)
		return c.Old != "" && *word&mask == mask
	})
}

func cancelByCounting(changes []change) {
	surplus := make(map[value.Row]int, 2*len(changes))
	for _, c := range changes {
		surplus[c.Old]--
		surplus[c.New]++
	}
	for i := range changes {
		c := &changes[i]
		if n := surplus[c.Old]; n < 0 {
			surplus[c.Old] = n + 1
		} else {
			c.Old = ""
		}
		if n := surplus[c.New]; n > 0 {
			surplus[c.New] = n - 1
		} else {
			c.New = ""
		}
	}
}

// pair joins each removal with an insertion that agrees with it on the identity columns, in place.
func pair(changes []change, identity []int) []change {
	if len(changes) < 2 || len(identity) == 0 {
		return changes
	}
	if len(changes) <= fewChanges {
		for i := range changes {
			for j := 0; j < len(changes) && changes[i].Old != "" && changes[i].New == ""; j++ {
				if changes[j].Old == "" && changes[j].New != "" && value.SameCells(changes[i].Old, changes[j].New, identity) {
					changes[i].New, changes[j].New = changes[j].New, ""
				}
			}
		}
		return dropEmpty(changes)
	}
	removals := map[string]int{}
	var key []byte
	for i, c := range changes {
		if c.New == "" {
			key = appendKey(key[:0], c.Old, identity)
			removals[string(key)] = i
		}
	}
	for j := 0; j < len(changes) && len(removals) > 0; j++ {
		if changes[j].Old != "" {
			continue
		}
		key = appendKey(key[:0], changes[j].New, identity)
		if i, ok := removals[string(key)]; ok {
			delete(removals, string(key))
			changes[i].New, changes[j].New = changes[j].New, ""
		}
	}
	return dropEmpty(changes)
}

// appendKey appends bytes that are equal for rows whose columns are equal in SQL's sense.
func appendKey(dst []byte, row value.Row, columns []int) []byte {
	for _, column := range columns {
		dst = value.AppendKey(dst, row.Value(column))
	}
	return dst
}

// appendDiff appends the changes from one sorted list to another. Rows that tie on the keys are paired.
func appendDiff(dst []change, order []value.Order, before, after []value.Row) []change {
	for len(before) > 0 || len(after) > 0 {
		var c change
		switch {
		case len(after) == 0:
			c.Old = before[0]
		case len(before) == 0:
			c.New = after[0]
		default:
			outcome := value.CompareRows(order, before[0], after[0])
			if outcome <= 0 {
				c.Old = before[0]
			}
			if outcome >= 0 {
				c.New = after[0]
			}
		}
		if c.Old != "" {
			before = before[1:]
		}
		if c.New != "" {
			after = after[1:]
		}
		dst = appendChange(dst, c)
	}
	return dst
}
