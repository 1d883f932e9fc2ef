package simulation

import (
	"slices"
	"testing"
	"time"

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
		migration.invertPolicy()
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

func TestANodeIsTakingOverUntilItHasLogOrForThreeSeconds(t *testing.T) {
	for logAfter, longest := range map[time.Duration]time.Duration{second: second, 20 * second: 3100 * ms} {
		w := running(t, 1, 3)
		takingOver := func() bool {
			return slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.node.dead && m.node.member.TakingOver() })
		}
		if takingOver() {
			t.Error("a reader at work is taking over")
		}
		w.reader().kill()
		w.primary.decodingUntil = w.now + logAfter
		w.runUntil(second, takingOver)
		began := w.now
		w.runUntil(10*second, func() bool { return !takingOver() })
		if took := w.now - began; took < longest/2 || took > longest {
			t.Errorf("with log after %v, it was taking over for %v", logAfter, took)
		}
	}
}
