package access

import "slices"

// Fault is what a table's rows break of the assumptions that plans make. The zero Fault is none.
type Fault struct {
	// Unreadable lists in order the columns in which some row has a value of value.KindFailed.
	Unreadable []int
	// Clash is set if two rows have keys that are equal by their type, and differ only in their index.
	Clash bool
}

// Equal reports whether one plan suits both.
func (f Fault) Equal(other Fault) bool {
	return f.Clash == other.Clash && slices.Equal(f.Unreadable, other.Unreadable)
}
