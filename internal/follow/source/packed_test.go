package source

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/spool"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// shelve opens the stream again, with all but the start of each large transaction on a disk. It
// gives a count of the packed entries.
func (m *mirror) shelve(disk vfs.Dir) (packed *int) {
	m.t.Helper()
	m.stream.Close()
	m.source.config.Dir, m.source.maxHeldBytes, m.offer = disk, 100<<10, func(*entry.Part) {}
	check(m.t, m.connect())
	packed = new(int)
	m.observe = func(e *entry.Entry) {
		if e.Packed() {
			*packed++
		}
	}
	return packed
}

func TestAHugeTransactionIsReadOnceAndKeptOnDisk(t *testing.T) {
	onEachPrimary(t, func(t *testing.T, url string) {
		m := follow(t, url, notes)
		m.source.maxEarlyBytes = 1 << 20
		packed := m.shelve(vfs.NewMemory())
		streams := m.streams
		m.exec("BEGIN;" + fill("notes", 100, 50_000) + "UPDATE notes SET body = 'again' WHERE id % 2 = 0; DELETE FROM notes WHERE id % 5 = 0; COMMIT")
		m.verify()
		wantEqual(t, "packed entries", *packed, 1)
		wantEqual(t, "streams", m.streams, streams)
	})
}

func TestAPackedTransactionTakesBackSavepointsAndMigrates(t *testing.T) {
	onEachPrimary(t, func(t *testing.T, url string) {
		m := follow(t, url, notes)
		packed := m.shelve(vfs.NewMemory())
		for i, between := range []string{
			"SAVEPOINT s;" + fill("notes", 1_000_000, 3000) + "ROLLBACK TO s;",
			"ALTER TABLE notes ADD extra int DEFAULT 7;",
			"TRUNCATE notes;",
		} {
			m.exec("BEGIN;" + fill("notes", 100+i*30_000, 10_000) + between + fill("notes", 20_000+i*30_000, 10_000) + "COMMIT")
			m.verify()
			wantEqual(t, "packed entries", *packed, i+1)
		}
	})
}

func TestAPackedTransactionWaitsForACopy(t *testing.T) {
	m := followLarge(t)
	m.pace()
	packed := m.shelve(vfs.NewMemory())
	m.exec(rewriteKeyed)
	m.until(m.bringsRows)
	m.exec("BEGIN; UPDATE keyless SET n = 1; UPDATE keyed SET n = n + 5; UPDATE keyless SET n = 2; COMMIT")
	deferred := 0
	count := m.observe
	m.observe = func(e *entry.Entry) {
		if count(e); e.Packed() {
			check(t, e.Bookkeeping(func(*entry.Op) { deferred++ }))
		}
	}
	m.verify()
	wantEqual(t, "packed entries", *packed, 1)
	wantEqual(t, "deferred changes", deferred, 10_000)
}

// The physical log has the whole transaction first, and must not pass it on from memory.
func TestATransactionIsPackedWhicheverLogIsAhead(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	packed := m.shelve(vfs.NewMemory())
	m.lead()
	m.exec(fill("notes", 100, 10_000))
	wantEqual(t, "whether it came without the logical stream", m.beatsWithin(500*time.Millisecond), false)
	m.awaitSender()
	m.verify()
	wantEqual(t, "packed entries", *packed, 1)
}

func TestAFullDiskEndsTheStream(t *testing.T) {
	t.Parallel()
	m, disk := follow(t, pgtest.Start(t).URL(), notes), vfs.NewMemory()
	disk.SetCapacity(1 << 10)
	m.shelve(disk)
	m.exec(fill("notes", 100, 20_000))
	changed, err := m.tryCatchUp()
	if !errors.Is(err, spool.ErrDisk) || slices.ContainsFunc(changed, (*entry.Entry).Writes) {
		t.Errorf("got %d entries and %v", len(changed), err)
	}
}

// Other commits arrive meanwhile, so only the stream can tell.
func TestALargeTransactionIsCostlyUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.source.costlyBytes = 1 << 19
	m.copy()
	check(t, m.connect())
	writer := pgtest.Connect(t, m.ownerURL)
	for _, end := range []string{"ROLLBACK", "COMMIT"} {
		wantEqual(t, "costly at first", m.stream.Costly(), false)
		must(writer.Exec(t.Context(), "BEGIN;"+fill("notes", 100, 20_000)))(t)
		m.catchUp()
		m.confirm()
		wantEqual(t, "costly while it is open", m.stream.Costly(), true)
		must(writer.Exec(t.Context(), end))(t)
		m.catchUp()
	}
	wantEqual(t, "costly after its commit", m.stream.Costly(), true)
	m.confirm()
	wantEqual(t, "costly once it is confirmed", m.stream.Costly(), false)
}

func TestAStreamIsNotReopenedBeforeALargeTransactionIsConfirmed(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.source.costlyBytes = 1 << 19
	m.copy()
	m.source.late.Store(true)
	check(t, m.connect())
	m.exec(fill("notes", 100, 20_000))
	m.catchUp()
	check(t, m.stream.endLate(t.Context(), 0))
	wantEqual(t, "whole commits before it is confirmed", m.source.late.Load(), true)
	m.confirm()
	check(t, m.stream.endLate(t.Context(), 0))
	wantEqual(t, "whole commits afterwards", m.source.late.Load(), false)
}
