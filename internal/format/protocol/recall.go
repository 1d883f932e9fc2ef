package protocol

import "github.com/fanlight/fanlight/internal/base/lsn"

// RecordHeld uses the fields ID and Held. Only a hello with Recall gets it.
const RecordHeld RecordKind = 13

// Held is part of the result that a resume's hash stands for.
type Held struct {
	// From is the place of the first of Rows. The rows from there on are replaced.
	From    int
	Columns []Column
	Rows    []Row
}

// Standpoint is where a connection stands. That is enough to resume it, with a Claim for each result.
type Standpoint struct {
	History      lsn.History
	Position     lsn.Position
	CommitMicros int64
}

// Claim is what a resume says of one result.
type Claim struct {
	Cursor string
	Hash   uint32
}
