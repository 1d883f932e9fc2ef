package window

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// spied is a condition of the user's that notes which rows of notes n it is computed on.
const spied = `repeat(concat_ws(' ', n.id, n.task, n.at), 1) <> ''`

// spy has a harness note the texts that a query's calls of repeat get.
type spy struct {
	*harness
	tapped map[*builtin.Func]bool
	seen   map[string]bool
}

func newSpy(h *harness) *spy { return &spy{h, map[*builtin.Func]bool{}, map[string]bool{}} }

// open subscribes user 1.
func (s *spy) open(sql string) {
	spec, err := s.spec(user(1), sqlgen.Query{SQL: sql})
	if err != nil {
		s.t.Fatalf("%s: %v", sql, err)
	}
	s.tap(reflect.ValueOf(spec.Query.Root), map[any]bool{})
	s.harness.open(user(1), sql)
}

func (s *spy) tap(v reflect.Value, visited map[any]bool) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if v.IsNil() || !v.CanInterface() || v.Kind() == reflect.Pointer && visited[v.Interface()] {
			return
		}
		if v.Kind() == reflect.Pointer {
			visited[v.Interface()] = true
		}
		if f, ok := reflect.TypeAssert[*builtin.Func](v); ok && f.Name == "repeat" && !s.tapped[f] {
			eval := f.Eval
			s.tapped[f], f.Eval = true, func(args []value.Value) (value.Value, error) {
				s.seen[strings.Clone(args[0].Str())] = true
				return eval(args)
			}
		}
		s.tap(v.Elem(), visited)
	case reflect.Struct:
		for _, field := range v.Fields() {
			s.tap(field, visited)
		}
	case reflect.Slice:
		for i := range v.Len() {
			s.tap(v.Index(i), visited)
		}
	}
}

// commit fails if the user's condition has met a note that was hidden both before and after it.
func (s *spy) commit(statements ...string) {
	s.forgetVisible()
	before := s.visible()
	s.harness.commit(statements...)
	for _, note := range before {
		delete(s.seen, note)
	}
	s.forgetVisible()
}

func (s *spy) forgetVisible() {
	for _, note := range s.visible() {
		delete(s.seen, note)
	}
	if len(s.seen) > 0 {
		s.fail("the user's condition was computed on the hidden notes %v", s.seen)
	}
}

func (s *spy) visible() (notes []string) {
	rows, err := s.db.Query(user(1).Role, user(1).Claims, `SELECT concat_ws(' ', id, task, at) FROM notes`)
	if err != nil {
		s.t.Fatal(err)
	}
	for _, row := range rows {
		notes = append(notes, *row[0])
	}
	return notes
}

// spiedQuery comes to notes from their tasks, inside other subqueries, or reads them in any way.
func spiedQuery(r *rand.Rand) string {
	notes := "notes n WHERE n.task = t.id AND " + spied + pick(r, "", " AND n.at / 1000 < 0")
	ofTask := pick(r, "(SELECT count(*) FROM "+notes+")", "(SELECT count(*) WHERE EXISTS (SELECT FROM "+notes+"))",
		"(SELECT n.at FROM "+notes+" ORDER BY n.at DESC LIMIT 1)", "(SELECT count(*) FROM members m, "+notes+" AND m.org = 1)")
	task := "tasks t WHERE t.id = " + pick(r, "o.task + 1", "o.task / 30 * 10 + 1", "o.user_id * 10 + 1") + pick(r, "", " AND t.parent <> o.task", " AND t.parent <> o.task")
	test := pick(r, "(SELECT "+ofTask+" FROM "+task+") > 0", "EXISTS (SELECT FROM "+task+" AND "+ofTask+" > 1)",
		"NOT EXISTS (SELECT FROM "+task+" AND "+ofTask+" IS NULL)", "(SELECT max(n.at) FROM (SELECT * FROM "+task+") t, "+notes+") > 50")
	return pick(r,
		"SELECT o.task FROM shares o WHERE "+test+" ORDER BY 1",
		"SELECT o.task FROM shares o WHERE "+test+" ORDER BY o.task, o.user_id LIMIT 4",
		"SELECT count(*) FROM shares o WHERE "+test,
		"SELECT o.task, "+test+" FROM shares o ORDER BY 1, 2",
		"SELECT m.org, (SELECT count(*) FROM shares o WHERE o.user_id <= m.org AND "+test+") FROM members m ORDER BY 1, 2",
		"SELECT t.id FROM tasks t WHERE "+ofTask+" > 0 ORDER BY 1",
		"SELECT t.id, "+ofTask+" FROM tasks t ORDER BY t.parent, 1 LIMIT 3",
		"WITH RECURSIVE up AS (SELECT 91 AS id, 0::bigint AS n UNION SELECT t.parent, "+ofTask+" FROM up JOIN tasks t USING (id)) SELECT * FROM up ORDER BY 1, 2",
		"WITH notes AS NOT MATERIALIZED (SELECT * FROM notes n WHERE "+spied+") "+crossQuery(r),
	)
}

