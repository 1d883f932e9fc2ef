package builtin

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/sql/builtin/numeric"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var errTimeField = sqlerr.New(value.DatetimeOverflow, "date/time field value out of range")

func defineTime(r *registry) {
	for i, t := range timestampTypes {
		other := timestampTypes[1-i]
		r.styled(fmt.Sprintf("timezone(text, %s) %s", t, other), always(value.NamedZones), atTimeZone)
		r.def(fmt.Sprintf("timezone(interval, %s) %s", t, other), inStyle(value.Plain, atTimeZone))
		r.styled(fmt.Sprintf("timezone(%s) %s", t, other), always(value.OwnZone), convertingTo(value.Of(other).Kind()))
		r.styled(fmt.Sprintf("age(%s, %[1]s) interval", t), func(args []value.Type) value.Aspects { return inZone(args) | value.Release17 }, ageIn)
		r.def(fmt.Sprintf("date_bin(interval, %s, %[1]s) %[1]s", t), dateBin)
		r.styled(fmt.Sprintf("date(%s) date", t), inZone, convertingTo(value.KindDate)).Infallible = true
		for _, ends := range [][2]value.Base{{t, t}, {t, value.BaseInterval}, {value.BaseInterval, t}, {value.BaseInterval, value.BaseInterval}} {
			r.styled(fmt.Sprintf("overlaps(%s, %s, %[1]s, %[3]s) bool", t, ends[0], ends[1]), inZone, periodsOverlap).takesNulls()
		}
	}
	r.styled("date_add(timestamptz, interval) timestamptz", inZone, inOwnZone(addToTimestamp))
	r.styled("date_subtract(timestamptz, interval) timestamptz", inZone, inOwnZone(subtractFromTimestamp))
	r.styled("date_add(timestamptz, interval, text) timestamptz", always(value.NamedZones), inNamedZone(addToTimestamp))
	r.styled("date_subtract(timestamptz, interval, text) timestamptz", always(value.NamedZones), inNamedZone(subtractFromTimestamp))
	r.def("overlaps(time, time, time, time) bool", inStyle(value.Plain, periodsOverlap)).takesNulls()
	r.total("uuid_extract_timestamp(uuid) timestamptz", func(a []value.Value) value.Value { return uuidTime(a[0].Str()) })
	r.total("date(date) date", first)
	for _, t := range []string{"date", "timestamp", "timestamptz", "interval"} {
		r.total("isfinite("+t+") bool", func(a []value.Value) value.Value { return value.Bool(a[0].Infinite() == 0) })
	}
	r.def("to_timestamp(float8) timestamptz", unary(fromUnixTime))
	r.def("make_date(int4, int4, int4) date", makeDate)
	r.def("make_time(int4, int4, float8) time", makeTime)
	const fields = "int4, int4, int4, int4, int4, float8"
	r.def("make_timestamp("+fields+") timestamp", makeTimestamp)
	r.styled("make_timestamptz("+fields+") timestamptz", always(value.OwnZone), makeInstant)
	r.styled("make_timestamptz("+fields+", text) timestamptz", always(value.NamedZones), makeInstant)
	parts := strings.Fields("int4 int4 int4 int4 int4 int4 float8")
	for count := range len(parts) + 1 {
		r.def("make_interval("+strings.Join(parts[:count], ", ")+") interval", makeInterval)
	}
	r.def("justify_hours(interval) interval", justify(true, false))
	r.def("justify_days(interval) interval", justify(false, true))
	r.def("justify_interval(interval) interval", justify(true, true))
}

func inNamedZone(shift func(value.Zone, value.Value, value.Value) (value.Value, error)) styledFunc {
	return func(s *value.Style, a []value.Value) (value.Value, error) {
		zone, err := s.LookupZone(a[2].Str())
		if err != nil {
			return value.Null, err
		}
		return shift(zone, a[0], a[1])
	}
}

// atTimeZone takes a zone's name, or its offset as an interval.
func atTimeZone(s *value.Style, args []value.Value) (value.Value, error) {
	zone, v := args[0], args[1]
	if v.Infinite() != 0 {
		return changeZone(value.Zone{}, v)
	}
	if zone.Kind() == value.KindInterval {
		if span := zone.Span(); span.Months != 0 || span.Days != 0 {
			return value.Null, invalidParameter("interval time zone must not include months or days")
		}
		return changeZone(value.FixedZone(zone.Int()/value.Second*value.Second), v)
	}
	z, err := s.LookupZone(zone.Str())
	if err != nil {
		return value.Null, err
	}
	return changeZone(z, v)
}

// changeZone turns an instant into the time on a zone's clocks, or the reverse.
func changeZone(zone value.Zone, v value.Value) (value.Value, error) {
	if v.Kind() == value.KindTimestamp {
		return convertMoment(zone, value.KindTimestampTZ, v)
	}
	return convertMoment(zone, value.KindTimestamp, v)
}

