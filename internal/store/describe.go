package store

import (
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// IndexUse describes the index that a read walks, for people.
type IndexUse struct {
	// Columns is empty for a table without a key that is read whole.
	Columns []value.Order
	// Automatic is set if the store built the index by itself.
	Automatic bool
	// Ideal is set if no index could spare the read any row.
	Ideal bool
}

// IndexFor describes the index that Read would use now for one range of a table that exists.
func (s Snapshot) IndexFor(table catalog.TableID, r *access.Range, order []value.Order) IndexUse {
	v := s.schema.views[table]
	p := v.choose(r, order, new(bounds))
	return IndexUse{Columns: p.index.columns, Automatic: p.index != v.primary && !v.declares(p.index.columns), Ideal: p.ideal(order)}
}
