package fence

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// newcomers are new operators, and the functions and casts that lead to new base types. Planning that could use
// one records the operator's key or the type, so their names need not be in doubt.
type newcomers struct {
	// types has the names that are new. Only those of base types count.
	types []string
	// routines has the OIDs of the overloads, for each name that nothing else has happened to.
	routines map[string][]uint32
}

// askNewcomers needs a name's version to be the old one with just those rows added, and no dead row under that name.
func (f *finding) askNewcomers(b *batch) {
	before := f.before.Stamp.Versions
	changed := func(t *catalog.Type) bool { return t.Kind == "b" && slices.Contains(f.changes[kindName], t.Name) }
	// A new name may be an old type's. A cast that came and went may have let any call reach a new type.
	if len(f.changes[kindName]) == 0 || len(f.passing[kindCast]) > 0 || slices.ContainsFunc(f.before.Types, changed) {
		return
	}
	n := newcomers{routines: map[string][]uint32{}}
	for _, name := range f.changes[kindName] {
		if _, was := before[kindName+" "+name]; !was {
			n.types = append(n.types, name)
		}
	}
	var name string
	var ids []uint32
	var digest int64
	b.Queue(newcomersSQL, n.types, cmp.Or(f.before.Stamp.Known["pg_operator"], "{}")).Query(forEach([]any{&name, &ids, &digest}, func() {
		if key := kindName + " " + name; before[key]^digest == f.versions[key] && !slices.Contains(f.passing[kindName], name) {
			n.routines[name] = slices.Clone(ids)
		}
	}))
	f.newcomers = n
}

func (n newcomers) has(name string, id uint32) bool { return slices.Contains(n.routines[name], id) }

// narrow leaves out of some changed names those that only newcomers have changed, and adds the keys of the operators.
func (n newcomers) narrow(names []string, cat *catalog.Catalog) []string {
	// A type that is named like its overloads has changed that name's version by more than them.
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return n.routines[name] != nil })
	for _, op := range cat.Operators {
		if n.has(op.Name, op.ID) {
			names = append(names, op.Key())
		}
	}
	return names
}

// leftOut gives a catalog without the newcomers.
func (n newcomers) leftOut(cat *catalog.Catalog) *catalog.Catalog {
	if len(n.routines) == 0 {
		return cat
	}
	bare := *cat
	bare.Operators = slices.DeleteFunc(slices.Clone(cat.Operators), func(op *catalog.Operator) bool { return n.has(op.Name, op.ID) })
	bare.Signatures = slices.DeleteFunc(slices.Clone(cat.Signatures), func(s *catalog.Signature) bool { return n.has(s.Name, s.ID) })
	bare.Casts = slices.DeleteFunc(slices.Clone(cat.Casts), func(cast *catalog.Cast) bool {
		return slices.ContainsFunc(cat.Types, func(t *catalog.Type) bool { return t.IsBase(cast.Target) && slices.Contains(n.types, t.Name) })
	})
	return &bare
}
