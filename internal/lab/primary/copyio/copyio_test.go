package copyio

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var testColumns = []plan.ResultColumn{{Name: "a", Type: value.Of(value.BaseText)}, {Name: "b", Type: value.Of(value.BaseText)}}

func formats(t *testing.T) (all []Format) {
	for _, options := range []map[string]string{{}, {"format": "binary"}, {"format": "csv", "header": "true"}, {"delimiter": "|", "null": `\0`}} {
		f, err := NewFormat(testColumns, options)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, f)
	}
	return all
}

// FuzzFormats reads any bytes without a panic, and reads back whatever text it wrote.
func FuzzFormats(f *testing.F) {
	for _, text := range []string{"", `\N`, `\.`, "a\tb|c,d", "\"\r\n\"", `\x4\101\`, "é\b", binarySignature} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, format := range formats(t) {
			var got []value.Value
			collect := func(values []value.Value) error { got = append(got, values...); return nil }
			if err := format.Read(strings.NewReader(text), collect); err != nil && sqlerr.From(err).Code == sqlerr.Internal {
				t.Errorf("bad data gave an error without a code: %v", err)
			}
			got = nil
			if value.CheckText(text) != nil {
				continue
			}
			want := []value.Value{value.Text(text), value.Null, value.Null, value.Text(text)}
			var data bytes.Buffer
			err := format.Write(&data, func(each func([]value.Value) error) error { return errors.Join(each(want[:2]), each(want[2:])) })
			if err := errors.Join(err, format.Read(bytes.NewReader(data.Bytes()), collect)); err != nil || !slices.Equal(got, want) {
				t.Errorf("%q was written as %q, and read as %v: %v", text, data.Bytes(), got, err)
			}
		}
	})
}
