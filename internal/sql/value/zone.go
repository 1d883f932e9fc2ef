package value

import (
	"cmp"
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Zone is a time zone. The zero Zone is UTC.
type Zone struct {
	rules  *zoneRules
	offset int64 // in microseconds east, if there are no rules
	// abbreviation is what a fixed zone is called. With rules, the zone stands for whatever the
	// abbreviation has last meant there.
	abbreviation string
}

// abbreviationList is PostgreSQL's default set. Each name has its seconds east, or a zone.
//
//go:embed abbreviations.txt
var abbreviationList string

var abbreviations = sync.OnceValue(func() map[string]string {
	meanings := map[string]string{}
	for pair := range slices.Chunk(strings.Fields(abbreviationList), 2) {
		meanings[pair[0]] = pair[1]
	}
	return meanings
})

// posixZone matches a name, an offset that counts westwards, and any rule for summer time.
var posixZone = regexp.MustCompile(`^(<[^>]*>|[^<\d,+-][^\d,+-]*|)([+-]?)(\d+)(?::(\d+)(?::(\d+))?)?([^\d,+:-].*)?$`)

// FixedZone is the zone at an offset, in microseconds east of UTC.
func FixedZone(offset int64) Zone { return Zone{offset: offset} }

// LookupZone finds a zone by an abbreviation or a name, as AT TIME ZONE does.
func (s *Style) LookupZone(name string) (Zone, error) {
	name = strings.ToLower(name)
	if zone, found, err := s.abbreviated(name); found {
		return zone, err
	}
	return s.Zones.Named(name)
}

// abbreviated finds a zone by an abbreviation in lower case.
func (s *Style) abbreviated(name string) (zone Zone, found bool, err error) {
	// From PostgreSQL 18, those of the session's zone hide the usual ones.
	if own := s.Zone.rules; s.Since(18) && own != nil && own.named(name, 0) >= 0 {
		offset := own.periods[own.named(name, 0)].Offset
		if slices.ContainsFunc(own.periods, func(p ZonePeriod) bool { return p.Offset != offset && strings.EqualFold(p.Abbreviation, name) }) {
			return Zone{rules: own, abbreviation: name}, true, nil
		}
		return FixedZone(offset * Second), true, nil
	}
	if s.Since(18) && s.Zone.rules == nil && strings.EqualFold(s.Zone.abbreviation, "<"+name+">") && name != "" {
		return FixedZone(s.Zone.offset), true, nil
	}
	meaning, found := abbreviations()[name]
	if s.OtherAbbreviations && meaning != "0" && !strings.Contains(name, "/") {
		return Zone{}, true, sqlerr.Unsupported("the time zone %s, under this timezone_abbreviations,", Literal(name))
	}
	if seconds, err := strconv.ParseInt(meaning, 10, 32); !found || err == nil {
		return FixedZone(seconds * Second), found, nil
	}
	zone, err = s.Zones.Named(meaning)
	zone.abbreviation = name
	return zone, true, err
}

// Named finds a zone by an IANA name or a POSIX offset such as "UTC+3", in any case.
func (z *Zones) Named(name string) (Zone, error) {
	name = strings.ToLower(name)
	if name == "utc" || name == "etc/utc" {
		return Zone{}, nil
	}
	if rules := z.rules(name); rules != nil {
		return Zone{rules: rules}, nil
	}
	parts := posixZone.FindStringSubmatch(name)
	if parts != nil && parts[6] != "" || strings.HasPrefix(name, "posix") || strings.HasPrefix(name, "right/") || strings.HasPrefix(name, ":") {
		return Zone{}, sqlerr.Unsupported("the time zone %s", Literal(name))
	}
	if parts != nil {
		hours, _ := strconv.ParseInt(parts[3], 10, 32)
		minutes, _ := strconv.ParseInt(parts[4], 10, 32)
		seconds, _ := strconv.ParseInt(parts[5], 10, 32)
		if offset := hours*Hour + minutes*Minute + seconds*Second; hours < 168 && minutes < 60 && seconds <= 60 {
			if parts[2] != "-" {
				offset = -offset
			}
			return Zone{offset: offset, abbreviation: "<" + strings.ToUpper(strings.Trim(parts[1], "<>")) + ">"}, nil
		}
	}
	return Zone{}, sqlerr.New(sqlerr.InvalidParameterValue, "time zone %s not recognized", Excerpt(name))
}

// Setting finds the zone that a value of TimeZone stands for. There a bare number is hours east.
func (z *Zones) Setting(text string) (Zone, error) {
	if hours, err := strconv.ParseFloat(text, 64); err == nil {
		offset := int64(hours*3600) * Second
		return Zone{offset: offset, abbreviation: string(appendOffset(nil, offset, false))}, nil
	}
	if quoted, ok := strings.CutPrefix(strings.ToLower(text), "interval"); ok {
		span, err := Parse(Of(BaseInterval), strings.Trim(quoted, " '"))
		offset := span.Int() / Second * Second
		return Zone{offset: offset, abbreviation: string(appendOffset(nil, offset, false))}, err
	}
	return z.Named(text)
}

// Whole gives the zone that an abbreviation of changing meaning belongs to, or else z.
func (z Zone) Whole() Zone {
	if z.rules != nil {
		z.abbreviation = ""
	}
	return z
}

// String is equal for zones that behave alike.
func (z Zone) String() string {
	if z.rules != nil {
		return z.rules.id
	}
	return fmt.Sprintf("%s%s", z.abbreviation, appendOffset(nil, z.offset, false))
}

func unixTime(days, micros int64) int64 {
	carry, micros := splitDays(micros)
	return listed(EpochSeconds + (days+carry)*secondsInEachDay + micros/Second)
}

// OffsetAt is the zone's offset, in microseconds east, at days and microseconds after 2000-01-01 UTC.
func (z Zone) OffsetAt(days, micros int64) int64 {
	if z.rules == nil {
		return z.offset
	}
	i := z.rules.at(unixTime(days, micros))
	if z.abbreviation != "" {
		if named := z.rules.named(z.abbreviation, i); named >= 0 {
			i = named
		}
	}
	return z.rules.periods[i].Offset * Second
}

// AbbreviationAt is what the zone's time is called at a moment.
func (z Zone) AbbreviationAt(days, micros int64) string {
	switch {
	case z.rules != nil:
		return z.rules.periods[z.rules.at(unixTime(days, micros))].Abbreviation
	case z == Zone{}:
		return "UTC"
	default:
		return strings.Trim(z.abbreviation, "<>")
	}
}

// OffsetOfLocal is the offset for a time on the zone's own clocks. As in PostgreSQL, a skipped time
// takes the offset from before the change, and a repeated one the offset from after it.
func (z Zone) OffsetOfLocal(days, micros int64) int64 {
	if z.rules == nil {
		return z.offset
	}
	local, periods := unixTime(days, micros), z.rules.periods
	i := z.rules.at(local - secondsInEachDay)
	if i+1 < len(periods) && local-periods[i+1].Offset >= periods[i+1].Start {
		i++
	}
	offset := periods[i].Offset * Second
	if z.abbreviation != "" && z.rules.named(z.abbreviation, 0) >= 0 {
		return z.OffsetAt(days, micros-offset)
	}
	return offset
}

// SpreadSince is how far the zone's offsets lie apart from a time on, in microseconds.
func (z Zone) SpreadSince(t time.Time) int64 {
	if z.rules == nil {
		return 0
	}
	periods, byOffset := z.rules.periods[z.rules.at(t.Unix()):], func(a, b ZonePeriod) int { return cmp.Compare(a.Offset, b.Offset) }
	return (slices.MaxFunc(periods, byOffset).Offset - slices.MinFunc(periods, byOffset).Offset) * Second
}

// StepSince is the longest of step, a quarter of an hour and a second that divides all the zone's
// offsets and changes from a time on. Steps are in microseconds.
func (z Zone) StepSince(t time.Time, step int64) int64 {
	if z.rules == nil {
		return step
	}
	for i, p := range z.rules.periods[z.rules.at(t.Unix()):] {
		for _, shorter := range []int64{15 * Minute, Second} {
			if p.Offset*Second%step != 0 || i > 0 && p.Start*Second%step != 0 {
				step = min(step, shorter)
			}
		}
	}
	return step
}

// Local gives the day and time that the zone's clocks show at a finite timestamptz, and their
// offset. For a date or a timestamp it gives the value's own.
func (z Zone) Local(v Value) (days, micros, offset int64) {
	days, micros = v.Split()
	if v.kind != KindTimestampTZ {
		return days, micros, 0
	}
	offset = z.OffsetAt(days, micros)
	carry, micros := splitDays(micros + offset)
	return days + carry, micros, offset
}

// Moment is the inverse of Local. It makes a timestamp of either kind.
func (z Zone) Moment(kind Kind, days, micros int64) (Value, error) {
	if kind == KindTimestampTZ {
		micros -= z.OffsetOfLocal(days, micros)
	}
	return Timestamp(kind, days, micros)
}

// appendOffset writes hours, then minutes if they are wanted or needed, and seconds if they are needed.
func appendOffset(dst []byte, offset int64, withMinutes bool) []byte {
	sign := byte('+')
	if offset < 0 {
		sign, offset = '-', -offset
	}
	dst = appendPair(append(dst, sign), uint64(offset/Hour))
	if withMinutes || offset%Hour != 0 {
		dst = appendPair(append(dst, ':'), uint64(offset%Hour/Minute))
	}
	if offset%Minute != 0 {
		dst = appendPair(append(dst, ':'), uint64(offset%Minute/Second))
	}
	return dst
}
