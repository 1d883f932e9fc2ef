package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestProgressThatWaitedForASlowLoopGivesNoMoreItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &feed{subscription: &Subscription{client: &Client{}, cursor: "held"}, out: make(chan *RowChanges)}
		go func() {
			defer close(f.out)
			for range 5 {
				f.handle(&Event{Kind: EventProgress})
			}
		}()
		items := 0
		time.Sleep(2 * idleCursorEvery)
		for range f.out {
			items++
			time.Sleep(2 * idleCursorEvery)
		}
		if items != 1 {
			t.Errorf("the loop got %d items with no changes, want 1", items)
		}
	})
}
