package source

import (
	"testing"
	"time"
)

func TestATransactionGrowsOnlyWhileBlocksCome(t *testing.T) {
	var g growth
	start := time.Now()
	for _, step := range []struct {
		name      string
		after     time.Duration
		openBytes int
		want      bool
	}{
		{"none is open", 0, 0, false},
		{"a block came", time.Second, 1000, true},
		{"the next is not full yet", time.Second + growingFor/2, 1000, true},
		{"its client does something else", time.Second + growingFor, 1000, false},
		{"it goes on", time.Minute, 2000, true},
		{"it has ended", time.Minute, 0, false},
	} {
		if g.noteCommit(step.openBytes, start.Add(step.after)); g.growing.Load() != step.want {
			t.Errorf("%s: want %t", step.name, step.want)
		}
	}
}
