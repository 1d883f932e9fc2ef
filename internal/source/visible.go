package source

import (
	"sync"

	"github.com/fanlight/fanlight/internal/entry"
	"github.com/fanlight/fanlight/internal/lsn"
)

// unseenCommits lists the streamed commits that no check of the roles has seen yet. PostgreSQL
// streams a commit once it is on disk, and shows it to queries only later: after a moment, or when
// a synchronous standby has answered. A check in between misses a change of roles in that commit.
type unseenCommits struct {
	mu      sync.Mutex
	commits []streamedCommit
}

type streamedCommit struct {
	position    lsn.Position
	transaction uint32
}

func (u *unseenCommits) add(commit streamedCommit) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.commits = append(u.commits, commit)
}

// seenThrough gives the furthest position, up to limit, whose commits were all visible in s.
func (u *unseenCommits) seenThrough(s *entry.Snapshot, limit lsn.Position) lsn.Position {
	u.mu.Lock()
	defer u.mu.Unlock()
	for len(u.commits) > 0 && u.commits[0].position <= limit {
		if s != nil && !s.Sees(u.commits[0].transaction) {
			return u.commits[0].position - 1
		}
		u.commits = u.commits[1:]
	}
	return limit
}