func crossQuery(r *rand.Rand) string {
	where := pick(r, "", "", "", " WHERE at > 40", " WHERE task < 60", " WHERE task IN (1, 7, 14, 21, 35, 70)", " WHERE at % 2 = 0",
		" WHERE EXISTS (SELECT FROM shares s WHERE s.task = notes.task)", " WHERE task NOT IN (SELECT id FROM tasks WHERE secret)")
	notes, n := "notes"+where, pick(r, 1, 3, 12)
	dir := pick(r, "", " DESC")
	return pick(r,
		randomVouchedQuery(r),
		fmt.Sprint("SELECT id, task FROM ", notes, " ORDER BY at", dir, ", id LIMIT ", n),
		fmt.Sprint("SELECT id, task FROM ", notes, " ORDER BY at", dir, ", id LIMIT ", n, " OFFSET 4"),
		fmt.Sprint("SELECT id, task FROM ", notes, " ORDER BY at", dir, ", id * 1.5 LIMIT ", n),
		fmt.Sprint("SELECT id, task FROM ", notes, " ORDER BY task", dir, ", at * id, id LIMIT ", n),
		fmt.Sprint("SELECT id, task FROM ", notes, " ORDER BY at * 7 % 31", dir, ", id LIMIT ", n),
		fmt.Sprint("SELECT task FROM ", notes, " ORDER BY task", dir, " FETCH FIRST ", n, " ROWS WITH TIES"),
		fmt.Sprint("SELECT id FROM ", notes, " ORDER BY id"),
		fmt.Sprint("SELECT count(*), sum(at) FROM ", notes),
		fmt.Sprint("SELECT min(at), max(task) FROM ", notes),
		fmt.Sprint("SELECT max(at) FROM ", notes),
		fmt.Sprint("SELECT task, count(*) FROM ", notes, " GROUP BY 1 ORDER BY 1", dir, " LIMIT ", n),
		fmt.Sprint("SELECT task % 5, count(*), max(at) FROM ", notes, " GROUP BY 1 ORDER BY 2, 1"),
		fmt.Sprint("SELECT DISTINCT task FROM ", notes, " ORDER BY 1", dir, " LIMIT ", n),
		fmt.Sprint("SELECT DISTINCT ON (task) id FROM ", notes, " ORDER BY task, at DESC, id LIMIT ", n),
		fmt.Sprint("SELECT id, rank() OVER (ORDER BY at", dir, ") FROM ", notes, " ORDER BY 2, 1 LIMIT ", n),
		fmt.Sprint("SELECT count(*), sum(id) FROM (SELECT id FROM ", notes, " ORDER BY at", dir, ", id LIMIT 9) s"),
		fmt.Sprint("SELECT count(*), sum(id) FROM (SELECT id FROM ", notes, " ORDER BY at", dir, ", id * 2 LIMIT 9) s"),
		fmt.Sprint("SELECT n.id, t.org FROM (SELECT * FROM ", notes, ") n LEFT JOIN tasks t ON t.id = n.task ORDER BY n.at", dir, ", n.id LIMIT ", n),
		fmt.Sprint("SELECT n.id, count(t.id) FROM (SELECT * FROM ", notes, ") n LEFT JOIN tasks t ON t.parent = n.task GROUP BY n.id, n.at ORDER BY n.at", dir, ", n.id LIMIT ", n),
		fmt.Sprint("SELECT t.id, c.n FROM tasks t JOIN (SELECT task, count(*) n FROM ", notes, " GROUP BY 1) c ON c.task = t.id ORDER BY c.n DESC, t.id LIMIT ", n),
		fmt.Sprint("SELECT id FROM (SELECT id, at FROM ", notes, " UNION ALL SELECT -id, parent FROM tasks) u ORDER BY at", dir, ", id LIMIT ", n),
		fmt.Sprint("SELECT EXISTS (SELECT FROM ", notes, ")"),
		fmt.Sprint("SELECT org, (SELECT id FROM notes WHERE at > org ORDER BY at", dir, ", id * 2 LIMIT 1) FROM members ORDER BY 1, 2"),
		fmt.Sprint("SELECT id FROM tasks WHERE id IN (SELECT task FROM ", notes, " ORDER BY at", dir, ", id LIMIT 20) ORDER BY id"),
		fmt.Sprint("SELECT id FROM tasks t WHERE NOT EXISTS (SELECT FROM notes WHERE task = t.id) ORDER BY parent", dir, ", id LIMIT ", n),
	)
}

