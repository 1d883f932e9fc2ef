package store

import (
	"errors"
	"slices"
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

func TestTheRemovalOfAColumnIsNotedOnce(t *testing.T) {
	s, _ := coldJobs(t, 2000, 64<<10)
	alter := func(change func(*catalog.Table)) {
		next := *s.schema.Load().catalog
		table := *s.schema.Load().views[jobs].definition
		table.Columns, next.Tables = slices.Clone(table.Columns), []*catalog.Table{&table}
		change(&table)
		commit(t, s, entry.Op{Kind: entry.SetCatalog, Catalog: &next})
	}
	alter(func(table *catalog.Table) { table.Columns[len(table.Columns)-1] = &catalog.Column{Dropped: true} })
	dropped := s.Head()
	alter(func(table *catalog.Table) {
		table.Columns = append(table.Columns, &catalog.Column{Name: "new", Unheld: true})
	})
	if s.LastRemoval() != dropped {
		t.Errorf("the last removal is at %v, and not %v", s.LastRemoval(), dropped)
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
