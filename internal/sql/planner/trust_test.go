package planner_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/exec"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// run gives the visible rows of one of a query's plans.
func run(t *testing.T, db *sqltest.DB, q, way *plan.Query, user sqlgen.User, params []*string) (texts []string, err error) {
	pin := db.Store.PinHead()
	defer pin.Release()
	session, err := q.Subscriber(params, user.Role, user.Claims, value.Null)
	testkit.Check(t, err)
	args, err := q.Arguments(session)
	testkit.Check(t, err)
	rows, err := exec.Query(t.Context(), pin.Snapshot(), way, way.Widen(args), session)
	for _, row := range rows {
		text := ""
		for _, column := range way.Output {
			if v := row.Value(column); !v.IsNull() {
				text += v.String()
			}
			text += "|"
		}
		texts = append(texts, text)
	}
	return texts, err
}

func copyOf(t *testing.T, cat *catalog.Catalog) *catalog.Catalog {
	text, err := json.Marshal(cat)
	testkit.Check(t, err)
	copied := &catalog.Catalog{}
	testkit.Check(t, json.Unmarshal(text, copied))
	return copied
}

// boastful is a copy of a catalog that calls each column unique.
func boastful(t *testing.T, cat *catalog.Catalog) *catalog.Catalog {
	copied := copyOf(t, cat)
	for _, table := range copied.Tables {
		for column := range table.Columns {
			table.Indexes = append(table.Indexes, &catalog.Index{Name: fmt.Sprint(table.Name, column), Unique: true, Columns: []value.Order{{Column: column}}})
		}
	}
	return copied
}

func TestNoResultDependsOnAUniqueIndex(t *testing.T) {
	for seed := range uint64(3) {
		g := sqlgen.New(seed)
		db := sqltest.Open(t, g.Schema()...)
		honest := db.Catalog()
		lying := boastful(t, honest)
		for range 100 {
			user, asked := g.User(), g.Query()
			q, err := planner.Live(honest, user.Role, asked.SQL)
			if err != nil {
				continue
			}
			want, err := run(t, db, q, q, user, asked.Params)
			testkit.Check(t, err)
			q, err = planner.Live(lying, user.Role, asked.SQL)
			testkit.Check(t, err)
			slices.Sort(want)
			for i, way := range q.Plans() {
				got, err := run(t, db, q, way, user, asked.Params)
				if slices.Sort(got); err != nil || !slices.Equal(got, want) {
					t.Fatalf("seed %d, plan %d of %s\n got %q, %v\nwant %q", seed, i, asked.SQL, got, err, want)
				}
			}
		}
	}
}

// A child repeats its parent's keys and has NULL where the parent cannot. The parent must answer as a union of the two.
func TestNoResultDependsOnAParentsConstraints(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	pick := func(choices ...string) string { return choices[r.IntN(len(choices))] }
	db := sqltest.Open(t, `CREATE TABLE rooms (id int PRIMARY KEY); INSERT INTO rooms SELECT generate_series(0, 4);
		CREATE TABLE parent (id int PRIMARY KEY, room int NOT NULL, n int UNIQUE); INSERT INTO parent VALUES (1, 1, 1), (2, 1, 2), (3, 2, 3);
		CREATE TABLE child (id int, room int, n int);
		CREATE VIEW family AS SELECT * FROM ONLY parent UNION ALL SELECT * FROM child;
		GRANT SELECT ON rooms, parent, family TO authenticated`)
	for range 12 {
		db.Exec(fmt.Sprintf("INSERT INTO child VALUES (%s, %s, %s)", pick("NULL", "1", "2"), pick("NULL", "1", "3"), pick("NULL", "1", "3")))
	}
	cat := copyOf(t, db.Catalog())
	cat.TableNamed("public", "parent").Children = []catalog.TableID{cat.TableNamed("public", "child").ID}
	for range 150 {
		link := pick("a.id", "a.room", "a.n") + " = r.id"
		sql := pick(
			fmt.Sprintf("SELECT %s FROM rooms r %s JOIN @ a ON %s", pick("r.id, to_json(a)", "r.id, a::text", "count(*), sum(r.id)", "r.id"), pick("", "LEFT", "FULL"), link),
			fmt.Sprintf("SELECT r.id, (SELECT %s FROM @ a WHERE %s ORDER BY 1 DESC LIMIT 1) FROM rooms r", pick("room", "n"), link),
			fmt.Sprintf("SELECT id FROM rooms r WHERE id %s IN (SELECT %s FROM @ a)", pick("", "NOT"), pick("id", "room")),
			fmt.Sprintf("SELECT %s FROM @ a WHERE %s", pick("DISTINCT id", "count(id), count(room)", "n"), pick("id = 1", "room IS NULL", "id IS NOT NULL")),
		)
		user := sqlgen.User{Role: "authenticated", Claims: "{}"}
		union := live(t, cat, strings.ReplaceAll(sql, "@", "family"))
		want, err := run(t, db, union, union, user, nil)
		testkit.Check(t, err)
		slices.Sort(want)
		q := live(t, cat, strings.ReplaceAll(sql, "@", "parent"))
		for i, way := range q.Plans() {
			got, err := run(t, db, q, way, user, nil)
			if slices.Sort(got); err != nil || !slices.Equal(got, want) {
				t.Fatalf("plan %d of %s\n got %q, %v\nwant %q", i, sql, got, err, want)
			}
		}
	}
}
