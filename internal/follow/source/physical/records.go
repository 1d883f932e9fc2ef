package physical

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// The form of the log.
const (
	// PageBytes is the usual size. Each page starts with a header, which is long if its flags say so.
	PageBytes               = 8192
	shortHeader, longHeader = 24, 40
	// That has the log's version, flags, the page's position, and how much is left of a record from the page before.
	flagsAt, positionAt, leftAt             = 2, 8, 16
	continuesFlag, longFlag, overwritesFlag = 1, 2, 8
	// A record's header has its length, its transaction, where the one before starts, its kind, its resource manager and last its checksum.
	transactionAt, previousAt, kindAt, managerAt, checksumAt, recordHeader = 4, 8, 16, 17, 20, 24
	// Records start at multiples of alignment, and so does each message.
	alignment = 8

	// keptBytes is the most that the buffer of one long record keeps for the next.
	keptBytes = 1 << 20
)

var (
	errMalformed = errors.New("the database's physical log has an unknown form")
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	// order is the server's own. One with another fails at the first page.
	order = binary.LittleEndian
)

// record is whole if its scanner keeps that sort. Of any other, only the header is sure to be there.
type record []byte

func (r record) transaction() uint32 { return order.Uint32(r[transactionAt:]) }

func (r record) intact() bool {
	return crc32.Update(crc32.Checksum(r[recordHeader:], castagnoli), castagnoli, r[:checksumAt]) == order.Uint32(r[checksumAt:])
}

func headerBytes(page []byte) int {
	if len(page) > flagsAt && page[flagsAt]&longFlag != 0 {
		return longHeader
	}
	return shortHeader
}

// scanner finds the records in the log, from the start of a page on. It fails before it would leave one out, since each
// page has its own position and each record that of the one before.
type scanner struct {
	// visit is given each record, which is valid during the call, and its end.
	visit func(r record, end lsn.Position) error
	// keepsRows is set if the records that a Scribe reads are to be whole too.
	keepsRows bool
	// at is the position of the next byte.
	at lsn.Position
	// The records that end after from, and by to, have been visited. Both are zero until a record's start is known.
	from, to lsn.Position
	// version is the number that pages start with.
	version uint16

	// header is as much of this page's as has come. blank is set if the rest of the page has no record.
	header []byte
	blank  bool
	// partial is the start of a record that lacks left bytes. It began at start, and the one before at previous.
	partial         record
	left            int
	start, previous lsn.Position
}

func (s *scanner) keepsWhole(r record) bool {
	return r.endsTransaction() || r.writesCatalog() || s.keepsRows && r.isPublishable() && order.Uint32(r) <= maxRowRecord
}

// scan takes the next bytes.
func (s *scanner) scan(log []byte) (err error) {
	if len(log)%alignment != 0 {
		return errMalformed
	}
	for len(log) > 0 && err == nil {
		inPage := int(s.at % PageBytes)
		if inPage == 0 {
			s.header, s.blank = s.header[:0], false
		}
		chunk := log[:min(len(log), PageBytes-inPage)]
		used := len(chunk)
		switch {
		case len(s.header) < headerBytes(s.header):
			used, err = alignment, s.takeHeader(chunk[:alignment])
		case !s.blank:
			used, err = s.takeRecord(chunk)
		}
		log, s.at = log[used:], s.at+lsn.Position(used)
	}
	return err
}

func (s *scanner) takeHeader(word []byte) error {
	s.header = append(s.header, word...)
	if len(s.header) < headerBytes(s.header) {
		return nil
	}
	position, flags, left := lsn.Position(order.Uint64(s.header[positionAt:])), s.header[flagsAt], int(order.Uint32(s.header[leftAt:]))
	continues := flags&continuesFlag != 0
	switch {
	case position == 0 && s.left == 0: // The rest of a file is blank after a switch to the next.
		s.blank = true
		return nil
	case position != s.at-s.at%PageBytes:
		return errMalformed
	case flags&overwritesFlag != 0 && !continues: // A crash has cut the last record short.
		s.left = 0
	case continues && s.version == 0: // Its start was not read.
		s.left = left
	case continues != (s.left > 0), continues && left != s.left:
		return errMalformed
	}
	s.version = order.Uint16(s.header)
	if s.from == 0 && s.left == 0 {
		s.from, s.to = position, position
	}
	return nil
}

// takeRecord takes as much of one as a part of a page has.
func (s *scanner) takeRecord(chunk []byte) (used int, err error) {
	if s.left == 0 {
		s.start, s.left, s.partial = s.at, int(order.Uint32(chunk)), s.partial[:0]
		if s.blank = s.left == 0; s.blank {
			return len(chunk), nil
		} else if s.left < recordHeader {
			return 0, errMalformed
		}
	}
	r := record(chunk[:min(s.left, len(chunk))])
	s.left -= len(r)
	used = (len(r) + alignment - 1) / alignment * alignment
	end := s.at + lsn.Position(used)
	if s.from == 0 {
		if s.left == 0 {
			s.from, s.to = end, end
		}
		return used, nil
	}
	if s.left > 0 || len(s.partial) > 0 {
		if len(s.partial) < recordHeader || s.keepsWhole(s.partial) {
			s.partial = append(s.partial, r...)
		}
		r = s.partial
	}
	if s.left == 0 {
		err = s.finish(r, end)
	}
	return used, err
}

func (s *scanner) finish(r record, end lsn.Position) error {
	if s.previous != 0 && lsn.Position(order.Uint64(r[previousAt:])) != s.previous || s.keepsWhole(r) && !r.intact() {
		return errMalformed
	}
	if cap(s.partial) > keptBytes {
		s.partial = nil
	}
	if err := s.visit(r, end); err != nil {
		return err
	}
	s.previous, s.to = s.start, end
	return nil
}
