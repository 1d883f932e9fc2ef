package cluster

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// The test runs itself with two processors and no preemption. One is kept busy, and the ticker's own is held as by the collector's marker.
func TestTicksComeWhileAProcessorIsHeld(t *testing.T) {
	const isChild = "FANLIGHT_TEST_HOLD_PROCESSOR"
	if os.Getenv(isChild) == "" {
		t.Parallel()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), isChild+"=1", "GOMAXPROCS=2", "GOGC=off", "GODEBUG=asyncpreemptoff=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("the ticks have stopped: %v\n%s", err, output)
		}
		return
	}
	var ticks atomic.Int32
	const holdFrom, holdUntil = 3, 10
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			runtime.Gosched()
		}
	}()
	check(t, keepTicking(ctx, func() {
		switch ticks.Add(1) {
		case holdFrom:
			go func() {
				for held := true; held; {
					held = ticks.Load() < holdUntil
				}
			}()
		case holdUntil:
			cancel()
		}
	}))
}