// Each shortcut of a policy has a generator of its own. This one crosses their policies with many shapes and modes.
func TestShortcutsOfPoliciesCrossed(t *testing.T) {
	policies := slices.Concat(notePolicies, vouchedPolicies)
	for _, c := range sharePolicies {
		policies = append(policies, c.policy)
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 77))
			policy := pick(r, pick(r, policies...), pick(r, notePolicies...), vouchedPolicies[0])
			if r.IntN(3) == 0 {
				policy = "(" + policy + pick(r, ") OR (", ") AND (") + pick(r, policies...) + ")"
			}
			h := newNotes(t, policy, 100)
			h.commit(`CREATE VIEW all_tasks AS SELECT * FROM tasks`, `CREATE VIEW others_tasks AS SELECT * FROM tasks`, `GRANT SELECT ON all_tasks, others_tasks TO authenticated`)
			h.config.AlwaysCramped, h.config.AlwaysChoose, h.config.Inherit, h.partial = r.IntN(2) == 0, r.IntN(3) == 0, r.IntN(4) > 0, r.IntN(5) == 0
			if r.IntN(2) == 0 {
				h.share(pick(r, 1, 5, 50))
			}
			s := newSpy(h)
			for round := range 24 {
				if round < 4 || round%3 == 0 {
					h.forced = r.IntN(5)
					h.open(user(1+r.IntN(2)), crossQuery(r))
					s.open(spiedQuery(r))
				}
				for len(h.held) > 8 {
					h.close(h.held[r.IntN(len(h.held))])
				}
				task := 10*r.IntN(3) + 1
				s.commit(randomNoteWrite(r), pick(r, randomNoteWrite(r), fmt.Sprintf(`UPDATE tasks SET title = '%s' WHERE id = %d`, pick(r, "hidden", ""), task)),
					fmt.Sprintf(`INSERT INTO notes VALUES (%d, %d, %[1]d)`, 2000+round, task))
			}
			if n := h.config.Counts.Rebuilds.Load(); n > 0 {
				h.fail("%d rebuilds", n)
			}
			h.closeAll()
		})
	}
}

func TestASortThatKeepsOnlyItsFirstRowsFollowsAccess(t *testing.T) {
	for _, policy := range notePolicies {
		h, r := newNotes(t, policy, 100), rand.New(rand.NewPCG(1, 1))
		h.config.AlwaysCramped = true
		for h.forced = range 4 {
			h.open(user(1), `SELECT id, task FROM notes ORDER BY at, id * 1.5 LIMIT 2`)
		}
		for range 6 {
			task := 7 * (1 + r.IntN(4))
			h.commit(fmt.Sprintf(`UPDATE tasks SET org = 1, parent = id WHERE id = %d`, task), fmt.Sprintf(`INSERT INTO shares VALUES (1, %d) ON CONFLICT DO NOTHING`, task))
			h.commit(fmt.Sprintf(`UPDATE tasks SET org = 9 WHERE id = %d`, task), fmt.Sprintf(`DELETE FROM shares WHERE task = %d`, task))
		}
		h.closeAll()
	}
}

func TestAVouchedCellIsNotRefreshedOnceItsParentIsHidden(t *testing.T) {
	h := newNotes(t, vouchedPolicies[0], 100)
	s := newSpy(h)
	h.commit(`CREATE TABLE pins (id int PRIMARY KEY, task int)`, `GRANT SELECT ON pins TO authenticated`,
		`INSERT INTO pins SELECT n, 1 + n / 10 * 10 FROM generate_series(1, 40) n`)
	s.open(`SELECT id FROM pins WHERE (SELECT (SELECT count(*) FROM notes n WHERE n.task = t.id AND ` + spied + ` AND n.at / 2 = 300)
		FROM tasks t WHERE t.id = pins.task AND t.parent <> pins.id) > 0 ORDER BY id`)
	s.commit(`UPDATE tasks SET title = 'hidden' WHERE id = 11`)
	s.commit(`INSERT INTO notes VALUES (3000, 11, 0)`)
	s.commit(`INSERT INTO notes VALUES (3001, 21, 600)`)
	s.commit(`INSERT INTO notes VALUES (3002, 21, 8)`, `UPDATE tasks SET title = 'hidden' WHERE id = 21`)
	h.closeAll()
}
