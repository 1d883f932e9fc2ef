package decode

import (
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Schema holds Fanlight's own tables, whose rows never reach the store.
const Schema = "fanlight"

// The names of Fanlight's own tables. Only the stand-in has the catalog in one.
const (
	catalogTable = "catalog"
	controlTable = "control"
)

// identityFull is the replica identity of a table whose updates and deletes carry the whole old row.
const identityFull = 'f'

// relation is what a Relation message said.
type relation struct {
	// own is the name of one of Fanlight's own tables. Otherwise the changes belong to table.
	own          string
	table        catalog.TableID
	sendsOldRows bool
	columns      []sentColumn
	// digest covers those two.
	digest uint64
	// standsFor is a partition whose changes come under this table's name, as an edited publication has it.
	standsFor catalog.TableID
	// layout is the last that was asked for.
	layout atomic.Pointer[layout]
}

type sentColumn struct {
	name  string
	typ   uint32
	inKey bool
}

// readRelation takes any table of PostgreSQL's for the application's, since none of Fanlight's own is published there.
func readRelation(r *reader, onPostgreSQL bool) (id uint32, rel *relation) {
	id = uint32(r.number(4))
	rel = &relation{table: catalog.TableID(id)}
	if schema, name := r.name(), r.name(); schema == Schema && !onPostgreSQL {
		rel.own = name
	}
	rel.sendsOldRows = r.byte() == identityFull
	for n := r.number(2); n > 0 && r.err == nil; n-- {
		rel.columns = append(rel.columns, sentColumn{inKey: r.byte()&1 != 0, name: r.name(), typ: uint32(r.number(4))})
		r.take(4) // the type's modifier
	}
	rel.digest = rel.describedDigest()
	return id, rel
}

func (rel *relation) layoutIn(cat *catalog.Catalog) *layout {
	l := rel.layout.Load()
	if l == nil || l.catalog != cat {
		l = newLayout(cat, rel)
		rel.layout.Store(l)
	}
	return l
}

// newFields reads the new row of a change to one of Fanlight's own tables. It leaves out fields
// that are NULL or unchanged, and a delete has none.
func (rel *relation) newFields(message string) (map[string]string, error) {
	r := reader{rest: message[changeHeader:]}
	fields := make(map[string]string, len(rel.columns))
	for r.rest != "" {
		tag := r.byte()
		if r.number(2) != uint64(len(rel.columns)) {
			return nil, errMalformed
		}
		for _, column := range rel.columns {
			if kind, text := r.field(); tag == tupleNew && kind == fieldText {
				fields[column.name] = text
			}
		}
	}
	return fields, r.err
}
