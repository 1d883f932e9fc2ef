package value

import (
	"iter"
	"regexp"
	"slices"
	"strings"
)

// A value of the extension hstore is held as it is printed: "key"=>"value", "other"=>NULL.

// Pairs yields those of an hstore, shorter keys first. A value is a text or NULL.
func (v Value) Pairs() iter.Seq2[string, Value] {
	return func(yield func(string, Value) bool) {
		for rest := v.s; rest != ""; rest = strings.TrimPrefix(rest, ", ") {
			var key, item Value
			key, rest = cutHStoreItem(rest)
			if item, rest = cutHStoreItem(strings.TrimPrefix(rest, "=>")); !yield(key.s, item) {
				return
			}
		}
	}
}

func cutHStoreItem(s string) (item Value, rest string) {
	if !strings.HasPrefix(s, `"`) {
		return Null, s[min(len(s), len("NULL")):]
	}
	if end := 1 + strings.IndexAny(s[1:], `"\`); end > 0 && s[end] == '"' {
		return Text(s[1:end]), s[end+1:]
	}
	var text []byte
	i := 1
	for ; i < len(s) && s[i] != '"'; i++ {
		if s[i] == '\\' && i+1 < len(s) {
			i++
		}
		text = append(text, s[i])
	}
	return Text(string(text)), s[min(i+1, len(s)):]
}

var hstorePair = regexp.MustCompile(`^ *("(?:[^"\\]|\\.)*"|[\w.:/@+-]+) *=> *("(?:[^"\\]|\\.)*"|[\w.:/@+-]+) *(?:,|$)`)

// parseHStore reads the usual forms. Releases differ on the others, and on which of two equal keys stays.
func parseHStore(text string) (Value, error) {
	unsupported := unreadable(HStoreType)
	var pairs []Tree
	for rest := text; strings.TrimLeft(rest, " ") != ""; {
		parts := hstorePair.FindStringSubmatch(rest[:min(len(rest), 1<<16)])
		if parts == nil || len(text) > 1<<16 {
			return Null, unsupported
		}
		items := []Value{Text(parts[1]), Text(parts[2])}
		for i, item := range items {
			if item.s[0] == '"' || i == 1 && strings.EqualFold(item.s, "null") {
				items[i], _ = cutHStoreItem(item.s)
			}
		}
		pairs, rest = append(pairs, Tree{Key: items[0].s, Scalar: items[1]}), rest[len(parts[0]):]
	}
	distinct := SortMembers(slices.Clone(pairs))
	if len(distinct) < len(pairs) {
		return Null, unsupported
	}
	return HStore(distinct), nil
}

// HStore makes one from the keys and scalars of members that are in order.
func HStore(pairs []Tree) Value {
	var printed []byte
	backslash := func(byte) byte { return '\\' }
	for i, pair := range pairs {
		printed = append(appendQuoted(append(printed, ", "[:min(2*i, 2)]...), pair.Key, backslash), "=>"...)
		if pair.Scalar.IsNull() {
			printed = append(printed, "NULL"...)
		} else {
			printed = appendQuoted(printed, pair.Scalar.s, backslash)
		}
	}
	return Text(string(printed))
}
