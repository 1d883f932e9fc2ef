package store

import (
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/partition"
)

// partitioned gives the schema's partitioned tables, whose own views have no rows.
func (s *schema) partitioned() *partition.Tables {
	tables := s.partitions.Load()
	if tables == nil || tables.Catalog != s.catalog {
		tables = partition.Of(s.catalog)
		s.partitions.Store(tables)
	}
	return tables
}

// partitionsOf gives nil unless a view's rows are those of its partitions.
func (s *schema) partitionsOf(v *view) *partition.Table {
	if !v.definition.Partitioned {
		return nil
	}
	return s.partitioned().Table(v.definition.ID)
}

func (s *schema) isEmpty(id catalog.TableID) bool { return s.views[id].rows.Load() == 0 }

func (s *schema) faultOf(id catalog.TableID) access.Fault {
	v := s.views[id]
	if v == nil {
		return access.Fault{}
	}
	if t := s.partitionsOf(v); t != nil {
		return t.Fault(s.faultOf)
	}
	return v.faults
}
