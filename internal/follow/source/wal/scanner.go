// Package wal finds, in PostgreSQL's physical log, the commits that changed a system catalog.
//
// Logical replication leaves out changes to roles. But every commit record lists the cache entries
// that its transaction made invalid, so the physical log has each such change at its exact place.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// The layout of pages and records, from xlog_internal.h and xlogrecord.h.
const (
	pageHeaderBytes    = 24
	segmentHeaderBytes = 40
	recordHeaderBytes  = 24
	alignment          = 8

	pageContinuesRecord = 1

	// The magic numbers of versions 15 to 18 lie between these. Only 18 has the last.
	oldestMagic = 0xD110
	newestMagic = 0xD118

	managerLog         = 0
	managerTransaction = 1
	logSwitch          = 0x40
)

var (
	// ErrFormat says that the server's version or byte order is not one that is known.
	ErrFormat = errors.New("the server's log is not that of PostgreSQL 15 to 18 on a little-endian machine")
	// ErrDamaged says that the bytes are not the log at that position.
	ErrDamaged = errors.New("the server's physical log cannot be read")
)

var order = binary.LittleEndian

// Server is what a Scanner must know of the server.
type Server struct {
	PageBytes, SegmentBytes uint64
	// Database is the OID of the database whose commits count. Changes to roles count from any.
	Database uint32
	// Version is the major version.
	Version int
}

// Scanner reads the log in order, in pieces of any size.
type Scanner struct {
	server Server
	at     uint64
	// skipTo is the end of some padding, and page the part of a page's header that has been read.
	skipTo uint64
	page   []byte
	// record is the header of the record being read, and all of it if that is to be kept. Once the
	// header is complete, left counts the bytes that are still to come.
	record []byte
	left   int
	keep   bool
	// setters holds the transactions that may have made settings, and have not committed.
	setters map[uint32]bool
}

// NewScanner starts between two records. It knows all of a transaction only if that began later.
func NewScanner(server Server, start lsn.Position) *Scanner {
	return &Scanner{server: server, at: uint64(start), setters: map[uint32]bool{}}
}

// Position is where the next piece must start.
func (s *Scanner) Position() lsn.Position { return lsn.Position(s.at) }

// Scan takes the next piece, and appends the commits that end in it and changed a catalog.
func (s *Scanner) Scan(commits []Commit, data []byte) (_ []Commit, err error) {
	for len(data) > 0 && err == nil {
		inPage := s.at % s.server.PageBytes
		piece := data[:min(uint64(len(data)), s.server.PageBytes-inPage)]
		var used int
		switch {
		case s.at < s.skipTo:
			used = int(min(uint64(len(piece)), s.skipTo-s.at))
		case inPage == 0 || len(s.page) > 0:
			used, err = s.readPageHeader(piece)
		default:
			if used, err = s.readRecord(piece); err == nil && len(s.record) >= recordHeaderBytes && s.left == 0 {
				commits, err = s.endRecord(commits, s.at+uint64(used))
			}
		}
		s.at, data = s.at+uint64(used), data[used:]
	}
	s.at = max(s.at, s.skipTo)
	if err != nil {
		return commits, fmt.Errorf("%w, near %s", err, s.Position())
	}
	return commits, nil
}

func (s *Scanner) readPageHeader(data []byte) (used int, err error) {
	start, size := s.at-uint64(len(s.page)), pageHeaderBytes
	if start%s.server.SegmentBytes == 0 {
		size = segmentHeaderBytes
	}
	used = min(len(data), size-len(s.page))
	if s.page = append(s.page, data[:used]...); len(s.page) < size {
		return used, nil
	}
	magic, flags, address := order.Uint16(s.page), order.Uint16(s.page[2:]), order.Uint64(s.page[8:])
	s.page = s.page[:0]
	switch {
	case magic != 0 && (magic < oldestMagic || magic > newestMagic):
		return used, ErrFormat
	case address != start, flags&pageContinuesRecord != 0 && len(s.record) == 0:
		return used, ErrDamaged
	case flags&pageContinuesRecord == 0:
		s.record = s.record[:0] // A crash can leave a record without its end.
	}
	return used, nil
}

func (s *Scanner) readRecord(data []byte) (used int, err error) {
	if missing := recordHeaderBytes - len(s.record); missing > 0 {
		used = min(len(data), missing)
		if s.record = append(s.record, data[:used]...); used < missing {
			return used, nil
		}
		s.left, s.keep = int(order.Uint32(s.record))-recordHeaderBytes, isCommit(s.record) || isInsert(s.record)
		if s.left < 0 {
			return used, ErrDamaged
		}
	}
	body := data[used:min(len(data), used+s.left)]
	if s.left -= len(body); s.keep {
		s.record = append(s.record, body...)
	}
	return used + len(body), nil
}

func (s *Scanner) endRecord(commits []Commit, end uint64) ([]Commit, error) {
	record := s.record
	s.record, s.skipTo = record[:0], roundUp(end, alignment)
	if manager, kind := kindOf(record); manager == managerLog && kind == logSwitch {
		s.skipTo = roundUp(end, s.server.SegmentBytes)
	}
	if isInsert(record) && s.server.mayAddSettings(record) {
		s.setters[order.Uint32(record[4:])] = true
	}
	if !isCommit(record) {
		return commits, nil
	}
	commit, err := s.parseCommit(record)
	if commit.Local || commit.Shared() {
		commit.Position = lsn.Position(s.skipTo)
		commits = append(commits, commit)
	}
	return commits, err
}

func kindOf(record []byte) (manager, kind byte) { return record[17], record[16] & 0xF0 }

func roundUp(n, unit uint64) uint64 { return (n + unit - 1) / unit * unit }
