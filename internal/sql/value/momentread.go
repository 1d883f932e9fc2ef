package value

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// parts is a set of the things that a date and time can give, each only once.
type parts uint16

const (
	yearPart parts = 1 << iota
	monthPart
	dayPart
	clockPart
	zonePart
	changingZonePart // an abbreviation that has meant several offsets
	weekdayPart
	meridiemPart
	eraPart

	dateParts = yearPart | monthPart | dayPart
)

// momentReader gives each field its meaning from those before it, by PostgreSQL's rules.
type momentReader struct {
	style    *Style
	timeOnly bool
	given    parts

	year, month, day, dayOfYear int
	shortYear, namedMonth, bc   bool
	// The hour is apart from the rest, which a leap second can make a whole hour.
	hour, micros int64
	meridiem     int64
	zone         Zone
	// needsDate is set for a zone whose offset a time of day alone leaves open.
	needsDate bool
	special   *momentWord
	// mark is the word before this field, if that says what must follow.
	mark wordKind
}

func (r *momentReader) read(kind Kind, fields []momentField) (Value, error) {
	for i, f := range fields {
		// Before a time of day, only the first field can be a date.
		dated := i == 0 && len(fields) > 1 && (fields[len(fields)-1].shape == joinedShape || f.shape == joinedShape && fields[1].shape == clockShape)
		if err := r.field(f, dated); err != nil {
			return Null, err
		}
	}
	switch {
	case r.mark != fillerWord:
		return Null, errTimeFormat
	case r.special != nil && r.special.number != 0:
		return Infinity(kind, r.special.number), nil
	case r.special != nil:
		r.year, r.month, r.day, r.zone, r.bc, r.given = 1970, 1, 1, Zone{}, false, dateParts
	}
	return r.finish(kind)
}

// take notes that some parts were given.
func (r *momentReader) take(p parts) error {
	if r.given&p != 0 {
		return errTimeFormat
	}
	r.given |= p
	return nil
}

func (r *momentReader) has(p parts) bool { return r.given&p == p }

func (r *momentReader) field(f momentField, dated bool) error {
	if f.shape == wordShape {
		return r.word(f.text)
	}
	if f.shape == offsetShape {
		return r.offset(f.text)
	}
	if r.timeOnly && f.shape == joinedShape { // Any mark still waits for the time.
		if dated {
			return r.date(f.text)
		}
		return r.zoned(f.text, false)
	}
	marked := r.mark != fillerWord
	whole, _, pointed := strings.Cut(f.text, ".")
	if _, err := strconv.ParseInt(whole, 10, 32); marked && f.shape == numberShape && errors.Is(err, strconv.ErrRange) {
		return errTimeField
	} else if r.mark == labelWord {
		return errTimeFormat
	}
	r.mark = fillerWord
	switch {
	case f.shape == clockShape:
		return r.clock(f.text)
	case f.shape == joinedShape && (marked || r.has(monthPart|dayPart)):
		return r.zoned(f.text, marked)
	case f.shape == joinedShape:
		return r.date(f.text)
	case marked:
		return r.runTogether(f.text, true)
	case pointed && (r.timeOnly && dated || !r.timeOnly && r.given&dateParts == 0):
		return r.date(f.text)
	case pointed && len(whole) > 2, r.timeOnly && !pointed && len(whole) > 4:
		return r.runTogether(f.text, r.timeOnly)
	case r.timeOnly && pointed:
		return errTimeFormat
	case !r.timeOnly && len(f.text) >= 6 && (r.given&dateParts == 0 || !r.has(clockPart)):
		return r.runTogether(f.text, false)
	default:
		return r.number(f.text, r.namedMonth, r.timeOnly)
	}
}

// zoned reads a zone's name, or a time without colons that has a negative offset.
func (r *momentReader) zoned(text string, marked bool) (err error) {
	if !isDigit(text[0]) && !marked {
		return r.namedZone(text)
	}
	at := strings.IndexByte(text, '-')
	if at < 0 || r.has(clockPart) {
		return errTimeFormat
	}
	if err := r.offset(text[at:]); err != nil {
		return err
	}
	return r.runTogether(text[:at], r.timeOnly)
}

func (r *momentReader) namedZone(name string) (err error) {
	if r.zone, err = r.style.Zones.Named(name); err != nil {
		return err
	}
	r.needsDate = r.zone.SpreadSince(time.Time{}) != 0
	return r.take(zonePart)
}

