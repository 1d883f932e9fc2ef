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

func TestSnapshotsSeeAcrossWraparound(t *testing.T) {
	s, err := ParseSnapshot("4294967290:4294967300:4294967290,4294967299")
	if err != nil {
		t.Fatal(err)
	}
	for id, want := range map[uint32]bool{4294967289: true, 4294967290: false, 4294967295: true, 3: false, 4: false, 5: false} {
		if s.Sees(id) != want {
			t.Errorf("it sees %d: %v", id, !want)
		}
	}
}
