package changelog

import (
	"errors"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
)

// DamagedSuffix ends the name of a file that Salvage has taken out of a log.
const DamagedSuffix = ".damaged"

// Salvage is for a log that is not open, and of which only the records after a position are needed. If it is damaged
// before that, and the place where those begin can be found, it starts there from now on. Otherwise nothing changes.
// If Salvage is interrupted, it can be called again.
func Salvage(dir vfs.Dir, after lsn.Position) (salvaged bool, _ error) {
	segments, err := listSegments(dir)
	if err != nil {
		return false, err
	}
	var tail Tail
	ahead, broken := 0, false
	for ; ahead < len(segments) && segments[ahead].base < after; ahead++ {
		broken = broken || ahead > 0 && tail.Head != segments[ahead].base
		if tail, err = segments[ahead].tail(dir); err != nil && !errors.Is(err, ErrCorrupt) {
			return false, err
		}
	}
	switch {
	case ahead == 0 || tail.Head >= after && !broken:
		return false, nil
	case ahead < len(segments) && segments[ahead].base == after:
	case tail.Head >= after:
		ahead--
	default:
		rest, found := tail.after(after)
		if !found {
			return false, nil
		}
		file, err := newSegment(after).create(dir, rest)
		if err != nil {
			return false, err
		}
		file.Close()
	}
	for _, s := range segments[:ahead] {
		if err := errors.Join(dir.Rename(s.name(), s.name()+DamagedSuffix), dir.Sync()); err != nil {
			return false, err
		}
	}
	return true, nil
}
