package catalog

import (
	"reflect"
	"slices"
)

// Catalogs are compared field by field through reflection, so that a new field cannot be forgotten.
// A list of things with a Name differs by those names, and a map by its keys. A difference in any other
// field bears on everyone. A field's tag can say otherwise:
//
//	doubt:"nobody"    no answer depends on it
//	doubt:"everyone"  it has names, but planning reads it whole
//	doubt:"roles"     its names are those of roles
//	doubt:"settings"  its names are those of settings
//	doubt:"citext"    it bears only on that name
//	doubt:"order secret"  it bears only on the plans that NoteOrderSecret
//	doubt:"zones"     it bears only on those who use the rules of time zones

// Differences gives all that can make an answer differ between two catalogs, or nil if nothing can.
// It leaves out their own doubts.
func Differences(before, after *Catalog) *Doubt {
	return Changes(before.withoutIndexes(), after.withoutIndexes())
}

// Changes is Differences, together with the tables whose indexes differ. Those can change a plan.
func Changes(before, after *Catalog) (all *Doubt) {
	a, b := reflect.ValueOf(before).Elem(), reflect.ValueOf(after).Elem()
	for field := range a.Type().Fields() {
		if tag := field.Tag.Get("doubt"); field.IsExported() && tag != "nobody" {
			all = all.Join(fieldChanges(field, a.FieldByIndex(field.Index), b.FieldByIndex(field.Index)))
		}
	}
	return all.Join(changedFixes(before, after))
}

func fieldChanges(field reflect.StructField, before, after reflect.Value) *Doubt {
	d, tag := &Doubt{Reason: ReasonSchema}, field.Tag.Get("doubt")
	if tag == ReasonRoles || tag == ReasonSettings {
		d.Reason = tag
	}
	switch {
	case (tag == citext || tag == orderSecret) && !same(before, after):
		d.Names = []string{tag}
	case tag == "zones" && !same(before, after):
		return DoubtOfZones()
	case !hasNames(field):
		d.Everyone = !same(before, after)
	case tag == ReasonRoles:
		d.Roles = changedNames(byName(before), byName(after))
	default:
		d.Names = changedNames(byName(before), byName(after))
	}
	if !d.Everyone && len(d.Roles)+len(d.Names) == 0 {
		return nil
	}
	return d
}

// hasNames reports whether a field of Catalog differs name by name. Planning must then record its reads.
func hasNames(field reflect.StructField) bool {
	t := field.Type
	switch tag := field.Tag.Get("doubt"); {
	case tag == "everyone" || tag == "nobody":
		return false
	case t.Kind() == reflect.Map:
		return t.Key().Kind() == reflect.String
	case t.Kind() != reflect.Slice:
		return false
	}
	if t = t.Elem(); t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct {
		return false
	}
	name, found := t.FieldByName("Name")
	return found && name.Type.Kind() == reflect.String
}

func byName(items reflect.Value) map[string][]reflect.Value {
	named := make(map[string][]reflect.Value, items.Len())
	for key, item := range items.Seq2() {
		if items.Kind() == reflect.Slice {
			key = reflect.Indirect(item).FieldByName("Name")
		}
		named[key.String()] = append(named[key.String()], item)
	}
	return named
}

func changedNames(before, after map[string][]reflect.Value) (names []string) {
	for name, items := range before {
		if !slices.EqualFunc(items, after[name], same) {
			names = append(names, name)
		}
	}
	for name := range after {
		if before[name] == nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// same is deep equality, except that an empty list or map equals a missing one. Encoding a catalog and
// decoding it again turns one into the other.
func same(a, b reflect.Value) bool {
	switch a.Kind() {
	case reflect.Pointer:
		return a.Equal(b) || !a.IsNil() && !b.IsNil() && same(a.Elem(), b.Elem())
	case reflect.Struct:
		for i := range a.NumField() {
			if !same(a.Field(i), b.Field(i)) {
				return false
			}
		}
		return true
	case reflect.Slice, reflect.Map:
		if a.Len() != b.Len() {
			return false
		}
		for key, item := range a.Seq2() {
			if other := itemAt(b, key); !other.IsValid() || !same(item, other) {
				return false
			}
		}
		return true
	default:
		return a.Equal(b)
	}
}

func itemAt(items, key reflect.Value) reflect.Value {
	if items.Kind() == reflect.Map {
		return items.MapIndex(key)
	}
	return items.Index(int(key.Int()))
}

func (c *Catalog) withoutIndexes() *Catalog {
	bare := *c
	bare.Tables = make([]*Table, len(c.Tables))
	for i, t := range c.Tables {
		table := *t
		table.Indexes, table.OtherIndexes = nil, nil
		bare.Tables[i] = &table
	}
	return &bare
}
