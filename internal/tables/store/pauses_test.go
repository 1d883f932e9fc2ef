package store

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestAnImageKeepsThePauses(t *testing.T) {
	s := documentStore(t, 1, Options{})
	commitAt := func(clock time.Duration) {
		_, err := s.Apply(&entry.Entry{Position: s.Head() + 1, CommitMicros: clock.Microseconds()})
		testkit.Check(t, err)
	}
	commitAt(time.Hour)
	commitAt(3 * time.Hour)
	s = load(t, newImage(t, s, vfs.NewMemory()), Options{})
	excludes := func(clock time.Duration) bool { return s.Excludes(s.Head(), clock.Microseconds()) }
	if !excludes(2*time.Hour) || excludes(3*time.Hour) {
		t.Error("the pause is lost, or takes in the commit after it")
	}
	if commitAt(2 * time.Hour); excludes(2 * time.Hour) {
		t.Error("a commit under a clock that was set back counts as lost")
	}
}
