package planner_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/resolve"
)

var calls = flag.Int("calls", 12, "how many calls of each name and length TestOverloadsAgainstPostgreSQL tries")

// operands has values of each type, chosen so that a cast to a neighbouring type would show.
var operands = []string{
	"'2'", "'{}'", "NULL", "true", "2", "2::int2", "-3::int2", "2::int8", "2.10", "2.1::float4", "2.1::float8",
	"'a '::text", "'aB'::text", "'a '::varchar", "'2'::char(3)", "'aB'::name", "'Ab'::citext", "'2'::bytea",
	"'00000000-0000-0000-0000-000000000002'::uuid", "'2020-02-03'::date", "'02:03'::time", "'2020-02-03 04:05'::timestamp",
	"'2020-02-03 04:05Z'::timestamptz", "'2 days 03:00'::interval", "'[2]'::json", "'[2]'::jsonb", "'{2}'::int[]", "'{2}'::int8[]",
	"'{2}'::text[]", "'{2}'::varchar[]", "'2'::mood", "'{2}'::mood[]", "2::amount", "'aB'::word", "'2'::feeling", "'{2}'::amounts",
	"(SELECT ROW(2, 'a'::text))",
}

const overloadsSchema = `CREATE EXTENSION citext; CREATE EXTENSION pg_trgm; CREATE EXTENSION unaccent;
	CREATE TYPE mood AS ENUM ('2', '1'); CREATE DOMAIN amount AS int;
	CREATE DOMAIN word AS varchar; CREATE DOMAIN feeling AS mood; CREATE DOMAIN amounts AS int[]`

// Each built-in name is called with operands of all types. Fanlight must give PostgreSQL's type and value,
// or its error, or refuse a call that PostgreSQL has a meaning for.
func TestOverloadsAgainstPostgreSQL(t *testing.T) {
	url := pgtest.Start(t).NewDatabase(t)
	theirs, ours := postgres{t, pgtest.Connect(t, url).PgConn()}, fanlight{sqltest.Open(t)}
	theirs.exec(overloadsSchema)
	cat, err := setup.Describe(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	u, answered, refused := user{"authenticated", "{}"}, 0, map[string]bool{}
	for _, call := range drawCalls(resolve.ReleaseOf(cat.Release)) {
		sql := "SELECT " + call + " AS x"
		got := ours.askWith(cat, u, sql, nil)
		if strings.Contains(got.code, "not supported") {
			refused[got.code] = true
			continue
		}
		want := theirs.ask(u, sql, nil)
		if want.code != "" {
			want = answer{code: want.code}
		} else {
			answered++
			if len(got.columns) == 1 && want.columns[0] == "x:text" {
				want.columns = got.columns // That is also how a type without a fixed OID is described.
			}
		}
		if fmt.Sprint(got) != fmt.Sprint(want) && !bothMalformed(got.code, want.code) {
			t.Errorf("%s: got %v, want %v", call, got, want)
		}
	}
	if t.Logf("%d answered. Refused:\n%s", answered, strings.Join(slices.Sorted(maps.Keys(refused)), "\n")); answered < 500 {
		t.Error("too few calls were answered")
	}
}

func bothMalformed(a, b string) bool { return strings.HasPrefix(a, "22") && strings.HasPrefix(b, "22") }

func drawCalls(release *resolve.Release) (drawn []string) {
	forms := map[string]bool{}
	for _, form := range []string{
		"coalesce(%s, %s)", "nullif(%s, %s)", "greatest(%s, %s)", "ARRAY[%s, %s]", "%s IS DISTINCT FROM %s", "%s IN (%s, %s)",
		"%s NOT IN (%s, %s)", "%s = ANY (%s)", "%s < ALL (%s)", "%s LIKE ANY (%s)", "%s BETWEEN %s AND %s", "CASE %s WHEN %s THEN 1 END",
		"%s IN (SELECT %s)", "(%s, 1) < (%s, 2)", "mood(%s)", "amount(%s)", "uuid(%s)", "(%s)[1]",
	} {
		forms[form] = true
	}
	for name, routines := range release.Operators {
		for _, r := range routines {
			forms[strings.Repeat("%s ", len(r.Args)-1)+"OPERATOR("+strings.ReplaceAll(name.Name, "%", "%%")+") %s"] = true
		}
	}
	for name, routines := range release.Functions {
		if !builtin.Implements(name.Name) && !slices.Contains(slices.Collect(maps.Values(release.Types)), resolve.Type(name.Name)) {
			continue
		}
		for _, r := range routines {
			// What these give depends on the moment.
			if !slices.Contains([]string{"now", "transaction_timestamp", "statement_timestamp"}, name.Name) && (name.Name != "age" || len(r.Args) > 1) {
				form := fmt.Sprintf("%q(%s)", name.Name, strings.TrimSuffix(strings.Repeat("%s, ", len(r.Args)), ", "))
				forms[form+map[string]string{resolve.Window: " OVER ()"}[r.Kind]] = true
			}
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, form := range slices.Sorted(maps.Keys(forms)) {
		seen := map[string]bool{}
		for range *calls {
			args := make([]any, strings.Count(form, "%s"))
			for i := range args {
				args[i] = operands[random.IntN(len(operands))]
			}
			seen[fmt.Sprintf(form, args...)] = true
		}
		drawn = append(drawn, slices.Sorted(maps.Keys(seen))...)
	}
	return drawn
}
