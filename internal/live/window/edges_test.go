package window

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// Windows that take rows from each other, or change their plans, equal fresh ones also amid ties and SET clauses.
func TestRandomEdges(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*seeds+2)/3; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g, r := sqlgen.NewEdges(seed), rand.New(rand.NewPCG(seed, 3))
			h := newHarness(t, g.Schema()...)
			h.config.AlwaysChoose = seed%2 == 0
			if seed%4 < 2 {
				h.share(1)
			}
			for range 40 {
				u := user(r.IntN(2)) // Only one user's windows share rows.
				for _, q := range append(g.Family(), g.Tied()) {
					if held := h.try(u, q); held.err != nil {
						h.check(held)
					}
				}
				for len(h.held) > 24 {
					h.close(h.held[r.IntN(len(h.held))])
				}
				h.commit(g.Transaction()...)
			}
			h.closeAll()
		})
	}
}