// offset reads +h, +hhmm, +h:m or +h:m:s.
func (r *momentReader) offset(text string) error {
	var n [3]int64
	rest, count := text, 0
	for ; count == 0 || count < len(n) && startsWithOne(rest, ":"); count++ {
		digits, after := cutWhile(strings.TrimPrefix(rest[1:], "-"), isDigit)
		if digits == "" {
			rest = rest[1:]
			continue
		}
		n[count], _ = strconv.ParseInt(rest[1:len(rest)-len(after)], 10, 32) // Too large is still too large.
		rest = after
	}
	if count == 1 && rest == "" && len(text) > 3 {
		n[0], n[1] = n[0]/100, n[0]%100
	}
	switch {
	case min(n[0], n[1], n[2]) < 0 || n[0] > 15 || max(n[1], n[2]) > 59:
		return sqlerr.New(invalidZoneDisplacement, "time zone displacement out of range: %s", Excerpt(text))
	case rest != "":
		return errTimeFormat
	}
	r.zone = FixedZone(n[0]*Hour + n[1]*Minute + n[2]*Second)
	if text[0] == '-' {
		r.zone.offset = -r.zone.offset
	}
	return r.take(zonePart)
}

func (r *momentReader) clock(text string) error {
	micros, err := parseClock(text)
	switch {
	case err != nil:
		return err
	case micros > Day && !r.timeOnly:
		return errTimeField
	}
	r.hour = 0
	if strings.Count(text, ":") == 2 || !strings.Contains(text, ".") {
		r.hour, _ = strconv.ParseInt(text[:strings.IndexByte(text, ':')], 10, 64)
	}
	r.micros = micros - r.hour*Hour
	return r.take(clockPart)
}

// date reads a whole date with separators. A month's name counts before the numbers.
func (r *momentReader) date(text string) error {
	var numbers, words []string
	for text != "" {
		_, text = cutWhile(text, func(c byte) bool { return !isDigit(c) && !isAlpha(c) })
		var part string
		if part, text = cutWhile(text, isDigit); part != "" {
			numbers = append(numbers, part)
		} else if part, text = cutWhile(text, isAlpha); part != "" {
			words = append(words, part)
		} else {
			return errTimeFormat
		}
		text = text[min(1, len(text)):]
	}
	for _, word := range words {
		r.month = momentWords[word].number
		if momentWords[word].kind != monthWord || r.take(monthPart) != nil {
			return errTimeFormat
		}
	}
	for _, number := range numbers {
		if err := r.number(number, len(words) > 0, false); err != nil {
			return err
		}
	}
	if r.given&^zonePart != dateParts {
		return errTimeFormat
	}
	return nil
}

// number reads the next part of the date, or the time once there is a date.
func (r *momentReader) number(text string, namedMonth, asTime bool) error {
	whole, fraction, pointed := strings.Cut(text, ".")
	parsed, err := strconv.ParseInt(whole, 10, 32)
	n, known := int(parsed), r.given&dateParts
	switch {
	case errors.Is(err, strconv.ErrRange):
		return errTimeField
	case err != nil:
		return errTimeFormat
	case asTime || known == dateParts:
		return r.runTogether(text, true)
	case pointed && strings.Trim(fraction, "0") != "":
		return sqlerr.Unsupported("a fraction in a part of a date")
	case len(text) == 3 && known == yearPart && 1 <= n && n <= 366:
		r.dayOfYear = n
		return r.take(monthPart | dayPart)
	}
	yearFirst := len(text) > 2 || r.style.Order == YMD
	switch {
	case known == 0 && yearFirst, known == monthPart && namedMonth && yearFirst, known == monthPart|dayPart:
		r.year, r.shortYear = n, len(text) <= 2
		return r.take(yearPart)
	case known == yearPart|monthPart && namedMonth && len(text) > 2 && r.shortYear:
		r.day, r.year, r.shortYear = r.year, n, false
		return r.take(dayPart)
	case known == 0 && r.style.Order == DMY, known == monthPart, known == yearPart|monthPart:
		r.day = n
		return r.take(dayPart)
	case known == yearPart|dayPart:
		return errTimeFormat
	default:
		r.month = n
		return r.take(monthPart)
	}
}

