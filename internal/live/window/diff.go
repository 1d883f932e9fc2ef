package window

import (
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Diff gives edits from one result to another with as many columns, and the columns of the edits'
// rows. It goes by what is visible alone, so the results may come from different plans.
func Diff(from, to delivery.Result) (output []int, edits []delivery.Edit) {
	before, leaving := visibleRows(from)
	after, coming := visibleRows(to)
	for i, j := 0, 0; i < len(before) || j < len(after); {
		e := delivery.Edit{From: j, To: j}
		switch {
		case i == len(before):
			e.New = after[j]
		case j == len(after):
			e.Old = before[i]
		case before[i] == after[j] || coming[before[i]] == 0 && leaving[after[j]] == 0:
			e.Old, e.New = before[i], after[j]
		case leaving[after[j]] == 0:
			e.New = after[j]
		default:
			e.Old = before[i]
		}
		if e.Old != "" {
			leaving[e.Old]--
			i++
		}
		if e.New != "" {
			coming[e.New]--
			j++
		}
		if e.Old != e.New {
			edits = append(edits, e)
		}
	}
	output = make([]int, len(to.Output))
	for i := range output {
		output[i] = i
	}
	return output, edits
}

func visibleRows(r delivery.Result) (rows []value.Row, counts map[value.Row]int) {
	rows, counts = make([]value.Row, len(r.Rows)), make(map[value.Row]int, len(r.Rows))
	values := make([]value.Value, len(r.Output))
	for i, row := range r.Rows {
		for j, column := range r.Output {
			values[j] = row.Value(column)
		}
		rows[i] = value.NewRow(values...)
		counts[rows[i]]++
	}
	return rows, counts
}
