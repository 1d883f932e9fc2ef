package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBitListAgreesWithASlice(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	var list bitList
	model := make([]bool, 400)
	for step := range 20_000 {
		switch i, bit := r.IntN(300), r.IntN(2) == 0; {
		case step%1000 == 999:
			list.clearFrom(i)
			clear(model[i:])
		case r.IntN(2) == 0:
			if list.insert(i); bit {
				list.set(i)
			}
			model = slices.Insert(model, i, bit)
		default:
			list.remove(i)
			model = append(slices.Delete(model, i, i+1), false)
		}
		for i, set := 0, 0; i < len(model) && step%20 == 0; i++ {
			if list.has(i) != model[i] || list.before(i) != set || model[i] && list.nth(set) != i {
				t.Fatalf("step %d: bit %d differs from the model", step, i)
			}
			if model[i] {
				set++
			}
		}
	}
}

func TestARowThatChangesAndIsPushedOutIsNotSent(t *testing.T) {
	h := newBoard(t, 20)
	r := h.open(user(1), `SELECT id, note FROM jobs WHERE region = 1 ORDER BY score DESC, id DESC LIMIT 3`)
	h.commit(`UPDATE jobs SET note = 7`, addJobs(21, 22))
	r.want(t, "22|0", "21|0", "20|7")
}

func TestAPageGivesWayToOperatorsWhenItsSourceIsLarge(t *testing.T) {
	h := newBoard(t, 20)
	all, top := h.open(user(1), `SELECT id FROM jobs ORDER BY id LIMIT 3 OFFSET 50000`), h.open(user(2), topOf("", 2))
	h.commit(addJobs(21, 5*maxPagedRows))
	top.want(t, fmt.Sprint(5*maxPagedRows), fmt.Sprint(5*maxPagedRows-1))
	rebuilds := h.config.Counts.Rebuilds.Load()
	h.commit(`DELETE FROM jobs WHERE id % 1000 = 0`)
	h.commit(`UPDATE jobs SET id = -id WHERE id < 5`)
	if all.window.paged() || !top.window.paged() || h.config.Counts.Rebuilds.Load() != rebuilds {
		t.Errorf("paged: %v and %v, after %d more rebuilds", all.window.paged(), top.window.paged(), h.config.Counts.Rebuilds.Load()-rebuilds)
	}
	h.closeAll()
}

func TestAFailureBesideAPageLeavesItRight(t *testing.T) {
	h := newBoard(t, 20)
	page := h.open(user(1), `SELECT id, note FROM jobs WHERE region = 1 ORDER BY score DESC, id DESC LIMIT 3`)
	h.open(user(1), `SELECT 100 / score FROM jobs WHERE region = 1 AND id = 1`)
	h.commit(`UPDATE jobs SET score = 0 WHERE id IN (1, 20)`, `UPDATE jobs SET note = 1 WHERE id = 18`, addJobs(30, 30))
	page.want(t, "30|0", "19|0", "18|1")
}

func TestAnAggregateHoldsNoRowsUntilItIsAParent(t *testing.T) {
	h := newBoard(t, 500)
	wide := h.open(user(1), `SELECT kind, count(*) FROM jobs WHERE region = 1 GROUP BY kind`)
	h.commit(`UPDATE jobs SET note = 1, kind = 0 WHERE id < 9`)
	if held := wide.window.taps[0].source.rows.Len; held > 0 {
		t.Errorf("it holds %d rows", held)
	}
	if narrow := h.open(user(1), `SELECT sum(note) FROM jobs WHERE region = 1 AND kind = 0`); !narrow.window.IsChild() {
		t.Error("the narrower aggregate is no child")
	}
	h.commit(`UPDATE jobs SET note = 2, kind = 1 WHERE id < 5`)
	h.commit(`DELETE FROM members`)
	h.closeAll()
}
