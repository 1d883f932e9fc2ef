package store

import (
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Only a removal has the table's rows taken off the disk without waiting for more log.
func TestTheRemovalOfATableThatWasNeverReadIsNoted(t *testing.T) {
	s, _ := coldJobs(t, 2000, 64<<10)
	commit(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: &catalog.Catalog{}})
	if s.LastRemoval() != s.Head() {
		t.Errorf("the last removal is at %v, and not %v", s.LastRemoval(), s.Head())
	}
}

func TestATableThatWaitedForReadersLeavesTheDiskAfterARestart(t *testing.T) {
	s, saved := coldJobs(t, 2000, 64<<10)
	span := s.schema.Load().views[jobs].filing.number.span()
	commit(t, s, entry.Op{Kind: entry.Truncate, Table: jobs})
	saveHead(t, s, saved)
	tendAll(t, load(t, saved, Options{MaxBytes: 64 << 10}), saved)
	if err := saved.Scan(span, func(_, _ []byte) error { return errors.New("a row is still there") }); err != nil {
		t.Error(err)
	}
}
