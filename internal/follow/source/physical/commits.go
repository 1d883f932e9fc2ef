package physical

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// The form of the log.
const (
	// PageBytes is the usual size. Each page starts with a header, which is long if its flags say so.
	PageBytes               = 8192
	shortHeader, longHeader = 24, 40
	// That has flags, the page's position, and how much is left of a record from the page before.
	flagsAt, positionAt, leftAt = 2, 8, 16
	continuesFlag, longFlag     = 1, 2
	// A record's header has its length, its transaction, its kind, its resource manager and last its checksum.
	transactionAt, kindAt, managerAt, checksumAt, recordHeader = 4, 16, 17, 20, 24
	// Records start at multiples of alignment.
	alignment = 8

	transactionManager                 = 1
	kindMask, commitKind, preparedKind = 0x70, 0x00, 0x30
	// If a session replicates from elsewhere, its commit records have originTag after the header, and originBytes at the end.
	originTag, originBytes = 253, 16
)

var errMalformed = errors.New("the database's physical log has an unknown form")

// Sign is what a stretch of the log shows of a transaction.
type Sign uint8

const (
	// Absent is for one that has no record there.
	Absent Sign = iota
	// Working is for one that has records there, and no commit among them.
	Working
	// Committed is for one that may have its commit record there.
	Committed
)

// Search finds the signs of some transactions between two positions. It uses the connection up.
func Search(ctx context.Context, conn *pgconn.PgConn, from, to lsn.Position, ids []uint32) (map[uint32]Sign, error) {
	signs := map[uint32]Sign{}
	from -= from % PageBytes
	return signs, records(Open(ctx, conn, from, 0), from, to, func(record []byte) {
		for _, id := range ids {
			if record[managerAt] == transactionManager && commits(record, id) {
				signs[id] = Committed
			} else if binary.LittleEndian.Uint32(record[transactionAt:]) == id {
				signs[id] = max(signs[id], Working)
			}
		}
	})
}

func commits(record []byte, id uint32) bool {
	switch record[kindAt] & kindMask {
	case commitKind:
		return binary.LittleEndian.Uint32(record[transactionAt:]) == id
	case preparedKind:
		// The ID comes after lists whose form depends on the version, and before a name that ends in a zero.
		named := record[:len(record)-1]
		if record[recordHeader] == originTag {
			named = named[:len(named)-originBytes]
		}
		return bytes.Contains(named[bytes.LastIndexByte(named, 0)+1-4:], binary.LittleEndian.AppendUint32(nil, id))
	}
	return false
}

func headerBytes(page []byte) int {
	if len(page) >= shortHeader && page[flagsAt]&longFlag != 0 {
		return longHeader
	}
	return shortHeader
}

// records visits those that lie wholly between the start of a page and a position. Only the transaction manager's are whole.
func records(log io.Reader, at, to lsn.Position, visit func(record []byte)) error {
	s := splitter{visit: visit}
	for buffer := make([]byte, PageBytes); at+shortHeader < to; at += PageBytes {
		page := buffer[:min(PageBytes, to-at)]
		if _, err := io.ReadFull(log, page); err != nil {
			return err
		}
		if err := s.split(page, at); err != nil {
			return err
		}
	}
	return nil
}

// splitter finds the records in consecutive pages.
type splitter struct {
	visit func(record []byte)
	// record is the one that runs on to the next page, or only its start if it is of no interest. It lacks left bytes.
	record []byte
	left   int
}

func (s *splitter) split(page []byte, at lsn.Position) error {
	switch lsn.Position(binary.LittleEndian.Uint64(page[positionAt:])) {
	case at:
	case 0: // The rest of a file is blank after a switch to the next.
		return nil
	default:
		return errMalformed
	}
	rest := page[min(headerBytes(page), len(page)):]
	switch left := int(binary.LittleEndian.Uint32(page[leftAt:])); {
	case page[flagsAt]&continuesFlag == 0: // A crash may have cut the last record short.
	case s.left == 0: // Its start was not read.
		rest = after(rest, left)
	case s.left != left:
		return errMalformed
	default:
		rest = s.take(rest)
	}
	for len(rest) >= alignment {
		if s.record, s.left = s.record[:0], int(binary.LittleEndian.Uint32(rest)); s.left == 0 {
			break
		} else if s.left < recordHeader {
			return errMalformed
		}
		rest = s.take(rest)
	}
	return nil
}

// take adds the start of some log to the record, and gives what follows that.
func (s *splitter) take(log []byte) []byte {
	n := min(s.left, len(log))
	if len(s.record) < recordHeader || s.record[managerAt] == transactionManager {
		s.record = append(s.record, log[:n]...)
	}
	if s.left -= n; s.left == 0 {
		s.visit(s.record)
	}
	return after(log, n)
}

func after(log []byte, recordBytes int) []byte {
	return log[min((recordBytes+alignment-1)/alignment*alignment, len(log)):]
}
