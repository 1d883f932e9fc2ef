package decode

import (
	"fmt"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Schema holds Fanlight's own tables, whose rows never reach the store.
const Schema = "fanlight"

// The names of Fanlight's own tables.
const (
	catalogTable = "catalog"
	controlTable = "control"
	// Truncating recopyTable asks for a new copy of everything.
	recopyTable = "recopy"
	// A table's rows pass through resendTable when DDL changed them unlogged.
	resendTable = "resend"
)

// relation is what a Relation message said.
type relation struct {
	// own is the name of one of Fanlight's own tables. Otherwise the changes belong to table.
	own     string
	table   catalog.TableID
	columns []string
	// layout holds for as long as the catalog is layoutOf.
	layout   *layout
	layoutOf *catalog.Catalog
}

func readRelation(r *reader) (id uint32, rel *relation) {
	id = uint32(r.number(4))
	rel = &relation{table: catalog.TableID(id)}
	if schema, name := r.name(), r.name(); schema == Schema {
		rel.own = name
	}
	r.byte() // replica identity
	for n := r.number(2); n > 0 && r.err == nil; n-- {
		r.byte() // flags
		rel.columns = append(rel.columns, r.name())
		r.take(8) // type and modifier
	}
	return id, rel
}

func (rel *relation) layoutIn(cat *catalog.Catalog) (*layout, error) {
	if rel.layoutOf == cat {
		return rel.layout, nil
	}
	table, err := findTable(cat, rel.table)
	if err != nil {
		return nil, err
	}
	l, err := newLayout(table, rel.columns)
	if err != nil {
		return nil, err
	}
	rel.layout, rel.layoutOf = l, cat
	return l, nil
}

func findTable(cat *catalog.Catalog, id catalog.TableID) (*catalog.Table, error) {
	if table := cat.Table(id); table != nil {
		return table, nil
	}
	return nil, fmt.Errorf("%w: the catalog has no table %d", ErrDiverged, id)
}

// newFields reads the new row of a change to one of Fanlight's own tables. It leaves out fields
// that are NULL or unchanged, and a delete has none.
func (rel *relation) newFields(message []byte) (map[string]string, error) {
	r := reader{rest: string(message[changeHeader:])}
	fields := make(map[string]string, len(rel.columns))
	for r.rest != "" {
		tag := r.byte()
		if r.number(2) != uint64(len(rel.columns)) {
			return nil, errMalformed
		}
		for _, name := range rel.columns {
			if kind, text := r.field(); tag == tupleNew && kind == fieldText {
				fields[name] = text
			}
		}
	}
	return fields, r.err
}
