package fence

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// An overload that is not yet committed looks like one that came and went, which puts all uses of its name in
// doubt. A script that installs several extensions always has such a one. So a look that finds new dead rows of
// names starts again, until they have gone, nothing has changed for settleQuiet, or settleLimit has passed.
const (
	settleQuiet = 100 * time.Millisecond
	settleLimit = 750 * time.Millisecond
)

// findSettled leaves the transaction of the last find open.
func (f *Fence) findSettled(ctx context.Context, find func() (*finding, error)) (*finding, error) {
	var began, changed time.Time
	var last *finding
	for {
		found, err := find()
		if err != nil {
			return nil, err
		}
		names, now := found.passingNames(), time.Now()
		if last == nil {
			began, changed = now, now
		} else if !slices.Equal(names, last.passingNames()) || !maps.Equal(found.versions, last.versions) {
			changed = now
		}
		if len(names) == 0 || slices.Equal(names, f.unsettled) || now.Sub(changed) >= settleQuiet || now.Sub(began) >= settleLimit {
			f.unsettled = names
			return found, nil
		}
		if _, err := f.watch.conn.Exec(ctx, "ROLLBACK"); err != nil {
			return nil, err
		}
		if err := wait.Sleep(ctx, describeEvery); err != nil {
			return nil, err
		}
		last = found
	}
}

func (f *finding) passingNames() []string {
	return slices.Sorted(slices.Values(slices.Concat(f.passing[kindName], f.passing[kindOrder])))
}
