package prefetch

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// On, and all of this file, is only for the trial: it takes turns each quarter second.
var On atomic.Bool
var spent atomic.Int64

func Time(t time.Time) { spent.Add(int64(time.Since(t))) }
func init() {
	if len(os.Args) < 2 || os.Args[1] != "node" {
		return
	}
	go func() {
		var last int64
		for range time.Tick(250 * time.Millisecond) {
			var r syscall.Rusage
			syscall.Getrusage(0, &r)
			n := r.Utime.Nano() + r.Stime.Nano()
			fmt.Fprintln(os.Stderr, "TRIAL", On.Load(), (n-last)/1000, spent.Swap(0)/1000)
			last = n
			On.Store(!On.Load())
		}
	}()
}
