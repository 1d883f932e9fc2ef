package client

import (
	"fmt"
	"slices"
	"strconv"
)

// keyPlaces finds the columns that identify a row. By default that is id, if there is one.
func keyPlaces(columns []Column, key []string) (places []int, err error) {
	if len(key) == 0 {
		places, _ = keyPlaces(columns, []string{"id"})
	}
	for _, name := range key {
		place := slices.IndexFunc(columns, func(column Column) bool { return column.Name == name })
		if place < 0 {
			return nil, fmt.Errorf("the key %s is not a column of the query", name)
		}
		places = append(places, place)
	}
	return places, nil
}

// pairRows finds what a step did to each row. Its edits do not say: one may turn a row into another, and two may replace one.
func pairRows(gone, come []Row, key []int) *RowChanges {
	changes := match(gone, come, func(row Row) Row { return row })
	if len(key) == 0 {
		changes.Changed = nil
		return changes
	}
	return match(changes.Removed, changes.Added, func(row Row) (cells Row) {
		for _, place := range key {
			cells = append(cells, row[place])
		}
		return cells
	})
}

// match takes rows that agree in some cells for one that has changed.
func match(gone, come []Row, pick func(Row) Row) *RowChanges {
	waiting, paired, changes := map[string][]int{}, make([]bool, len(gone)), &RowChanges{}
	for i, row := range gone {
		text := textOf(pick(row))
		waiting[text] = append(waiting[text], i)
	}
	for _, row := range come {
		text := textOf(pick(row))
		if found := waiting[text]; len(found) > 0 {
			waiting[text], paired[found[0]] = found[1:], true
			changes.Changed = append(changes.Changed, ChangedRow{gone[found[0]], row})
		} else {
			changes.Added = append(changes.Added, row)
		}
	}
	for i, row := range gone {
		if !paired[i] {
			changes.Removed = append(changes.Removed, row)
		}
	}
	return changes
}

func textOf(row Row) string {
	var text []byte
	for _, cell := range row {
		text = strconv.AppendBool(strconv.AppendQuote(text, cell.Text), cell.Null)
	}
	return string(text)
}
