package value

import "strconv"

// AppendISO8601 writes a date or timestamp as JSON functions do.
func (s *Style) AppendISO8601(dst []byte, v Value) []byte { return s.appendISO(dst, v, 'T') }

func (s *Style) appendISO(dst []byte, v Value, separator byte) []byte {
	if sign := v.Infinite(); sign != 0 {
		return appendInfinity(dst, sign)
	}
	days, micros, offset := s.Zone.Local(v)
	year, month, day := Calendar(days, 0).Date()
	dst = appendPair(append(appendPair(append(appendYear(dst, year), '-'), uint64(month)), '-'), uint64(day))
	if v.kind != KindDate {
		dst = appendClock(append(dst, separator), uint64(micros))
	}
	if v.kind == KindTimestampTZ {
		dst = appendOffset(dst, offset, separator == 'T')
	}
	return appendEra(dst, year)
}

func (s *Style) appendMoment(dst []byte, v Value) []byte {
	if s.Dates == ISODates || v.Infinite() != 0 {
		return s.appendISO(dst, v, ' ')
	}
	days, micros, _ := s.Zone.Local(v)
	layout := [...][2]string{SQLDates: {"01/02/", "02/01/"}, PostgresDates: {"01-02-", "02-01-"}, GermanDates: {"02.01.", "02.01."}}[s.Dates]
	yearLast := s.Dates == PostgresDates && v.kind != KindDate
	if yearLast {
		layout = [2]string{"Mon Jan 02 ", "Mon 02 Jan "}
	}
	if s.Order == DMY {
		layout[0] = layout[1]
	}
	date := Calendar(days, 0)
	switch dst = date.AppendFormat(dst, layout[0]); {
	case yearLast:
		dst = appendYear(append(appendClock(dst, uint64(micros)), ' '), date.Year())
	case v.kind == KindDate:
		dst = appendYear(dst, date.Year())
	default:
		dst = appendClock(append(appendYear(dst, date.Year()), ' '), uint64(micros))
	}
	if v.kind == KindTimestampTZ {
		dst = append(append(dst, ' '), s.Zone.AbbreviationAt(v.Split())...)
	}
	return appendEra(dst, date.Year())
}

func appendYear(dst []byte, year int) []byte {
	shown := uint64(max(year, 1-year))
	return appendPair(appendPair(dst, shown/100), shown%100)
}

func appendEra(dst []byte, year int) []byte {
	if year <= 0 {
		return append(dst, " BC"...)
	}
	return dst
}

func appendInfinity(dst []byte, sign int) []byte {
	if sign < 0 {
		dst = append(dst, '-')
	}
	return append(dst, "infinity"...)
}

// appendPair writes at least two digits.
func appendPair(dst []byte, n uint64) []byte {
	if n >= 100 {
		return strconv.AppendUint(dst, n, 10)
	}
	return append(dst, byte('0'+n/10), byte('0'+n%10))
}

func appendClock(dst []byte, micros uint64) []byte {
	seconds, fraction := micros/1e6, micros%1e6
	dst = append(appendPair(dst, seconds/3600), ':')
	dst = append(appendPair(dst, seconds/60%60), ':')
	return appendFraction(appendPair(dst, seconds%60), fraction)
}

// appendFraction writes the microseconds within a second, if there are any.
func appendFraction(dst []byte, fraction uint64) []byte {
	if fraction == 0 {
		return dst
	}
	dst = appendPair(appendPair(appendPair(append(dst, '.'), fraction/1e4), fraction/100%100), fraction%100)
	for dst[len(dst)-1] == '0' {
		dst = dst[:len(dst)-1]
	}
	return dst
}
