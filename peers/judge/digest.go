package judge

import (
	"fmt"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
)

// timeLayouts are PostgreSQL's text in UTC, and JSON's.
var timeLayouts = []string{"2006-01-02 15:04:05.999999-07", time.RFC3339Nano}

// Digest identifies a result, whichever system spelled it.
type Digest uint64

// DigestOf takes rows of JSON's nulls, numbers and strings. A string that holds a number equals
// that number, and one that holds a time equals its Unix milliseconds, which is all that Zero has.
func DigestOf(rows [][]any) Digest {
	var text []byte
	for _, row := range rows {
		for _, cell := range row {
			text = append(appendCell(text, cell), 0)
		}
		text = append(text, '\n')
	}
	return Digest(xxhash.Sum64(text))
}

func appendCell(text []byte, cell any) []byte {
	switch cell := cell.(type) {
	case float64:
		// Sixteen digits hold a time to the microsecond.
		return strconv.AppendFloat(text, cell, 'e', 15, 64)
	case string:
		if number, ok := numberIn(cell); ok {
			return appendCell(text, number)
		}
		return append(append(text, '"'), cell...)
	}
	return fmt.Append(text, cell)
}

func numberIn(text string) (float64, bool) {
	if number, err := strconv.ParseFloat(text, 64); err == nil {
		return number, true
	}
	if len(text) > len(time.DateOnly) && text[4] == '-' {
		for _, layout := range timeLayouts {
			if t, err := time.Parse(layout, text); err == nil {
				return float64(t.UnixMicro()) / 1000, true
			}
		}
	}
	return 0, false
}
