package engine

import (
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestQueriesFailWhileTheirTableCannotBeCopied(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	parked, numbers := c.subscribe(myNotes), c.subscribe(allNumbers)
	h.setCopying(1)
	waiting := c.request(delivery.Subscription{SQL: myNotes})
	c.want(parked, "initial 1", "stale 1")
	h.alterNotes(func(t *catalog.Table) { t.CopyFailure = "54000" })
	c.want(parked, "initial 1", "stale 1", "55000")
	c.want(waiting, "55000")
	c.want(c.subscribe(myNotes), "55000")
	c.want(numbers, "initial 0")
	h.alterNotes(func(t *catalog.Table) { t.Copying, t.CopyFailure = 0, "" })
	c.want(c.subscribe(myNotes), "initial 1")
}

func TestAFailedCopyIsNamed(t *testing.T) {
	cat := &catalog.Catalog{Tables: []*catalog.Table{{Object: catalog.Object{Name: "uploads"}, ID: 1, Copying: 1, CopyFailure: "54000"}}}
	if got := whyCopying(cat, []catalog.TableID{1}).Error(); !strings.Contains(got, "table uploads") || !strings.Contains(got, "54000") {
		t.Errorf("got %q", got)
	}
}
