package value

import (
	"errors"
	"math"
	"strings"
)

var errCorruptRow = errors.New("a row's encoding is corrupt")

const maxListDepth = 1000

// CheckRow validates bytes that came from a disk or a peer. If it passes, every column can be
// decoded, compared and printed.
func CheckRow(r Row) error {
	if len(r) < 2 {
		return errCorruptRow
	}
	offsetBytes := 2
	if r.uint16At(0)&wideFlag != 0 {
		offsetBytes = 4
	}
	cells := 2 + offsetBytes*r.Len()
	if cells > len(r) {
		return errCorruptRow
	}
	start := cells
	for at := 2; at < cells; at += offsetBytes {
		end := cells + int(r.uint16At(at))
		if offsetBytes == 4 {
			end += int(r.uint16At(at+2)) << 16
		}
		if end < start || end > len(r) || !validCell(string(r[start:end]), 0) {
			return errCorruptRow
		}
		start = end
	}
	if start != len(r) {
		return errCorruptRow
	}
	return nil
}

func validCell(cell string, depth int) bool {
	if cell == "" {
		return true
	}
	switch v := decodeCell(cell); v.kind {
	case KindBool:
		return len(cell) <= 2 && (v == True || v == False)
	case KindDate:
		return len(cell) <= 9 && math.MinInt32 <= v.n && v.n <= math.MaxInt32
	case KindFloat4: // Printing looks for the digits that read back as the same float32.
		return len(cell) <= 9 && (float64(float32(v.Float())) == v.Float() || math.IsNaN(v.Float()))
	case KindInt, KindFloat8, KindTime, KindTimestamp, KindTimestampTZ, KindUnchanged:
		return len(cell) <= 9
	case KindText, KindChar, KindCIText, KindBytes:
		return true
	case KindUUID:
		return len(v.s) == 16
	case KindJSON:
		return checkJSON(v.s) == nil
	case KindJSONB:
		return checkJSON(v.s) == nil && !isSpace(v.s[0])
	case KindFailed:
		return len(v.s) >= 5
	case KindNumeric:
		return validNumeric(v)
	case KindInterval:
		return len(v.s) == 0 || len(v.s) == 4
	case KindMultirange:
		return depth < maxListDepth-1 && validMultirange(v)
	case KindRange:
		return depth < maxListDepth && validRange(v)
	case KindArray, KindRecord:
		return depth < maxListDepth && validList(v, depth+1)
	default:
		return false
	}
}

func validNumeric(v Value) bool {
	switch {
	case v.Special():
		return v == NumericNaN || v == NumericInfinity || v == NumericNegInfinity
	case v.s == "":
		return v.aux <= MaxNumericScale && v.n != math.MinInt64
	default:
		return v.aux <= MaxNumericScale && (v.n == 1 || v.n == -1) && v.s[0] != '0' && strings.Trim(v.s, "0123456789") == ""
	}
}

func validList(v Value, depth int) bool {
	if v.aux < 0 || int(v.aux) > len(v.s) || v.n < 0 || countCells(v.s[v.aux:], depth) != v.n {
		return false
	}
	headerCells := countCells(v.s[:v.aux], depth)
	if v.kind == KindRecord {
		return headerCells == v.n
	}
	if headerCells%2 != 0 || headerCells > 2*MaxDimensions {
		return false
	}
	remaining := v.Len()
	for _, d := range v.Dimensions() {
		if d.Length <= 0 || remaining%d.Length != 0 {
			return false
		}
		remaining /= d.Length
	}
	return remaining == 1 || v.s == ""
}

// countCells is -1 if the list is corrupt.
func countCells(s string, depth int) (count int64) {
	for ; s != ""; count++ {
		size, rest := cutVarint(s)
		if size < 0 || size > int64(len(rest)) || !validCell(rest[:size], depth) {
			return -1
		}
		s = rest[size:]
	}
	return count
}
