package fence

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// inventory is what one look saw of each relation and each row of settings, by identity. A stamp has only bare names.
//
// It is never logged. The places of rows mean something only while the slot keeps their next versions, so only for the
// reader that has looked at every change since. A new reader has none for its first look, and judges by name.
type inventory struct {
	relations map[uint32]relation
	presets   []preset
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
	// At is where the row is in CatalogFile, and Version its part of the relation's share.
	At                    pgtype.TID
	CatalogFile           uint32
	Version               int64
	Columns, Checks       int
	HasTriggers, HasHeirs bool
}

func (r relation) place() catalog.Place { return catalog.Place{Schema: r.Schema, Name: r.Name} }

// preset is a row of pg_db_role_setting. RoleName is empty for everyone's.
type preset struct {
	Role, Database uint32
	RoleName       string
	At             pgtype.TID
	CatalogFile    uint32
	Version        int64
	// Bearing is a digest of the settings that a plan could read. It is empty if there is none.
	Bearing string
}

func readInventory(ctx context.Context, conn *pgx.Conn, shares map[share]int64) (*inventory, error) {
	rows, _ := conn.Query(ctx, relationsSQL)
	relations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[relation])
	if err != nil {
		return nil, err
	}
	in := &inventory{relations: make(map[uint32]relation, len(relations)), shares: shares}
	for _, r := range relations {
		in.relations[r.ID] = r
	}
	rows, _ = conn.Query(ctx, presetsSQL)
	in.presets, err = pgx.CollectRows(rows, pgx.RowToStructByPos[preset])
	return in, err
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
