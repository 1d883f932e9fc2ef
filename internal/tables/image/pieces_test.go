package image

import (
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

func TestLargeValuesComeBackWholeAndLeaveNoPieces(t *testing.T) {
	t.Parallel()
	in, err := Pebble{}.Create(vfs.NewMemory(), prefix)
	check(t, err)
	defer in.Close()
	keys := []string{"keysa", "keysa\x00", "keysa-", "keysb", "keysb\xff", "keysc"}
	sizes := []int{0, 1, pieceBytes, pieceBytes + 1, 3 * pieceBytes}
	rng, want := rand.New(rand.NewPCG(1, 1)), entries{}
	change := func(w Writer) (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			key := keys[i]
			delete(want, key)
			switch choice := rng.IntN(8); {
			case choice == 0 && i+1 < len(keys):
				err = w.Clear(Span{key, keys[i+1]})
			case choice == 1:
				err = w.Delete([]byte(key))
			default:
				size := sizes[rng.IntN(len(sizes))]
				want[key] = strings.Repeat(string(rune('a'+rng.IntN(26)))+"123456", size/7+1)[:size]
				err = w.Set([]byte(key), []byte(want[key]))
			}
			i += rng.IntN(2)
		}
		return err
	}
	for step := range 20 {
		if step%5 == 0 {
			finish := in.Bulk()
			check(t, in.Write(change))
			check(t, in.Write(change))
			check(t, finish())
		} else {
			check(t, in.Write(change))
		}
		forward, err := read(in)
		check(t, err)
		backward, byKey, spare := entries{}, entries{}, 0
		check(t, in.ScanBackward(Everything, func(key, value []byte) error { backward[string(key)] = string(value); return nil }))
		check(t, in.Get(keys, func(i int, value []byte) { byKey[keys[i]] = string(value) }))
		if !maps.Equal(forward, want) || !maps.Equal(backward, want) || !maps.Equal(byKey, want) {
			t.Fatalf("step %d gives other values", step)
		}
		for _, value := range want {
			if len(value) > pieceBytes {
				spare -= 2 + (len(value)-1)/pieceBytes
			}
		}
		if check(t, in.Scan(Everything.pieces(), func(_, _ []byte) error { spare++; return nil })); spare != 0 {
			t.Fatalf("step %d leaves %d pieces too many", step, spare)
		}
	}
}

func TestAClearedLargeValueLeavesTheDisk(t *testing.T) {
	t.Parallel()
	in, err := Pebble{}.Create(vfs.NewMemory(), prefix)
	check(t, err)
	defer in.Close()
	large := make([]byte, 2*pieceBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	check(t, in.Write(func(w Writer) error { return w.Set([]byte("b1"), large) }))
	check(t, in.Write(func(w Writer) error { return w.Clear(Span{"b", "c"}) }))
	if check(t, in.Reclaim([]Span{{"b", "c"}})); in.Bytes() > pieceBytes/2 {
		t.Errorf("the image still has %d bytes", in.Bytes())
	}
}
