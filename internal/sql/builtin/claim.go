package builtin

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/base/claimpath"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// These take a token's claims as text and the name of one of them, and give its text. The claim is
// NULL if it is missing or null.
var (
	// Claim follows a claimpath.Path.
	Claim = claimFunc("claim", func(claims value.Document, path string) value.Document {
		found := claimpath.Find(claimpath.Stored(path), claims, func(of value.Document, key string) []value.Document {
			if found := member(of, key, func(string, string) bool { return false }); found != "" && found.Type() != value.JSONNull {
				return []value.Document{found}
			}
			return nil
		})
		return cmp.Or(found...)
	})
	// ClaimInAnyCase is for a key that is part of a setting's name, in which case does not count.
	ClaimInAnyCase = claimFunc("claim in any case", func(claims value.Document, key string) value.Document {
		return member(claims, key, strings.EqualFold)
	})
)

func claimFunc(name string, find func(claims value.Document, name string) value.Document) *Func {
	return &Func{Name: name, Result: value.Of(value.BaseText), Strict: true, Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
		claims, err := value.ParseJSONB(args[0].Str())
		if err != nil {
			return value.Null, nil //nolint:nilerr // What is not JSON has no claims.
		}
		if found := find(claims.Document(), args[1].Str()); found != "" {
			return finisher(value.BaseText)(found, nil)
		}
		return value.Null, nil
	}}
}

// member prefers the key as it is written to any other that matches. In an array, a key is an index as in a JSON pointer.
func member(object value.Document, want string, matches func(a, b string) bool) (found value.Document) {
	if object.Type() != value.JSONObject {
		if index, ok := pathIndex(want); ok && index >= 0 && strconv.Itoa(index) == want {
			return item(object, index)
		}
		return ""
	}
	for quoted, item := range object.Items() {
		if key, _ := quoted.Unquote(); key == want || found == "" && matches(key, want) {
			found = item
		}
	}
	return found
}

// OnlyMembers takes jsonb and some keys, and leaves out an object's other members.
var OnlyMembers = &Func{Name: "only members", Result: value.Of(value.BaseJSONB), Strict: true, Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
	whole := args[0].Document()
	if whole.Type() != value.JSONObject {
		return args[0], nil
	}
	var kept []string
	for quoted, item := range whole.Items() {
		key, _ := quoted.Unquote() // It is valid in jsonb.
		if slices.ContainsFunc(args[1:], func(wanted value.Value) bool { return wanted.Str() == key }) {
			kept = append(kept, string(quoted)+": "+string(item))
		}
	}
	return value.JSONB(value.Document("{" + strings.Join(kept, ", ") + "}")), nil
}}
