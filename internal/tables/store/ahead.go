package store

import (
	"log/slog"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// maxIndexesAhead leaves half of a table's automatic indexes to the reads that prove to need one.
const maxIndexesAhead = maxAutomatic / 2

// IndexAhead starts to build an index for a way of reading a partial table or its partitions, if the first such read would
// have to go through all rows. It reports whether that is settled. If not, it must be called again later.
func (s Snapshot) IndexAhead(way access.Way) (settled bool) {
	v := s.schema.views[way.Table]
	if v == nil {
		return true
	}
	t := s.schema.partitionsOf(v)
	if t == nil {
		return s.store.indexAhead(v, way)
	}
	return !t.AnyLeaf(func(id catalog.TableID) bool {
		leaf := s.schema.views[id]
		return !s.store.indexAhead(leaf, way.Renumbered(func(column int) int {
			return slices.IndexFunc(leaf.definition.Columns, func(c *catalog.Column) bool { return !c.Dropped && c.Name == v.definition.Columns[column].Name })
		}))
	})
}

func (s *Store) indexAhead(v *view, way access.Way) (settled bool) {
	if v.partial.Load() == nil || v.definition.Copying != 0 {
		return true
	}
	v.advising.Lock()
	defer v.advising.Unlock()
	if len(v.builds) > 0 { // That one may serve.
		return false
	}
	r := new(access.Range)
	for _, column := range way.Equal {
		r.Equal = append(r.Equal, access.Equal{Column: column})
	}
	if len(way.Span) > 0 {
		r.Span = &access.Span{Column: way.Span[0]}
	}
	if len(v.automatic()) >= maxIndexesAhead || slices.ContainsFunc(v.indexList(), func(ix *index) bool { return v.narrows(ix, r, way) }) {
		return true
	}
	if columns := v.wanted(r, way.Order); columns != nil && !slices.ContainsFunc(columns, v.lacksKey) {
		slog.Info("building an index ahead of the query that will need it", "table", v.definition.Name)
		s.startBuild(v, columns, nil)
	}
	return true
}

// narrows reports whether an index follows anything that differs from one read to the next. Only real reads can tell if that is enough.
func (v *view) narrows(ix *index, r *access.Range, way access.Way) bool {
	p := v.match(ix, r, way.Order)
	if len(way.Varying) == 0 {
		return p.useful()
	}
	return p.ideal(way.Order) || slices.ContainsFunc(ix.columns[:p.pinned], func(key value.Order) bool { return slices.Contains(way.Varying, key.Column) })
}

// PartialTables counts those that are only partly in memory.
func (s Snapshot) PartialTables() (count int) {
	for _, v := range s.schema.views {
		if v.partial.Load() != nil {
			count++
		}
	}
	return count
}
