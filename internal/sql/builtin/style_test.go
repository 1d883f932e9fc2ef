package builtin

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/zones"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// TestStylesAgainstPostgres compares every overload and cast under other settings, also those that
// claim to depend on none.
func TestStylesAgainstPostgres(t *testing.T) {
	url := pgtest.Start(t).URL()
	pgtest.Exec(t, url, "CREATE EXTENSION citext; "+searchSetup)
	patches, err := zones.Survey(t.Context(), pgtest.Connect(t, url))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		zone, set string
		style     value.Style
	}{
		{"America/New_York", "", value.Style{}},
		{"Australia/Lord_Howe", "SET DateStyle = 'SQL, DMY'; SET IntervalStyle = iso_8601; SET extra_float_digits = 0",
			value.Style{Dates: value.SQLDates, Order: value.DMY, Intervals: value.ISOIntervals, RoundedFloats: true}},
		{"America/Sao_Paulo", "SET DateStyle = 'Postgres, YMD'; SET IntervalStyle = sql_standard; SET bytea_output = escape",
			value.Style{Dates: value.PostgresDates, Order: value.YMD, Intervals: value.StandardIntervals, EscapedBytes: true}},
		{"Asia/Kolkata", "SET DateStyle = German; SET IntervalStyle = postgres_verbose; SET extra_float_digits = -7; SET array_nulls = off",
			value.Style{Dates: value.GermanDates, Order: value.DMY, Intervals: value.VerboseIntervals, RoundedFloats: true, ExtraDigits: -7, NoArrayNulls: true}},
		{"Pacific/Apia", "SET DateStyle = 'Postgres, DMY'; SET timezone_abbreviations = 'Australia'",
			value.Style{Dates: value.PostgresDates, Order: value.DMY, OtherAbbreviations: true}},
		{"Europe/Moscow", "SET DateStyle = 'SQL'", value.Style{Dates: value.SQLDates}},
		{"-7.5", "SET DateStyle = 'SQL'", value.Style{Dates: value.SQLDates}},
		{"utc+3", "", value.Style{}},
	} {
		t.Run(c.zone, func(t *testing.T) {
			t.Parallel()
			o, s := newOracle(t, url), &c.style
			s.Zones = value.PatchedZones(patches)
			var err error
			if s.Zone, err = s.Zones.Setting(c.zone); err != nil {
				t.Fatal(err)
			}
			if _, err := o.conn.Exec(t.Context(), "SET TimeZone = "+quote(c.zone)+";"+c.set).ReadAll(); err != nil {
				t.Fatal(err)
			}
			s.Unfixed, o.style = o.style.Unfixed, s
			compareStyledCasts(o)
			compareStyledFunctions(o)
			compareMomentInput(o)
			compareIntervalInput(o)
			compareTemplateInput(o)
		})
	}
}

func (o *oracle) styles(value.Aspects) *value.Style { return o.style }

// expectStyled is expect for a result that the session prints in its style.
func (o *oracle) expectStyled(topic, sql string, t value.Type, v value.Value, err error) {
	if t == Point && o.style.RoundedFloats { // It is held in the plain style, and the binder refuses its text in this one.
		return
	}
	if err == nil && !v.IsNull() {
		v = value.Text(o.style.Text(v))
	}
	o.expect(topic, sql, answerOf(t, v, err))
}

// drawExactly is draw, with SQL that means the same in every style. Many of its times are near a
// change of the zone's clocks.
func (o *oracle) drawExactly(t value.Type, place string) (value.Value, string) {
	v, sql := o.draw(t, place)
	if editions := value.BuiltinEditions(strings.Fields(o.style.Zone.String())[0]); isMoment(t) && !t.Array && editions != nil && o.random.IntN(2) == 0 {
		near := pick(o, editions[0]).Start + int64(o.random.IntN(97)-48)*1800 + pick(o, []int64{0, 0, -1, 365 * 86400, 146097 * 86400})
		v, _ = convertMoment(value.Zone{}, t.Kind(), value.TimestampTZ(time.Unix(near, 0)))
	}
	if v.IsNull() || t.Base == value.BaseRecord {
		return v, sql
	}
	text := v.String()
	if t.Base == value.BaseInterval && v.Infinite() == 0 {
		text = fmt.Sprintf("%+d months %+d days %+d us", v.Span().Months, v.Span().Days, v.Span().Micros)
	}
	if t.Array && o.style.NoArrayNulls && strings.Contains(text, "NULL") {
		return value.Null, "NULL::" + sqlName(t)
	}
	return v, quote(text) + "::" + sqlName(t)
}

