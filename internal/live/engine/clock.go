package engine

import "time"

var processStart = time.Now()

// clock is monotonic time, in a form that is compact to store and compare.
func clock() time.Duration { return time.Since(processStart) }
