package wait

// Cause says what is waited for, so that a scheduler can choose a deadline or refuse.
type Cause uint8

// The causes of a wait.
const (
	ForDisk        Cause = iota // rows that are not in memory
	ForIndex                    // an index that is being built
	ForIndexOnDisk              // the same of a large table, which can take minutes
	ForSharedWork               // a summary that another set is computing
	ForMemory                   // a place among the costly work
)

// IsIndex reports whether it is either kind of index.
func (c Cause) IsIndex() bool { return c == ForIndex || c == ForIndexOnDisk }

// Func returns nil once done is closed. Meanwhile the caller's core serves others. An error ends the work.
//
// The caller holds no lock that another user or the log's writer needs. Whatever closes done runs on another
// goroutine, and goes on if the waiter gives up.
type Func func(cause Cause, done <-chan struct{}) error
