package store

import (
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// IndexUse describes the index that a read walks, for people.
type IndexUse struct {
	// Columns is empty for a table without a key that is read whole. A derived one has its formula's ID.
	Columns []value.Order
	// Automatic is set if the store built the index by itself.
	Automatic bool
	// Ideal is set if no index could spare the read any row.
	Ideal bool
}

// IndexesFor describes the index that Read would use now for each range of a request. Its table must exist.
func (s Snapshot) IndexesFor(request *access.Request) (uses []IndexUse) {
	v, plan := s.schema.views[request.Table], inIndexTerms(request)
	if t := s.schema.partitionsOf(v); t != nil {
		v = s.schema.views[t.Sample(request)]
	}
	for i := range plan.Ranges {
		p := v.choose(&plan.Ranges[i], plan.Order, v.partialAt(s.position) != nil, new(bounds))
		uses = append(uses, IndexUse{Columns: p.index.columns, Automatic: p.index != v.primary && !v.declares(p.index.columns), Ideal: p.ideal(plan.Order)})
	}
	return uses
}