// convertMoment converts among dates and timestamps. A timestamptz is seen from the zone.
func convertMoment(zone value.Zone, to value.Kind, v value.Value) (value.Value, error) {
	if v.Infinite() != 0 {
		return value.Infinity(to, v.Infinite()), nil
	}
	days, micros, _ := zone.Local(v)
	if to == value.KindDate {
		return value.Date(days)
	}
	return zone.Moment(to, days, micros)
}

// ToCompare gives a cast from date to a timestamp as a comparison applies it. A date beyond the last
// timestamp then comes before infinity and after all others.
func ToCompare(cast *Func) *Func {
	lenient, kind := *cast, cast.Result.Kind()
	lenient.Name += " to compare"
	lenient.Eval = func(args []value.Value) (value.Value, error) {
		if v, err := cast.Eval(args); err == nil {
			return v, nil
		}
		return value.BeyondRange(kind, args[0].Sign()), nil
	}
	return &lenient
}

func convertingTo(kind value.Kind) styledFunc {
	return func(s *value.Style, a []value.Value) (value.Value, error) { return convertMoment(s.Zone, kind, a[0]) }
}

func ageIn(s *value.Style, a []value.Value) (value.Value, error) {
	if !s.Since(17) && (a[0].Infinite() != 0 || a[1].Infinite() != 0) {
		return value.Null, sqlerr.Unsupported("the age of an infinite time, before PostgreSQL 17,")
	}
	return age(s.Zone, a[0], a[1])
}

// age subtracts field by field. It borrows days from the month of the earlier time.
func age(zone value.Zone, a, b value.Value) (value.Value, error) {
	if a.Infinite() != 0 || b.Infinite() != 0 {
		return subtractTimestamps(a, b)
	}
	sign := value.Compare(a, b)
	if sign < 0 {
		a, b = b, a
	}
	laterDay, laterClock, _ := zone.Local(a)
	earlierDay, earlierClock, _ := zone.Local(b)
	later, earlier := value.Calendar(laterDay, 0), value.Calendar(earlierDay, 0)
	months, days := 12*(later.Year()-earlier.Year())+int(later.Month()-earlier.Month()), later.Day()-earlier.Day()
	micros := laterClock - earlierClock
	if micros < 0 {
		days, micros = days-1, micros+value.Day
	}
	if days < 0 {
		months, days = months-1, days+value.DaysInMonth(earlier.Year(), int(earlier.Month()))
	}
	return value.Interval(value.Span{Months: int32(sign * months), Days: int32(sign * days), Micros: int64(sign) * micros}), nil
}

func dateBin(args []value.Value) (value.Value, error) {
	span, v, origin := args[0].Span(), args[1], args[2]
	dayMicros, daysFit := numeric.MultiplyInts(int64(span.Days), value.Day)
	stride, strideFits := numeric.AddInts(dayMicros, span.Micros)
	elapsed, elapsedFits := numeric.SubtractInts(v.Int(), origin.Int())
	switch {
	case v.Infinite() != 0:
		return v, nil
	case span.Months != 0 && origin.Infinite() == 0 && args[0].Infinite() == 0:
		return value.Null, sqlerr.Unsupported("binning timestamps into intervals containing months or years")
	case origin.Infinite() != 0 || !daysFit || !strideFits || !elapsedFits || stride <= 0:
		return value.Null, sqlerr.New(value.DatetimeOverflow, "date_bin needs a finite origin and a positive, finite stride")
	}
	past := elapsed % stride
	if past < 0 {
		past += stride
	}
	days, micros := v.Split()
	return value.Timestamp(v.Kind(), days, micros-past)
}

// uuidTime is the time in a UUID of version 1 or 7, and NULL for any other.
func uuidTime(id string) value.Value {
	const gregorianMicros = 12219292800 * value.Second // from 1582-10-15 to 1970
	var high int64
	for _, b := range []byte(id[:8]) {
		high = high<<8 | int64(b)
	}
	switch version := id[6] >> 4; {
	case id[8]>>6 != 2:
	case version == 7:
		return value.TimestampTZ(time.UnixMilli(int64(uint64(high) >> 16)))
	case version == 1:
		ticks := high&0xfff<<48 | high&0xffff0000<<16 | int64(uint64(high)>>32)
		return value.TimestampTZ(time.UnixMicro(ticks/10 - gregorianMicros))
	}
	return value.Null
}

// periodsOverlap takes two periods, each as a start and an end or a length.
func periodsOverlap(s *value.Style, args []value.Value) (_ value.Value, err error) {
	ends := [4]value.Value(args)
	for i := 1; i < len(ends) && err == nil; i += 2 {
		switch {
		case ends[i].Kind() != value.KindInterval:
		case ends[i-1].IsNull():
			ends[i] = value.Null
		default:
			ends[i], err = addToTimestamp(s.Zone, ends[i-1], ends[i])
		}
	}
	return overlaps(ends), err
}

