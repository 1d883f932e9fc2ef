package storage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A transaction is one or more adjacent records, so that a large one is encoded and decoded in
// parallel. A record is the format version, flags, and some operations as an entry. The last
// record has the commit's time and the sequences' values between the two. A transaction that a
// crash cut short stays in the log, and is recognized by the next record's firstPart.
const (
	firstPart = 1 << iota
	lastPart
	setsCatalog
	// followsSync says that all earlier records were synced before this one was written.
	followsSync
)

// withMessages is the version of a last record that has logical messages after the sequences' values. Other records keep
// the earlier one, so release 0.3.0 refuses only a log that it would misread.
const withMessages = formatVersion + 1

const (
	partOps   = 1024
	partBytes = 4 << 20
	// recordOverhead stands for a record's headers, so that positions count about bytes.
	recordOverhead = 32
)

// transaction is a commit as the log holds it.
type transaction struct {
	position    lsn.Position
	micros      int64
	sequences   map[catalog.TableID]int64
	setsCatalog bool
	messages    []pgoutput.Message
	parts       [][]byte
}

// inParallel calls work with each number below n.
func inParallel(n int, work func(i int) error) error {
	if n == 1 {
		return work(0)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { return work(i) })
	}
	return group.Wait()
}

// newTransaction encodes operations.
func newTransaction(ops []entry.Op) transaction {
	var tx transaction
	var groups [][]entry.Op
	start, size := 0, 0
	for i, op := range ops {
		if i-start == partOps || size >= partBytes {
			groups, tx.parts = append(groups, ops[start:i]), append(tx.parts, make([]byte, 0, size))
			start, size = i, 0
		}
		size += len(op.Old) + len(op.New) + recordOverhead
		tx.setsCatalog = tx.setsCatalog || op.Kind == entry.SetCatalog
	}
	groups, tx.parts = append(groups, ops[start:]), append(tx.parts, make([]byte, 0, size))
	_ = inParallel(len(groups), func(i int) error { // Encoding cannot fail.
		tx.parts[i] = entry.Append(tx.parts[i], &entry.Entry{Ops: groups[i]})
		return nil
	})
	return tx
}

// length is how far the transaction moves the position.
func (tx *transaction) length() (length lsn.Position) {
	for _, part := range tx.parts {
		length += lsn.Position(len(part) + recordOverhead)
	}
	for _, m := range tx.messages {
		length += lsn.Position(len(m.Prefix) + len(m.Content))
	}
	return length
}

func (tx *transaction) appendTo(log *changelog.Log, flags byte) error {
	position := tx.position - tx.length()
	for i, part := range tx.parts {
		header := append(make([]byte, 0, recordOverhead), formatVersion, 0)
		if i == 0 {
			header[1] |= firstPart | flags
		}
		position += lsn.Position(len(part) + recordOverhead)
		if i == len(tx.parts)-1 {
			header, position = tx.appendCommit(header), tx.position
		}
		if err := log.Append(position, header, part); err != nil {
			return err
		}
	}
	return nil
}

func (tx *transaction) appendCommit(header []byte) []byte {
	header[1] |= lastPart
	if tx.setsCatalog {
		header[1] |= setsCatalog
	}
	header = binary.AppendVarint(binary.AppendVarint(header, tx.micros), int64(len(tx.sequences)))
	for id, last := range tx.sequences {
		header = binary.AppendVarint(binary.AppendVarint(header, int64(id)), last)
	}
	if len(tx.messages) == 0 {
		return header
	}
	header[0] = withMessages
	header = binary.AppendVarint(header, int64(len(tx.messages)))
	for _, m := range tx.messages {
		header = append(binary.AppendVarint(header, int64(len(m.Prefix))), m.Prefix...)
		header = append(binary.AppendVarint(header, int64(len(m.Content))), m.Content...)
	}
	return header
}

// cutCommit reads what appendCommit added, and returns the rest.
func (tx *transaction) cutCommit(version byte, data []byte) (rest []byte, err error) {
	take := func(size int64) (taken []byte) {
		if size < 0 || size > int64(len(data)) {
			err = fmt.Errorf("%w: the commit at %s is cut short", changelog.ErrCorrupt, tx.position)
			return nil
		}
		taken, data = data[:size], data[size:]
		return taken
	}
	number := func() int64 {
		n, size := binary.Varint(data)
		take(int64(cmp.Or(size, -1)))
		return n
	}
	tx.micros = number()
	for count := number(); count > 0 && err == nil; count-- {
		if tx.sequences == nil {
			tx.sequences = map[catalog.TableID]int64{}
		}
		id := catalog.TableID(number())
		tx.sequences[id] = number()
	}
	if version == withMessages {
		for count := number(); count > 0 && err == nil; count-- {
			tx.messages = append(tx.messages, pgoutput.Message{Prefix: string(take(number())), Content: string(take(number()))})
		}
	}
	return data, err
}

// ops decodes all operations.
func (tx *transaction) ops() ([]entry.Op, error) {
	groups := make([][]entry.Op, len(tx.parts))
	err := inParallel(len(groups), func(i int) (err error) {
		groups[i], err = decodePart(tx.parts[i])
		return err
	})
	return slices.Concat(groups...), err
}

func decodePart(part []byte) ([]entry.Op, error) {
	e, err := entry.Decode(part)
	if err != nil {
		return nil, err
	}
	return e.Ops, nil
}

// transactionReader gathers records into whole transactions.
type transactionReader struct {
	records *changelog.Reader
	parts   [][]byte
}

// next returns io.EOF while the log holds no further whole transaction.
func (r *transactionReader) next() (tx transaction, err error) {
	for {
		record, err := r.records.Next()
		if err != nil {
			return tx, err
		}
		if record.Large != nil {
			record.Data = make([]byte, record.Large.Size())
			if _, err := io.ReadFull(record.Large, record.Data); err != nil {
				return tx, fmt.Errorf("reading the record at %s: %s", record.Position, err.Error()) // It must not pass for io.EOF.
			}
		}
		if len(record.Data) < 2 {
			return tx, fmt.Errorf("%w: the record at %s has no header", changelog.ErrCorrupt, record.Position)
		}
		if version := record.Data[0]; version != formatVersion && version != withMessages {
			return tx, checkVersion(int(version))
		}
		flags, data := record.Data[1], record.Data[2:]
		if flags&firstPart != 0 {
			r.parts = nil
		}
		if flags&lastPart == 0 {
			r.parts = append(r.parts, data)
			continue
		}
		tx.position, tx.setsCatalog = record.Position, flags&setsCatalog != 0
		data, err = tx.cutCommit(record.Data[0], data)
		tx.parts, r.parts = r.parts, nil
		tx.parts = append(tx.parts, data)
		return tx, err
	}
}
