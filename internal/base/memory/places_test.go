package memory

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestACrowdHoldsUpOnlyItsOwnKind(t *testing.T) {
	const usual, crowd, other = 16, 1, 2
	places := NewPlaces(usual)
	var held []Place
	for range 1000 {
		places.Queue(crowd, func(p Place) bool { held = append(held, p); return true })
	}
	if len(held) != usual || !places.Crowded() {
		t.Fatalf("the crowd has %d places", len(held))
	}
	if p := places.Try(other); !p.Held() {
		t.Error("another kind has none")
	}
	cancelled := make(chan struct{})
	close(cancelled)
	if p := places.Await(crowd, cancelled); p.Held() {
		t.Error("a latecomer has passed the crowd")
	}
}

func TestPlacesAreBoundedAndEachKindIsServedInOrder(t *testing.T) {
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 0))
		usual, kinds := 1+r.IntN(20), 1+r.IntN(60)
		places, asked, served := NewPlaces(usual), make([]int, kinds), make([]int, kinds)
		var held []Place
		for step := 0; step < 500 || len(held) > 0; step++ {
			if step < 500 && (len(held) == 0 || r.IntN(3) > 0) {
				kind, wanted := r.IntN(1+r.IntN(kinds)), r.IntN(5) > 0
				nth := asked[kind]
				asked[kind]++
				places.Queue(uint64(kind), func(p Place) bool {
					if served[kind] != nth {
						t.Fatalf("seed %d: number %d of a kind came in place of %d", seed, nth, served[kind])
					}
					served[kind]++
					if wanted {
						held = append(held, p)
					}
					return wanted
				})
			} else {
				i := r.IntN(len(held))
				p := held[i]
				held = slices.Delete(held, i, i+1)
				p.Leave()
				p.Leave()
			}
			if places.Taken() != len(held) || len(held) > 2*usual || len(held) < usual && !slices.Equal(asked, served) {
				t.Fatalf("seed %d: %d of %d are held, %d are counted, and %v of %v are served", seed, len(held), usual, places.Taken(), served, asked)
			}
		}
	}
}
