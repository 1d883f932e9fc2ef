package catalog

import (
	"cmp"
	"reflect"
	"slices"
)

// Place is where a relation is found.
type Place struct{ Schema, Name string }

// Place gives an object's.
func (o *Object) Place() Place { return Place{o.Schema, o.Name} }

// Part narrows the doubt of a name to what has it in one schema. With neither Column nor Grantee, it is all of that.
type Part struct {
	// Schema is empty for something whose schema may have had any name, and so have been on any search path.
	Schema string `json:"schema,omitempty"`
	// Column is the name of a column that may have been otherwise, or not there.
	Column string `json:"column,omitempty"`
	// Grantee is a role whose grants on the table may have been others.
	Grantee string `json:"grantee,omitempty"`
	// Unplaced is set, with Grantee alone, if those grants are on a schema or a function of that name, and on no relation.
	Unplaced bool `json:"unplaced,omitempty"`
}

func compareParts(a, b Part) int {
	return cmp.Or(cmp.Compare(a.Schema, b.Schema), cmp.Compare(a.Column, b.Column), cmp.Compare(a.Grantee, b.Grantee))
}

// touches reports whether reads that have the name depend on this part of it.
func (p Part) touches(name string, r *Reads) bool {
	switch {
	case p.Unplaced:
		return r.hasObject(Place{p.Schema, name}) && r.roles[p.Grantee]
	case r.hasObject(Place{p.Schema, name}):
		return true
	case !r.places[Place{p.Schema, name}]:
		return false
	case p.Column != "":
		return r.columns[p.Column] || r.wholeRows[name]
	case p.Grantee != "":
		return r.roles[p.Grantee]
	}
	return true
}

// DoubtOfParts doubts parts, by their names. It is nil if there is none.
func DoubtOfParts(parts map[string][]Part) *Doubt {
	d := &Doubt{Reason: ReasonSchema, Parts: map[string][]Part{}}
	for name, own := range parts {
		if len(own) > 0 {
			d.Names = append(d.Names, name)
			d.Parts[name] = slices.Compact(slices.SortedFunc(slices.Values(own), compareParts))
		}
	}
	if len(d.Names) == 0 {
		return nil
	}
	slices.Sort(d.Names)
	return d
}

// joinParts keeps a name narrow only if neither doubt has all of it.
func joinParts(a, b *Doubt) (joined map[string][]Part) {
	if len(a.Parts)+len(b.Parts) == 0 {
		return nil
	}
	parts := map[string][]Part{}
	for _, d := range []*Doubt{a, b} {
		for name, own := range d.Parts {
			parts[name] = append(parts[name], own...)
		}
	}
	for _, d := range []*Doubt{a, b} {
		for _, name := range d.Names {
			if d.Parts[name] == nil {
				delete(parts, name)
			}
		}
	}
	if narrow := DoubtOfParts(parts); narrow != nil {
		return narrow.Parts
	}
	return nil
}

// QueryDifferences is Differences for queries alone. Unlike a write, those depend only on some parts of a relation.
// It leaves out which partitions a table has, since that matters only if rows come or go with them.
func QueryDifferences(before, after *Catalog) *Doubt {
	parts := map[string][]Part{}
	a, b := before.withoutIndexes(), after.withoutIndexes()
	were, are := before.Partitionings(), after.Partitionings()
	addChangedParts(parts, a.Tables, b.Tables, (*Table).Place, func(old, now *Table) []Part {
		if were[old.ID].answersAlike(are[now.ID]) {
			now.Children = old.Children
		}
		return tableParts(old, now)
	})
	for _, t := range after.Tables {
		if was, is := were[t.ID], are[t.ID]; was != is && !was.answersAlike(is) {
			parts[t.Name] = append(parts[t.Name], Part{Schema: t.Schema})
		}
	}
	addChangedParts(parts, a.Views, b.Views, (*View).Place, viewParts)
	addChangedParts(parts, a.Relations, b.Relations, func(r *Relation) Place { return Place{r.Schema, r.Name} }, nil)
	b.Schemas = apartFromGrants(parts, a.Schemas, b.Schemas, func(s *Schema) *Object { return &s.Object })
	b.Functions = apartFromGrants(parts, a.Functions, b.Functions, func(f *Function) *Object { return &f.Object })
	b.Signatures = apartFromGrants(parts, a.Signatures, b.Signatures, func(s *Signature) *Object { return &s.Object })
	addChangedPlaces(parts, a.Functions, b.Functions, (*Function).Place)
	addChangedPlaces(parts, a.Signatures, b.Signatures, (*Signature).Place)
	addChangedPlaces(parts, a.Enums, b.Enums, func(e *Enum) Place { return Place{e.Schema, e.Name} })
	addChangedPlaces(parts, a.Domains, b.Domains, func(d *Domain) Place { return Place{d.Schema, d.Name} })
	addChangedPlaces(parts, a.Types, b.Types, func(t *Type) Place { return Place{t.Schema, t.Name} })
	for _, side := range []*Catalog{a, b} {
		side.Tables, side.Views, side.Relations, side.Functions, side.Enums, side.Domains = nil, nil, nil, nil, nil, nil
		// Planning also looks for these in all schemas.
		side.Signatures = filter(side.Signatures, (*Signature).isExtensions)
		side.Types = filter(side.Types, func(t *Type) bool { return t.Kind == "b" })
	}
	return Changes(a, b).Join(DoubtOfParts(parts))
}

