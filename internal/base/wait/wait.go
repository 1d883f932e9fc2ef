// Package wait has the pause that a context can cut short, and the wait for what a killed process still holds.
package wait

import (
	"context"
	"time"
)

// Sleep waits for a duration, and returns the cause if ctx ends first. If ctx has ended and the
// duration is not positive, it may return either.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
