package window

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// In each of these policies of notes, the task that a query comes from proves all, a part, or nothing.
var vouchedPolicies = []string{
	`EXISTS (SELECT FROM tasks t WHERE t.id = task)`,
	`task IN (SELECT id FROM tasks) AND at <> 14`,
	`EXISTS (SELECT FROM tasks t WHERE t.id = task AND (at > 70 OR NOT t.secret))`,
	`EXISTS (SELECT FROM tasks t WHERE t.id = task AND NOT t.secret)`,
	`EXISTS (SELECT FROM tasks t WHERE t.parent = task)`,
	`EXISTS (SELECT FROM tasks t WHERE t.id = task AND t.org = at)`,
	`EXISTS (SELECT FROM tasks t WHERE t.id = at)`,
	`EXISTS (SELECT FROM tasks t WHERE t.id > task)`,
	`NOT EXISTS (SELECT FROM tasks t WHERE t.id = task) OR at < 50`,
	`EXISTS (SELECT FROM tasks t WHERE t.id = task) AND task IN (SELECT task FROM shares WHERE user_id = ` + myID + `)`,
	`at < 20 OR at > 60 AND EXISTS (SELECT FROM tasks t WHERE t.id = task)`,
	`EXISTS (SELECT FROM tasks t JOIN tasks p ON p.id = t.parent WHERE t.id = task)`,
	`EXISTS (SELECT FROM tasks t, shares s WHERE t.id = notes.task AND s.user_id = 3) OR at < 50`,
	`EXISTS (SELECT FROM tasks t WHERE t.id = task OFFSET 1) OR at < 50`,
	`EXISTS (SELECT FROM shares s WHERE s.task = notes.task)`,
}

func randomVouchedQuery(r *rand.Rand) string {
	tasks := pick(r, "tasks", "tasks", "tasks", "all_tasks", "others_tasks", "(SELECT id, parent, org FROM tasks GROUP BY 1, 2, 3)",
		"(SELECT id, parent, org FROM tasks UNION SELECT task, task, 1 FROM shares)",
		"(SELECT t.* FROM shares s LEFT JOIN tasks t ON t.id = s.task)")
	on := pick(r, "n.task = t.id", "n.task = t.id", "n.task = t.id", "n.task = t.parent", "n.at = t.id", "n.task = t.id AND n.at = t.org",
		"n.task IN (t.id, t.parent)", "n.task < t.id AND n.task > t.id - 3")
	return fmt.Sprintf(pick(r,
		"SELECT t.id, n.id FROM %s t JOIN notes n ON %s ORDER BY 1, 2",
		"SELECT t.id, n.id FROM %s t LEFT JOIN notes n ON %s ORDER BY 1, 2 LIMIT 9",
		"SELECT t.id, (SELECT count(*) FROM notes n WHERE %[2]s) FROM %[1]s t ORDER BY 1, 2",
		"SELECT t.id, n.at FROM %s t, LATERAL (SELECT at FROM notes n WHERE %s ORDER BY at DESC LIMIT 1) n ORDER BY 1, 2",
		"SELECT t.id FROM %s t WHERE EXISTS (SELECT FROM notes n WHERE %s) ORDER BY 1",
	), tasks, on)
}

func newVouchedNotes(t testing.TB, policy string) *harness {
	h := newNotes(t, policy, 40)
	h.commit(`CREATE VIEW all_tasks AS SELECT * FROM tasks`, `CREATE VIEW others_tasks AS SELECT * FROM tasks`,
		`CREATE ROLE other`, `GRANT SELECT ON tasks, members TO other`, `CREATE POLICY all_odd ON tasks TO other USING (id % 2 = 1)`,
		`ALTER VIEW others_tasks OWNER TO other`, `GRANT SELECT ON all_tasks, others_tasks TO authenticated`)
	return h
}

// The executor knows no vouchers, and each window must equal it.
func TestRandomChildrenOfVisibleParents(t *testing.T) {
	for i, policy := range vouchedPolicies {
		t.Run(policy, func(t *testing.T) {
			t.Parallel()
			r, h := rand.New(rand.NewPCG(*firstSeed, uint64(i))), newVouchedNotes(t, policy)
			for round := range 8 {
				h.forced = round % 3
				for range 4 {
					h.open(user(1+r.IntN(2)), randomVouchedQuery(r))
				}
				for len(h.held) > 6 {
					h.close(h.held[0])
				}
				h.commit(randomNoteWrite(r), randomNoteWrite(r))
			}
			h.closeAll()
		})
	}
}

func TestAVisibleParentIsNotLookedUpAgain(t *testing.T) {
	h := newVouchedNotes(t, vouchedPolicies[0])
	r := h.open(user(2), `SELECT id, (SELECT count(*) FROM notes WHERE task = t.id) FROM tasks t ORDER BY id`)
	scans := 0
	for _, s := range r.window.set.scanners {
		if s.scan.Table.Name == "tasks" {
			scans++
		}
	}
	if len(r.rows) < 2 || scans != 1 {
		t.Errorf("%d tasks took %d scans of their table", len(r.rows), scans)
	}
	h.closeAll()
}

// A join applies the change to its right side first, so the note is met before its task has gone.
func TestAChildThatComesAsItsParentGoesRaisesNoError(t *testing.T) {
	h := newVouchedNotes(t, vouchedPolicies[0])
	r := h.open(user(1), `SELECT t.id, 1000 / n.at FROM tasks t LEFT JOIN notes n ON n.task = t.id WHERE t.org = 1 ORDER BY 1, 2`)
	h.commit(`INSERT INTO notes VALUES (3000, 11, 0)`, `UPDATE tasks SET title = 'hidden' WHERE id = 11`)
	if r.err != nil {
		t.Error(r.err)
	}
	h.closeAll()
}
