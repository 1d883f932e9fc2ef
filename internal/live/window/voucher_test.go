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

// The division fails on the new note, and any error amid a commit has the windows computed afresh.
func TestAChildThatComesAsItsParentGoesIsNotComputedOn(t *testing.T) {
	for _, query := range []string{
		`SELECT t.id, 1000 / n.at FROM tasks t LEFT JOIN notes n ON n.task = t.id WHERE t.org = 1 ORDER BY 1, 2`,
		`SELECT t.id, n.id FROM tasks t JOIN notes n ON n.task = t.id WHERE t.org = 1 AND 1000 / n.at > 0 ORDER BY 1, 2 LIMIT 3`,
		`SELECT t.id, (SELECT sum(1000 / at) FROM notes WHERE task = t.id) FROM tasks t ORDER BY 1`,
		`SELECT t.id FROM tasks t WHERE EXISTS (SELECT FROM notes WHERE task = t.id AND 1000 / at > 0) ORDER BY 1`,
		`SELECT t.id, n.* FROM tasks t, LATERAL (SELECT max(1000 / at) FROM notes WHERE task = t.id) n ORDER BY 1`,
		`SELECT t.id, m.user_id, 1000 / n.at FROM tasks t LEFT JOIN members m USING (org) LEFT JOIN notes n ON n.task = t.id AND n.at <> m.user_id ORDER BY 1, 2, 3`,
		`SELECT t.id, (SELECT sum(1000 / at) FROM notes WHERE task = t.id AND at <> m.user_id) FROM tasks t LEFT JOIN members m USING (org) ORDER BY 1, 2`,
	} {
		for _, hide := range []string{`UPDATE tasks SET title = 'hidden' WHERE id = 11`, `DELETE FROM tasks WHERE id = 11`, `DELETE FROM members WHERE user_id = 1`} {
			h := newVouchedNotes(t, vouchedPolicies[0])
			for h.forced = range 3 {
				h.open(user(1), query)
			}
			h.commit(`INSERT INTO notes VALUES (3000, 11, 0)`, `INSERT INTO members VALUES (7, 1)`, hide)
			if h.config.Counts.Rebuilds.Load() > 0 {
				t.Errorf("after %s, a hidden note is met by %s", hide, query)
			}
			h.closeAll()
		}
	}
}

func TestALeftRowGoesWithTheRightRowsThatItHad(t *testing.T) {
	h := newVouchedNotes(t, vouchedPolicies[0])
	for _, tasks := range []string{"t.id < 15", "t.id > 15"} { // The one that is pulled first refreshes the cell of both.
		h.open(user(1), `SELECT t.id, m.user_id FROM tasks t LEFT JOIN members m ON m.org = t.org AND m.user_id > 1 WHERE `+tasks+` ORDER BY 1, 2`)
	}
	for _, write := range []string{`INSERT INTO members VALUES (7, 1), (8, 1)`, `UPDATE members SET user_id = 9 WHERE user_id = 7`, `DELETE FROM members WHERE user_id > 2`} {
		h.commit(write, `UPDATE tasks SET id = id + CASE WHEN id < 15 THEN -100 ELSE 100 END WHERE org = 1 AND id NOT IN (1, 21)`)
	}
	if h.config.Counts.Rebuilds.Load() > 0 {
		t.Error("a row was taken back that had not been given")
	}
	h.closeAll()
}
