package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// newDrive has folders in teams, files that are visible with their folder or through a share, and notes that are visible with their file.
func newDrive(t testing.TB, files int) *harness {
	return newHarness(t,
		`CREATE TABLE members (user_id int, team int, PRIMARY KEY (user_id, team))`,
		`CREATE TABLE folders (id int PRIMARY KEY, team int, name text)`,
		`CREATE TABLE files (id int PRIMARY KEY, folder int, size int, private bool)`,
		`CREATE TABLE shares (file int, user_id int, PRIMARY KEY (file, user_id))`,
		`CREATE TABLE notes (id int PRIMARY KEY, file int, kind int)`,
		`CREATE INDEX ON folders (team)`, `CREATE INDEX ON files (folder)`, `CREATE INDEX ON shares (user_id)`, `CREATE INDEX ON notes (file)`,
		`GRANT SELECT ON members, folders, files, shares, notes TO authenticated`,
		`ALTER TABLE folders ENABLE ROW LEVEL SECURITY`, `ALTER TABLE files ENABLE ROW LEVEL SECURITY`, `ALTER TABLE notes ENABLE ROW LEVEL SECURITY`,
		`CREATE POLICY team ON folders USING (team IN (SELECT team FROM members WHERE user_id = `+me+`))`,
		`CREATE POLICY folder ON files USING (folder IN (SELECT id FROM folders))`,
		`CREATE POLICY shared ON files AS RESTRICTIVE USING (NOT private OR EXISTS (SELECT FROM shares WHERE file = id AND user_id = `+me+`))`,
		`CREATE POLICY file ON notes USING (EXISTS (SELECT FROM files WHERE files.id = file))`,
		`INSERT INTO members SELECT u, g FROM generate_series(1, 2) u, generate_series(0, 3) g WHERE u <> g`,
		`INSERT INTO folders SELECT n, n % 5, 'f' || n % 3 FROM generate_series(0, 19) n`,
		fmt.Sprintf(`INSERT INTO files SELECT n, n * 7 %% 21, n %% 3, n %% 11 = 0 FROM generate_series(1, %d) n`, files),
		fmt.Sprintf(`INSERT INTO shares SELECT n * 11, 1 + n %% 2 FROM generate_series(1, %d) n`, files/11),
		fmt.Sprintf(`INSERT INTO notes SELECT n, nullif(n * 13 %% %d, 5), n %% 4 FROM generate_series(1, %d) n`, files+3, files*3/2))
}

func randomDriveQuery(r *rand.Rand) string {
	limit := pick(r, "", " LIMIT 5", " LIMIT 30")
	return pick(r,
		"SELECT kind, count(*) FROM notes GROUP BY kind",
		"SELECT size, count(*) FROM files WHERE NOT private GROUP BY size",
		"SELECT id FROM notes ORDER BY kind, id"+limit,
		"SELECT n.id, size, name FROM notes n "+pick(r, "", "LEFT ")+"JOIN files f ON f.id = file LEFT JOIN folders d ON d.id = folder ORDER BY n.id"+limit,
		"SELECT id, (SELECT size FROM files WHERE id = n.id), EXISTS (SELECT FROM notes WHERE file = n.id AND kind > 1) FROM notes n ORDER BY id"+limit,
		"SELECT id, (SELECT count(*) FROM notes WHERE file = f.id), (SELECT kind FROM notes WHERE file = f.id ORDER BY id DESC LIMIT 1) FROM files f ORDER BY id"+limit,
		"SELECT id FROM files f WHERE "+pick(r, "", "NOT ")+"EXISTS (SELECT FROM notes WHERE file = f.id AND kind <> size) ORDER BY id"+limit,
		"SELECT id FROM folders d WHERE "+pick(r, "", "NOT ")+"EXISTS (SELECT FROM files WHERE folder = d.id AND id % 50 = 3)",
		"SELECT count(*), sum((SELECT size FROM files WHERE id = file)) FROM notes",
		"SELECT count(*) FROM files f WHERE (SELECT count(*) FROM notes JOIN files o ON o.id = notes.id WHERE file = f.id) > 0",
	)
}

func randomDriveWrite(r *rand.Rand) string {
	some := fmt.Sprintf(" %% %d = %d", pick(r, 5, 40, 120), r.IntN(5))
	member, share := fmt.Sprintf("(%d, %d)", 1+r.IntN(2), r.IntN(5)), fmt.Sprintf("(%d, %d)", 11*r.IntN(10), 1+r.IntN(2))
	return pick(r,
		"UPDATE files SET private = NOT private WHERE id"+some,
		"UPDATE files SET folder = (folder + 1) % 21, size = (size + 1) % 3 WHERE id"+some,
		fmt.Sprintf("UPDATE notes SET file = %s, kind = (kind + 1) %% 4 WHERE id%s", pick(r, "file", "file + 1", "file + 1000", "file % 100"), some),
		fmt.Sprintf("UPDATE folders SET team = %d, name = name || 'x' WHERE id = %d", r.IntN(5), r.IntN(21)),
		fmt.Sprintf("DELETE FROM %s WHERE id = %d", pick(r, "folders", "files", "notes"), r.IntN(30)),
		fmt.Sprintf("INSERT INTO folders VALUES (%d, 0, 'new') ON CONFLICT DO NOTHING", r.IntN(24)),
		fmt.Sprintf("INSERT INTO files VALUES (%d, %d, 1, false) ON CONFLICT DO NOTHING", r.IntN(130), r.IntN(24)),
		pick(r, "INSERT INTO shares VALUES "+share+" ON CONFLICT DO NOTHING", "DELETE FROM shares WHERE (file, user_id) = "+share),
		pick(r, "INSERT INTO members VALUES "+member+" ON CONFLICT DO NOTHING", "DELETE FROM members WHERE (user_id, team) = "+member),
	)
}

