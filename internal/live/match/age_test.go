package match

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
)

func TestALogOfRareCommitsKeepsUnderTwiceAShortHistory(t *testing.T) {
	const history, apart = 3 * time.Second, 100 * time.Millisecond
	log := NewLog(Mark{}, history)
	for n := range lsn.Position(segmentCommits) {
		oldest := log.Append([]entry.Commit{{Position: n + 1, ElapsedMicros: (time.Duration(n+1) * apart).Microseconds()}})
		if kept := time.Duration(n+1-oldest) * apart; kept >= 2*history {
			t.Fatalf("after %d commits, the log reaches back %v", n+1, kept)
		}
	}
}

// The tables keep all that the log reaches back to, dropped ones too.
func TestALogOfRareCommitsKeepsUnderTwiceTheDefaultHistory(t *testing.T) {
	const history, margin = time.Minute, 5 * time.Second
	for _, apart := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second} {
		log := NewLog(Mark{}, history+margin)
		for n := range lsn.Position(3 * segmentCommits) {
			now := time.Duration(n+1) * apart
			oldest := log.Append([]entry.Commit{{Position: n + 1, ElapsedMicros: now.Microseconds()}})
			if kept := now - time.Duration(oldest)*apart; kept >= 2*history || kept < min(now, history+margin) {
				t.Fatalf("after %v of commits %v apart, the log reaches back %v", now, apart, kept)
			}
		}
	}
}
