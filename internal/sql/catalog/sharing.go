package catalog

import "reflect"

// Sharing gives an equal catalog that uses the memory of an earlier one wherever the two agree. A
// migration then costs what it changed, and not a copy of everything. It changes neither.
func (c *Catalog) Sharing(earlier *Catalog) *Catalog {
	return share(reflect.ValueOf(c), reflect.ValueOf(earlier)).Interface().(*Catalog)
}

// share gives a value equal to own.
func share(own, earlier reflect.Value) reflect.Value {
	switch own.Kind() {
	case reflect.Pointer:
		if !own.IsNil() && !earlier.IsNil() && own.Pointer() != earlier.Pointer() && own.Elem().Kind() == reflect.Struct {
			return shareFields(own, earlier)
		}
	case reflect.Slice:
		if item := own.Type().Elem(); item.Kind() == reflect.Pointer && item.Elem().Kind() == reflect.Struct && own.Len() > 0 {
			return shareItems(own, earlier)
		}
	case reflect.Map:
		if own.Type().Elem().Kind() == reflect.Pointer && own.Len() > 0 && !earlier.IsNil() {
			return shareEntries(own, earlier)
		}
	}
	return own
}

// shareOrTake is share, or earlier if that is equal.
func shareOrTake(own, earlier reflect.Value) reflect.Value {
	if reflect.DeepEqual(own.Interface(), earlier.Interface()) {
		return earlier
	}
	return share(own, earlier)
}

func shareFields(own, earlier reflect.Value) reflect.Value {
	shared := reflect.New(own.Type().Elem())
	shared.Elem().Set(own.Elem())
	for i := range shared.Elem().NumField() {
		if field := shared.Elem().Field(i); field.CanSet() {
			field.Set(shareOrTake(field, earlier.Elem().Field(i)))
		}
	}
	return shared
}

// namer gives the schema and name of a list's items, where they have those.
func namer(list reflect.Type) func(item reflect.Value) [2]string {
	var naming [2][]int
	for i, name := range []string{"Schema", "Name"} {
		if field, found := list.Elem().Elem().FieldByName(name); found {
			naming[i] = field.Index
		}
	}
	return func(item reflect.Value) (name [2]string) {
		for i, index := range naming {
			if index != nil && !item.IsNil() {
				name[i] = item.Elem().FieldByIndex(index).String()
			}
		}
		return name
	}
}

// shareItems finds an item's earlier self by its schema and name.
func shareItems(own, earlier reflect.Value) reflect.Value {
	nameOf := namer(own.Type())
	namesakes := make(map[[2]string][]reflect.Value, earlier.Len())
	for _, item := range earlier.Seq2() {
		namesakes[nameOf(item)] = append(namesakes[nameOf(item)], item)
	}
	shared := reflect.MakeSlice(own.Type(), own.Len(), own.Len())
	for i, item := range own.Seq2() {
		for _, namesake := range namesakes[nameOf(item)] {
			if reflect.DeepEqual(item.Interface(), namesake.Interface()) {
				item = namesake
				break
			}
		}
		shared.Index(int(i.Int())).Set(item)
	}
	return shared
}

func shareEntries(own, earlier reflect.Value) reflect.Value {
	shared := reflect.MakeMapWithSize(own.Type(), own.Len())
	for key, item := range own.Seq2() {
		if before := earlier.MapIndex(key); before.IsValid() {
			item = shareOrTake(item, before)
		}
		shared.SetMapIndex(key, item)
	}
	return shared
}
