package entry

import "testing"

func FuzzParseSnapshot(f *testing.F) {
	for _, text := range []string{"10:20:10,14,15", "4294967290:4294967300:", "7", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		s, err := ParseSnapshot(text)
		if err != nil {
			return
		}
		for _, id := range append(s.running, s.next) {
			if s.Sees(id) {
				t.Errorf("%q sees transaction %d", text, id)
			}
		}
	})
}
