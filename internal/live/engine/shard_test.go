package engine

import (
	"fmt"
	"testing"
	"time"
)

func TestAUserWithCostlyRoutesStaysOffTheShardAndLosesNoStep(t *testing.T) {
	const columns = 7
	table, row := "CREATE TABLE wide (id int PRIMARY KEY", ""
	for i := range columns {
		table, row = fmt.Sprintf("%s, c%d int", table, i), row+", 1"
	}
	h := newHarness(t, time.Hour, table+")", "GRANT SELECT ON wide TO authenticated")
	bystander, searcher := h.connect(user(1)), h.connect(user(2))
	bystander.subscribe("SELECT id FROM wide ORDER BY id")
	var searches []uint32
	for set := 1; set < 1<<columns; set++ {
		sql := "SELECT id FROM wide WHERE true"
		for i := range columns {
			if set>>i&1 == 1 {
				sql += fmt.Sprintf(" AND c%d = %d", i, set) // None implies another.
			}
		}
		searches = append(searches, searcher.subscribe(sql))
	}
	bystander.sync()
	searcher.sync()
	h.eventually("only the bystander is on a shard", h.allSeated(1))
	h.commit("INSERT INTO wide VALUES (7" + row + ")")
	h.commit("DELETE FROM wide")
	searcher.want(searches[0], "initial", "update 7", "update")
	bystander.want(1, "initial", "update 7", "update")

	for _, id := range searches[1:] {
		searcher.session.Unsubscribe(id)
	}
	h.eventually("both are on shards", h.allSeated(2))
}
