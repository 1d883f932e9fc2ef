package fence

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var record = flag.Bool("record", false, "add to builtins.txt the release of PostgreSQL that the tests use")

func TestEveryBuiltInIsListed(t *testing.T) {
	t.Parallel()
	names, missing := maps.Clone(builtinNames()), 0
	var id uint32
	var name string
	rows, _ := pgtest.Connect(t, pgtest.Start(t).URL()).Query(t.Context(), builtinsSQL, true)
	_, err := pgx.ForEachRow(rows, []any{&id, &name, nil}, func() error {
		if !slices.Contains(names[id], name) {
			names[id], missing = slices.Concat(names[id], []string{name}), missing+1
		}
		return nil
	})
	check(t, err)
	if *record {
		var text []byte
		for _, id := range slices.Sorted(maps.Keys(names)) {
			text = fmt.Appendln(text, id, strings.Join(names[id], " "))
		}
		check(t, os.WriteFile("builtins.txt", text, 0o644))
	} else if missing > 0 {
		t.Errorf("%d are missing: run this test with -record", missing)
	}
}

func TestTheNamesOfRenamedBuiltInsAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t), true)
	r.exec("CREATE VIEW loud AS SELECT upper(a) FROM notes; GRANT SELECT ON loud TO authenticated", "ALTER FUNCTION length(text) LEAKPROOF")
	const swap = "ALTER FUNCTION lower(text) RENAME TO x; ALTER FUNCTION upper(text) RENAME TO lower; ALTER FUNCTION x RENAME TO upper"
	for _, c := range [][3]string{
		{"SELECT lower(a) FROM notes", swap, swap},
		{"SELECT * FROM loud", swap, swap},
		{"SELECT trim(a) FROM notes", "ALTER FUNCTION btrim(text) RENAME TO x", "ALTER FUNCTION x RENAME TO btrim"},
		{"SELECT a::uuid FROM notes", "ALTER TYPE uuid RENAME TO x", "ALTER TYPE x RENAME TO uuid"},
		{`SELECT a COLLATE "POSIX" FROM notes`, `ALTER COLLATION "POSIX" RENAME TO x`, `ALTER COLLATION x RENAME TO "POSIX"`},
	} {
		plan := func(query string) error {
			r.findings()
			_, err := planner.Live(r.account.catalog, "authenticated", query)
			return err
		}
		r.exec(c[1])
		if err := plan(c[0]); err == nil || sqlerr.From(err).Code != sqlerr.FeatureNotSupported {
			t.Errorf("after %s, %s gave %v", c[1], c[0], err)
		}
		check(t, plan("SELECT length(a) FROM notes"))
		r.exec(c[2])
		check(t, plan(c[0]))
	}
}
