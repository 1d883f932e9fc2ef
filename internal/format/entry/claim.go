package entry

import "github.com/fanlight/fanlight/internal/base/lsn"

// Claim is what logical decoding must bear out of a commit that was read from the physical log. It goes into the
// log with the commit, so that the next reader can compare what this one has not.
type Claim struct {
	// Digest covers the commit's changes.
	Digest uint64
	// ComparedTo is a commit up to which all had been compared when this one was passed on. It is zero in no claim.
	ComparedTo lsn.Position
}

// Uncompared is the end of a log that logical decoding has yet to bear out: all its commits after a position.
type Uncompared struct {
	After   lsn.Position
	Commits []Claimed
}

// Claimed is one of those.
type Claimed struct {
	Position     lsn.Position
	CommitMicros int64
	Digest       uint64
}
