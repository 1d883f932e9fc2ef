// Package zones finds out a database's time zone rules.
//
// Only a superuser may read its zone files, so the rules are observed: the database is asked what
// each zone's clocks show at many moments, and a change between two is narrowed down to the second.
package zones

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// grid is a series of Unix times.
type grid struct{ first, last, step int64 }

const day = 24 * 60 * 60

func startOf(year int) int64 { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).Unix() }

var (
	// fine is closer than any two changes of one zone have been.
	fine = grid{startOf(value.FirstZoneYear), startOf(value.LastZoneYear+1) - 1, 3 * day}
	// coarse, with the known changes and nearby, shows whether a zone's rules are the known ones. A release of
	// the rules that differs only by a new, short pair of changes far from the present could slip through.
	coarse = grid{startOf(1970), startOf(2045), 56 * day}
)

// nearby gives moments in the years that new laws are about. No period since 1970 has been shorter than their step.
func nearby(year int) (moments []int64) {
	for at := startOf(year - 1); at < startOf(year+5); at += 6 * day {
		moments = append(moments, at)
	}
	return moments
}

// listedOnce is needed because some systems list every zone twice.
const listedOnce = `name !~ '^(posix|right)/|\s'`

const setZoneSQL = "SELECT set_config('TimeZone', $1, true)"

// changesSQL gives the first of some moments, and each at which the clocks differ from the one before.
const changesSQL = `
SELECT before, at, east, abbreviation FROM (
  SELECT at, east, abbreviation, lag(at) OVER w AS before, lag(east) OVER w AS was_east, lag(abbreviation) OVER w AS was
  FROM (SELECT at, date_part('timezone', to_timestamp(at))::bigint AS east, to_char(to_timestamp(at), 'TZ') AS abbreviation
    FROM (SELECT generate_series($1::bigint, $2::bigint, $3::bigint) UNION ALL SELECT unnest($4::bigint[])) moments (at)) readings
  WINDOW w AS (ORDER BY at)) pairs
WHERE before IS NULL OR east <> was_east OR abbreviation <> was`

// Survey gives the lines for value.PatchedZones. Any login can run it, in a transaction or not, and
// it changes nothing.
func Survey(ctx context.Context, conn *pgx.Conn) (string, error) {
	rules, err := observeAll(ctx, conn)
	if err != nil {
		return "", fmt.Errorf("reading the database's time zones: %w", err)
	}
	for _, name := range value.BuiltinZones() {
		if rules[name] == nil {
			rules[name] = []value.ZonePeriod{}
		}
	}
	var lines strings.Builder
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		if patch := value.ZonePatch(name, rules[name]); patch != "" {
			lines.WriteString(name + " " + patch + "\n")
		}
	}
	return lines.String(), nil
}

func observeAll(ctx context.Context, conn *pgx.Conn) (map[string][]value.ZonePeriod, error) {
	rows, _ := conn.Query(ctx, "SELECT name FROM pg_timezone_names WHERE "+listedOnce, pgx.QueryExecModeExec)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, err
	}
	return observe(ctx, conn, names)
}

// observe gives the periods of some zones, by their names in lower case.
func observe(ctx context.Context, conn *pgx.Conn, names []string) (map[string][]value.ZonePeriod, error) {
	rules := map[string][]value.ZonePeriod{}
	var unsure []*zone
	zones, near := make([]*zone, len(names)), nearby(time.Now().Year())
	for i, name := range names {
		zones[i] = &zone{name: name, moments: append([]int64{fine.first, fine.last}, near...)}
		for _, periods := range value.BuiltinEditions(strings.ToLower(name)) {
			zones[i].confirm(periods)
		}
	}
	if err := look(ctx, conn, zones, coarse); err != nil {
		return nil, err
	}
	for _, z := range zones {
		matches := func(known []value.ZonePeriod) bool { return slices.Equal(known, z.periods) }
		if len(z.gaps) > 0 || !slices.ContainsFunc(value.BuiltinEditions(strings.ToLower(z.name)), matches) {
			unsure = append(unsure, z)
		}
	}
	for series := fine; len(unsure) > 0; series = (grid{fine.first, fine.first, 1}) {
		if err := look(ctx, conn, unsure, series); err != nil {
			return nil, err
		}
		unsure = slices.DeleteFunc(unsure, func(z *zone) bool { return !z.narrow() })
	}
	for _, z := range zones {
		rules[strings.ToLower(z.name)] = z.periods
	}
	return rules, nil
}

// zone is the observation of one zone.
type zone struct {
	name string
	// moments are where to look next.
	moments []int64
	periods []value.ZonePeriod
	// gaps lists the spans in which something changes, at a second that is not yet known.
	gaps [][2]int64
}

// confirm adds the moments on either side of some changes.
func (z *zone) confirm(periods []value.ZonePeriod) {
	for _, p := range periods[1:] {
		z.moments = append(z.moments, p.Start-1, p.Start)
	}
}

// narrow picks the moments that confirm the known changes and divide the gaps. It reports whether there are any gaps.
func (z *zone) narrow() bool {
	const pieces = 24
	z.moments = z.moments[:0]
	z.confirm(z.periods)
	for _, gap := range z.gaps {
		for i := range int64(pieces) {
			z.moments = append(z.moments, gap[0]+(gap[1]-gap[0])*i/pieces)
		}
	}
	return len(z.gaps) > 0
}

// look observes some zones at their moments and along a series, in one round trip.
func look(ctx context.Context, conn *pgx.Conn, zones []*zone, series grid) error {
	var batch pgx.Batch
	batch.Queue("SELECT set_config('jit', 'off', true)")
	for _, z := range zones {
		batch.Queue(setZoneSQL, z.name)
		batch.Queue(changesSQL, series.first, series.last, series.step, z.moments).Query(z.record)
	}
	batch.Queue(setZoneSQL, conn.PgConn().ParameterStatus("TimeZone"))
	return conn.SendBatch(ctx, &batch).Close()
}

func (z *zone) record(rows pgx.Rows) error {
	z.periods, z.gaps = nil, nil
	var before *int64
	var p value.ZonePeriod
	_, err := pgx.ForEachRow(rows, []any{&before, &p.Start, &p.Offset, &p.Abbreviation}, func() error {
		if before == nil {
			p.Start = 0
		} else if p.Start-*before > 1 {
			z.gaps = append(z.gaps, [2]int64{*before, p.Start})
		}
		z.periods = append(z.periods, p)
		return nil
	})
	return err
}
