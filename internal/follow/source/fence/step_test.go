package fence

import (
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestACopysProgressIsLoggedAndLastsOnlyWhileItsBacklogIsWhole(t *testing.T) {
	const id = 20000
	a := newAccount(&catalog.Catalog{Stamp: &catalog.Stamp{}, Tables: []*catalog.Table{{ID: id, Copying: 1}}}, 0, 1)
	takes := func(kind entry.OpKind, progress *catalog.CopyProgress) bool {
		steps := []Step{{Table: id, Mark: 1, Ops: []entry.Op{{Kind: kind, Table: id}}, Progress: progress}}
		a.log(a.takeSteps(nil, steps))
		return steps[0].taken
	}
	logged := func() *catalog.CopyProgress { return a.logged.Table(id).CopyProgress }
	begun, later := &catalog.CopyProgress{Since: 7}, &catalog.CopyProgress{Since: 7, Done: 5}
	if takes(entry.Insert, begun) || !takes(entry.Truncate, begun) || logged() != begun {
		t.Error("a copy must begin with a Truncate, and be logged with it")
	}
	if !takes(entry.Replay, later) || !takes(entry.Insert, begun) || logged() != later {
		t.Error("progress must only go forward")
	}
	if takes(entry.Replay, nil) || takes(entry.Insert, &catalog.CopyProgress{Since: 8}) {
		t.Error("another copy's step was taken")
	}
	a.markMisfits([]decode.Misfit{{Table: id, Err: errors.New("unreadable")}})
	if a.log(nil); logged() != nil {
		t.Error("the next reader would carry on a copy that has missed a change")
	}
}
