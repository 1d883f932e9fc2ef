package store

import (
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
)

func TestAutomaticIndexesTakeNoMoreOfTheDiskThanTheRows(t *testing.T) {
	const rows = 300
	orders := [][]value.Order{{{Column: 1}}, {{Column: 2}}, {{Column: 1}, {Column: 2}}, {{Column: 2}, {Column: 1}}}
	long := value.Text(strings.Repeat("x", 240))
	for name, bodyBytes := range map[string]int{"at their builds": 240, "as they grow": 0} {
		t.Run(name, func(t *testing.T) {
			s := wideDocuments(t, documents(1), rows, func(int) int { return bodyBytes })
			saved, v := *s.disk.image.Load(), s.schema.Load().views[jobs]
			s.filedSpareBytes = rows * 100
			demand := func(order []value.Order) <-chan struct{} {
				return s.demandIndex(v, new(access.Range), &access.Request{Order: order})
			}
			for _, order := range orders {
				<-demand(order)
				tendAll(t, s, saved)
			}
			for n := range rows {
				commitOps(t, s, update(document(n, n, long)))
			}
			settle(t, s, saved)
			settle(t, s, saved) // It gives up one at a time, and each has readers for a while.
			bytes := 0
			if err := saved.Scan(image.Everything, func(key, row []byte) error { bytes += len(key) + len(row); return nil }); err != nil {
				t.Fatal(err)
			}
			if stats := s.Stats(); int64(bytes) > 2*stats.RowBytes+s.filedSpareBytes || stats.AutomaticIndexes != 2 {
				t.Errorf("the image has %d bytes for %+v", bytes, stats)
			}
			if !slices.ContainsFunc(orders, func(order []value.Order) bool { return demand(order) == nil }) {
				t.Error("a read would wait for an index that was just given up")
			}
		})
	}
}

func TestIndexesWithShortKeysNeedNoRoomOfThatBudget(t *testing.T) {
	s, saved := coldJobs(t, 300, 1)
	s.filedSpareBytes = 0
	for column := 4; column < jobColumns; column++ {
		<-s.demandIndex(s.schema.Load().views[jobs], new(access.Range), &access.Request{Order: []value.Order{{Column: column}}})
		tendAll(t, s, saved)
	}
	if built := s.Stats().AutomaticIndexes; built != jobColumns-4 {
		t.Errorf("%d were built", built)
	}
}
