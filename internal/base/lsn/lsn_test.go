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

func TestADatabasesHistoriesShareOnlyTheirHighBits(t *testing.T) {
	first := History(0).Next(^uint64(0))
	if first != 1<<53-1 {
		t.Fatalf("the first is %#x", uint64(first))
	}
	for _, random := range []uint64{0, 0x123456789abcdef, ^uint64(0)} {
		if next := first.Next(random); next == first || next>>33 != first>>33 {
			t.Errorf("%#x follows %#x", uint64(next), uint64(first))
		}
	}
}
