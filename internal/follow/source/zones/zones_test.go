package zones

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestEveryZoneIsAsInTheDatabase(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	lines, err := Survey(t.Context(), conn)
	testkit.Check(t, err)
	table, random := value.PatchedZones(lines), rand.New(rand.NewPCG(1, 0))
	moments := make([]int64, 300)
	for i := range moments {
		moments[i] = startOf(1800) + random.Int64N(startOf([]int{2050, 9000}[i%2])-startOf(1800))
	}
	// A name with a slash is no abbreviation.
	rows, _ := conn.Query(t.Context(), `SELECT name, at, extract(epoch FROM to_timestamp(at) AT TIME ZONE name)::bigint - at,
		at - extract(epoch FROM to_timestamp(at) AT TIME ZONE 'UTC' AT TIME ZONE name)::bigint
		FROM pg_timezone_names, unnest($1::bigint[]) at WHERE name ~ '/' AND name !~ '^(posix|right)/'`, moments)
	var name string
	var at, east, eastOfLocal int64
	count, err := pgx.ForEachRow(rows, []any{&name, &at, &east, &eastOfLocal}, func() error {
		zone, err := table.Named(name)
		days, micros := value.TimestampTZ(time.Unix(at, 0)).Split()
		if got, ofLocal := zone.OffsetAt(days, micros)/value.Second, zone.OffsetOfLocal(days, micros)/value.Second; got != east || ofLocal != eastOfLocal {
			t.Fatalf("%s at %d has the offsets %d and %d, want %d and %d", name, at, got, ofLocal, east, eastOfLocal)
		}
		return err
	})
	if err != nil || count.RowsAffected() < 100_000 {
		t.Errorf("compared %v: %v", count, err)
	}
}

// PostgreSQL takes a POSIX rule wherever it takes a name, which gives a zone that no edition has.
func TestUnknownRulesAreFoundToTheSecond(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, pgtest.Start(t).URL())
	rules, err := observe(t.Context(), conn, []string{"AAA8BBB,J100/1:02:03,J105/4"}, nil, recent)
	testkit.Check(t, err)
	patch := value.ZonePatch("america/vancouver", rules["aaa8bbb,j100/1:02:03,j105/4"])
	zone, err := value.PatchedZones("america/vancouver " + patch).Named("America/Vancouver")
	testkit.Check(t, err)
	style := value.Style{Zone: zone}
	for _, pair := range []string{
		"2031-04-10 09:02:02+00 is 2031-04-10 01:02:02-08", "2031-04-10 09:02:03+00 is 2031-04-10 02:02:03-07",
		"2999-04-15 10:59:59+00 is 2999-04-15 03:59:59-07", "2999-04-15 11:00:00+00 is 2999-04-15 03:00:00-08",
	} {
		moment, want, _ := strings.Cut(pair, " is ")
		v, err := value.Parse(value.Of(value.BaseTimestampTZ), moment)
		if got := style.Text(v); got != want || err != nil {
			t.Errorf("%s is %s, %v, want %s", moment, got, err, want)
		}
	}
}
