package lsn

import "testing"

func FuzzParse(f *testing.F) {
	for _, text := range []string{"0/16B3748", "ffffffff/0", "1/100000000", "16B3748", "/"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		p, err := Parse(text)
		if again, againErr := Parse(p.String()); err == nil && (againErr != nil || again != p) {
			t.Errorf("%q prints as %s, which reads as %s, %v", text, p, again, againErr)
		}
	})
}
