package transcript

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// inheritance has the commits that an earlier stream passed on and did not compare, until this one has come to their end.
type inheritance struct {
	entry.Uncompared
	// matched counts those that the stream has borne out, and differs is set once it has not.
	matched int
	differs bool
}

// Inherit precedes Sent, for a stream that starts after a position. The slot has passed only what was compared. It reports whether anything is left.
func (m *Merge) Inherit(end entry.Uncompared, start lsn.Position) bool {
	end.After = max(end.After, start)
	end.Commits = slices.DeleteFunc(slices.Clone(end.Commits), func(c entry.Claimed) bool { return c.Position <= start })
	m.inherited = inheritance{Uncompared: end}
	return len(end.Commits) > 0
}

// refutedBy takes the stream's next commit. A difference counts only once the last one has come, since a server
// that has lost that one in a failover has another history, and nothing was misread.
func (i *inheritance) refutedBy(c *decode.Commit) bool {
	if len(i.Commits) == 0 || c.Position <= i.After {
		return false
	}
	if !i.differs && i.Commits[i.matched] == (entry.Claimed{Position: c.Position, CommitMicros: c.CommitMicros, Digest: c.Digest}) {
		i.matched++
	} else {
		i.differs = true
	}
	last := i.Commits[len(i.Commits)-1]
	if c.Position < last.Position {
		return false
	}
	if i.differs && c.Position == last.Position && c.CommitMicros == last.CommitMicros {
		return true
	}
	*i = inheritance{}
	return false
}
