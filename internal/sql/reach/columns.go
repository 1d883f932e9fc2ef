package reach

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Columns has some columns of a catalog's tables. With each it has the column of that name in the table's parents, partitions and heirs,
// since a query of one table reads the others' rows.
type Columns struct {
	kin map[catalog.TableID][]*catalog.Table
	has map[*catalog.Column]bool
}

// None gives no column.
func None(cat *catalog.Catalog) Columns {
	c, parents := Columns{kin: map[catalog.TableID][]*catalog.Table{}, has: map[*catalog.Column]bool{}}, map[catalog.TableID][]*catalog.Table{}
	for _, t := range cat.Tables {
		for _, child := range t.Children {
			parents[child] = append(parents[child], t)
		}
	}
	for _, t := range cat.Tables {
		for _, parent := range parents[t.ID] {
			c.kin[t.ID], c.kin[parent.ID] = append(c.kin[t.ID], parent), append(c.kin[parent.ID], t)
		}
	}
	return c
}

// Add adds a column of a table.
func (c Columns) Add(t *catalog.Table, column *catalog.Column) {
	if c.Has(column) {
		return
	}
	c.has[column] = true
	for _, other := range c.kin[t.ID] {
		if i := other.ColumnIndex(column.Name); i >= 0 {
			c.Add(other, other.Columns[i])
		}
	}
}

// Has takes a column of the catalog that None was given.
func (c Columns) Has(column *catalog.Column) bool { return c.has[column] }

func (c Columns) addWhere(t *catalog.Table, test func(*catalog.Column) bool) {
	for _, column := range t.Columns {
		if !column.Dropped && !c.Has(column) && test(column) {
			c.Add(t, column)
		}
	}
}

// LeftOut has the index of a column that the setup leaves out, and a pattern that has named it.
type LeftOut struct {
	Table   catalog.TableID `json:"table"`
	Column  int             `json:"column"`
	Pattern string          `json:"pattern"`
}

// LeftOutOf lists those that Mark was given for a catalog.
func LeftOutOf(cat *catalog.Catalog) (leftOut []LeftOut) {
	for _, t := range cat.Tables {
		for i, column := range t.Columns {
			if column.LeftOut != "" {
				leftOut = append(leftOut, LeftOut{t.ID, i, column.LeftOut})
			}
		}
	}
	return leftOut
}

// Holding is what nodes keep of a column. See catalog.Column.
type Holding int

// The holdings.
const (
	Held Holding = iota
	Vacant
	Unheld
)

// Mark says in a catalog which columns nodes hold: those that are wanted, by their indexes, and are not left out. A table whose key is left out is refused.
// It changes the catalog's tables, but none of their parts, which other catalogs may share.
func Mark(cat *catalog.Catalog, wanted func(*catalog.Table, int) Holding, leftOut []LeftOut) {
	type place struct {
		table  catalog.TableID
		column int
	}
	patterns, out := make(map[place]string, len(leftOut)), None(cat)
	for _, c := range leftOut {
		patterns[place{c.Table, c.Column}] = c.Pattern
	}
	for _, t := range cat.Tables {
		for i, column := range t.Columns {
			if !column.Dropped && patterns[place{t.ID, i}] != "" {
				out.Add(t, column)
			}
		}
	}
	for _, t := range cat.Tables {
		t.Columns = slices.Clone(t.Columns)
		for i, column := range t.Columns {
			unheld, vacant, pattern := false, false, ""
			switch {
			case column.Dropped:
			case !out.Has(column):
				holding := wanted(t, i)
				unheld, vacant = holding == Unheld, holding == Vacant
			default:
				unheld, pattern = !slices.Contains(t.Key, i), patterns[place{t.ID, i}]
				if t.Unsupported == "" && !unheld {
					t.Unsupported, t.Publication = fmt.Sprintf("its key has the column %s, which is left out by fanlight setup --leave-out", column.Name), ""
				}
			}
			if unheld != column.Unheld || vacant != column.Vacant || pattern != column.LeftOut {
				t.Columns[i] = new(*column)
				t.Columns[i].Unheld, t.Columns[i].Vacant, t.Columns[i].LeftOut = unheld, vacant, pattern
			}
			if out.Has(column) || strings.HasPrefix(t.Unsupported, leftOutTable) {
				forgetValues(t, i)
			}
		}
	}
}

// leftOutTable starts the refusal that fanlight.cover gives such a table.
const leftOutTable = "it is left out"

// forgetValues drops the values that a table's description has of a column: that of its older rows, and its partition's bound.
func forgetValues(t *catalog.Table, column int) {
	if t.Columns[column].Missing != nil {
		t.Columns[column] = new(*t.Columns[column])
		t.Columns[column].Missing = nil
	}
	if t.Bound != nil && t.Bound.Column == column {
		t.Bound = nil
	}
}
