package fence

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

// A schema or a function whose row was updated once, as by a grant, has had only the two states that were described.

// namedRow is a row of pg_namespace or pg_proc.
type namedRow struct {
	ID       uint32
	Name     string
	IsSchema bool
	// Rest stands for what must stay as it is, beside the name: a schema's owner, or a function's schema and
	// what is printed of it, which need not be the snapshot's.
	Rest int64
	// Xmin is set for a schema.
	Xmin int64
	RowVersion
}

// namedHistory is for a row that has kept its name and its Rest.
type namedHistory struct {
	old, now namedRow
	row      rowHistory
}

// askNamedHistories comes before any other history is asked for.
func (f *finding) askNamedHistories(b *batch) {
	identity := func(r namedRow) namedRow { return namedRow{ID: r.ID, Name: r.Name, IsSchema: r.IsSchema, Rest: r.Rest} }
	were := make(map[namedRow]namedRow, len(f.earlier.Named))
	for _, old := range f.earlier.Named {
		were[identity(old)] = old
	}
	for _, now := range f.inventory.Named {
		if old, found := were[identity(now)]; found && old.Version != now.Version {
			h, catalog := &namedHistory{old: old, now: now, row: rowHistory{lone: f.lone}}, "pg_proc"
			if now.IsSchema {
				catalog = "pg_namespace"
			}
			h.row.ask(b, catalog, old.RowVersion, now.RowVersion)
			f.named = append(f.named, h)
		}
	}
}

// updatedOnce lists the named histories that went straight from one look's state to the next's.
func (f *finding) updatedOnce() []*namedHistory {
	return slices.DeleteFunc(slices.Clone(f.named), func(h *namedHistory) bool { return h.row.judge(0) != changed })
}

// noteSteadyNames fills in the finding's steady.
func (f *finding) noteSteadyNames() {
	explained := map[string]int64{}
	for _, h := range f.updatedOnce() {
		explained[h.now.Name] ^= h.old.Version ^ h.now.Version
	}
	f.steady = map[string]bool{}
	for name, difference := range explained {
		key := kindName + " " + name
		f.steady[name] = f.before.Stamp.Versions[key]^difference == f.versions[key] && !slices.Contains(f.passing[kindName], name)
	}
}

// contentsSQL gives how the versions of what is in the schemas $1 differ between the schemas' own xmin in $2 and in $3.
var contentsSQL = expandAll(`VERSIONED{xmin}
	SELECT kind, name::text, relation, bit_xor(hashint8extended(was, -id::int8) # hashint8extended(now, -id::int8))
	FROM unnest($1::oid[], $2::int8[], $3::int8[]) schemas (schema, was, now) JOIN ` + schemaContents + ` USING (schema) GROUP BY kind, name, relation`)

// spareContents takes the update of a schema that has kept its name out of the changes of what is in it.
// The look goes on as if the last one had seen those with the schema's new version. If a schema has changed, it sends the batch that has their histories.
func (f *finding) spareContents(ctx context.Context, conn *pgx.Conn, b *batch) error {
	if !slices.ContainsFunc(f.named, func(h *namedHistory) bool { return h.now.IsSchema }) {
		return nil
	}
	if err := b.send(ctx, conn); err != nil {
		return err
	}
	var ids []uint32
	var were, are []int64
	for _, h := range f.updatedOnce() {
		if h.now.IsSchema {
			ids, were, are = append(ids, h.now.ID), append(were, h.old.Xmin), append(are, h.now.Xmin)
		}
	}
	if ids == nil {
		return nil
	}
	stamp, earlier := *f.before.Stamp, *f.earlier
	stamp.Versions, earlier.Shares = maps.Clone(stamp.Versions), maps.Clone(earlier.Shares)
	versions, shares, err := readDigests(ctx, conn, contentsSQL, ids, were, are)
	if err != nil {
		return err
	}
	addDifferences(stamp.Versions, versions)
	addDifferences(earlier.Shares, shares)
	f.before.Stamp, f.earlier = &stamp, &earlier
	for _, kind := range []string{kindRelation, kindName} {
		f.changes[kind] = slices.DeleteFunc(f.changes[kind], func(name string) bool {
			return stamp.Versions[kind+" "+name] == f.versions[kind+" "+name] && !slices.Contains(f.passing[kind], name)
		})
	}
	return nil
}

// addDifferences changes only the digests that there are.
func addDifferences[Key comparable](digests, differences map[Key]int64) {
	for key := range digests {
		digests[key] ^= differences[key]
	}
}