// runTogether reads a date or a time that has no separators.
func (r *momentReader) runTogether(text string, asTime bool) error {
	digits, fraction, pointed := strings.Cut(text, ".")
	if strings.ContainsFunc(digits+fraction, func(c rune) bool { return c < '0' || c > '9' }) {
		return errTimeFormat
	}
	n, err := strconv.ParseInt(digits, 10, 64)
	switch {
	case !pointed && !asTime && !r.has(dateParts) && len(digits) >= 6:
		if err != nil || len(digits) > 13 {
			return sqlerr.Unsupported("a date of %d digits", len(digits))
		}
		r.year, r.month, r.day, r.shortYear = int(n/10000), int(n/100%100), int(n%100), r.shortYear || len(digits) == 6
		return r.take(dateParts)
	case len(digits) == 4:
		n *= 100
	case len(digits) != 6:
		return errTimeFormat
	}
	if r.timeOnly && (n/100%100 > 59 || n%100 > 60) {
		r.hour = 25 // It is reported at the end, as for any hour that is too great.
		return r.take(clockPart)
	}
	micros, _ := parseClock("0:0:0." + fraction)
	r.hour, r.micros = n/10000, n/100%100*Minute+n%100*Second+micros
	return r.take(clockPart)
}

func (r *momentReader) word(text string) error {
	word, known := momentWords[text]
	// Other sets of abbreviations are not known, and hide none of the usual words but "sat".
	if !known || !r.style.OtherAbbreviations || text == "sat" {
		if zone, found, err := r.style.abbreviated(text); found {
			r.zone = zone
			if zone.rules != nil {
				return r.take(zonePart | changingZonePart)
			}
			return cmp.Or(err, r.take(zonePart))
		}
	}
	switch {
	case !known:
		if err := r.namedZone(text); err == nil || sqlerr.From(err).Code == sqlerr.FeatureNotSupported {
			return err
		}
		return errTimeFormat
	case word.kind == refusedWord:
		return sqlerr.New(sqlerr.FeatureNotSupported, "%s in a date or time is not supported: for the present, use now() or current_date", Literal(text))
	case word.kind == fillerWord:
		return nil
	case word.kind == meridiemWord:
		r.meridiem = int64(word.number)
		return r.take(meridiemPart)
	case word.kind == eraWord:
		r.bc = word.number == 1
		return r.take(eraPart)
	case word.kind == midnightWord:
		r.hour, r.micros, r.zone = 0, 0, Zone{}
		return r.take(clockPart | zonePart)
	case word.kind == labelWord || word.kind == timeMarkWord:
		if r.mark != fillerWord || word.kind == timeMarkWord && !r.timeOnly && !r.has(dateParts) {
			return errTimeFormat
		}
		r.mark = word.kind
		return nil
	case r.timeOnly:
		return errTimeFormat
	case word.kind == weekdayWord:
		return r.take(weekdayPart)
	case word.kind == specialWord:
		r.special = &word
		return r.take(dateParts | clockPart | zonePart)
	}
	part := monthPart
	if r.given&(monthPart|dayPart) == monthPart && !r.namedMonth && 1 <= r.month && r.month <= 31 {
		r.day, part = r.month, dayPart // What was taken for the month is the day.
	}
	r.month, r.namedMonth = word.number, true
	return r.take(part)
}

// checkDate settles the year, and checks those parts of the date that were given.
func (r *momentReader) checkDate() error {
	switch {
	case !r.has(yearPart):
	case r.shortYear && !r.bc:
		r.year = 1970 + (r.year+30)%100
	case r.year <= 0:
		return errTimeField
	case r.bc:
		r.year = 1 - r.year
	}
	if r.dayOfYear != 0 {
		year, month, day := Calendar(DaysOf(r.year, 1, r.dayOfYear), 0).Date()
		r.year, r.month, r.day = year, int(month), day
	}
	if r.has(monthPart) && (r.month < 1 || r.month > 12) || r.has(dayPart) && (r.day < 1 || r.day > 31) ||
		r.has(dateParts) && r.day > DaysInMonth(r.year, r.month) {
		return errTimeField
	}
	return nil
}

func (r *momentReader) finish(kind Kind) (Value, error) {
	if err := r.checkDate(); err != nil {
		return Null, err
	}
	if r.has(meridiemPart) {
		if r.hour > 12 {
			return Null, errTimeField
		}
		r.hour = r.hour%12 + r.meridiem
	}
	clock := r.hour*Hour + r.micros
	switch {
	case r.timeOnly && clock > Day:
		return Null, errTimeField
	case r.timeOnly && r.has(clockPart) && (r.has(dateParts) || !r.needsDate):
		return Time(clock), nil
	case r.timeOnly || !r.has(dateParts):
		return Null, errTimeFormat
	case kind == KindDate:
		return Date(DaysOf(r.year, r.month, r.day))
	default:
		return r.zone.Moment(kind, DaysOf(r.year, r.month, r.day), clock)
	}
}
