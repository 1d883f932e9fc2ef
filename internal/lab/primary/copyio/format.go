// Package copyio reads and writes rows in COPY's three formats: text, CSV and binary.
package copyio

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const badFormat sqlerr.Code = "22P04"

// binarySignature starts binary data. Flags and the length of an extension follow.
const binarySignature = "PGCOPY\n\xff\r\n\x00"

// Format is how the rows of one COPY are written.
type Format struct {
	Columns []plan.ResultColumn
	Binary  bool

	csv, header bool
	delimiter   byte
	null        string
}

// NewFormat reads COPY's options.
func NewFormat(columns []plan.ResultColumn, options map[string]string) (Format, error) {
	f := Format{Columns: columns, delimiter: '\t', null: `\N`}
	switch format := options["format"]; format {
	case "", "text":
	case "binary":
		f.Binary = true
	case "csv":
		f.csv, f.delimiter, f.null = true, ',', ""
	default:
		return f, sqlerr.New(sqlerr.InvalidParameterValue, "COPY format %q not recognized", format)
	}
	for name, text := range options {
		switch {
		case name == "format", name == "freeze":
		case name == "null":
			f.null = text
		case name == "delimiter" && len(text) == 1 && !strings.ContainsAny(text, "\r\n\\\""):
			f.delimiter = text[0]
		case name == "header":
			v, err := value.Parse(value.Of(value.BaseBool), text)
			if err != nil {
				return f, err
			}
			f.header = v.IsTrue()
		default:
			return f, sqlerr.Unsupported("the COPY option %s %q", name, text)
		}
	}
	return f, nil
}
