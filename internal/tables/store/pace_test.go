package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestALongSortReportsAndGivesTheFirstError(t *testing.T) {
	r, keys := rand.New(rand.NewPCG(1, 0)), make([]string, 20_000)
	for i := range keys {
		keys[i] = strconv.Itoa(r.Int())
	}
	reports, stop := 0, errors.New("stop")
	p := pace{progress: func(int) error {
		if reports++; reports == 10 {
			return stop
		}
		return nil
	}}
	if err := p.sort(keys); !errors.Is(err, stop) || reports != 10 || !slices.IsSorted(keys) {
		t.Errorf("got %v after %d reports", err, reports)
	}
}
