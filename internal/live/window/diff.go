package window

import (
	"slices"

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
	return firstColumns(len(to.Output)), edits
}

func firstColumns(n int) []int {
	output := make([]int, n)
	for i := range output {
		output[i] = i
	}
	return output
}

// resultBefore is what was visible of a result before an outcome.
func resultBefore(after delivery.Result, o Outcome) delivery.Result {
	edits := slices.Clone(o.Edits)
	for i, e := range edits {
		if e.Old != "" {
			edits[i].Old = visibleRow(e.Old, o.Output)
		}
	}
	rows, _ := visibleRows(after)
	return delivery.Result{Output: firstColumns(len(after.Output)), Rows: undo(rows, edits)}
}

func visibleRow(row value.Row, output []int) value.Row {
	var scratch [16]value.Value
	values := scratch[:0]
	for _, column := range output {
		values = append(values, row.Value(column))
	}
	return value.NewRow(values...)
}

func visibleRows(r delivery.Result) (rows []value.Row, counts map[value.Row]int) {
	rows, counts = make([]value.Row, len(r.Rows)), make(map[value.Row]int, len(r.Rows))
	for i, row := range r.Rows {
		rows[i] = visibleRow(row, r.Output)
		counts[rows[i]]++
	}
	return rows, counts
}
