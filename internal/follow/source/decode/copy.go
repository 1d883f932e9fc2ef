package decode

import (
	"fmt"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Copy reads the text of COPY TO for one table. It may be used by several goroutines at once.
type Copy struct {
	// Columns names the columns to ask for, in order.
	Columns []string
	layout  layout
}

// NewCopy prepares to read the stored columns of table.
func NewCopy(table *catalog.Table) *Copy {
	c := &Copy{layout: layout{table: table}}
	for i, column := range table.Columns {
		if stored(column) {
			c.Columns = append(c.Columns, column.Name)
			c.layout.fields = append(c.layout.fields, field{column: i, typ: column.Type})
		}
	}
	return c
}

// Rows decodes whole lines.
func (c *Copy) Rows(text string) ([]value.Row, error) {
	rows := make([]value.Row, 0, strings.Count(text, "\n"))
	var d rowDecoder
	for line := range strings.Lines(text) {
		line = strings.TrimSuffix(line, "\n")
		d.new = c.layout.blank(d.new)
		more := len(c.layout.fields) > 0 // Without a list of columns, COPY sends all.
		for i := range c.layout.fields {
			if !more {
				return nil, fmt.Errorf("%w: a row of table %q is too short", errMalformed, c.layout.table.Name)
			}
			var text string
			if text, line, more = strings.Cut(line, "\t"); text != `\N` {
				f := &c.layout.fields[i]
				d.new[f.column] = value.Stored(f.typ, unescape(text))
			}
		}
		if more {
			return nil, fmt.Errorf("%w: a row of table %q is too long", errMalformed, c.layout.table.Name)
		}
		rows = append(rows, d.row(d.new))
	}
	return rows, nil
}

// escapes lists all that COPY TO writes. It never uses the octal and hexadecimal forms.
var escapes = strings.NewReplacer(`\\`, `\`, `\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v")

func unescape(text string) string {
	if strings.IndexByte(text, '\\') < 0 {
		return text
	}
	return escapes.Replace(text)
}
