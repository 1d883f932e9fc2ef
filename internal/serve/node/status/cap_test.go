package status

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

func TestAnUncappedSlotIsAProblem(t *testing.T) {
	c := Merge([]Report{{Node: Node{Address: "n1:1", State: Ready, Role: member.RoleReader, Uncapped: true}}})
	if len(c.Problems) != 1 || !strings.Contains(c.Problems[0], "max_slot_wal_keep_size") {
		t.Errorf("got %q", c.Problems)
	}
}
