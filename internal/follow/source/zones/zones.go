// Package zones finds out a database's time zone rules.
//
// Only a superuser may read its zone files, so the rules are observed: the database is asked what
// each zone's clocks show at many moments, and a change between two is narrowed down to the second.
package zones

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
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
	// recent has the years that new laws are about, at a step that no period in them has been shorter than.
	recent = grid{startOf(1970), startOf(2045), 6 * day}
	// single leaves a look to the zones' own moments.
	single = grid{fine.first, fine.first, 1}
)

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

// digestSQL sums up what the clocks show along a series. For each moment it takes a quarter of the time of changesSQL.
const digestSQL = `
SELECT sha256(textsend(string_agg(to_char(to_timestamp(at), 'DSSSSTZ'), '')))
FROM (SELECT generate_series($1::bigint, $2::bigint, $3::bigint)) moments (at)`

// Lender runs some work on a session that has read no zone files which are older than the survey.
type Lender func(work func(*pgx.Conn) error) error

func lendOnly(conn *pgx.Conn) Lender {
	return func(work func(*pgx.Conn) error) error { return work(conn) }
}

// Survey gives the lines for value.PatchedZones. Any login can run it, in a transaction or not, and
// it changes nothing. Outside the recent years it finds no new pair of changes in a zone that is otherwise as known.
func Survey(ctx context.Context, conn *pgx.Conn) (string, error) {
	anew := func() (string, error) { return Resurvey(ctx, lendOnly(conn), "") }
	file, err := answerFile(ctx, conn)
	if err != nil {
		return "", err
	}
	if file != "" {
		return remembered(file, anew)
	}
	return anew()
}

// Resurvey is a Survey that also knows the rules from an earlier one, and gives the session back in between.
func Resurvey(ctx context.Context, lend Lender, known string) (string, error) {
	return survey(ctx, lend, known, recent)
}

// SurveyAllYears is a Resurvey that leaves out no years. It takes several seconds.
func SurveyAllYears(ctx context.Context, lend Lender, known string) (string, error) {
	return survey(ctx, lend, known, fine)
}

func survey(ctx context.Context, lend Lender, known string, series grid) (string, error) {
	rules, err := observeAll(ctx, lend, value.PatchedZones(known), series)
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

func observeAll(ctx context.Context, lend Lender, known *value.Zones, series grid) (map[string][]value.ZonePeriod, error) {
	// momentsAtOnce takes about a sixth of a second, for which a heartbeat may have to wait.
	const momentsAtOnce = 500_000
	var names []string
	err := lend(func(conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(ctx, "SELECT name FROM pg_timezone_names WHERE "+listedOnce, pgx.QueryExecModeExec)
		names, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	if err != nil {
		return nil, err
	}
	rules := map[string][]value.ZonePeriod{}
	for some := range slices.Chunk(names, int(momentsAtOnce*series.step/(series.last-series.first))) {
		err := lend(func(conn *pgx.Conn) error {
			observed, err := observe(ctx, conn, some, known, series)
			maps.Copy(rules, observed)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return rules, nil
}

// observe gives the periods of some zones, by their names in lower case. It takes known or built-in rules for a
// zone if those fit around each of their changes and along a series.
func observe(ctx context.Context, conn *pgx.Conn, names []string, known *value.Zones, series grid) (map[string][]value.ZonePeriod, error) {
	zones := make([]*zone, len(names))
	for i, name := range names {
		zones[i] = newZone(name, known)
	}
	if err := look(ctx, conn, zones, single); err != nil {
		return nil, err
	}
	var unsure, likely []*zone
	for _, z := range zones {
		if len(z.gaps) == 0 && z.expects(z.periods) {
			likely = append(likely, z)
		} else {
			unsure = append(unsure, z)
		}
	}
	others, err := unlike(ctx, conn, likely, series)
	if err != nil {
		return nil, err
	}
	unsure = append(unsure, others...)
	for series := fine; len(unsure) > 0; series = single {
		if err := look(ctx, conn, unsure, series); err != nil {
			return nil, err
		}
		unsure = slices.DeleteFunc(unsure, func(z *zone) bool { return !z.narrow() })
	}
	rules := map[string][]value.ZonePeriod{}
	for _, z := range zones {
		rules[strings.ToLower(z.name)] = z.periods
	}
	return rules, nil
}

// zone is the observation of one zone.
type zone struct {
	name string
	// expected has the rules that it may well have.
	expected [][]value.ZonePeriod
	// moments are where to look next.
	moments []int64
	periods []value.ZonePeriod
	// gaps lists the spans in which something changes, at a second that is not yet known.
	gaps [][2]int64
}

func newZone(name string, known *value.Zones) *zone {
	z := &zone{name: name, expected: value.BuiltinEditions(strings.ToLower(name)), moments: []int64{fine.last}}
	if periods := known.PatchedPeriods(strings.ToLower(name)); periods != nil && !z.expects(periods) {
		z.expected = append(z.expected, periods)
	}
	for _, periods := range z.expected {
		z.confirm(periods)
	}
	slices.Sort(z.moments)
	z.moments = slices.Compact(z.moments)
	return z
}

func (z *zone) expects(periods []value.ZonePeriod) bool {
	return slices.ContainsFunc(z.expected, func(expected []value.ZonePeriod) bool { return slices.Equal(expected, periods) })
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

// look observes some zones at their moments and along a series.
func look(ctx context.Context, conn *pgx.Conn, zones []*zone, series grid) error {
	return inEach(ctx, conn, zones, func(batch *pgx.Batch, z *zone) {
		batch.Queue(changesSQL, series.first, series.last, series.step, z.moments).Query(z.record)
	})
}

// unlike gives the zones whose clocks show something else than their periods say, somewhere along a series.
func unlike(ctx context.Context, conn *pgx.Conn, zones []*zone, series grid) (others []*zone, err error) {
	err = inEach(ctx, conn, zones, func(batch *pgx.Batch, z *zone) {
		batch.Queue(digestSQL, series.first, series.last, series.step).QueryRow(func(row pgx.Row) error {
			var digest []byte
			err := row.Scan(&digest)
			if !bytes.Equal(digest, z.digest(series)) {
				others = append(others, z)
			}
			return err
		})
	})
	return others, err
}

// digest is what digestSQL gives if the periods are right. The series steps by whole days, so within a period
// only the day of the week changes, and the text repeats after seven moments.
func (z *zone) digest(series grid) []byte {
	hash, at := sha256.New(), series.first
	var week []byte
	for i, p := range z.periods {
		last := series.last
		if i+1 < len(z.periods) {
			last = min(last, z.periods[i+1].Start-1)
		}
		if at > last {
			continue
		}
		local := time.Unix(at+p.Offset, 0).UTC()
		hour, minute, second := local.Clock()
		weekday, clock := int64(local.Weekday()), strconv.Itoa(hour*3600+minute*60+second)+p.Abbreviation
		week = week[:0]
		for n := range int64(7) {
			week = append(append(week, '1'+byte((weekday+n*series.step/day)%7)), clock...)
		}
		moments := int((last-at)/series.step) + 1
		hash.Write(bytes.Repeat(week, moments/7+1)[:moments*len(week)/7])
		at += int64(moments) * series.step
	}
	return hash.Sum(nil)
}

// inEach asks something under each of some zones, in one round trip.
func inEach(ctx context.Context, conn *pgx.Conn, zones []*zone, ask func(*pgx.Batch, *zone)) error {
	var batch pgx.Batch
	batch.Queue("SELECT set_config('jit', 'off', true)")
	for _, z := range zones {
		batch.Queue(setZoneSQL, z.name)
		ask(&batch, z)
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
