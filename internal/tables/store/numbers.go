package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// numbering lets the writer fill numbers of the image beside Save and Tend. It never touches the record, so
// after a crash those numbers are strays.
type numbering struct {
	mu   sync.Mutex
	last tableNumber
	// The writer leaves these for Save and Tend: the tables that it has rewritten, and the numbers that nobody will read.
	rewritten []rewritten
	discarded []tableNumber
}

// rewritten is a table that a commit has put in the image, under some numbers.
type rewritten struct {
	table   *table
	at      lsn.Position
	numbers []tableNumber
}

// next gives a number that was never used, and is past another.
func (n *numbering) next(after tableNumber) tableNumber {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last = max(n.last, after) + 1
	return n.last
}

func (n *numbering) leave(tables []rewritten, discarded []tableNumber) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rewritten, n.discarded = append(n.rewritten, tables...), append(n.discarded, discarded...)
}

// takeOver begins a Save or a Tend, and takes what the writer has left.
func (d *disk) takeOver() {
	n := &d.numbers
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range n.rewritten {
		for _, number := range r.numbers {
			d.readable[number] = true
		}
	}
	for _, number := range n.discarded {
		d.lingering[number] = 0
	}
	d.unrecorded, n.rewritten, n.discarded = append(d.unrecorded, n.rewritten...), nil, nil
}

// noteRecorded follows a Save at a position, whose record lists or has cleared the numbers of all rewritten tables.
func (d *disk) noteRecorded(at lsn.Position) {
	d.unrecorded = slices.DeleteFunc(d.unrecorded, func(r rewritten) bool { return r.at <= at })
	for i := range d.unrecorded {
		d.unrecorded[i].numbers = nil
	}
}

// numbers lists those of a table's rows and indexes.
func (t *table) numbers() []tableNumber {
	numbers := []tableNumber{t.filing.number}
	for _, ix := range t.indexList() {
		numbers = append(numbers, ix.disk.numbers()...)
	}
	return numbers
}

// strays finds the numbers that have entries in an image, though its record does not list them.
func (r *Record) strays(in image.Image) (strays []tableNumber, err error) {
	listed := r.numbers()
	for section, stack := range in.Layers() { // One may have no entries.
		if number := numberOf(section); len(stack) > 0 && !slices.Contains(listed, number) {
			strays = append(strays, number)
		}
	}
	listed = slices.Sorted(slices.Values(slices.Concat(listed, strays)))
	for next := tableNumber(1); ; next++ {
		if _, found := slices.BinarySearch(listed, next); found {
			continue
		}
		err := in.Scan(image.Span{From: next.span().From, To: image.Everything.To}, func(key, _ []byte) error {
			if len(key) < len(next.prefix()) {
				return damaged(errors.New("a key has no number"))
			}
			next = tableNumber(binary.BigEndian.Uint32(key))
			return errEnough
		})
		if !errors.Is(err, errEnough) {
			return strays, err
		}
		if _, found := slices.BinarySearch(listed, next); !found {
			strays = append(strays, next)
		}
	}
}
