package protocol

import (
	"encoding/binary"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/receipt"
)

// RecordKind is the first byte of a record from a node.
type RecordKind byte

// The records, with the fields of Record that each uses. Steps and progress use History and Position too.
const (
	RecordStep     RecordKind = 1 + iota // Replayed, First, CommitMicros, Items
	RecordProgress                       // CommitMicros, Clock
	RecordHistory                        // History
	RecordPong                           // Clock, Standing
	RecordAccept                         // Lifetime
	RecordReject                         // ID, Err
	RecordClose                          // Err
	RecordCursor                         // ID, Cursor
	RecordAdvice                         // Advice
	RecordFinding                        // ID, Finding
	RecordOffer                          // Offer
	RecordWarning                        // none
)

// The flags of a step.
const (
	StepReplayed = 1 << iota
	StepMerged
)

// ItemKind is the first byte of an item, which is what a step does to one subscription.
type ItemKind byte

// The items, with the fields of Item that each uses.
const (
	ItemUpdate ItemKind = 1 + iota // Edits
	ItemReset                      // Reason, Cursor, Columns, Rows
	ItemEnd                        // Err
	ItemStale                      // none
	// ItemPatch is a reset that leaves out rows. Only a request with a Summary gets one, and Decoder does not read it.
	ItemPatch
)

// EditKind is the first byte of an edit.
type EditKind byte

// The edits, with the fields of Edit that each uses.
const (
	EditInsert EditKind = 1 + iota // To, Row
	EditRemove                     // From
	EditChange                     // From, To, Cells
)

// EndOfList closes a list of items, edits or changed cells. They have no count, because a node
// learns only as it writes them which ones have anything to say.
const EndOfList = 0

// Record is one thing that a node says.
type Record struct {
	Kind     RecordKind
	History  lsn.History
	Position lsn.Position
	// First is the first commit of a merged step, and otherwise zero.
	First        lsn.Position
	CommitMicros int64
	Replayed     bool
	Items        []Item
	// Clock is a reading of the node's monotonic clock. In a pong it is the time now. In progress it
	// is when Position was last known to cover every commit, or zero for never.
	Clock    time.Duration
	Standing Standing
	Offer    Offer
	Advice   Advice
	Finding  receipt.Finding
	Held     Held
	// Lifetime is how long the accepted token still holds, or zero for ever.
	Lifetime time.Duration
	ID       uint32
	Cursor   string
	Err      *Error
}

// Item is what a step does to one subscription.
type Item struct {
	Kind    ItemKind
	ID      uint32
	Edits   []Edit
	Reason  string
	Cursor  string
	Columns []Column
	Rows    []Row
	Err     *Error
}

// Edit inserts, removes or changes the row at a place. A changed row is taken out at From, and
// then put back at To.
type Edit struct {
	Kind     EditKind
	From, To int
	Row      Row
	Cells    []ChangedCell
}

// ChangedCell is a column's new value.
type ChangedCell struct {
	Column int
	Cell
}

// AppendPong appends the answer to a ping.
func AppendPong(dst []byte, clock time.Duration, standing Standing) []byte {
	return append(appendDuration(append(dst, byte(RecordPong)), clock), byte(standing))
}

// AppendAccept appends the answer to a good token.
func AppendAccept(dst []byte, lifetime time.Duration) []byte {
	return appendDuration(append(dst, byte(RecordAccept)), lifetime)
}

// AppendReject appends the end of a subscription that is past a limit, and so has no position.
func AppendReject(dst []byte, id uint32, e *Error) []byte {
	return AppendError(binary.AppendUvarint(append(dst, byte(RecordReject)), uint64(id)), e)
}

// AppendCursor appends a cursor that takes the place of the one that a subscription was resumed with.
func AppendCursor(dst []byte, id uint32, cursor string) []byte {
	return AppendString(binary.AppendUvarint(append(dst, byte(RecordCursor)), uint64(id)), cursor)
}

// AppendFinding appends the answer to a RequestReceipt.
func AppendFinding(dst []byte, id uint32, finding receipt.Finding) []byte {
	dst = binary.AppendUvarint(append(dst, byte(RecordFinding)), uint64(id))
	return binary.AppendUvarint(append(dst, byte(finding.Outcome)), uint64(finding.Position))
}

// AppendClose appends a connection's last record.
func AppendClose(dst []byte, e *Error) []byte {
	return AppendError(append(dst, byte(RecordClose)), e)
}
