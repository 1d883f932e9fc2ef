package builtin

import (
	"maps"

	"github.com/fanlight/fanlight/internal/sql/value"
)

func defineHStore(r *registry) {
	r.total("->(hstore, text) text", func(a []value.Value) value.Value {
		item, _ := hstoreItem(a[0], a[1].Str())
		return item
	})
	r.total("?(hstore, text) bool", func(a []value.Value) value.Value {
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
		r.total("-(hstore, "+keys+") hstore", withoutKeys)
	}
	r.total("@>(hstore, hstore) bool", func(a []value.Value) value.Value { return hstoreContains(a[0], a[1]) })
	r.total("<@(hstore, hstore) bool", func(a []value.Value) value.Value { return hstoreContains(a[1], a[0]) })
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

func withoutKeys(args []value.Value) value.Value {
	unwanted := wordSet(args[1])
	var kept []value.Tree
	for key, item := range args[0].Pairs() {
		if !unwanted[key] {
			kept = append(kept, value.Tree{Key: key, Scalar: item})
		}
	}
	return value.HStore(kept)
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
