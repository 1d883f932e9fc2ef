package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var treeSchema = []string{
	`CREATE TABLE folders (id int PRIMARY KEY, parent_id int, name text)`,
	`CREATE TABLE shares (user_id int, folder_id int, PRIMARY KEY (user_id, folder_id))`,
	`CREATE TABLE docs (id int PRIMARY KEY, folder_id int, title text)`,
	`CREATE TABLE links (source int, target int, weight numeric, PRIMARY KEY (source, target))`,
	`GRANT SELECT ON folders, shares, docs, links TO authenticated`,
	`CREATE FUNCTION me() RETURNS int LANGUAGE sql STABLE AS $$ SELECT (auth.jwt() ->> 'sub')::int $$`,
	`CREATE FUNCTION below() RETURNS SETOF int LANGUAGE sql STABLE AS $$
		WITH RECURSIVE t(id) AS (SELECT folder_id FROM shares WHERE user_id = me() UNION SELECT f.id FROM folders f JOIN t ON f.parent_id = t.id)
		SELECT id FROM t $$`,
	`CREATE FUNCTION above(folder int) RETURNS boolean LANGUAGE sql STABLE AS $$
		WITH RECURSIVE up AS (SELECT id, parent_id FROM folders WHERE id = folder UNION SELECT f.id, f.parent_id FROM folders f JOIN up ON f.id = up.parent_id)
		SELECT EXISTS (SELECT FROM up JOIN shares s ON s.folder_id = up.id WHERE s.user_id = me()) $$`,
	`CREATE FUNCTION near(folder int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER AS $$
		WITH RECURSIVE up(id, steps) AS (SELECT folder, 1 UNION ALL SELECT parent_id, steps + 1 FROM folders JOIN up USING (id) WHERE steps < 7)
		SELECT EXISTS (SELECT FROM shares WHERE user_id = me() AND folder_id IN (SELECT id FROM up)) $$`,
	`CREATE FUNCTION ancestors(folder int) RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER AS $$
		WITH RECURSIVE up(id) AS (SELECT folder UNION SELECT parent_id FROM folders JOIN up USING (id)) TABLE up $$`,
	`CREATE FUNCTION climbs(folder int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN
		FOR i IN 1..20 LOOP
			EXIT WHEN folder IS NULL;
			IF EXISTS (SELECT FROM shares WHERE folder_id = folder AND user_id = me()) THEN RETURN true; END IF;
			SELECT parent_id INTO folder FROM folders WHERE id = folder;
		END LOOP;
		RETURN false; END $$`,
	`CREATE FUNCTION rises(folder int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ DECLARE f folders; steps int := 0; BEGIN
		WHILE folder IS NOT NULL AND steps < 9 LOOP
			SELECT * INTO f FROM folders WHERE id = folder;
			IF NOT FOUND THEN RETURN false; END IF;
			IF f.name = 'of ' || me() THEN RETURN true; END IF;
			PERFORM FROM shares WHERE folder_id = f.id AND user_id = me();
			IF FOUND THEN RETURN true; END IF;
			folder := f.parent_id; steps := steps + 1;
		END LOOP;
		RETURN false; END $$`,
	`CREATE FUNCTION calls(folder int, who int, depth int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ DECLARE parent int; BEGIN
		IF folder IS NULL OR depth > 8 THEN RETURN false; END IF;
		IF EXISTS (SELECT FROM shares WHERE folder_id = folder AND user_id = who) THEN RETURN true; END IF;
		SELECT parent_id INTO parent FROM folders WHERE id = folder;
		RETURN calls(parent, who, depth + 1); END $$`,
	`ALTER TABLE docs ENABLE ROW LEVEL SECURITY`,
}

