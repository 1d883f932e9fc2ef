package watch

import (
	"fmt"
	"io"
	"strings"

	"github.com/mattn/go-runewidth"

	"github.com/fanlight/fanlight/client"
)

const (
	// screenCellWidth keeps one long value from pushing the other columns off the screen.
	screenCellWidth = 48
	// screenMargin is the number of lines that hold no row: names, rule, status and the cursor's.
	screenMargin = 4

	// The size of a terminal that does not tell its own.
	defaultWidth, defaultHeight = 80, 24

	cursorHome = "\x1b[H"
	eraseLine  = "\x1b[2K"
	eraseBelow = "\x1b[J"
)

type screenView struct {
	out     io.Writer
	size    func() (width, height int, err error)
	columns []client.Column
	rows    []client.Row
	stale   bool
}

// NewScreen draws the table in place on a terminal of the given size.
func NewScreen(out io.Writer, size func() (width, height int, err error)) View {
	return &screenView{out: out, size: size}
}

func (v *screenView) Show(event *Event) error {
	switch event.Kind {
	case kindReset, kindUpdate:
		v.columns, v.rows = event.Columns, append(v.rows[:0], event.Rows...)
	case kindStale, kindLive:
		v.stale = event.Kind == kindStale
		if v.columns == nil {
			return nil
		}
	case kindError:
		if v.columns == nil {
			return nil
		}
		_, err := io.WriteString(v.out, cursorHome+eraseBelow)
		return err
	}
	return v.draw(event.Position)
}

func (v *screenView) draw(position client.Position) error {
	width, height, err := v.size()
	if err != nil || width == 0 {
		width, height = defaultWidth, defaultHeight
	}
	shown := v.rows[:min(len(v.rows), max(height-screenMargin, 1))]
	status := "live"
	if v.stale {
		status = "STALE"
	}
	status = fmt.Sprintf("%s at %s, %s", status, position, rowCount(len(v.rows)))
	if len(shown) < len(v.rows) {
		status += fmt.Sprintf(" (%d shown)", len(shown))
	}
	lines := table(v.columns, shown, func(cell string) string { return runewidth.Truncate(cell, screenCellWidth, "…") })
	var screen strings.Builder
	screen.WriteString(cursorHome)
	for _, line := range append(lines, status) {
		screen.WriteString(eraseLine + runewidth.Truncate(line, width, "…") + "\n")
	}
	screen.WriteString(eraseBelow)
	_, err = io.WriteString(v.out, screen.String())
	return err
}
