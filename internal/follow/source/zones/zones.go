// Package zones finds out a database's time zone rules.
//
// Only a superuser may read its zone files, so the rules are observed: the database is asked what
// each zone's clocks show at many moments, and a change between two is narrowed down to the second.
// A survey is quick and finds all but short new periods. A sweep looks for those, a little at a time.
package zones

import (
	"context"
	"fmt"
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
	// coarse, with the known changes, shows whether a zone's rules are the known ones. It can miss
	// a new pair of changes that is short or early.
	coarse = grid{startOf(1970), startOf(2045), 56 * day}
)

const setZoneSQL = "SELECT set_config('TimeZone', $1, true)"

// changesSQL gives the first of some moments, and each at which the clocks differ from the one before.
const changesSQL = `
SELECT before, at, east, abbreviation FROM (
  SELECT at, east, abbreviation, lag(at) OVER w AS before, lag(east) OVER w AS was_east, lag(abbreviation) OVER w AS was
  FROM (SELECT at, date_part('timezone', to_timestamp(at))::bigint AS east, to_char(to_timestamp(at), 'TZ') AS abbreviation
    FROM (SELECT generate_series($1::bigint, $2::bigint, $3::bigint) UNION ALL SELECT unnest($4::bigint[])) moments (at)) readings
  WINDOW w AS (ORDER BY at)) pairs
WHERE before IS NULL OR east <> was_east OR abbreviation <> was`

// Survey gives the lines for value.PatchedZones. It also confirms the changes in earlier lines. Any login
// can run it, in a transaction or not, and it changes nothing.
func Survey(ctx context.Context, conn *pgx.Conn, earlier string) (string, error) {
	names, err := list(ctx, conn)
	var rules map[string][]value.ZonePeriod
	if err == nil {
		rules, err = observe(ctx, conn, names, value.PatchedZones(earlier), coarse)
	}
	if err != nil {
		return "", fmt.Errorf("reading the database's time zones: %w", err)
	}
	for _, name := range value.BuiltinZones() {
		if rules[name] == nil {
			rules[name] = []value.ZonePeriod{}
		}
	}
	return amend("", rules), nil
}

// amend gives lines in which some zones have other rules.
func amend(lines string, rules map[string][]value.ZonePeriod) string {
	all := slices.DeleteFunc(slices.Collect(strings.Lines(lines)), func(line string) bool { return rules[strings.Fields(line)[0]] != nil })
	for name, periods := range rules {
		if patch := value.ZonePatch(name, periods); patch != "" {
			all = append(all, name+" "+patch+"\n")
		}
	}
	slices.Sort(all)
	return strings.Join(all, "")
}

func list(ctx context.Context, conn *pgx.Conn) ([]string, error) {
	// Some systems list every zone twice.
	rows, _ := conn.Query(ctx, `SELECT name FROM pg_timezone_names WHERE name !~ '^(posix|right)/|\s'`, pgx.QueryExecModeExec)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// observe gives the periods of some zones, by their names in lower case. One that has a known edition's along
// the first series is taken to be that.
func observe(ctx context.Context, conn *pgx.Conn, names []string, earlier *value.Zones, first grid) (map[string][]value.ZonePeriod, error) {
	rules := map[string][]value.ZonePeriod{}
	var unsure []*zone
	zones := make([]*zone, len(names))
	for i, name := range names {
		z := &zone{name: name, moments: []int64{fine.first, fine.last}, editions: value.BuiltinEditions(strings.ToLower(name))}
		if periods := earlier.Periods(strings.ToLower(name)); periods != nil && !z.hasEdition(periods) {
			z.editions = append(z.editions, periods)
		}
		for _, periods := range z.editions {
			z.confirm(periods)
		}
		zones[i] = z
	}
	if err := look(ctx, conn, zones, first); err != nil {
		return nil, err
	}
	for _, z := range zones {
		if len(z.gaps) > 0 || !z.hasEdition(z.periods) {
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
	// editions are the rules that it is likely to have.
	editions [][]value.ZonePeriod
	// moments are where to look next.
	moments []int64
	periods []value.ZonePeriod
	// gaps lists the spans in which something changes, at a second that is not yet known.
	gaps [][2]int64
}

func (z *zone) hasEdition(periods []value.ZonePeriod) bool {
	return slices.ContainsFunc(z.editions, func(edition []value.ZonePeriod) bool { return slices.Equal(edition, periods) })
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
