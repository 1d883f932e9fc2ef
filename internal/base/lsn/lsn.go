// Package lsn names places in the primary's log.
package lsn

import (
	"fmt"
	"strconv"
	"strings"
)

// Position is the end of a commit record. It stands for every commit that ends at or before it.
type Position uint64

// String prints the position as PostgreSQL prints an LSN, such as 0/16B3748.
func (p Position) String() string {
	return fmt.Sprintf("%X/%X", uint32(p>>32), uint32(p))
}

// Parse reads what String prints.
func Parse(text string) (Position, error) {
	high, low, _ := strings.Cut(text, "/")
	h, highErr := strconv.ParseUint(high, 16, 32)
	l, lowErr := strconv.ParseUint(low, 16, 32)
	if highErr != nil || lowErr != nil {
		return 0, fmt.Errorf("%q is not a position: want two hexadecimal numbers, such as 0/16B3748", text)
	}
	return Position(h<<32 | l), nil
}

// MarshalText implements encoding.TextMarshaler.
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Position) UnmarshalText(text []byte) (err error) {
	*p, err = Parse(string(text))
	return err
}

// History identifies one unbroken line of positions. Positions of two histories are unrelated,
// because a primary that is restored to its past uses the same numbers again. Zero is no history.
type History uint64

// ownBits is how many low bits differ between the histories of one database.
const ownBits = 33

// Next draws the history that follows h, or a first one. It stays below 2^53, so that any JSON reader keeps it whole.
// It keeps the high bits, by which a client knows the rows that it saved from this database under other URLs.
func (h History) Next(random uint64) History {
	next := History(random>>11 | 1)
	if h>>ownBits != 0 {
		next = h>>ownBits<<ownBits | next&(1<<ownBits-1)
	}
	if next == h {
		next ^= 2
	}
	return next
}
