package builtin

import (
	"errors"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestOnlyAFewEdgesOfAnAreaAreComputedExactly(t *testing.T) {
	const edges = 4 * maxExactEdges
	holds := func(corners string) error {
		area, err := readOutline("POLYGON((-3 -3,3 3," + strings.Repeat(corners, edges) + "-3 9,-3 -3))")
		testkit.Check(t, err)
		at := value.Point{X: 0.1, Y: 0.100000000000001}
		point := outline{shape: value.ShapePoint, box: noBox.with(at), at: at}
		allocations := testing.AllocsPerRun(1, func() { _, err = areaTests["st_contains"].holds("st_contains", fusesNeither, area, point) })
		if err == nil && allocations > edges {
			t.Errorf("one doubtful edge among %s took %v allocations", corners, allocations)
		}
		return err
	}
	testkit.Check(t, holds("7 -5,9 2,"))
	if err := holds("3e-307 1.7e308,1.3e308 -7e-307,"); !errors.Is(err, errNearEdge) {
		t.Errorf("edges that all overflow give %v", err)
	}
}
