package member

// noNotes is the part of a Host that keeps nothing apart from the tables.
type noNotes struct{ Host }

func (noNotes) Remember(Memory)                    {}
func (noNotes) LearnOptions(Status) bool           { return false }
func (noNotes) Covers(string, uint64, uint64) bool { return true }
func (noNotes) Inform(Informed)                    {}
