package access

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Way is one range of a Request, before any of its values is known. It has no derived column.
type Way struct {
	Table catalog.TableID
	// Varying has those of Equal whose values are no constants. Span has one column or none.
	Equal, Varying, Span []int
	Order                []value.Order
}

// Renumbered gives a copy with other numbers for the columns.
func (w Way) Renumbered(number func(column int) int) Way {
	for _, columns := range []*[]int{&w.Equal, &w.Varying, &w.Span} {
		*columns = slices.Clone(*columns)
		for i, column := range *columns {
			(*columns)[i] = number(column)
		}
	}
	w.Order = slices.Clone(w.Order)
	for i := range w.Order {
		w.Order[i].Column = number(w.Order[i].Column)
	}
	return w
}