// Here keyrings ask keyrings, for scans with and without totals, joins, traces and sleeping cells.
func TestRandomChainsOfPolicies(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, h := rand.New(rand.NewPCG(seed, 5)), newDrive(t, 100)
			if seed%2 == 0 {
				h.share(2)
			}
			for range 25 {
				h.forced = r.IntN(4)
				if q := h.try(user(1+r.IntN(2)), sqlgen.Query{SQL: randomDriveQuery(r)}); q.err != nil {
					t.Fatalf("%s: %v", q, q.err)
				}
				if len(h.held) > 5 {
					h.close(h.held[r.IntN(len(h.held))])
				}
				h.commit(randomDriveWrite(r), randomDriveWrite(r), randomDriveWrite(r))
			}
			new(coverage).finish(h)
		})
	}
}

func TestWhatLookupsKeepAndReadAgain(t *testing.T) {
	useUsualThresholds(t)
	for _, c := range []struct {
		sql, write string
		mostKiB    int
	}{
		{`SELECT kind, count(*) FROM notes GROUP BY kind`, `UPDATE files SET private = true WHERE id = 3`, 128},
		{`SELECT size, count(*) FROM files WHERE NOT private GROUP BY size`, `INSERT INTO folders VALUES (20, 0, '')`, 32},
		{`SELECT n.id, size FROM notes n JOIN files f ON f.id = file ORDER BY n.id LIMIT 100`, `UPDATE files SET size = 9 WHERE id = 13`, 128},
		{`SELECT id, (SELECT count(*) FROM notes WHERE file = f.id) FROM files f ORDER BY id LIMIT 50`, `INSERT INTO notes VALUES (0, 3, 0)`, 96},
	} {
		h := newDrive(t, 4000)
		h.share(256)
		h.open(user(1), c.sql)
		if kib := h.sets[user(1)].Bytes() >> 10; kib > c.mostKiB {
			t.Errorf("%s keeps %d KiB", c.sql, kib)
		}
		h.open(user(2), c.sql)
		if rows := h.lookedAt(func() { h.commit(c.write) }); rows > 320 {
			t.Errorf("%s looks at %d rows for %s", c.sql, rows, c.write)
		}
		h.closeAll()
	}
}

func TestAKeyringForgetsKeysThatHaveGone(t *testing.T) {
	useUsualThresholds(t)
	h := newDrive(t, 1000)
	h.open(user(1), `SELECT n.id, size FROM notes n LEFT JOIN files f ON f.id = file ORDER BY n.id DESC LIMIT 10`)
	before := h.sets[user(1)].Bytes()
	for n := range 600 {
		for _, c := range h.db.Exec(fmt.Sprintf(`INSERT INTO notes VALUES (%d, %d, 0)`, 2000+n, n)) {
			h.apply(c)
		}
	}
	if h.commit(`DELETE FROM notes WHERE id > 2595`); h.sets[user(1)].Bytes() > 2*before {
		t.Errorf("the window has grown from %d to %d bytes", before, h.sets[user(1)].Bytes())
	}
	h.closeAll()
}

// Hidden rows decide how a keyring is routed, and how many cells a policy has.
func TestHiddenRowsDoNotMoveTheLimitOfLookups(t *testing.T) {
	plain, secretive := newDrive(t, 200), newDrive(t, 200)
	secretive.commit(`INSERT INTO files SELECT -n, 4 + n % 2 * 5, 1, n % 3 = 0 FROM generate_series(1, 5000) n`)
	for _, sql := range []string{
		`SELECT count(*) FROM generate_series(-50, 150) n WHERE EXISTS (SELECT FROM files WHERE id = n)`,
		`SELECT sum(size) FROM generate_series(-50, 150) n LEFT JOIN files ON id = n`,
		`SELECT n, (SELECT max(size + id) FROM files WHERE id = n) FROM generate_series(-20, 20) n`,
	} {
		for _, limitOf := range []func(*Config) *int{func(c *Config) *int { return &c.ExaminedRows }, func(c *Config) *int { return &c.HeldBytes }} {
			start := func(h *harness, limit int) bool {
				defer func(before int) { *limitOf(h.config) = before }(*limitOf(h.config))
				defer h.closeAll()
				*limitOf(h.config) = limit
				return h.try(user(1), sqlgen.Query{SQL: sql}).err == nil
			}
			least := 1 + sort.Search(1<<18, func(limit int) bool { return start(plain, limit+1) })
			if !slices.Equal([]bool{start(secretive, least-1), start(secretive, least)}, []bool{false, true}) {
				t.Errorf("%s needs a limit of %d, and not just as much beside hidden rows", sql, least)
			}
		}
	}
}

// The two subqueries have one plan. One's key is both of its arguments, and the other's is the one that is not NULL.
func TestLookupsByDifferentKeysShareNoKeyring(t *testing.T) {
	const lookup = `SELECT id, EXISTS (SELECT FROM shares WHERE file = f.id AND user_id = %s) FROM files f ORDER BY id`
	queries := []sqlgen.Query{{SQL: fmt.Sprintf(lookup, "$1"), Params: []*string{nil}}, {SQL: fmt.Sprintf(lookup, "f.size")}}
	for range 2 {
		h := newDrive(t, 100)
		h.forced = 1
		for _, q := range queries {
			if r := h.try(user(1), q); r.err != nil {
				t.Fatal(r.err)
			}
		}
		h.commit(`INSERT INTO shares SELECT id, size FROM files ON CONFLICT DO NOTHING`)
		h.closeAll()
		slices.Reverse(queries)
	}
}
