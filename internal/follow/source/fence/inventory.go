package fence

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// inventory is what one look saw of each relation and each row of settings, by identity. A stamp has only digests.
//
// It is never logged. The places of rows mean something only while the slot keeps their next versions, so only for the
// reader that has looked at every change since. A new reader has none for its first look, and counts no updates.
type inventory struct {
	relations map[uint32]relation
	presets   []preset
	database  rowVersion
	// columns has those of each table, and formerNames the names that they have had and that still have dead rows.
	columns     map[uint32][]columnRow
	formerNames map[uint32][]string
	// shares has each relation's part of the versions of its name.
	shares map[share]int64
}

// share is the rows of one kind, kindRelation or kindDetail, that belong to a relation.
type share struct {
	kind     string
	relation uint32
}

// relation is a row of pg_class.
type relation struct {
	ID           uint32
	Schema, Name string
	IsTable      bool
	File         uint32
	rowVersion
	Columns, Checks                 int
	HasTriggers, HasHeirs, HasToast bool
}

// columnRow is a row of pg_attribute.
type columnRow struct {
	Table                           uint32
	Name                            string
	Dropped, HasDefault, HasMissing bool
	rowVersion
}

func (r relation) place() catalog.Place { return catalog.Place{Schema: r.Schema, Name: r.Name} }

// preset is a row of pg_db_role_setting. RoleName is empty for everyone's.
type preset struct {
	Role, Database uint32
	RoleName       string
	rowVersion
	// Bearing is a digest of the settings that a plan could read. It is empty if there is none.
	Bearing string
}

// databaseSQL gives a rowVersion.
const databaseSQL = "SELECT ctid, pg_relation_filenode('pg_database'), int8in(xidout(xmin)) FROM pg_database WHERE datname = current_database()"

// readRelations gives an inventory without columns or settings.
func readRelations(ctx context.Context, conn *pgx.Conn, shares map[share]int64) (*inventory, error) {
	rows, _ := conn.Query(ctx, relationsSQL)
	relations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[relation])
	if err != nil {
		return nil, err
	}
	in := &inventory{relations: make(map[uint32]relation, len(relations)), shares: shares}
	for _, r := range relations {
		in.relations[r.ID] = r
	}
	return in, nil
}

func readInventory(ctx context.Context, conn *pgx.Conn, shares map[share]int64, earlier *inventory) (*inventory, error) {
	in, err := readRelations(ctx, conn, shares)
	if err != nil {
		return nil, err
	}
	if err := in.readColumns(ctx, conn, cmp.Or(earlier, &inventory{})); err != nil {
		return nil, err
	}
	if err := conn.QueryRow(ctx, databaseSQL).Scan(&in.database.At, &in.database.CatalogFile, &in.database.Version); err != nil {
		return nil, err
	}
	rows, _ := conn.Query(ctx, presetsSQL)
	in.presets, err = pgx.CollectRows(rows, pgx.RowToStructByPos[preset])
	return in, err
}

// readColumns reads only those of the tables that have changed.
func (in *inventory) readColumns(ctx context.Context, conn *pgx.Conn, earlier *inventory) error {
	in.columns, in.formerNames = make(map[uint32][]columnRow, len(in.relations)), map[uint32][]string{}
	var unread []uint32
	for id, r := range in.relations {
		if names := earlier.formerNames[id]; names != nil {
			in.formerNames[id] = names
		}
		if own := (share{kindRelation, id}); earlier.shares[own] == in.shares[own] {
			in.columns[id] = earlier.columns[id]
		} else if r.IsTable {
			unread = append(unread, id)
		}
	}
	rows, _ := conn.Query(ctx, columnsSQL, unread)
	columns, err := pgx.CollectRows(rows, pgx.RowToStructByPos[columnRow])
	for _, c := range columns {
		in.columns[c.Table] = append(in.columns[c.Table], c)
	}
	return err
}

// namesakes gives a stamp's Namesakes.
func (in *inventory) namesakes() map[string][]int64 {
	byName := map[string][]int64{}
	for id, r := range in.relations {
		if version, found := in.shares[share{kindRelation, id}]; found {
			byName[r.Name] = append(byName[r.Name], version)
		}
	}
	for name, versions := range byName {
		slices.Sort(versions)
		if len(versions) == 1 {
			delete(byName, name)
		}
	}
	return byName
}

// placeByStamp narrows changed names for a reader that has no earlier inventory. A relation whose share the stamp has is
// as it was. It gives the places of the others that have such a namesake, and the names that are left.
func (f *finding) placeByStamp(names []string) (places []catalog.Place, left []string) {
	if f.earlier != nil || len(names) == 0 {
		return nil, names
	}
	stamp, asked := f.before.Stamp, setOf(names)
	same, narrowed := map[catalog.Place]bool{}, map[string]bool{}
	for id, r := range f.inventory.relations {
		version := f.shares[share{kindRelation, id}]
		known := version != 0 && (stamp.Versions[kindRelation+" "+r.Name] == version || slices.Contains(stamp.Namesakes[r.Name], version))
		if known && asked[r.Name] && !slices.Contains(f.passing[kindRelation], r.Name) {
			same[r.place()], narrowed[r.Name] = true, true
		}
		places = append(places, r.place())
	}
	for _, t := range f.before.Tables {
		places = append(places, t.Place())
	}
	for _, v := range f.before.Views {
		places = append(places, v.Place())
	}
	places = slices.DeleteFunc(places, func(p catalog.Place) bool { return !narrowed[p.Name] || same[p] })
	return places, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return narrowed[name] })
}

// changedSince lists the relations that have come or gone, or whose rows of a kind have other versions.
func (in *inventory) changedSince(earlier *inventory, kind string) (ids []uint32) {
	for _, side := range []*inventory{earlier, in} {
		for s := range side.shares {
			if s.kind == kind && earlier.shares[s] != in.shares[s] {
				ids = append(ids, s.relation)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// places lists where some relations were at the last look, and where they are.
func (f *finding) places(ids []uint32) (places []catalog.Place) {
	for _, in := range []*inventory{f.earlier, f.inventory} {
		for _, id := range ids {
			if in == nil {
				break
			}
			if r, found := in.relations[id]; found {
				places = append(places, r.place())
			}
		}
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
