package engine

import (
	"runtime"
	"testing"
	"weak"
)

// A merging client that reads slowly holds an old snapshot, while a quick one of its scope moves on.
func TestAnOldSnapshotKeepsNoLaterOneAlive(t *testing.T) {
	old, later := new(snapshot), new(snapshot)
	old.diff(later)
	gone := weak.Make(later)
	if runtime.GC(); gone.Value() != nil {
		t.Error("the later snapshot is kept")
	}
	runtime.KeepAlive(old)
}
