package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Live is the part of an Explanation that only a running node knows.
type Live struct {
	Node     string       `json:"node"`
	Position lsn.Position `json:"position"`
	Rows     int          `json:"rows"`
	Routes   []Route      `json:"routes"`

	// Connections counts the user's own that share windows on that node.
	Connections int `json:"connections"`
	// Subscribed is set if they hold this window. Otherwise the next three say what would be if they did.
	Subscribed bool `json:"subscribed"`
	Child      bool `json:"child"`
	// Parent is empty for a child whose parent is no query's own.
	Parent   string   `json:"parent,omitempty"`
	Children []string `json:"children,omitempty"`

	// These are the cost of computing the result with no parent.
	OpenMS       float64 `json:"open_ms"`
	ExaminedRows int     `json:"examined_rows"`
	HeldBytes    int     `json:"held_bytes"`
	// Bytes is all the memory that it takes. HeldBytes is what counts towards the user's limit.
	Bytes int `json:"bytes"`
}

// Route is the changes of a table that reach a window, and the index that it reads them by.
type Route struct {
	Table string `json:"table"`
	// Where is empty for the whole table. It has ? for a value that came from a row, and Count is
	// then how many such ranges there are.
	Where string `json:"where"`
	Count int    `json:"count"`
	// Index lists its columns. Automatic is set if the node built it, and Ideal if no other would
	// spare the read any row.
	Index     string `json:"index"`
	Automatic bool   `json:"automatic"`
	Ideal     bool   `json:"ideal"`
}

func (r Route) String() string {
	text := r.Table + ", the whole table"
	if r.Where != "" {
		text = r.Table + " where " + r.Where
	}
	if r.Count > 1 {
		text += fmt.Sprintf(", %d times", r.Count)
	}
	if r.Index == "" {
		return text + "\n  read with no index"
	}
	text += "\n  read by the index (" + r.Index + ")"
	if r.Automatic {
		text += ", which the node built"
	}
	if !r.Ideal {
		text += "; the node builds a closer one if this proves wasteful"
	}
	return text
}

func (l *Live) write(out *strings.Builder, scans []Scan) {
	fmt.Fprintf(out, "Result: %s at %s, on the node %s\n", counted(l.Rows, "row"), l.Position, l.Node)
	var routes []string
	for _, route := range l.Routes {
		routes = append(routes, route.String())
	}
	for _, scan := range scans {
		if unread := scan.Table + ": none, so no change to it can show until another table or the claims change"; !slices.Contains(routes, unread) &&
			!slices.ContainsFunc(l.Routes, func(r Route) bool { return r.Table == scan.Table }) {
			routes = append(routes, unread)
		}
	}
	section(out, "Routes", routes, func(_ int, text string) string { return text })
	section(out, "Window", l.family(), func(_ int, text string) string { return text })
	fmt.Fprintf(out, "Cost: %.2f ms to start with no parent, %s looked at, %.1f KiB of memory, all with its policies\n",
		l.OpenMS, counted(l.ExaminedRows, "row"), float64(l.Bytes)/1024)
	fmt.Fprintf(out, "Towards the user's limit: %.1f KiB of rows\n", float64(l.HeldBytes)/1024)
}

func (l *Live) family() []string {
	if l.Connections == 0 {
		return []string{"no node has a connection with these claims", "it would be a root"}
	}
	lines, verb := []string{"the user has " + counted(l.Connections, "connection") + " there, and is subscribed to this"}, "is"
	if !l.Subscribed {
		lines[0], verb = "the user has "+counted(l.Connections, "connection")+" there, and is not subscribed to this with these parameters", "would be"
	}
	switch {
	case !l.Child:
		lines = append(lines, "it "+verb+" a root")
	case l.Parent == "":
		lines = append(lines, "it "+verb+" a child of a wider window that is no query's own")
	default:
		lines = append(lines, "it "+verb+" a child of: "+l.Parent)
	}
	for _, child := range l.Children {
		lines = append(lines, "it "+verb+" the parent of: "+child)
	}
	return lines
}

func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