// overlaps compares two periods, each given by its ends in either order. One end may be NULL.
func overlaps(args [4]value.Value) value.Value {
	ordered := func(a, b value.Value) (start, end value.Value) {
		if value.Compare(a, b) > 0 { // NULL goes last.
			return b, a
		}
		return a, b
	}
	start, end := ordered(args[0], args[1])
	otherStart, otherEnd := ordered(args[2], args[3])
	if value.Compare(start, otherStart) > 0 {
		start, end, otherStart, otherEnd = otherStart, otherEnd, start, end
	}
	switch {
	case otherStart.IsNull() || end.IsNull():
		return value.Null
	case start != otherStart && value.Compare(otherStart, end) < 0:
		return value.True
	case otherEnd.IsNull():
		return value.Null
	default:
		return value.Bool(start == otherStart)
	}
}

func fromUnixTime(seconds value.Value) (value.Value, error) {
	micros := math.RoundToEven((seconds.Float() - value.EpochSeconds) * 1e6)
	switch {
	case isInf(seconds.Float()):
		return value.Infinity(value.KindTimestampTZ, int(floatSign(micros))), nil
	case math.Abs(micros) < math.MaxInt64:
		return value.Timestamp(value.KindTimestampTZ, 0, int64(micros))
	default:
		return value.Null, value.ErrTimestampRange
	}
}

// makeDate takes a negative year as one BC.
func makeDate(args []value.Value) (value.Value, error) {
	year, month, day := int(args[0].Int()), int(args[1].Int()), int(args[2].Int())
	if year < 0 {
		year++
	}
	if args[0].Int() == 0 || month < 1 || month > 12 || day < 1 || day > value.DaysInMonth(year, month) {
		return value.Null, errTimeField
	}
	return value.Date(value.DaysOf(year, month, day))
}

func makeTime(args []value.Value) (value.Value, error) {
	hour, minute, second := args[0].Int(), args[1].Int(), math.RoundToEven(args[2].Float()*1e6)
	micros := hour*value.Hour + minute*value.Minute + int64(second)
	if 0 <= hour && hour <= 24 && 0 <= minute && minute < 60 && 0 <= second && second <= 60e6 && micros <= value.Day {
		return value.Time(micros), nil
	}
	return value.Null, errTimeField
}

func makeTimestamp(args []value.Value) (value.Value, error) {
	date, err := makeDate(args)
	if err != nil {
		return value.Null, err
	}
	clock, err := makeTime(args[3:])
	if err != nil {
		return value.Null, err
	}
	return addToDate(date, clock)
}

func makeInstant(s *value.Style, args []value.Value) (value.Value, error) {
	local, err := makeTimestamp(args)
	if err != nil {
		return value.Null, err
	}
	switch zone := optional(args, 6, value.Null); {
	case zone.IsNull():
		return changeZone(s.Zone, local)
	case zone.Str() == "" || !strings.ContainsAny(zone.Str()[:1], "+-0123456789"):
		return atTimeZone(s, []value.Value{zone, local})
	}
	// Here a bare offset counts eastwards.
	v, err := value.Parse(value.Of(value.BaseTimestampTZ), local.String()+" "+args[6].Str())
	if err != nil || !bareOffset.MatchString(args[6].Str()) {
		return value.Null, invalidParameter("invalid numeric time zone %s", value.Excerpt(args[6].Str()))
	}
	return v, nil
}

var bareOffset = regexp.MustCompile(`^[+-]\d[\d:]*$`)

func makeInterval(args []value.Value) (value.Value, error) {
	var sum value.SpanSum
	for i, unit := range []value.Span{{Months: 12}, {Months: 1}, {Days: 7}, {Days: 1}, {Micros: value.Hour}, {Micros: value.Minute}} {
		sum.Add(unit, optional(args, i, value.Int(0)).Int())
	}
	seconds := optional(args, 6, value.Float8(0)).Float()
	if _, err := sum.Interval(); err == nil && isInf(seconds*1e6) && !isInf(seconds) {
		return value.Null, errOverflow
	}
	micros, err := bigint.convert(value.Float8(seconds * 1e6))
	if err != nil {
		return value.Null, value.ErrIntervalRange
	}
	sum.Add(value.Span{Micros: 1}, micros.Int())
	return sum.Interval()
}

// justify turns 24 hours into a day, 30 days into a month, or both, and makes those parts agree in sign.
func justify(hours, days bool) evalFunc {
	return func(args []value.Value) (value.Value, error) {
		if args[0].Infinite() != 0 {
			return args[0], nil
		}
		span := args[0].Span()
		m, d, t := int64(span.Months), int64(span.Days), span.Micros
		if hours {
			if days {
				d, m = d+30*m, 0
			}
			d, t = carry(d, t, value.Day)
		}
		if days && hours {
			m, d = d/30, d%30
		} else if days {
			m, d = carry(m, d, 30)
		}
		var sum value.SpanSum
		sum.Add(value.Span{Months: 1}, m)
		sum.Add(value.Span{Days: 1}, d)
		sum.Add(value.Span{Micros: 1}, t)
		return sum.Interval()
	}
}

func carry(large, small, ratio int64) (int64, int64) {
	switch large, small = large+small/ratio, small%ratio; {
	case large > 0 && small < 0:
		return large - 1, small + ratio
	case large < 0 && small > 0:
		return large + 1, small - ratio
	}
	return large, small
}
