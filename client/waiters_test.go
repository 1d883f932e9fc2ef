package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestManyWaitsAreNotAllJudgedForEachRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{}
		// left gives how many of some waits that could end are open after some records.
		left := func(waits, records int) int {
			c.mu.Lock()
			defer c.mu.Unlock()
			for range waits {
				c.waiters = append(c.waiters, &waiter{outcome: make(chan error, 1)})
			}
			for range records {
				c.releaseWaiters()
			}
			return len(c.waiters)
		}
		if few, many, paidFor := left(waitersPerRecord, 1), left(3*waitersPerRecord, 2), left(0, 1); few != 0 || many == 0 || paidFor != 0 {
			t.Errorf("one record leaves %d of a few waits, two leave %d of many, and a third leaves %d", few, many, paidFor)
		}
		for range 2 {
			left(3*waitersPerRecord, 1)
			time.Sleep(2 * releaseWithin)
			if open := left(0, 0); open != 0 {
				t.Errorf("%d waits are open a while after the last record", open)
			}
		}
	})
}
