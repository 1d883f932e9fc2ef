package lock

import (
	"context"
	"errors"
	"runtime"
	"testing"
)

// queued starts a request, and returns once it waits.
func queued(ctx context.Context, table *Table, o *Owner, name Name, mode Mode) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := table.Acquire(ctx, o, name, mode)
		result <- err
	}()
	for waiting := false; !waiting && len(result) == 0; runtime.Gosched() {
		table.mu.Lock()
		waiting = o.waiting != nil
		table.mu.Unlock()
	}
	return result
}

func TestWritersAreNotStarved(t *testing.T) {
	table := NewTable()
	var reader, writer, late Owner
	table.Try(&reader, 1, Shared)
	wrote := queued(t.Context(), table, &writer, 1, Exclusive)
	if _, ok := table.Try(&late, 1, Shared); ok {
		t.Fatal("a reader passed a waiting writer")
	}
	if grant, ok := table.Try(&reader, 1, Shared); !ok || grant.Fresh {
		t.Fatalf("the holder asked again and got %+v, %v", grant, ok)
	}
	table.Release(&reader, 0, 5)
	if err := <-wrote; err != nil {
		t.Fatal(err)
	}
	table.Release(&writer, 0, 7)
	if grant, ok := table.Try(&late, 1, Shared); !ok || grant != (Grant{Fresh: true, Written: 7}) {
		t.Fatalf("got %+v, %v, want a fresh lock that was written at 7", grant, ok)
	}
}

func TestCancelLetsTheQueueMoveOn(t *testing.T) {
	table := NewTable()
	var reader, writer, late Owner
	table.Try(&reader, 1, Shared)
	ctx, cancel := context.WithCancel(t.Context())
	wrote := queued(ctx, table, &writer, 1, Exclusive)
	read := queued(t.Context(), table, &late, 1, Shared)
	cancel()
	if writeErr, readErr := <-wrote, <-read; !errors.Is(writeErr, context.Canceled) || readErr != nil {
		t.Fatalf("the writer got %v, and the reader behind it %v", writeErr, readErr)
	}
}

func TestDeadlocks(t *testing.T) {
	type step struct {
		owner int
		name  Name
		mode  Mode
	}
	for name, steps := range map[string][]step{
		"three rows":      {{0, 1, Exclusive}, {1, 2, Exclusive}, {2, 3, Exclusive}, {0, 2, Exclusive}, {1, 3, Exclusive}, {2, 1, Exclusive}},
		"two upgrades":    {{0, 1, Shared}, {1, 1, Shared}, {0, 1, Exclusive}, {1, 1, Exclusive}},
		"through a queue": {{0, 1, Shared}, {2, 2, Exclusive}, {1, 1, Exclusive}, {2, 1, Exclusive}, {0, 2, Exclusive}},
	} {
		t.Run(name, func(t *testing.T) {
			table, owners := NewTable(), make([]Owner, 3)
			var last <-chan error
			for i, s := range steps {
				if last = queued(t.Context(), table, &owners[s.owner], s.name, s.mode); i < len(steps)-1 && len(last) > 0 {
					if err := <-last; err != nil {
						t.Fatalf("step %d: %v", i, err)
					}
				}
			}
			if err := <-last; !errors.Is(err, ErrDeadlock) {
				t.Fatalf("the request that closes the cycle got %v", err)
			}
		})
	}
}

func TestAReaderPassesTheQueueToBreakACycle(t *testing.T) {
	table := NewTable()
	var first, migration, second Owner
	table.Try(&first, 1, Shared)
	table.Try(&second, 2, Exclusive)
	migrated := queued(t.Context(), table, &migration, 1, Exclusive)
	passed := queued(t.Context(), table, &second, 1, Shared)
	wrote := queued(t.Context(), table, &first, 2, Exclusive)
	if len(wrote) > 0 {
		t.Fatalf("the request that closes the cycle got %v", <-wrote)
	}
	err := <-passed
	table.Release(&second, 0, 0)
	err = errors.Join(err, <-wrote)
	table.Release(&first, 0, 0)
	if err = errors.Join(err, <-migrated); err != nil {
		t.Fatal(err)
	}
}

func TestNeighboursInABlockAreSeparateLocks(t *testing.T) {
	table := NewTable()
	var bulk, other Owner
	for name := range Name(40) {
		table.Try(&bulk, name, Exclusive)
	}
	taken := func(name Name, mode Mode) bool { _, ok := table.Try(&other, name, mode); return ok }
	if taken(7, Shared) || taken(8, Exclusive) || !taken(40, Exclusive) {
		t.Fatal("want only the lock that the bulk writer does not hold")
	}
	table.Release(&bulk, 8, 0)
	if taken(7, Shared) || taken(6, Exclusive) || !taken(8, Exclusive) || !taken(9, Shared) {
		t.Fatal("want only the locks that were released")
	}
	table.Release(&bulk, 0, 0)
	table.Release(&other, 0, 0)
	if len(table.locks)+len(table.blocks) > 0 {
		t.Errorf("left over: %v and %v", table.locks, table.blocks)
	}
}
