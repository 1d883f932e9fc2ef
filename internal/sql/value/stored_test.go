package value

import (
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
