package physical

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Package source's tests have real records, which seldom cross a page.
func TestAShutdownIsFoundAcrossTheStartOfAPage(t *testing.T) {
	checkpoint := func(kind byte) []byte {
		record := make([]byte, checkpointRoom)
		record[0], record[kindAt], record[60] = checkpointBytes, kind, 7
		sum := crc32.Checksum(slices.Concat(record[recordHeader:checkpointBytes], record[:checksumAt]), crc32.MakeTable(crc32.Castagnoli))
		binary.LittleEndian.PutUint32(record[checksumAt:], sum)
		return record
	}
	damaged, long := checkpoint(0), make([]byte, longHeader)
	damaged[61], long[2] = 1, longFlag
	const start, online = 5 * PageBytes, 0x10
	for _, header := range [][]byte{make([]byte, shortHeader), long} {
		for before := 8; before <= checkpointRoom; before += 8 {
			find := func(record []byte) lsn.Position {
				return lastShutdown(start, slices.Concat(make([]byte, PageBytes-before), record[:before], header, record[before:]))
			}
			if got, want := find(checkpoint(0)), lsn.Position(start+PageBytes-before); got != want {
				t.Errorf("with %d bytes before the page, got %s, want %s", before, got, want)
			}
			if find(checkpoint(online)) != 0 || find(damaged) != 0 {
				t.Errorf("with %d bytes before the page, another record passes for a shutdown", before)
			}
		}
	}
}
