package source

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestAfterAnIdleTimeHeartbeatsProveNothingUntilTheAddressIsChecked(t *testing.T) {
	t.Parallel()
	for _, moved := range []bool{false, true} {
		t.Run(fmt.Sprint("moved=", moved), func(t *testing.T) {
			t.Parallel()
			m := prepare(t, pgtest.Start(t).URL(), notes)
			name, move := movingName(t, hostOf(t, m.engineURL))
			m.followAt(name)
			m.keepASession()
			m.beatAndApply() // The sessions that heartbeats need are open before the move.
			m.source.SetIdle(true)
			if moved {
				move(fmt.Sprint("127.0.0.1:", testkit.FreePort(t)))
			}
			m.source.SetIdle(false)

			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			before := m.beat
			var made atomic.Bool
			go func() {
				for beat := before; wait.Sleep(ctx, releasePoll) == nil; {
					beat.Number++
					if _, err := m.source.Heartbeat(ctx, beat); err == nil {
						made.Store(true)
					}
				}
			}()
			var err error
			proved := false
			for err == nil && !proved {
				var entries []*entry.Entry
				entries, err = m.stream.Next(ctx)
				proved = slices.ContainsFunc(entries, func(e *entry.Entry) bool { return e.Beat.Number > before.Number })
			}
			if proved == moved || moved && !made.Load() || ctx.Err() != nil {
				t.Errorf("a heartbeat was made: %t, and proved: %t, with the error %v", made.Load(), proved, err)
			}
		})
	}
}