func compareStyledCasts(o *oracle) {
	for _, from := range allTypes {
		for _, to := range allTypes {
			f, _ := Cast(from, to, Explicit)
			if f, _ = f.In(o.styles); f == nil || isString(from.Element()) && from.Base != value.BaseText {
				continue
			}
			for range *draws/4 + *draws*min(int(value.Writing(from, to)), 1) {
				v, sql := o.drawExactly(from, "")
				if from == value.Of(value.BaseText) {
					v = value.Text(o.text(to))
					sql = quote(v.Str()) + "::text"
				}
				v, err := call(f, v)
				o.expectStyled(fmt.Sprint(from, to), "SELECT "+sql+"::"+sqlName(to), to, v, err)
			}
		}
	}
}

func compareStyledFunctions(o *oracle) {
	for _, s := range signatures(builtins().funcs) {
		for n := range *draws * len(s.args) {
			types := o.instantiate(s)
			f, err := Function(s.name, types)
			if err != nil || f.Volatile || !slices.Equal(types, f.Args) || n > 2 && f.depends == nil && value.Writing(append(types, f.Result)...)&value.OwnZone == 0 {
				continue
			}
			f, _ = f.In(o.styles)
			args, sql := make([]value.Value, len(types)), make([]string, len(types))
			for i, t := range types {
				args[i], sql[i] = o.drawExactly(t, fmt.Sprintf("%s:%d", s.name, i))
			}
			v, err := call(f, args...)
			o.expectStyled(fmt.Sprint(s.name, s.args), "SELECT "+callSQL(s.name, sql), f.Result, v, err)
		}
	}
}

// compareMomentInput joins pieces of dates at random. Each is read, or fails, as in PostgreSQL.
func compareMomentInput(o *oracle) {
	pieces := strings.Fields(`1 2 03 12 13 31 70 99 00 366 2024 1999 0 240105 20240105 1011 101112 101112.5 25 2024-01-05 2024-01-05 11/02/2030 1.2.03
		03-04-05 jan feb-3-2021 5-mar-99 sept t t 10:11 10:11:12.5 24:00 12:00:60 1:2.3 am pm bc ad fri at +02 -0530 -5:30 +16 z utc est ist msk
		cst lhdt europe/paris utc+3 no/where japan epoch infinity -infinity allballs x y . - , 2024.060`)
	for range 200 * *draws {
		var text strings.Builder
		for range 1 + o.random.IntN(5) {
			text.WriteString(pick(o, pieces) + pick(o, []string{" ", " ", " ", " ", " ", " ", "", "-"}))
		}
		t := pick(o, parseTypes("date time timestamp timestamptz"))
		v, err := o.style.Parse(t, text.String())
		o.expectStyled("input of "+t.String(), "SELECT "+quote(text.String())+"::"+sqlName(t), t, v, err)
	}
}

func compareIntervalInput(o *oracle) {
	pieces := strings.Fields(`1 2 30 0 -1 +2 1.5 -0.25 .5 1-2 -1-2 1:30 -1:30:15.5 12:30.5 day days d hour h hrs m min mon months y year w s sec ms us
		ago @ , at P T Y M D H S W P1Y PT1H P1.5D T2M 2147483648 decade x infinity - +`)
	for range 100 * *draws {
		var text strings.Builder
		for range 1 + o.random.IntN(5) {
			text.WriteString(pick(o, pieces) + pick(o, []string{" ", " ", " ", ""}))
		}
		t, input := value.Of(value.BaseInterval), strings.TrimSpace(text.String())
		v, err := o.style.Parse(t, input)
		o.expectStyled("input of interval", "SELECT "+quote(input)+"::interval", t, v, err)
	}
}

func compareTemplateInput(o *oracle) {
	f, _ := Function("to_timestamp", parseTypes("text text"))
	f, _ = f.In(o.styles)
	for range 100 * *draws {
		text := strings.ReplaceAll(o.word("2024 24 1 01 12 31 0 - - / : . jan March Fri x 23 59 pm _ _", 6), "_", " ")
		template := strings.ReplaceAll(o.word(`YYYY YY MM DD Mon Month Dy HH24 HH12 MI SS MS US AM - - / : _ _ FM T "a" 1`, 6), "_", " ")
		v, err := call(f, value.Text(text), value.Text(template))
		o.expectStyled("to_timestamp", "SELECT to_timestamp("+quote(text)+", "+quote(template)+")", f.Result, v, err)
	}
}
