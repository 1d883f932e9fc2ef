package value

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestWhatPostgreSQLStoresButCannotReadBack(t *testing.T) {
	for _, test := range [][2]string{
		{"interval", "-2562047788:00:54.775808"},
		{"interval", "1 mon -3 days -2562047788:00:54.775808"},
		{"_interval", `{00:00:01,-2562047788:00:54.775808,NULL}`},
		{"timestamp", "294277-01-01 00:00:00"},
		{"timestamptz", "294277-01-01 00:00:00+00"},
		{"_timestamptz", `{"294277-01-01 00:00:00+00"}`},
	} {
		typ, err := LookupType(test[0], nil)
		if err != nil {
			t.Fatal(err)
		}
		if v := Stored(typ, test[1]); v.Err() != nil || v.String() != test[1] || CheckRow(NewRow(v)) != nil {
			t.Errorf("%s %s was read as %v", test[0], test[1], v)
		}
	}
}

func TestAnUnreadableValueKeepsItsIdentityAndShowsNothing(t *testing.T) {
	a, b := Stored(Of(BaseInt4), "secret"), Stored(Of(BaseInt4), "other")
	if a.Err() == nil || a == b || a != Stored(Of(BaseInt4), "secret") || strings.Contains(a.Err().Error(), "secret") || CheckRow(NewRow(a)) != nil {
		t.Errorf("got %v and %v", a.Err(), b.Err())
	}
}

func TestTheShortCutForStoredValuesAgreesWithTheGeneralWay(t *testing.T) {
	texts := []string{
		"", "t", "f", "0", "-7", " 7", "1_0", "0x1f", "2147483648", "9223372036854775808", "1.50", "1e400", "NaN", "-Infinity", "infinity", "\xff", "1\x00", "é",
		"2024-02-29", "2023-02-29", "2024-02-29 23:59:59.5", "2024-02-29 23:59:59.123456+00", "0044-03-15 BC", endOfTime, endOfTime + "+00",
		"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "{1,2}", "[1,2)",
	}
	// Each has some of its bytes replaced by those of another.
	r, samples := rand.New(rand.NewPCG(1, 2)), texts[1:]
	for range 1000 {
		text, other := []byte(samples[r.IntN(len(samples))]), samples[r.IntN(len(samples))]
		for range 1 + r.IntN(2) {
			text[r.IntN(len(text))] = other[r.IntN(len(other))]
		}
		texts = append(texts, string(text))
	}
	taken := map[Base]bool{}
	for base := range bases {
		for _, typ := range []Type{{Base: base}, {Base: base, Array: true}, {Base: base, Mod: 6}} {
			for _, text := range texts {
				got, ok := storedPlainly(&typ, text)
				if !ok {
					continue
				}
				taken[base] = true
				if want, err := ParseStored(typ.Unmodified(), text); err != nil || got != want || typ.ReadAtUse() {
					t.Errorf("%+v %q: got %v, want %v", typ, text, got, want)
				}
			}
		}
	}
	if !taken[BaseText] || !taken[BaseInt8] || !taken[BaseNumeric] || !taken[BaseTimestampTZ] {
		t.Errorf("it served only %v", taken)
	}
}
