package member

import "testing"

func FuzzParseLease(f *testing.F) {
	f.Add(lease{Format: leaseFormat, Holder: "a:1", History: 7, Generation: 2, Roster: []string{"a:1", "b:1"}}.document())
	f.Add(`{"format": 99}`)
	f.Fuzz(func(t *testing.T, document string) {
		l, err := parseLease(document)
		if again, againErr := parseLease(l.document()); err == nil && (againErr != nil || again.document() != l.document()) {
			t.Errorf("%+v reads back as %+v, %v", l, again, againErr)
		}
	})
}
