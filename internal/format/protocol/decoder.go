package protocol

import (
	"math"
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/receipt"
)

// Decoder reads the records of one connection, in order. Positions travel as distances from the
// one before, so within a history none can go back.
type Decoder struct {
	// History, Position and CommitMicros start as they were in the hello.
	History      lsn.History
	Position     lsn.Position
	CommitMicros int64
	// Meter, if set, is asked for the room of each row and edit.
	Meter Meter

	record Record
	items  []Item
	edits  []Edit
	cells  []ChangedCell
}

// Meter bounds the memory of what is decoded. A short cell takes far more of that than bytes on the wire.
type Meter interface {
	// Reserve fails if there is no room for more bytes. Texts are not counted.
	Reserve(bytes int) error
}

// keptElements bounds the lists that a Decoder keeps for reuse after one large step.
const keptElements = 64

// Next decodes the first record of batch. The record, and its lists of items, edits and changed
// cells, are valid until the next call. All else may be kept. After an error the Decoder is useless.
func (d *Decoder) Next(batch []byte) (record *Record, rest []byte, err error) {
	d.items, d.edits, d.cells = reuse(d.items), reuse(d.edits), reuse(d.cells)
	in := input{rest: batch, meter: d.Meter}
	d.record = Record{Kind: RecordKind(in.byte())}
	r := &d.record
	switch r.Kind {
	case RecordStep:
		d.step(&in)
	case RecordProgress:
		d.advance(&in)
		d.CommitMicros += in.int()
		r.CommitMicros, r.Clock = d.CommitMicros, in.duration()
	case RecordHistory:
		history := lsn.History(in.fixed64())
		if history == 0 || history == d.History {
			in.fail("history %d is not a new one", history)
		}
		d.History, d.Position = history, 0
	case RecordPong:
		r.Clock, r.Standing = in.duration(), Standing(in.byte())
	case RecordAccept:
		r.Lifetime = in.duration()
	case RecordReject:
		r.ID, r.Err = in.uint32(), in.error()
	case RecordClose:
		r.Err = in.error()
	case RecordCursor:
		if r.ID, r.Cursor = in.uint32(), in.string(); r.Cursor == "" {
			in.fail("a cursor is empty")
		}
	case RecordAdvice:
		r.Advice = Advice{From: Name(in.uint32()), To: Name(in.uint32()), Looks: in.place()}
	case RecordOffer:
		r.Offer = Offer{Node: NodeID(in.uint32()), From: Name(in.uint32()), To: Name(in.uint32()), Keep: in.upTo(1) == 1}
	case RecordWarning:
	case RecordFinding:
		r.ID, r.Finding = in.uint32(), receipt.Finding{Outcome: receipt.Outcome(in.byte()), Position: lsn.Position(in.uint())}
	case RecordHeld:
		r.ID, r.Held.From = in.uint32(), in.place()
		r.Held.Columns, r.Held.Rows = in.result()
	default:
		in.fail("unknown record %d", r.Kind)
	}
	r.History, r.Position = d.History, d.Position
	return r, in.rest, in.err
}

func reuse[T any](list []T) []T {
	if cap(list) > keptElements {
		return nil
	}
	clear(list)
	return list[:0]
}

func (d *Decoder) advance(in *input) {
	if d.History == 0 {
		in.fail("a position came before any history")
	}
	d.Position += lsn.Position(in.upTo(math.MaxUint64 - uint64(d.Position)))
}

func (d *Decoder) step(in *input) {
	flags := in.upTo(StepReplayed | StepMerged)
	d.advance(in)
	if flags&StepMerged != 0 {
		d.record.First = d.Position - lsn.Position(in.upTo(uint64(d.Position)))
	}
	d.CommitMicros += in.int()
	for kind := in.byte(); kind != EndOfList; kind = in.byte() {
		d.items = append(d.items, d.item(in, ItemKind(kind)))
	}
	d.record.Replayed, d.record.CommitMicros, d.record.Items = flags&StepReplayed != 0, d.CommitMicros, d.items
}

func (d *Decoder) item(in *input, kind ItemKind) Item {
	item := Item{Kind: kind, ID: in.uint32()}
	switch kind {
	case ItemUpdate:
		start := len(d.edits)
		for kind := in.byte(); kind != EndOfList; kind = in.byte() {
			d.edits = append(d.edits, d.edit(in, EditKind(kind)))
		}
		item.Edits = d.edits[start:]
	case ItemReset:
		item.Reason, item.Cursor = in.string(), in.string()
		item.Columns, item.Rows = in.result()
	case ItemEnd:
		item.Err = in.error()
	case ItemStale:
	default:
		in.fail("unknown item %d", kind)
	}
	return item
}

func (d *Decoder) edit(in *input, kind EditKind) Edit {
	edit := Edit{Kind: kind}
	switch kind {
	case EditInsert:
		edit.To, edit.Row = in.place(), in.row()
	case EditRemove:
		edit.From = in.place()
	case EditChange:
		edit.From, edit.To = in.place(), in.place()
		start := len(d.cells)
		for column := in.place(); column != EndOfList; column = in.place() {
			d.cells = append(d.cells, ChangedCell{Column: column - 1, Cell: in.cell()})
		}
		edit.Cells = d.cells[start:]
	default:
		in.fail("unknown edit %d", kind)
	}
	in.reserve(1, unsafe.Sizeof(edit)+uintptr(len(edit.Cells))*unsafe.Sizeof(ChangedCell{}))
	return edit
}

func (in *input) result() ([]Column, []Row) {
	columns := make([]Column, in.count())
	for i := range columns {
		columns[i] = Column{Name: in.string(), Type: in.string()}
	}
	count := in.count()
	if !in.reserve(count, unsafe.Sizeof(Row{})) {
		return nil, nil
	}
	rows := make([]Row, count)
	for i := range rows {
		if rows[i] = in.row(); len(rows[i]) != len(columns) {
			in.fail("a row has %d cells for %d columns", len(rows[i]), len(columns))
			break
		}
	}
	return columns, rows
}
