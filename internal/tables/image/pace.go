package image

import (
	"sync/atomic"
	"time"

	pebblefs "github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A merge works for mergeBurst and then rests for mergeRest. Otherwise it keeps a core for seconds.
	mergeBurst, mergeRest = time.Millisecond, 2 * time.Millisecond
	// Merges stop resting while a read must look in more than maxCalmLayers of unmerged files.
	maxCalmLayers = 8

	mergeCategory pebblefs.DiskWriteCategory = "pebble-compaction"
)

// mergePace says whether merges may rest.
type mergePace struct {
	// awaited counts the calls that wait for a merge.
	awaited atomic.Int32
	behind  atomic.Bool
}

// rest takes the end of a merge's last rest, and gives that of the latest.
func (p *mergePace) rest(rested time.Time) time.Time {
	if time.Since(rested) < mergeBurst || p.behind.Load() || p.awaited.Load() > 0 {
		return rested
	}
	time.Sleep(mergeRest)
	return time.Now()
}
