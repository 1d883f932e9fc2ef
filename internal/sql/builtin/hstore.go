package builtin

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/value"
)

func defineHStore(r *registry) {
	r.totalAliases("-> fetchval", "(hstore, text) text", func(a []value.Value) value.Value {
		item, _ := hstoreItem(a[0], a[1].Str())
		return item
	})
	r.totalAliases("? exist", "(hstore, text) bool", func(a []value.Value) value.Value {
		_, found := hstoreItem(a[0], a[1].Str())
		return value.Bool(found)
	})
	for name, decisive := range map[string]bool{"?|": true, "?&": false} {
		r.total(name+"(hstore, text[]) bool", func(a []value.Value) value.Value {
			pairs := maps.Collect(a[0].Pairs())
			for key := range a[1].All() {
				if _, found := pairs[key.Str()]; found == decisive && !key.IsNull() {
					return value.Bool(decisive)
				}
			}
			return value.Bool(!decisive)
		})
	}
	for _, keys := range []string{"text", "text[]"} {
		r.totalAliases("- delete", "(hstore, "+keys+") hstore", func(a []value.Value) value.Value { return keepingKeys(a[0], a[1], false) })
	}
	r.total("@>(hstore, hstore) bool", func(a []value.Value) value.Value { return hstoreContains(a[0], a[1]) })
	r.total("<@(hstore, hstore) bool", func(a []value.Value) value.Value { return hstoreContains(a[1], a[0]) })
	r.total("=(hstore, hstore) bool", func(a []value.Value) value.Value { return value.Bool(a[0] == a[1]) })
	r.total("<>(hstore, hstore) bool", func(a []value.Value) value.Value { return value.Bool(a[0] != a[1]) })
	r.total("defined(hstore, text) bool", func(a []value.Value) value.Value {
		item, _ := hstoreItem(a[0], a[1].Str())
		return value.Bool(!item.IsNull())
	})
	r.def("->(hstore, text[]) text[]", func(a []value.Value) (value.Value, error) {
		pairs := maps.Collect(a[0].Pairs())
		return a[1].MapElements(func(key value.Value) (value.Value, error) { return pairs[key.Str()], nil })
	})
	r.total("slice(hstore, text[]) hstore", func(a []value.Value) value.Value { return keepingKeys(a[0], a[1], true) })
	r.def("||(hstore, hstore) hstore", func(a []value.Value) (value.Value, error) {
		return bounded(value.HStore(value.SortMembers(append(pairsOf(a[0]), pairsOf(a[1])...))))
	})
	r.def("hstore(text, text) hstore", func(a []value.Value) (value.Value, error) {
		if a[0].IsNull() {
			return value.Null, nil
		}
		return bounded(value.HStore([]value.Tree{{Key: a[0].Str(), Scalar: a[1]}}))
	}).takesNulls()
	defineHStoreLists(r)
	for _, t := range jsonTypes {
		r.def("hstore_to_"+string(t)+"(hstore) "+string(t), func(a []value.Value) (value.Value, error) { return documentMaker(t)(appendHStore(nil, a[0]), nil) })
	}
}

func hstoreItem(store value.Value, want string) (item value.Value, found bool) {
	for key, item := range store.Pairs() {
		if key == want {
			return item, true
		}
	}
	return value.Null, false
}

func defineHStoreLists(r *registry) {
	for name, part := range map[string]func(value.Tree) value.Value{
		"keys": func(pair value.Tree) value.Value { return value.Text(pair.Key) },
		"vals": func(pair value.Tree) value.Value { return pair.Scalar },
	} {
		list := func(a []value.Value) value.Value {
			var parts []value.Value
			for _, pair := range pairsOf(a[0]) {
				parts = append(parts, part(pair))
			}
			return value.Array(parts)
		}
		r.total("a"+name+"(hstore) text[]", list)
		r.rows("s"+name+"(hstore) text", func(a []value.Value, yield yieldFunc) error { return unnest(list(a), yield) })
	}
	r.setFuncs.add("each(hstore) text, text", SetFunc{Columns: []string{"key", "value"}, Eval: func(a []value.Value, yield yieldFunc) error {
		for key, item := range a[0].Pairs() {
			if err := yield([]value.Value{value.Text(key), item}); err != nil {
				return err
			}
		}
		return nil
	}})
}

func pairsOf(store value.Value) (pairs []value.Tree) {
	for key, item := range store.Pairs() {
		pairs = append(pairs, value.Tree{Key: key, Scalar: item})
	}
	return pairs
}

// keepingKeys keeps the pairs whose keys are listed, or those whose keys are not.
func keepingKeys(store, keys value.Value, listed bool) value.Value {
	set := wordSet(keys)
	return value.HStore(slices.DeleteFunc(pairsOf(store), func(pair value.Tree) bool { return set[pair.Key] != listed }))
}

func hstoreContains(whole, part value.Value) value.Value {
	pairs := maps.Collect(whole.Pairs())
	for key, want := range part.Pairs() {
		if item, found := pairs[key]; !found || item != want {
			return value.False
		}
	}
	return value.True
}

// appendHStore writes the extension's cast to json.
func appendHStore(dst []byte, store value.Value) []byte {
	dst = append(dst, '{')
	separator := ""
	for key, item := range store.Pairs() {
		dst = appendJSON(value.Plain, append(value.AppendJSONString(append(dst, separator...), key), ": "...), item)
		separator = ", "
	}
	return append(dst, '}')
}
