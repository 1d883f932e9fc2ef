package window

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

const isShared = `EXISTS (SELECT FROM shares s WHERE s.task = notes.task AND user_id = ` + myID + `)`

// sharePolicies says of each policy of notes whether a list can answer it.
var sharePolicies = []struct {
	policy string
	listed bool
}{
	{isShared, true},
	{`NOT ` + isShared, true},
	{`at % 9 = 0 OR task IN (SELECT task FROM shares WHERE user_id = ` + myID + ` AND task > 10)`, true},
	{`EXISTS (SELECT FROM tasks t WHERE t.parent = task AND org = ` + myID + `)`, true},
	{`EXISTS (SELECT FROM tasks t WHERE t.id = task AND org = ` + myID + ` AND NOT secret) OR ` + isShared, true},
	{`EXISTS (SELECT FROM tasks t WHERE t.id = task AND org = ` + myID + ` AND parent < task - 9)`, false},
	{`EXISTS (SELECT FROM tasks t WHERE t.id = task AND org = ` + myID + ` AND parent <> task)`, false},
	{`(SELECT secret FROM tasks t WHERE t.id = task AND org = ` + myID + `)`, false},
	{`EXISTS (SELECT FROM tasks t WHERE t.parent = task AND org = ` + myID + ` OFFSET 1)`, false},
	{`EXISTS (SELECT FROM tasks t JOIN shares s ON s.task = t.parent WHERE t.id = notes.task AND org = ` + myID + `)`, false},
}

func (h *harness) shortlists() (lists int) {
	for _, set := range h.sets {
		for _, s := range set.scanners {
			if s.scan.Table.Name == "notes" {
				lists += len(s.lists())
			}
		}
	}
	return lists
}

func TestRandomScansOfSharedRows(t *testing.T) {
	for i, c := range sharePolicies {
		t.Run(c.policy, func(t *testing.T) {
			t.Parallel()
			r, h, lists := rand.New(rand.NewPCG(*firstSeed, uint64(i))), newNotes(t, c.policy, 100), 0
			for round := range 24 {
				if round < 4 || round%4 == 0 {
					h.forced = 1 + round%3
					h.open(user(1+r.IntN(2)), pick(r,
						"SELECT count(*), sum(id) FROM notes WHERE at > 20", "SELECT id FROM notes WHERE at < 150 ORDER BY id",
						"SELECT id, task FROM notes ORDER BY at DESC, id LIMIT 12", "SELECT org, ARRAY(SELECT id FROM notes WHERE at > org ORDER BY 1) FROM members ORDER BY 1"))
					h.open(user(1), fmt.Sprint("SELECT count(*), sum(id) FROM notes WHERE at > ", round))
				}
				lists += h.shortlists()
				h.commit(randomNoteWrite(r), randomNoteWrite(r), randomNoteWrite(r))
			}
			if h.closeAll(); lists > 0 != c.listed {
				t.Errorf("it had %d lists", lists)
			}
		})
	}
}

func TestAListStandsInWhileItIsShort(t *testing.T) {
	useUsualThresholds(t)
	h := newNotes(t, `at < 0 OR at % 1000 = 1 OR `+isShared, 1000)
	h.commit(`DELETE FROM shares WHERE task > 100`)
	h.forced = 1
	set := h.open(user(1), `SELECT count(*) FROM notes`).window.set
	if h.shortlists() != 1 || set.Bytes() > 8<<10 {
		t.Errorf("2,000 notes and 10 shares took %d lists and %d bytes", h.shortlists(), set.Bytes())
	}
	h.commit(`INSERT INTO shares SELECT 1, generate_series(5000, 30000)`)
	if h.shortlists() != 0 {
		t.Error("25,000 shares are still listed")
	}
	h.closeAll()
}

// A count judges a changed row's old version again, by the list as it was before the commit.
func TestNoListBeginsAmidABatch(t *testing.T) {
	h := newNotes(t, `at % 1000 = 1 OR `+isShared, 100)
	h.commit(`DELETE FROM shares`, `DELETE FROM notes`, `INSERT INTO notes SELECT n, n, 1 FROM generate_series(100, 200) n`, `INSERT INTO notes VALUES (5, 5, 5)`)
	h.forced = 1
	r := h.open(user(1), `SELECT count(*) FROM notes`)
	h.commit(`INSERT INTO notes VALUES (2, 2, 2)`, `UPDATE notes SET at = 6 WHERE id = 5`, `INSERT INTO notes VALUES (8, 8, 8)`, `INSERT INTO shares VALUES (1, 5)`)
	r.want(t, "102")
	h.closeAll()
}
