package source

import (
	"context"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// A sender that is stopped while it waits for log looks like one whose packets are lost: its slot stays active.
func TestAStreamEndsOnlyIfItsSenderCannotBeHeard(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t, "autovacuum=off").URL(), notes)
	m.catchUp()
	time.Sleep(silenceLimit + 3*quietLimit)
	m.catchUp()

	sender := must(strconv.Atoi(m.ask("SELECT active_pid FROM pg_replication_slots")))(t)
	defer func() { check(t, syscall.Kill(sender, syscall.SIGCONT)) }()
	eventually(t, "the sender to be stopped while it waits", func() bool {
		check(t, syscall.Kill(sender, syscall.SIGCONT))
		time.Sleep(reportEvery / 3)
		check(t, syscall.Kill(sender, syscall.SIGSTOP))
		return m.stream.senderWaits(t.Context(), "WalSender%")
	})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	m.senderHeld = true
	var err error
	for ; err == nil; time.Sleep(reportEvery) { // Heartbeats still come from the physical log.
		_, err = m.tryBeat(ctx)
	}
	wantError(t, err, errSilent)
}
