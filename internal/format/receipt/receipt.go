// Package receipt names a write, so that a client can learn whether the database still has it.
//
// A position cannot do that, since a primary uses positions again after a failover. So the application puts a
// random ID into its transaction, as a logical message, and nodes note the commit that brings it.
package receipt

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Prefix marks the logical messages whose text is an ID.
const Prefix = "fanlight receipt"

// SQL gives the text of a receipt for the transaction that it runs in. The TypeScript client has the same text.
const SQL = "SELECT concat_ws('.', pg_logical_emit_message(true, '" + Prefix + "', id), " +
	"floor(extract(epoch FROM clock_timestamp()) * 1000), id) AS receipt FROM (SELECT CAST(gen_random_uuid() AS text) AS id) drawn"

// ID is a random UUID.
type ID [16]byte

// ParseID reads the text of a message.
func ParseID(text string) (id ID, ok bool) {
	digits := strings.ReplaceAll(text, "-", "")
	if len(digits) != hex.EncodedLen(len(id)) {
		return id, false
	}
	_, err := hex.Decode(id[:], []byte(digits))
	return id, err == nil
}

func (id ID) String() string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

// Receipt is an ID, and two bounds that say which nodes would have seen its commit.
type Receipt struct {
	ID ID
	// After is before the end of the commit, if there was one.
	After lsn.Position
	// UnixMillis is the primary's time, also from before the commit. Positions of another server do not compare.
	UnixMillis int64
}

// Parse reads what SQL gave.
func Parse(text string) (Receipt, error) {
	if fields := strings.SplitN(text, ".", 3); len(fields) == 3 {
		after, afterErr := lsn.Parse(fields[0])
		millis, millisErr := strconv.ParseUint(fields[1], 10, 63)
		id, isID := ParseID(fields[2])
		if afterErr == nil && millisErr == nil && isID {
			return Receipt{id, after, int64(millis)}, nil
		}
	}
	return Receipt{}, fmt.Errorf("%.100q is not a receipt: want what the receipt's SQL gave in the write's transaction", text)
}

func (r Receipt) String() string {
	return fmt.Sprintf("%s.%d.%s", r.After, r.UnixMillis, r.ID)
}

// Outcome is what a node knows of a receipt. The numbers are sent to clients.
type Outcome byte

// The outcomes.
const (
	// Unknown means that the commit may be one which the node has not seen, or has forgotten.
	Unknown Outcome = iota
	// Absent means that no commit so far has the receipt.
	Absent
	Committed
)

// Finding is an outcome in one history.
type Finding struct {
	Outcome Outcome
	// Position includes the commit, if there is one.
	Position lsn.Position
}