// Edges come and go in small graphs, so rows change their depth, and cycles are cut off from their roots.
func TestRandomGraphs(t *testing.T) {
	const nodes = 12
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 3))
			h := newHarness(t, append(slices.Clone(treeSchema),
				fmt.Sprintf(`INSERT INTO folders SELECT n, n / 2, 'f' FROM generate_series(1, %d) n`, nodes),
				fmt.Sprintf(`INSERT INTO docs SELECT n, n %% %d, 'd' FROM generate_series(1, 30) n`, nodes),
				`CREATE POLICY shared ON docs USING (`+treePolicies[seed%uint64(len(treePolicies))]+`)`)...)
			h.config.AlwaysChoose = r.IntN(2) == 0
			for _, sql := range []string{
				`WITH RECURSIVE t(id) AS (SELECT folder_id FROM shares UNION SELECT target FROM links JOIN t ON source = id) TABLE t`,
				`WITH RECURSIVE t(id, w) AS (SELECT 1, 1.0 UNION SELECT target, weight FROM links JOIN t ON source = id) TABLE t`,
				`WITH RECURSIVE t(id, n) AS (SELECT folder_id, 0 FROM shares UNION ALL SELECT target, n + 1 FROM links JOIN t ON source = id AND n < 4) TABLE t LIMIT 20`,
				`WITH RECURSIVE t(id) AS (SELECT 2 UNION ALL SELECT f.id FROM folders f JOIN t ON parent_id = t.id) CYCLE id SET c USING p SELECT id, c, name FROM t JOIN folders USING (id)`,
				`SELECT id, (WITH RECURSIVE t AS (SELECT o.id UNION SELECT target FROM links JOIN t ON source = id) SELECT array_agg(id) FROM t) FROM folders o`,
				`SELECT id FROM docs`, `SELECT id FROM docs ORDER BY id DESC LIMIT 7`, `SELECT count(*) FROM docs`, `SELECT id FROM docs WHERE folder_id = 5`,
			} {
				h.open(user(1), sql)
				h.open(user(2), sql)
			}
			write := func() string {
				a, b := r.IntN(nodes), r.IntN(nodes)
				return pick(r,
					fmt.Sprintf("INSERT INTO links VALUES (%d, %d, %s) ON CONFLICT DO NOTHING", a, b, pick(r, "1", "1.00", "2")),
					fmt.Sprintf("INSERT INTO links VALUES (%d, %d, 1), (%[2]d, %[1]d, 1) ON CONFLICT DO NOTHING", a, b),
					fmt.Sprintf("DELETE FROM links WHERE %s = %d", pick(r, "source", "target"), a),
					fmt.Sprintf("UPDATE folders SET parent_id = %d WHERE id = %d", a, b),
					fmt.Sprintf("DELETE FROM folders WHERE id = %d; INSERT INTO folders VALUES (%d, 1, 'new') ON CONFLICT DO NOTHING", a, b),
					fmt.Sprintf("UPDATE docs SET folder_id = %d WHERE id %% 12 = %d", a, b),
					fmt.Sprintf("INSERT INTO shares VALUES (%d, %d) ON CONFLICT DO NOTHING", 1+a%2, b),
					fmt.Sprintf("DELETE FROM shares WHERE folder_id %% 3 = %d", a%3))
			}
			for range 30 {
				h.commit([]string{write(), write(), write()}[r.IntN(3):]...)
			}
			new(coverage).finish(h)
		})
	}
}

// walks has ways to write that a folder is at or below one that is shared with the user.
var (
	walks = []string{
		"folder_id IN (SELECT below())", "above(folder_id)", "near(folder_id)", "climbs(folder_id)", "rises(folder_id)", "calls(folder_id, me(), 0)",
		"EXISTS (SELECT FROM ancestors(folder_id) a JOIN shares s ON s.folder_id = a WHERE user_id = me())",
	}
	treePolicies = append(slices.Clone(walks), "NOT above(folder_id)", "NOT rises(folder_id)")
)

// However a policy walks the tree, a change deep in it costs only the rows that come or go.
func TestAChangeToATreeCostsWhatItChanges(t *testing.T) {
	useUsualThresholds(t)
	for _, policy := range walks {
		h := newHarness(t, append(slices.Clone(treeSchema), `CREATE POLICY shared ON docs USING (`+policy+`)`,
			`INSERT INTO folders SELECT n, nullif(n / 4, 0), 'f' FROM generate_series(1, 2000) n`,
			`INSERT INTO docs SELECT n, 1 + n % 2000, 'd' FROM generate_series(1, 4000) n`, `INSERT INTO shares VALUES (1, 5), (2, 6)`)...)
		count := h.open(user(1), "SELECT count(*) FROM docs")
		for _, step := range []struct{ write, count string }{
			{"INSERT INTO folders VALUES (3000, 1500, 'new')", "682"},
			{"INSERT INTO shares VALUES (1, 400)", "692"},
			{"UPDATE folders SET parent_id = 6 WHERE id = 1400", "690"},
			{"UPDATE folders SET name = 'other' WHERE id = 5", "690"},
			{"DELETE FROM shares WHERE folder_id = 400", "680"},
		} {
			before := h.config.Counts.LookedAt.Load()
			for _, c := range h.db.Exec(step.write) {
				h.apply(c)
			}
			if count.want(t, step.count); h.config.Counts.LookedAt.Load()-before > 400 {
				t.Errorf("under %s, %s looked at %d rows", policy, step.write, h.config.Counts.LookedAt.Load()-before)
			}
		}
		h.closeAll()
	}
}

func TestEndlessRecursionFails(t *testing.T) {
	h := newHarness(t, append(slices.Clone(treeSchema), `INSERT INTO folders VALUES (1, NULL), (2, 1), (3, 2)`, `INSERT INTO docs VALUES (1, 1)`,
		`CREATE POLICY endless ON docs USING (folder_id IN (WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n FROM t, generate_series(1, 9)) TABLE t))`)...)
	fails := func(r *held, message string) {
		t.Helper()
		if r.err == nil || sqlerr.From(r.err).Code != sqlerr.ProgramLimitExceeded || !strings.Contains(r.err.Error(), message) {
			t.Errorf("%s: got %v, want %q", r, r.err, message)
		}
	}
	tree := h.open(user(1), `WITH RECURSIVE t(id) AS (SELECT 1 UNION ALL SELECT f.id FROM folders f JOIN t ON parent_id = t.id) TABLE t`)
	set := h.open(user(1), `WITH RECURSIVE t(id) AS (SELECT 1 UNION SELECT f.id FROM folders f JOIN t ON parent_id = t.id) TABLE t`)
	h.commit(`UPDATE folders SET parent_id = 3 WHERE id = 1`)
	fails(tree, "deeper than the limit of 10000 levels")
	set.want(t, "1", "2", "3")
	fails(h.try(user(1), sqlgen.Query{SQL: `TABLE docs`}), "WITH RECURSIVE makes more than")
	h.closeAll()
}
