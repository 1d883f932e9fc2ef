package match

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A segment is sealed at either of these sizes. A replay searches each sealed segment once for each
// route, and reads the open one through, so the sizes balance those two costs.
const (
	segmentCommits = 512
	segmentChanges = 768
)

// Log keeps the recent commits in memory. It has one writer and any number of readers.
type Log struct {
	retain time.Duration

	mu       sync.RWMutex
	oldest   Mark // the commit before the first segment
	head     Mark
	segments []*segment
	grown    chan struct{} // closed by the next Append; nil if nobody waits
}

// Mark is a commit without its changes.
type Mark struct {
	Position      lsn.Position
	CommitMicros  int64
	NowMicros     int64
	ElapsedMicros int64
	Catalog       *catalog.Catalog
}

// MarkOf strips a commit of its changes.
func MarkOf(c *entry.Commit) Mark {
	return Mark{Position: c.Position, CommitMicros: c.CommitMicros, NowMicros: c.NowMicros, ElapsedMicros: c.ElapsedMicros, Catalog: c.Catalog}
}

// NewLog starts a log after a commit. It keeps at least retain of the primary's time.
func NewLog(start Mark, retain time.Duration) *Log {
	return &Log{retain: retain, oldest: start, head: start}
}

// Append adds commits, drops those that have grown old, and returns the oldest position left.
func (l *Log) Append(commits []entry.Commit) lsn.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range commits {
		if len(l.segments) == 0 || l.segments[len(l.segments)-1].full() {
			l.segments = append(l.segments, newSegment())
		}
		l.segments[len(l.segments)-1].add(commits[i], l.head.Catalog)
		l.head = MarkOf(&commits[i])
	}
	for len(l.segments) > 1 && l.head.ElapsedMicros-l.segments[0].last().ElapsedMicros > l.retain.Microseconds() {
		l.oldest = MarkOf(l.segments[0].last())
		l.segments[0] = nil
		l.segments = l.segments[1:]
	}
	if l.grown != nil {
		close(l.grown)
		l.grown = nil
	}
	return l.oldest.Position
}

// Head is the newest commit.
func (l *Log) Head() Mark {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.head
}

// Beyond returns a channel that is closed once the head may have passed the position.
func (l *Log) Beyond(position lsn.Position) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.head.Position > position {
		return closed
	}
	if l.grown == nil {
		l.grown = make(chan struct{})
	}
	return l.grown
}

var closed = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// At is the last commit at or before a position. It fails if the log no longer reaches that far.
func (l *Log) At(position lsn.Position) (Mark, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch s, i := l.seek(position); {
	case i > 0:
		return MarkOf(&l.segments[s].commits[i-1]), true
	case s > 0:
		return MarkOf(l.segments[s-1].last()), true
	default:
		return l.oldest, position >= l.oldest.Position
	}
}

// After gives some of the commits that follow a position, and at least one unless that is the
// head. It fails if the log no longer reaches that far.
func (l *Log) After(position lsn.Position) (Run, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	s, i := l.seek(position)
	if s == len(l.segments) {
		return Run{}, true
	}
	seg := l.segments[s]
	run := Run{Commits: slices.Clip(seg.commits[i:])}
	if seg.full() && !seg.reshapes {
		run.sealed = seg
	}
	return run, position >= l.oldest.Position
}

// seek finds the first commit after a position.
func (l *Log) seek(position lsn.Position) (segment, commit int) {
	segment = sort.Search(len(l.segments), func(s int) bool { return l.segments[s].last().Position > position })
	if segment == len(l.segments) {
		return segment, 0
	}
	commits := l.segments[segment].commits
	return segment, sort.Search(len(commits), func(i int) bool { return commits[i].Position > position })
}
