package copyio

import (
	"encoding/binary"
	"io"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Write writes the rows that produce gives, with one call of w for each.
func (f Format) Write(w io.Writer, produce func(each func([]value.Value) error) error) error {
	var line []byte // It holds what precedes the next row.
	each := func(values []value.Value) error {
		if f.Binary {
			line = f.appendBinary(line, values)
		} else {
			line = f.appendLine(line, values)
		}
		_, err := w.Write(line)
		line = line[:0]
		return err
	}
	if f.Binary {
		line = append([]byte(binarySignature), make([]byte, 8)...)
	} else if f.header {
		var names []value.Value
		for _, column := range f.Columns {
			names = append(names, value.Text(column.Name))
		}
		if err := each(names); err != nil {
			return err
		}
	}
	if err := produce(each); err != nil || !f.Binary {
		return err
	}
	_, err := w.Write(append(line, 0xff, 0xff))
	return err
}

func (f Format) appendBinary(dst []byte, values []value.Value) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(values)))
	for i, v := range values {
		dst = append(dst, 0xff, 0xff, 0xff, 0xff)
		if !v.IsNull() {
			start := len(dst)
			dst = value.AppendBinary(dst, f.Columns[i].Type, v)
			binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
		}
	}
	return dst
}

func (f Format) appendLine(dst []byte, values []value.Value) []byte {
	for i, v := range values {
		if i > 0 {
			dst = append(dst, f.delimiter)
		}
		switch start := len(dst); {
		case v.IsNull():
			dst = append(dst, f.null...)
		case f.csv:
			dst = f.quote(value.AppendText(dst, v), start)
		default:
			dst = f.escape(value.AppendText(dst, v), start)
		}
	}
	return append(dst, '\n')
}

// The control characters that the text format writes as a backslash and a letter.
const controls, controlLetters = "\b\f\n\r\t\v", "bfnrtv"

// escape rewrites the field that starts at an offset of dst for the text format.
func (f Format) escape(dst []byte, start int) []byte {
	plain := start
	for plain < len(dst) && dst[plain] >= ' ' && dst[plain] != '\\' && dst[plain] != f.delimiter {
		plain++
	}
	rest := string(dst[plain:])
	dst = dst[:plain]
	for _, c := range []byte(rest) {
		switch i := strings.IndexByte(controls, c); {
		case i >= 0:
			dst = append(dst, '\\', controlLetters[i])
		case c == '\\' || c == f.delimiter:
			dst = append(dst, '\\', c)
		default:
			dst = append(dst, c)
		}
	}
	return dst
}

// quote does the same for CSV.
func (f Format) quote(dst []byte, start int) []byte {
	field := string(dst[start:])
	if field != f.null && field != endMarker && !strings.ContainsAny(field, "\"\r\n"+string(f.delimiter)) {
		return dst
	}
	return append(append(append(dst[:start], '"'), strings.ReplaceAll(field, `"`, `""`)...), '"')
}
