package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// alarm lets a scan compare its rows with now() and keep nothing for each. It knows the next few times
// at which a comparison turns, and how far each lies from the row's column. When one comes, the scan revises
// the rows whose columns the time has passed.
//
// Its times are those of a timestamptz.
type alarm struct {
	timer clockOp
	// dues is sorted. If partial, later ones may have been left out.
	dues    []int64
	partial bool
	hands   []hand
	// blind says that some due follows from no hand, so that all rows must be read again.
	blind bool
	// Before the commit in progress, the time had reached just the dues before since.
	since int64
}

// hand says that some rows are due so long after the time in a column.
type hand struct {
	column int
	kind   value.Kind
	offset int64
}

const (
	maxHands = 8
	// Nothing waits for a time that is more than farAhead away.
	farAhead = 100 * 365 * value.Day
)

// maxDues bounds those that an alarm knows. Tests lower it.
var maxDues = 32

const epochMicros = value.EpochSeconds * value.Second

func (p *Pass) now() int64 { return p.NowMicros - epochMicros }

// hasCome answers a Moment for the row in progress.
func (s *scanner) hasCome(p *Pass, test *plan.RowTest, moment value.Value, inThePast bool) (bool, error) {
	if moment.IsNull() || moment.Err() != nil {
		return false, moment.Err()
	}
	due := moment.Int()
	switch {
	case inThePast && s.alarm != nil:
		return due < s.alarm.since, nil
	case inThePast || due <= p.now() || due > p.now()+farAhead:
		return due <= p.now(), nil
	}
	if s.alarm == nil {
		p.clocksRead++
		s.alarm = &alarm{timer: clockOp{host: s.home}, since: p.now() + 1}
		s.home.resizeUncharged(alarmBytes)
	}
	s.alarm.noteHand(test.Column, p.env.Row.Value(test.Column), due)
	if s.alarm.add(due) {
		s.alarm.wind()
	}
	return false, nil
}

func (s *scanner) dropAlarm() {
	if s.alarm != nil {
		s.alarm.timer.close()
		s.alarm = nil
		s.home.resizeUncharged(-alarmBytes)
	}
}

// unit is the microseconds that a kind counts in, or zero if it is no time.
func unit(kind value.Kind) int64 {
	switch kind {
	case value.KindDate:
		return value.Day
	case value.KindTimestamp, value.KindTimestampTZ:
		return 1
	default:
		return 0
	}
}

func (a *alarm) noteHand(column int, v value.Value, due int64) {
	scale := unit(v.Kind())
	if scale == 0 || v.Int() > 4*farAhead/scale || v.Int() < -4*farAhead/scale {
		a.blind = true
	} else if h := (hand{column, v.Kind(), due - v.Int()*scale}); !slices.Contains(a.hands, h) {
		if a.blind = a.blind || len(a.hands) == maxHands; !a.blind {
			a.hands = append(a.hands, h)
		}
	}
}

// add reports whether a due is now the first.
func (a *alarm) add(due int64) (first bool) {
	at, found := slices.BinarySearch(a.dues, due)
	if found || at == len(a.dues) && a.partial {
		return false
	}
	if a.dues = slices.Insert(a.dues, at, due); len(a.dues) > maxDues {
		a.dues, a.partial = a.dues[:maxDues], true
	}
	return at == 0
}

func (a *alarm) wind() {
	if a.timer.close(); len(a.dues) > 0 {
		a.timer.waitFor(a.dues[0] + epochMicros)
	}
}

// rings starts a commit, and reports whether a time has come.
func (a *alarm) rings(p *Pass) bool {
	if a == nil {
		return false
	}
	if a.since = p.now() + 1; len(a.dues) > 0 {
		a.since = min(a.since, a.dues[0])
	}
	return a.since <= p.now()
}

// at is the latest value of the hand's column that is due by a time.
func (h hand) at(time int64) value.Value {
	time -= h.offset
	var v value.Value
	if h.kind == value.KindDate {
		v, _ = value.Date((time - (time%value.Day+value.Day)%value.Day) / value.Day) // noteHand has bounded it.
	} else {
		v, _ = value.Timestamp(h.kind, 0, time)
	}
	return v
}

// appendPassed appends the parts of some ranges whose rows have become due.
func (a *alarm) appendPassed(p *Pass, dst, within []access.Range) []access.Range {
	for _, h := range a.hands {
		dst = appendSpanned(dst, within, &access.Span{Column: h.column, Low: h.at(a.since - 1), ExcludeLow: true, High: h.at(p.now())})
	}
	return dst
}

// appendSpanned appends ranges with a span in place of their own.
func appendSpanned(dst, ranges []access.Range, span *access.Span) []access.Range {
	for _, r := range ranges {
		if v, pinned := r.Pinned(span.Column); !pinned {
			dst = append(dst, access.Range{Equal: r.Equal, Span: span})
		} else if span.Contains(v) {
			dst = append(dst, r)
		}
	}
	return dst
}

// rewind drops the dues that have come. If that leaves it without the next, it finds them in an index,
// also those of rows that nothing has tested.
func (s *scanner) rewind(p *Pass) error {
	a := s.alarm
	come, _ := slices.BinarySearch(a.dues, p.now()+1)
	defer a.wind()
	if a.dues = slices.Delete(a.dues, 0, come); len(a.dues) > 0 || !a.partial {
		return nil
	}
	defer p.resume(p.excuse(true))
	a.partial = false
	for _, h := range a.hands {
		ranges := appendSpanned(nil, s.ranges.List(), &access.Span{Column: h.column, Low: h.at(p.now()), ExcludeLow: true})
		request := access.Request{Table: s.scan.Table.ID, Ranges: ranges, Derived: s.scan.Derived, Order: []value.Order{{Column: h.column}}, Examined: p.look}
		rows, scale := 0, unit(h.kind)
		err := p.Reader.Read(&request, func(row value.Row) bool {
			v := row.Value(h.column).Int()
			if v > 4*farAhead/scale {
				return false
			}
			due := v*scale + h.offset
			if rows++; rows < maxDues {
				a.add(due)
			} else {
				a.endAt(due)
			}
			return rows < maxDues
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// endAt adds a due, after which some may be missing.
func (a *alarm) endAt(due int64) {
	a.add(due)
	end, _ := slices.BinarySearch(a.dues, due+1)
	a.dues, a.partial = a.dues[:end], true
}
