package builtin

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// A time with a zone is held as its text, which is equal where they are: PostgreSQL tells 12:00+00 from 13:00+01.
var zonedTime = value.Type{Base: value.BaseOpaque, Name: "pg_catalog.timetz"}

var printedZonedTime = regexp.MustCompile(`^([01]\d|2[0-3])(:[0-5]\d){2}(\.\d{0,5}[1-9])?(\+00|[+-](0[1-9]|1[0-4])(:(15|30|45))?)$`)

// partsOfZonedTime reads what PostgreSQL has printed. The offset is in microseconds east of Greenwich.
func partsOfZonedTime(v value.Value) (clock value.Value, offset int64) {
	local, zone, isEast := strings.Cut(v.Str(), "+")
	unit := 3600 * value.Second
	if !isEast {
		local, zone, _ = strings.Cut(v.Str(), "-")
		unit = -unit
	}
	for field := range strings.SplitSeq(zone, ":") {
		count, _ := strconv.ParseInt(field, 10, 64)
		offset, unit = offset+count*unit, unit/60
	}
	return value.Stored(value.Of(value.BaseTime), local), offset
}

func withoutZone(v value.Value) value.Value {
	clock, _ := partsOfZonedTime(v)
	return clock
}

// zonedTimeKey orders by the time at Greenwich, which does not wrap at midnight, and then from east to west.
func zonedTimeKey(t value.Type) *Func {
	key := elementwise("sort key of a time with a zone", t, value.Of(value.BaseInt8), func(v value.Value) (value.Value, error) {
		const offsets = 1 << 18 // more seconds than lie between any two
		clock, offset := partsOfZonedTime(v)
		return value.Int((clock.Int()-offset)*offsets - offset/value.Second), nil
	})
	key.Infallible = true
	return key
}
