package match

import (
	"math"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestARouterAheadOfAnOwnerRunsNoOldFormulaOnAReshapedTable(t *testing.T) {
	derived := access.Derive(1, []*access.Formula{{ID: access.FormulaID(t.Name()), Reads: []int{0}, Value: func(row value.Row) value.Value {
		if row.Value(0).Kind() != value.KindInt {
			t.Error("a formula for numbers was given a text")
		}
		return row.Value(0)
	}}})
	insert := func(at lsn.Position, v value.Value) entry.Commit {
		return entry.Commit{Position: at, Changes: []entry.TableChange{{Table: 1, Change: entry.Change{New: value.NewRow(v)}}}}
	}
	// An owner that keeps its route, as it could after a TRUNCATE, must miss no change either.
	for keeps, later := range map[bool]value.Value{false: value.Text("seven"), true: value.Int(7)} {
		f, router, log := &follower{t: t, due: math.MaxInt64}, new(Router), NewLog(Mark{}, time.Hour)
		f.routes = []Route{NewRoute(1, access.Range{Equal: []access.Equal{{Column: 1, Value: value.Int(7)}}}, f)}
		f.routes[0].Derive(derived)
		f.inbox.Owner = f
		f.inbox.Add(&f.routes[0])
		f.inbox.Seat(router)
		log.Append([]entry.Commit{insert(1, value.Int(7)), {Position: 2, Reshaped: []catalog.TableID{1}}, insert(3, later)})
		run, _ := log.After(0)
		for i := range run.Commits() {
			router.Route(&run.Commits()[i])
		}
		router.Post(func(*Inbox, int, int) {})
		want := 2
		f.inbox.Replay(run, nil, func(c *entry.Commit) bool {
			if len(c.Reshaped) > 0 && !keeps {
				f.inbox.Remove(&f.routes[0])
				want = 1
			}
			return true
		})
		if len(f.offered) != want {
			t.Errorf("%d changes were offered in place of %d", len(f.offered), want)
		}
	}
}
