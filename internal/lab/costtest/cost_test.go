package costtest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first schema")
	seeds     = flag.Uint64("seeds", 4, "the number of schemas")
	rounds    = flag.Int("rounds", 2, "the queries of each shape on each schema")
	only      = flag.String("only", "", "the one query to judge, as its shape and round, such as ranking.1")
	// all shows the kinds of query that are known to cost too much. It is off because the test then fails. Turn it on to
	// work on one. It gains nothing that was measured, and has no journal entry.
	all = flag.Bool("all", false, "also fail on the kinds in testdata/unmet.txt")
	// brief saves the search for a smaller case, a gain that was not measured. It is off because that case explains a
	// failure. Turn it on to survey many seeds. It has no journal entry.
	brief = flag.Bool("brief", false, "print only a line for each failure, and seek no smaller case")
)

// kind names a check, on the queries of one shape whose tables have one sort of policy.
func kind(q *query, w *world, c check) string { return fmt.Sprintf("%s/%s/%s", q.shape, q.guard(w), c) }

// What a query costs is within bounds, at opening and for commits, however it is spelled.
func TestCosts(t *testing.T) {
	text, err := os.ReadFile("testdata/unmet.txt")
	testkit.Check(t, err)
	unmet := strings.Fields(string(text))
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			b := newBench(t, seed)
			for round := range *rounds {
				for i, s := range shapes {
					name := fmt.Sprint(s.name, ".", round)
					q := s.draw(b.world, rand.New(rand.NewPCG(seed, uint64(1+round*100+i))))
					wanted := slices.DeleteFunc(slices.Clone(checks), func(c check) bool { return !*all && slices.Contains(unmet, kind(q, b.world, c)) })
					if *only == "" || *only == name {
						b.report(q, wanted, fmt.Sprintf("-all -seed %d -seeds 1 -rounds %d -only %s", seed, round+1, name))
					}
				}
			}
		})
	}
}

func (b *bench) report(q *query, wanted []check, flags string) {
	failed := b.judge(q, wanted)
	for _, c := range checks {
		e, found := failed[c]
		if !found {
			continue
		}
		headline := fmt.Sprintf("%s is %.1f times its bound: go test ./internal/lab/costtest %s", kind(q, b.world, c), e.factor(), flags)
		if *brief {
			b.t.Error(headline)
			continue
		}
		small, e := b.shrink(q, c, e)
		var policies []string
		for _, name := range small.tables(b.world) {
			policies = append(policies, b.world.policies[name]...)
		}
		b.t.Errorf("%s\nIn its smallest case the bound is %d, and it takes %d %s\n%s\n%s", headline, e.bound, e.got, e.what, b.world.sizes(), strings.Join(policies, "\n"))
	}
}

// shrink leaves out each part of a query that a check fails without.
func (b *bench) shrink(q *query, c check, e excess) (*query, excess) {
	for i := range slices.Backward(q.parts) {
		if still, found := b.judge(q.without(i), []check{c})[c]; found {
			q, e = q.without(i), still
		}
	}
	return q, e
}
