package value

import (
	"encoding/json"
	"testing"
)

// Directories and peers of releases that took these types for opaque have the same documents and rows.
func TestLearntTypesKeepTheirStoredForm(t *testing.T) {
	for document, want := range map[string]struct{ name, text string }{
		`{"base":"opaque","name":"pg_catalog.tstzrange"}`:                    {"tstzrange", `["2024-03-01 09:00:00+00",)`},
		`{"base":"opaque","name":"pg_catalog.int4multirange"}`:               {"int4multirange", `{[1,3),[5,6)}`},
		`{"base":"opaque","structured":true,"name":"pg_catalog._daterange"}`: {"daterange[]", `{"[2024-03-01,)",NULL}`},
		`{"base":"opaque","structured":true,"name":"extensions._ltree"}`:     {"extensions.ltree[]", `{é.b,""}`},
		`{"base":"opaque","name":"public.ltree"}`:                            {"ltree", `é.b`},
		`{"base":"opaque","structured":true,"name":"public.geometry"}`:       {"geometry", `010200000000000000`},
		`{"base":"opaque","name":"public.cube"}`:                             {"cube", `(NaN)`},
	} {
		var typ Type
		if err := json.Unmarshal([]byte(document), &typ); err != nil {
			t.Fatal(err)
		}
		if again, _ := json.Marshal(typ); string(again) != document || typ.ColumnName() != want.name {
			t.Errorf("%s is written as %s, and named %s", document, again, typ.ColumnName())
		}
		if held := Stored(typ, want.text); held != Text(want.text) {
			t.Errorf("%s is held as %#v", want.text, held)
		}
		if read, err := ParseStored(typ, want.text); err != nil || read.String() != want.text || read.Kind() != typ.Kind() {
			t.Errorf("%s is read as %#v, %v", want.text, read, err)
		}
	}
}
