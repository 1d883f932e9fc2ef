package fence

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A stamp has one version for each bare name, and tenants' functions and types have the same names. So an inventory also has
// each schema's part of that version. If those parts account for all of a change, only who looks in their schemas is in doubt.

// homes has those parts, by name and then by the schema's OID.
type homes map[string]map[uint32]int64

// askHomes gives those that the batch fills.
func askHomes(b *batch) homes {
	all := homes{}
	var name string
	var schema uint32
	var version int64
	b.Queue(homesSQL).Query(forEach([]any{&name, &schema, &version}, func() {
		if all[name] == nil {
			all[name] = map[uint32]int64{}
		}
		all[name][schema] = version
	}))
	return all
}

// changedHomes lists the schemas in which what has a name has changed. It is nil if anything elsewhere may have.
func (f *finding) changedHomes(name string) (schemas []uint32) {
	if f.earlier == nil || slices.Contains(f.passing[kindName], name) {
		return nil
	}
	were, are, key := f.earlier.Homes[name], f.inventory.Homes[name], kindName+" "+name
	rest := f.stamp.Versions[key] ^ f.versions[key]
	for _, side := range []map[uint32]int64{were, are} {
		for schema, version := range side {
			rest ^= version
			if were[schema] != are[schema] {
				schemas = append(schemas, schema)
			}
		}
	}
	if rest != 0 {
		return nil
	}
	return schemas
}

// schemaNames gives those that two looks saw, by OID.
func (f *finding) schemaNames() map[uint32][]string {
	names := map[uint32][]string{}
	for _, in := range []*inventory{f.earlier, f.inventory} {
		for i := 0; in != nil && i < len(in.Named); i++ {
			if r := in.Named[i]; r.IsSchema && !slices.Contains(names[r.ID], r.Name) {
				names[r.ID] = append(names[r.ID], r.Name)
			}
		}
	}
	return names
}

// placedDoubt has some changed names of kindName, each in its schemas if those are known and have had no other names.
func (f *finding) placedDoubt(names []string, after *catalog.Catalog) *catalog.Doubt {
	schemaNames, changed, unrenamed := f.schemaNames(), setOf(f.changes[kindName]), setOf(f.unrenamed)
	mayHaveHadAnyName := func(schema uint32) bool {
		return len(schemaNames[schema]) != 1 || changed[schemaNames[schema][0]] && !unrenamed[schema]
	}
	var bare []string
	parts := map[string][]catalog.Part{}
	for _, name := range distinct(names) {
		schemas := f.changedHomes(name)
		if schemas == nil || slices.ContainsFunc(schemas, mayHaveHadAnyName) {
			bare = append(bare, name)
			continue
		}
		for _, schema := range schemas {
			parts[name] = append(parts[name], catalog.Part{Schema: schemaNames[schema][0]})
		}
	}
	return readNamesDoubt(bare, after).Join(catalog.DoubtOfParts(parts))
}
