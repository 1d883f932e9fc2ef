package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// IndexShape describes an automatic index, so that a later process can build it before any read needs it.
type IndexShape struct {
	Table   catalog.TableID
	Columns []value.Order
	// Kinds tells whether those are still the same columns.
	Kinds string
}

func (v *view) kindsOf(columns []value.Order) (kinds string) {
	for _, key := range columns {
		c := v.definition.Columns[key.Column]
		kinds += fmt.Sprintln(c.Name, c.Type, c.Collation)
	}
	return kinds
}

// IndexShapes lists the automatic indexes of tables in memory, apart from those on expressions, whose formulas only a query has.
func (s *Store) IndexShapes() (shapes []IndexShape) {
	for id, v := range s.schema.Load().views {
		for _, ix := range v.automatic() {
			if v.partial.Load() == nil && !slices.ContainsFunc(ix.columns, v.lacksKey) {
				shapes = append(shapes, IndexShape{id, ix.columns, v.kindsOf(ix.columns)})
			}
		}
	}
	slices.SortStableFunc(shapes, func(a, b IndexShape) int { return cmp.Compare(a.Table, b.Table) })
	return shapes
}

// BuildIndexes starts to build those that still fit their tables. Each channel is closed when one is built or refused.
func (s *Store) BuildIndexes(shapes []IndexShape) (builds []<-chan struct{}) {
	views := s.schema.Load().views
	for _, shape := range shapes {
		v := views[shape.Table]
		if v == nil || v.partial.Load() != nil || slices.ContainsFunc(shape.Columns, v.lacksKey) || v.kindsOf(shape.Columns) != shape.Kinds {
			continue
		}
		v.advising.Lock()
		builds = append(builds, s.startBuild(v, v.complete(shape.Columns), nil))
		v.advising.Unlock()
	}
	return builds
}
