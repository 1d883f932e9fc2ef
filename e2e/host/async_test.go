package host

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/fanlight/fanlight/client"
)

func TestWaitForAfterAnAsynchronousCommit(t *testing.T) {
	t.Parallel()
	s := startSite(t, "")
	c, err := client.New(client.Config{URLs: s.cluster.URLs(), Token: s.token()})
	check(t, err)
	t.Cleanup(c.Close)
	pulse := c.Subscribe(client.Query{SQL: pulseQuery})
	_, err = pulse.Wait(bounded(t))
	check(t, err)
	beats := 0
	// firstMiss needs several rounds, since a heartbeat may write the log before the position is read.
	firstMiss := func(function string, rounds int) error {
		for range rounds {
			beats++
			position, err := client.ParsePosition(s.sql("SET synchronous_commit = off; BEGIN; " + beat + "; COMMIT; SELECT " + function))
			check(t, err)
			check(t, c.WaitFor(bounded(t), position))
			if got := render(pulse.Result().Rows); got != strconv.Itoa(beats) {
				return fmt.Errorf("after the wait for %s the result is %s, and not %d", function, got, beats)
			}
		}
		return nil
	}
	check(t, firstMiss("pg_current_wal_insert_lsn()", 10))
	check(t, firstMiss("pg_current_wal_lsn()", 30))
}