// addChangedPlaces compares two lists in which a place may have several items.
func addChangedPlaces[T any](parts map[string][]Part, before, after []*T, placeOf func(*T) Place) {
	sides := map[Place][2][]*T{}
	for i, items := range [][]*T{before, after} {
		for _, item := range items {
			both := sides[placeOf(item)]
			both[i] = append(both[i], item)
			sides[placeOf(item)] = both
		}
	}
	for place, both := range sides {
		if !same(reflect.ValueOf(both[0]), reflect.ValueOf(both[1])) {
			parts[place.Name] = append(parts[place.Name], Part{Schema: place.Schema})
		}
	}
}

// addChangedParts compares two lists of relations by place. If narrow is set, it says how two that differ do so.
func addChangedParts[T any](parts map[string][]Part, before, after []*T, placeOf func(*T) Place, narrow func(old, now *T) []Part) {
	left := make(map[Place]*T, len(before))
	for _, old := range before {
		left[placeOf(old)] = old
	}
	for _, now := range after {
		place := placeOf(now)
		old := left[place]
		delete(left, place)
		switch {
		case same(reflect.ValueOf(old), reflect.ValueOf(now)):
		case old != nil && narrow != nil:
			parts[place.Name] = append(parts[place.Name], narrow(old, now)...)
		default:
			parts[place.Name] = append(parts[place.Name], Part{Schema: place.Schema})
		}
	}
	for place := range left {
		parts[place.Name] = append(parts[place.Name], Part{Schema: place.Schema})
	}
}

// tableParts gives a table's changed columns and grants, or all of it if anything else differs.
func tableParts(old, now *Table) (parts []Part) {
	rest := *now
	rest.Grants, rest.Columns, rest.Bound = old.Grants, old.Columns, old.Bound
	if len(old.Columns) > len(now.Columns) || !same(reflect.ValueOf(old), reflect.ValueOf(&rest)) {
		return []Part{{Schema: now.Schema}}
	}
	for i, is := range now.Columns {
		was := is
		if i < len(old.Columns) {
			was = old.Columns[i]
			if readAlike(was, is) {
				parts = append(parts, granteeParts(Part{Schema: now.Schema}, was.Grants, is.Grants)...)
				continue
			}
		}
		for _, c := range []*Column{was, is} {
			if !c.Dropped {
				parts = append(parts, Part{Schema: now.Schema, Column: c.Name})
			}
		}
	}
	return append(parts, granteeParts(Part{Schema: now.Schema}, old.Grants, now.Grants)...)
}

// viewParts gives a view's changed grants, or all of it if anything else differs.
func viewParts(old, now *View) []Part {
	if !sameButForGrants(old, now, func(v *View) *Object { return &v.Object }) {
		return []Part{{Schema: now.Schema}}
	}
	return granteeParts(Part{Schema: now.Schema}, old.Grants, now.Grants)
}

func sameButForGrants[T any](old, now *T, objectOf func(*T) *Object) bool {
	rest := *now
	objectOf(&rest).Grants = objectOf(old).Grants
	return same(reflect.ValueOf(old), reflect.ValueOf(&rest))
}

// granteeParts narrows a part to each role whose grants differ.
func granteeParts(part Part, old, now []Grant) (parts []Part) {
	for _, g := range slices.Concat(old, now) {
		part.Grantee = g.Role
		if slices.Contains(old, g) != slices.Contains(now, g) {
			parts = append(parts, part)
		}
	}
	return parts
}

// apartFromGrants adds the parts of the schemas or functions that differ only in their grants. It gives after with those as they were.
func apartFromGrants[T any](parts map[string][]Part, before, after []*T, objectOf func(*T) *Object) []*T {
	were := make(map[Place][]*T, len(before))
	for _, old := range before {
		place := objectOf(old).Place()
		were[place] = append(were[place], old)
	}
	after = slices.Clone(after)
	for i, now := range after {
		is := objectOf(now)
		if old := find(were[is.Place()], func(old *T) bool { return sameButForGrants(old, now, objectOf) }); old != nil {
			after[i], parts[is.Name] = old, append(parts[is.Name], granteeParts(Part{Schema: is.Schema, Unplaced: true}, objectOf(old).Grants, is.Grants)...)
		}
	}
	return after
}

// readAlike reports whether two columns differ only in their grants, and in what planning a query does not read.
func readAlike(was, is *Column) bool {
	rest := *is
	rest.Default, rest.Missing, rest.Grants = was.Default, was.Missing, was.Grants
	return same(reflect.ValueOf(was), reflect.ValueOf(&rest))
}
