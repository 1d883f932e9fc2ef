package fence

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// inventory is what one look saw of the rows whose updates are counted, by identity. A stamp's Versions has only digests.
//
// The place of a row means something only while the slot keeps that version. Each change to one of these rows has the next
// commit log a new stamp, and the slot is not confirmed past a commit that is not logged. So the inventory at any head holds.
// Its fields are exported for handover.go, and a change to their meaning takes a new edition.
type inventory struct {
	Relations map[uint32]relation
	Named     []namedRow
	Presets   []preset
	Database  RowVersion
	// Columns has those of each table, and FormerNames the names that they have had and that still have dead rows.
	Columns     map[uint32][]columnRow
	FormerNames map[uint32][]string
	// Shares has each relation's part of the versions of its name.
	Shares map[share]int64
	// Homes is nil in one of an earlier release, which costs only wider doubts.
	Homes homes
	// Replaced has versions of the relations' own rows that looks have seen replaced, and of the columns that they have seen dropped.
	Replaced buried
	// Files changes when one of these catalogs is rewritten.
	Files string
}

// share is the rows of one kind, kindRelation or kindDetail, that belong to a relation.
type share struct {
	Kind     string
	Relation uint32
}

// relation is a row of pg_class.
type relation struct {
	ID, SchemaID    uint32
	Schema, Name    string
	IsTable, IsView bool
	File            uint32
	RowVersion
	Columns, Checks                 int
	HasTriggers, HasHeirs, HasToast bool
	// Xmin is the transaction that replaced the version before. Only the look that has read it uses it.
	Xmin uint32
}

// columnRow is a row of pg_attribute.
type columnRow struct {
	Table                           uint32
	Name                            string
	Dropped, HasDefault, HasMissing bool
	RowVersion
}

func (r relation) place() catalog.Place { return catalog.Place{Schema: r.Schema, Name: r.Name} }

// preset is a row of pg_db_role_setting. RoleName is empty for everyone's.
type preset struct {
	Role, Database uint32
	RoleName       string
	RowVersion
	// Bearing is a digest of the settings that a plan could read. It is empty if there is none.
	Bearing string
}

// databaseSQL gives a RowVersion.
const databaseSQL = "SELECT ctid, pg_relation_filenode('pg_database'), int8in(xidout(xmin)) FROM pg_database WHERE datname = current_database()"

// filesSQL gives an inventory's Files.
const filesSQL = `SELECT concat(ARRAY(SELECT pg_relation_filenode(unnest(
	'{pg_class,pg_attribute,pg_namespace,pg_proc,pg_database,pg_db_role_setting}'::regclass[]))))`

// askInventory gives one that the batch fills, apart from what completeColumns does. It takes an earlier one, which may be nil.
func askInventory(b *batch, shares map[share]int64, earlier *inventory) *inventory {
	in := &inventory{Shares: shares, Relations: map[uint32]relation{}, Columns: map[uint32][]columnRow{}, FormerNames: map[uint32][]string{}}
	b.Queue(relationsSQL).Query(func(rows pgx.Rows) error {
		relations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[relation])
		for _, r := range relations {
			in.Relations[r.ID] = r
		}
		return err
	})
	b.Queue(filesSQL).QueryRow(scan(&in.Files))
	b.Queue(databaseSQL).QueryRow(scan(&in.Database.At, &in.Database.CatalogFile, &in.Database.Version))
	b.Queue(namedSQL).Query(collect(&in.Named))
	in.Homes = askHomes(b)
	b.Queue(presetsSQL).Query(collect(&in.Presets))
	in.askColumns(b, in.changedSince(cmp.Or(earlier, &inventory{}), kindRelation))
	return in
}

func (in *inventory) askColumns(b *batch, relations []uint32) {
	if len(relations) == 0 {
		return
	}
	b.Queue(columnsSQL, relations).Query(func(rows pgx.Rows) error {
		columns, err := pgx.CollectRows(rows, pgx.RowToStructByPos[columnRow])
		for _, c := range columns {
			if in.Relations[c.Table].IsTable {
				in.Columns[c.Table] = append(in.Columns[c.Table], c)
			}
		}
		return err
	})
}

// completeColumns adds those of the tables that have not changed. It reads them only if a catalog has been rewritten.
func (in *inventory) completeColumns(ctx context.Context, conn *pgx.Conn, earlier *inventory) error {
	earlier = cmp.Or(earlier, &inventory{})
	var unread []uint32
	for id, r := range in.Relations {
		if names := earlier.FormerNames[id]; names != nil {
			in.FormerNames[id] = names
		}
		switch own := (share{kindRelation, id}); {
		case earlier.Shares[own] != in.Shares[own]:
		case earlier.Files == in.Files:
			in.Columns[id] = earlier.Columns[id]
		case r.IsTable:
			unread = append(unread, id)
		}
	}
	var b batch
	in.askColumns(&b, unread)
	return b.send(ctx, conn)
}

// changedSince lists the relations that have come or gone, or whose rows of a kind have other versions.
func (in *inventory) changedSince(earlier *inventory, kind string) (ids []uint32) {
	for _, side := range []*inventory{earlier, in} {
		for s := range side.Shares {
			if s.Kind == kind && earlier.Shares[s] != in.Shares[s] {
				ids = append(ids, s.Relation)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// states lists some relations as they were at the last look, and as they are.
func (f *finding) states(ids []uint32) (states []relation) {
	for _, id := range ids {
		for _, in := range []*inventory{cmp.Or(f.earlier, &inventory{}), f.inventory} {
			if r, found := in.Relations[id]; found {
				states = append(states, r)
			}
		}
	}
	return states
}

// places lists those of their states.
func (f *finding) places(ids []uint32) (places []catalog.Place) {
	for _, r := range f.states(ids) {
		places = append(places, r.place())
	}
	return places
}

// changed gives what has changed of a kind that relations have: by OID where that is known, and otherwise by bare name.
func (f *finding) changed(kind string) (ids []uint32, names []string) {
	if f.earlier == nil {
		return nil, f.changes[kind]
	}
	ids = f.inventory.changedSince(f.earlier, kind)
	explained := map[string]bool{}
	for _, place := range f.places(ids) {
		explained[place.Name] = true
	}
	names = slices.DeleteFunc(slices.Clone(f.changes[kind]), func(name string) bool { return explained[name] })
	return ids, append(names, f.passing[kind]...)
}
