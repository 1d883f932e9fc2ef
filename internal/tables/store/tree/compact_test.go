package tree

import (
	"fmt"
	"testing"
)

func TestATreeThatHasShrunkGivesItsMemoryBack(t *testing.T) {
	const keys, keptShare = 60_000, 50
	key := func(n int) string { return fmt.Sprintf("%08d%032x", n, n) }
	var entries, endings []Entry
	for n := range keys {
		entries = append(entries, Entry{Key: key(n), Slot: uint32(n), Begin: 1, End: Live})
		if n%keptShare > 0 {
			endings = append(endings, Ending(key(n), 2))
		}
	}
	index := New()
	index.Apply(entries, 1)
	full := index.arena.chunkBytes
	index.Apply(endings, 1)
	for range 4 {
		index.Sweep(2, keys)
	}
	if index.arena.chunkBytes > full/4 {
		t.Errorf("it has %d of its %d bytes", index.arena.chunkBytes, full)
	}
	for n := range keys {
		if slot, found := index.Find(key(n), 2); found != (n%keptShare == 0) || found && slot != uint32(n) {
			t.Fatalf("key %d has the slot %d: %v", n, slot, found)
		}
	}
}
