package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	// The text lists this many queries, each cut to this many characters.
	printedQueries = 5
	printedSQL     = 100
)

// String is the status for people.
func (c *Cluster) String() string {
	var out strings.Builder
	if len(c.Problems) == 0 {
		out.WriteString("All is well.\n")
	}
	for _, problem := range c.Problems {
		fmt.Fprintln(&out, problem)
	}
	for _, n := range c.Nodes {
		for _, note := range n.Notes {
			fmt.Fprintln(&out, "Note:", note)
		}
	}
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nReader\t%s, at %s, %.0f commits/s\n", cmp.Or(c.Reader, "none"), c.Position, c.CommitsPerS)
	fmt.Fprintf(table, "Database\t%d of at most %d connections, %s of log unconfirmed\n", c.DBConnections, maxDBConnections, size(c.UnconfirmedBytes))
	fmt.Fprintf(table, "Clients\t%d connections, %d subscriptions, %.0f deliveries/s\n", c.Connections, c.Subscriptions, c.DeliveriesPerS)
	fmt.Fprintf(table, "Windows\t%d, of which %d are children\n", c.Windows, c.ChildWindows)
	fmt.Fprintf(table, "Delay\tp50 %s, p99 %s on the slowest node\n", span(c.P50MS), span(c.P99MS))

	fmt.Fprintln(table, "\nNODE\tSTATE\tROLE\tLAG\tP99\tCONNS\tSUBS\tWINDOWS\tCHILDREN\tCORES\tMEMORY\tLOG\tUP\tVERSION\tCLIENTS AT")
	for _, n := range c.Nodes {
		if n.State == Down {
			fmt.Fprintf(table, "%s\t%s%s\n", n.Address, n.State, strings.Repeat("\t-", 13))
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%d\t%.2f\t%s\t%s\t%s\t%s\t%s\n", n.Address, n.State, n.Role, span(n.LagMS), span(n.P99MS),
			n.Connections, n.Subscriptions, n.Windows, n.ChildWindows, n.Cores, size(n.MemoryBytes), size(n.LogBytes), time.Duration(n.UptimeS)*time.Second, n.Version, cmp.Or(n.URL, "-"))
	}
	c.writeTables(table)
	if len(c.Queries) > 0 {
		fmt.Fprintln(table, "\nCPU MS/S\tROWS/S\tMEMORY\tSUBS\tDELIVERIES/S\tCOSTLIEST QUERIES")
	}
	for _, q := range costliest(slices.Clone(c.Queries), printedQueries) {
		fmt.Fprintf(table, "%.2f\t%.0f\t%s\t%d\t%.0f\t%s\n", 1000*q.Cores(), q.RowsPerS, size(q.Bytes), q.Subscriptions, q.DeliveriesPerS, shorten(q.SQL))
	}
	table.Flush()
	return out.String()
}

// writeTables says nothing while all rows are in memory.
func (c *Cluster) writeTables(out io.Writer) {
	if !slices.ContainsFunc(c.Tables, func(t Table) bool { return t.Partial }) {
		return
	}
	fmt.Fprintln(out, "\nROWS\tSIZE\tMEMORY\tHELD\tLARGEST TABLES")
	for _, t := range c.Tables[:min(len(c.Tables), printedQueries)] {
		held := "whole"
		if t.Partial {
			held = "in part"
		}
		fmt.Fprintf(out, "%d\t%s\t%s\t%s\t%s\n", t.Rows, size(t.Bytes), size(t.MemoryBytes), held, t.Name)
	}
	fmt.Fprintln(out, "\nDISK READS/S\tEACH\tNODE")
	for _, n := range c.Nodes {
		fmt.Fprintf(out, "%.0f\t%s\t%s\n", n.DiskReadsPerS, span(n.DiskReadMS), n.Address)
	}
}

func shorten(sql string) string {
	if text := []rune(sql); len(text) > printedSQL {
		return string(text[:printedSQL-1]) + "…"
	}
	return sql
}

func span(ms float64) string {
	switch {
	case ms == 0:
		return "-"
	case ms < 10:
		return fmt.Sprintf("%.1f ms", ms)
	case ms < 1000:
		return fmt.Sprintf("%.0f ms", ms)
	default:
		return fmt.Sprintf("%.1f s", ms/1000)
	}
}

func size(bytes int64) string {
	switch {
	case bytes < 1<<20:
		return fmt.Sprintf("%.0f KiB", float64(bytes)/(1<<10))
	case bytes < 1<<30:
		return fmt.Sprintf("%.0f MiB", float64(bytes)/(1<<20))
	default:
		return fmt.Sprintf("%.1f GiB", float64(bytes)/(1<<30))
	}
}
