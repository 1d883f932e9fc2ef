package watch

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"

	"github.com/mattn/go-runewidth"

	"github.com/fanlight/fanlight/client"
)

const nullMark = "∅"

// printable spells out every character that a terminal might obey, so users' text stays text.
func printable(text string) string {
	var out strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) {
			out.WriteRune(r)
		} else {
			out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		}
	}
	return out.String()
}

// table lays rows out under their column names, with each cell passed through clip.
func table(columns []client.Column, rows []client.Row, clip func(string) string) []string {
	grid := [][]string{columnNames(columns)}
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = cell.Text
			if cell.Null {
				cells[i] = nullMark
			}
		}
		grid = append(grid, cells)
	}
	widths := make([]int, len(columns))
	for _, cells := range grid {
		for i := range cells {
			cells[i] = clip(printable(cells[i]))
			widths[i] = max(widths[i], runewidth.StringWidth(cells[i]))
		}
	}
	rule := make([]string, len(columns))
	for i, width := range widths {
		rule[i] = strings.Repeat("─", width)
	}
	var lines []string
	for _, cells := range grid {
		for i := range len(cells) - 1 {
			cells[i] = runewidth.FillRight(cells[i], widths[i])
		}
		if lines = append(lines, strings.Join(cells, " │ ")); len(lines) == 1 {
			lines = append(lines, strings.Join(rule, "─┼─"))
		}
	}
	return lines
}

func rowCount(n int) string {
	if n == 1 {
		return "1 row"
	}
	return fmt.Sprintf("%d rows", n)
}

type tablesView struct{ out io.Writer }

// NewTables prints the whole table again at each change, for a file or a pipe.
func NewTables(out io.Writer) View { return tablesView{out} }

func (v tablesView) Show(event *Event) (err error) {
	switch event.Kind {
	case kindReset, kindUpdate:
		lines := table(event.Columns, event.Rows, func(cell string) string { return cell })
		_, err = fmt.Fprintf(v.out, "%s\n(%s at %s)\n\n", strings.Join(lines, "\n"), rowCount(len(event.Rows)), event.Position)
	case kindStale, kindLive:
		_, err = fmt.Fprintf(v.out, "(%s at %s)\n\n", event.Kind, event.Position)
	}
	return err
}
