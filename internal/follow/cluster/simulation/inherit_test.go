package simulation

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/entry"
)

func TestAStandbyThatMissedAMigrationMakesNobodyFetch(t *testing.T) {
	for seed := range uint64(8) {
		w := running(t, seed, 5)
		reader := w.reader()
		standby := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.node.member.View().Role == member.RoleStandby })]
		w.cut([]int{reader.place}, []int{standby.place})
		migration := w.primary.commit(entry.Beat{})
		migration.migrate("missed")
		migration.Ops = append(migration.Ops, entry.Op{Kind: entry.SetCatalog, Catalog: migration.catalog})
		lacks := func(m *machine) bool { return m != standby && m.node.held.head.Position < migration.Position }
		w.runUntil(second, func() bool { return !slices.ContainsFunc(w.machines, lacks) })
		if standby.node.held.head.Position >= migration.Position {
			t.Fatalf("seed %d: the standby has the migration", seed)
		}
		reader.kill()
		fetched := false
		w.runUntil(2*second, func() bool {
			fetched = fetched || slices.ContainsFunc(w.machines, func(m *machine) bool { return m.node.feed.Kind == member.Fetch })
			return false
		})
		if fetched || w.slotAge() > second {
			t.Errorf("seed %d: the slot is %v behind, and a node fetched the tables: %v", seed, w.slotAge(), fetched)
		}
	}
}
