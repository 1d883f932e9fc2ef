package fence

import (
	"context"
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// ErrSuperseded means that a table has another mark now, so its copy must start again.
var ErrSuperseded = errors.New("the table changed while it was being copied")

// Step is a part of the copy of a marked table.
type Step struct {
	Table catalog.TableID
	// Mark is what the table's Copying was before the copy's snapshot was taken.
	Mark int64
	Ops  []entry.Op
	// Progress is that of a copy which goes range by range, after this step. Unless the ops begin with a Truncate,
	// the step is superseded if the table has another copy's.
	Progress *catalog.CopyProgress
	// Last clears the mark, and gives the table its Drifted.
	Last    bool
	Drifted []int
	// Failure, if set, becomes the table's CopyFailure for as long as it has the mark.
	Failure string

	taken bool
}

func (s *Step) startsAfresh() bool { return len(s.Ops) > 0 && s.Ops[0].Kind == entry.Truncate }

func sameCopy(a, b *catalog.CopyProgress) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Since == b.Since && a.File == b.File
}

// parcel is steps that wait for a commit past a position.
type parcel struct {
	steps []Step
	after lsn.Position
	sent  chan lsn.Position
}

// Send puts steps into one entry, after those of all commits so far, and gives its position. If some
// of them are superseded it returns ErrSuperseded, and the others are sent all the same.
func (f *Fence) Send(ctx context.Context, steps ...Step) (lsn.Position, error) {
	p := &parcel{steps: slices.Clone(steps), sent: make(chan lsn.Position, 1)}
	var err error
	if p.after, err = insertPosition(ctx, f.pool); err != nil {
		return 0, err
	}
	f.mu.Lock()
	f.parcels = append(f.parcels, p)
	f.mu.Unlock()
	f.nudger.wantEntry()
	select {
	case position := <-p.sent:
		if slices.ContainsFunc(p.steps, func(s Step) bool { return !s.taken }) {
			err = ErrSuperseded
		}
		return position, err
	case <-ctx.Done():
		f.mu.Lock()
		defer f.mu.Unlock()
		f.parcels = slices.DeleteFunc(f.parcels, func(other *parcel) bool { return other == p })
		return 0, ctx.Err()
	}
}

// parcelFor takes the steps that a commit is to carry, if any. The application's commits carry none.
func (f *Fence) parcelFor(c *decode.Commit) *parcel {
	if c.Writes() {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.parcels) == 0 || f.parcels[0].after >= c.Position {
		return nil
	}
	p := f.parcels[0]
	if f.parcels = slices.Delete(f.parcels, 0, 1); len(f.parcels) > 0 {
		f.nudger.wantEntry()
	}
	return p
}

const insertPositionSQL = "SELECT pg_current_wal_insert_lsn() - '0/0'"

// insertPosition is before the end of every later commit, and after that of every visible one.
func insertPosition(ctx context.Context, db querier) (position lsn.Position, err error) {
	err = db.QueryRow(ctx, insertPositionSQL).Scan((*uint64)(&position))
	return position, err
}
