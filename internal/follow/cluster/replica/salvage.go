package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
)

// Only peers that are behind need the log before the checkpoint. So damage there costs that part, and not the replica.

func warnOfDamage(base lsn.Position) {
	slog.Warn("the log is damaged before the checkpoint, which has those commits. A peer that needs them will fetch the tables", "checkpoint", base)
}

// openLog leaves out the part before the checkpoint if that is damaged.
func openLog(dir vfs.Dir, options Options, base lsn.Position) (log *changelog.Log, err error) {
	open := func() (*changelog.Log, error) {
		if err := removeAll(dir, func(name string) bool { return strings.HasSuffix(name, changelog.DamagedSuffix) }); err != nil {
			return nil, err
		}
		tail, err := changelog.ReadTail(dir)
		if err != nil {
			return nil, err
		}
		if len(tail.Bytes) > 0 && tail.Head < base { // Open would take that for a torn end, and cut off all that follows.
			return nil, fmt.Errorf("%w: %s, before the checkpoint at %s", changelog.ErrCorrupt, tail.File, base)
		}
		return changelog.Open(dir, changelog.Options{Start: base, SegmentBytes: options.segmentBytes()})
	}
	if log, err = open(); !errors.Is(err, changelog.ErrCorrupt) {
		return log, err
	}
	if salvaged, failure := changelog.Salvage(dir, base); !salvaged {
		return nil, cmp.Or(failure, err)
	}
	warnOfDamage(base)
	return open()
}

// excuse takes the error of a read from a position. If that is damage before the checkpoint, the log starts there from now on.
func (r *Replica) excuse(err error, after lsn.Position) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !errors.Is(err, changelog.ErrCorrupt) || after >= r.base {
		return err
	}
	if r.soundFrom.Swap(uint64(r.base)) <= uint64(after) {
		warnOfDamage(r.base)
	}
	return changelog.ErrTrimmed
}
