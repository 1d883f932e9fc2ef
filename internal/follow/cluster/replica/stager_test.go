package replica

import (
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const coldParts, coldPartRows = 10, 200

// coldUpdate gives a table that is all on disk, and a batch that updates each of its rows.
func coldUpdate(t *testing.T) (*store.Store, *chain.Batch) {
	c := &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{{ID: 1, Key: []int{0}, Columns: []*catalog.Column{{}, {}}}}}
	row := func(id, n int) value.Row { return value.NewRow(value.Int(int64(id)), value.Int(int64(n))) }
	options := smallLog
	options.Store.MaxBytes = 1 << 10
	held, tables, err := Copy(vfs.NewMemory(), options, 7, func(options store.Options) (*store.Store, error) {
		loader := store.NewLoader(c, 1, options)
		for id := range coldParts * coldPartRows {
			loader.Add(1, row(id, 0))
		}
		return loader.Finish()
	}, func(int) error { return nil })
	testkit.Check(t, err)
	t.Cleanup(func() { held.Close() })
	e := &entry.Entry{Position: 2}
	for part := range coldParts {
		ops := make([]entry.Op, coldPartRows)
		for i := range ops {
			ops[i] = entry.Op{Kind: entry.Update, Table: 1, New: row(part*coldPartRows+i, 1)}
		}
		e.Parts = append(e.Parts, entry.NewPart(ops))
	}
	run, _, err := chain.NewRun([]*entry.Entry{e}, nil)
	testkit.Check(t, err)
	return tables, run.Link(chain.Origin(7, 1))
}

func TestAnOpenTransactionsColdRowsAreFetchedAndThenForeseenInOrder(t *testing.T) {
	tables, batch := coldUpdate(t)
	var foreseen []entry.TableChange
	stager := Stager{Tables: tables, Foresee: func(changes []entry.TableChange) { foreseen = append(foreseen, changes...) }}
	tables.TakeTurn()
	stager.Add(batch.Parts)
	tables.EndTurn()
	stager.fetchers.Wait()
	reads := tables.Stats().DiskReads
	commits, err := new(Applier).Apply(tables, []*chain.Batch{batch})
	testkit.Check(t, err)
	if late := tables.Stats().DiskReads - reads; reads != coldParts || late > 0 || len(foreseen) != coldParts*coldPartRows {
		t.Fatalf("%d reads foresaw %d changes, and the commit took %d more", reads, len(foreseen), late)
	}
	for i, change := range commits[0].Changes {
		if change.Change != foreseen[i].Change {
			t.Fatalf("change %d is %q, and %q was foreseen", i, change.Change, foreseen[i].Change)
		}
	}
}

func TestACommitMayOvertakeItsFetches(t *testing.T) {
	tables, batch := coldUpdate(t)
	stager := Stager{Tables: tables, Foresee: func([]entry.TableChange) { t.Error("a part was staged after its commit") }}
	tables.TakeTurn()
	stager.Add(batch.Parts)
	stager.Forget([]*chain.Batch{batch})
	commits, err := new(Applier).Apply(tables, []*chain.Batch{batch})
	tables.EndTurn()
	stager.fetchers.Wait()
	if err != nil || len(commits[0].Changes) != coldParts*coldPartRows || stager.bytes != 0 {
		t.Errorf("the commit gave %v, and left %d bytes waiting", err, stager.bytes)
	}
}
