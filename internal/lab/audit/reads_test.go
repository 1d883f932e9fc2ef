package audit

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestTheFilterRulesOutOnlyRowsThatAReadCannotHaveSeen(t *testing.T) {
	db := sqltest.Open(t, `CREATE TABLE t (id int PRIMARY KEY, team numeric, rank int)`, `INSERT INTO t SELECT n, n % 2, n FROM generate_series(1, 9) n`)
	pin := db.Store.PinHead()
	defer pin.Release()
	r := newReads(moment{catalog: db.Catalog(), reader: pin.Snapshot()})
	readUpToRank5 := func(team string, order ...value.Order) {
		wanted, err := value.Parse(value.Of(value.BaseNumeric), team)
		testkit.Check(t, err)
		request := &access.Request{Table: db.Catalog().TableNamed("public", "t").ID, Order: order, Ranges: []access.Range{{Equal: []access.Equal{{Column: 1, Value: wanted}}}}}
		testkit.Check(t, r.Read(request, func(row value.Row) bool { return value.Compare(row.Value(2), value.Int(5)) < 0 }))
	}
	readUpToRank5("1", value.Order{Column: 2})
	readUpToRank5("0")
	readUpToRank5("2", value.Order{Column: 2})
	for sql, want := range map[string]bool{
		`INSERT INTO t VALUES (10, 1.00, 4)`:  true,
		`INSERT INTO t VALUES (11, 1, 5)`:     true, // It ties with the last row.
		`INSERT INTO t VALUES (12, 1, 6)`:     false,
		`INSERT INTO t VALUES (13, 0, 99)`:    true, // That read had no order.
		`INSERT INTO t VALUES (14, 2, 99)`:    true, // That one ran to its end.
		`INSERT INTO t VALUES (15, 3, 1)`:     false,
		`UPDATE t SET rank = 99 WHERE id = 1`: true,
		`UPDATE t SET rank = 1 WHERE id = 9`:  true,
		`DELETE FROM t WHERE id = 7`:          false,
	} {
		if got := r.touchedBy(&db.Exec(sql)[0]); got != want {
			t.Errorf("%s: got %v, want %v", sql, got, want)
		}
	}
}
