package copyio

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// endMarker is a line that ends text data.
const endMarker = `\.`

// input is the data, with the byte that its rows end in once that is known.
type input struct {
	*bufio.Reader
	lineEnd byte
}

// Read calls each with the values of every row, which are valid during the call.
func (f Format) Read(r io.Reader, each func([]value.Value) error) (err error) {
	in, next := &input{Reader: bufio.NewReader(r)}, f.readLine
	switch {
	case f.Binary:
		next, err = f.readBinary, skipBinaryHeader(in)
	case f.header:
		_, err = f.line(in)
	}
	values := make([]value.Value, len(f.Columns))
	for err == nil {
		if err = next(in, values); err == nil {
			err = each(values)
		}
	}
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return sqlerr.New(badFormat, "unexpected end of COPY data")
	case errors.Is(err, io.EOF):
		_, err = io.Copy(io.Discard, in)
	}
	return err
}

// exactly reads n bytes, and allocates only as they arrive.
func exactly(in io.Reader, n int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(in, n))
	if err == nil && int64(len(data)) < n {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

func skipBinaryHeader(in io.Reader) error {
	header, err := exactly(in, int64(len(binarySignature))+8)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(header, []byte(binarySignature)) {
		return sqlerr.New(badFormat, "COPY file signature not recognized")
	}
	_, err = exactly(in, int64(binary.BigEndian.Uint32(header[len(header)-4:])))
	return err
}

func (f Format) readBinary(in *input, values []value.Value) error {
	var count int16
	switch err := binary.Read(in, binary.BigEndian, &count); {
	case err != nil:
		return err
	case count == -1:
		return io.EOF
	case int(count) != len(values):
		return f.countError(int(count))
	}
	for i := range values {
		var length int32
		if err := binary.Read(in, binary.BigEndian, &length); errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		values[i] = value.Null
		if length < 0 {
			continue
		}
		data, err := exactly(in, int64(length))
		if err != nil {
			return err
		}
		if values[i], err = value.ParseBinary(f.Columns[i].Type, data); err != nil {
			return err
		}
	}
	return nil
}

func (f Format) countError(fields int) error {
	return sqlerr.New(badFormat, "a row of COPY data has %d fields, and %d were expected", fields, len(f.Columns))
}

// line reads one row's text, which ends at LF, CR or both. It goes on while a quote is open in CSV,
// and otherwise past a line break that a backslash precedes.
func (f Format) line(in *input) (string, error) {
	var line []byte
	for quoted, escaped := false, false; ; {
		c, err := in.ReadByte()
		switch {
		case errors.Is(err, io.EOF) && quoted:
			return "", io.ErrUnexpectedEOF
		case err != nil && (len(line) == 0 || !errors.Is(err, io.EOF)):
			return "", err
		case err == nil && (quoted || escaped || c != '\n' && c != '\r'):
			line = append(line, c)
			quoted, escaped = quoted != (f.csv && c == '"'), !f.csv && !escaped && c == '\\'
			continue
		case c == '\r':
			if next, err := in.Peek(1); err != nil && !errors.Is(err, io.EOF) {
				return "", err
			} else if string(next) == "\n" {
				c, _ = in.ReadByte()
			}
		}
		if string(line) == endMarker {
			return "", io.EOF
		}
		if in.lineEnd = cmp.Or(in.lineEnd, c); err == nil && c != in.lineEnd {
			return "", sqlerr.New(badFormat, "rows of COPY data end in both CR and LF: escape or quote the one that is part of a value")
		}
		return string(line), nil
	}
}

func (f Format) readLine(in *input, values []value.Value) error {
	line, err := f.line(in)
	if err != nil {
		return err
	}
	fields := f.split(line)
	if len(fields) != len(values) {
		return f.countError(len(fields))
	}
	for i, field := range fields {
		values[i] = value.Null
		if field == f.null {
			continue
		}
		if f.csv {
			field = unquote(field)
		} else {
			field = unescape(field)
		}
		if err := value.CheckText(field); err != nil {
			return err
		}
		if values[i], err = value.Parse(f.Columns[i].Type, field); err != nil {
			return err
		}
	}
	return nil
}

// split cuts a line into its fields as they were written.
func (f Format) split(line string) (fields []string) {
	start, quoted := 0, false
	for i := 0; i < len(line); i++ {
		switch c := line[i]; {
		case f.csv && c == '"':
			quoted = !quoted
		case !f.csv && c == '\\':
			i++
		case c == f.delimiter && !quoted:
			fields, start = append(fields, line[start:i]), i+1
		}
	}
	return append(fields, line[start:])
}

var (
	quotedPart = regexp.MustCompile(`"(?:[^"]|"")*"`)
	escapePart = regexp.MustCompile(`(?s)\\(?:[0-7]{1,3}|x[0-9a-fA-F]{1,2}|.)`)
)

func unquote(field string) string {
	return quotedPart.ReplaceAllStringFunc(field, func(part string) string { return strings.ReplaceAll(part[1:len(part)-1], `""`, `"`) })
}

func unescape(field string) string {
	return escapePart.ReplaceAllStringFunc(field, func(part string) string {
		code, base := part[1:], 8
		if i := strings.Index(controlLetters, code); i >= 0 && len(code) == 1 {
			return controls[i : i+1]
		}
		digits, isHex := strings.CutPrefix(code, "x")
		if isHex {
			base = 16
		}
		if n, err := strconv.ParseUint(digits, base, 16); err == nil {
			return string([]byte{byte(n)})
		}
		return code
	})
}
