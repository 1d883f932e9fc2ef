package builtin

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The order is PostgreSQL's in a database with the ICU locale en-US.
func TestJSONBOrdersItsStringsInTheCollation(t *testing.T) {
	sorted := []string{
		`[]`, `null`, `""`, `"_b"`, `"a"`, `"A"`, `"ä"`, `"ab"`, `"B"`, `2`, `10`, `false`, `["a"]`, `["B"]`, `[[]]`, `["a", "Z"]`, `["ab", "a"]`,
		`{}`, `{"a": "b"}`, `{"a": "C"}`, `{"a": 1}`, `{"B": "a"}`, `{"B": 1, "a": 1}`, `{"c": 1, "aa": 1}`,
	}
	key, err := SortKey(value.Of(value.BaseJSONB), catalog.Collation{Provider: "icu", Locale: "en-US"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	var keys []value.Value
	for _, text := range sorted {
		document, err := value.ParseJSONB(text)
		if err == nil {
			document, err = call(key, document)
		}
		if err != nil || slices.ContainsFunc(keys, func(earlier value.Value) bool { return value.Compare(earlier, document) >= 0 }) {
			t.Errorf("%s is out of order: %v", text, err)
		}
		keys = append(keys, document)
	}
}
