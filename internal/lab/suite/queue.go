package main

import (
	"cmp"
	"context"
	"math"
	"slices"
)

// orderQueue puts the longest jobs first, so that all cores finish together. Before even those go the jobs
// that need every core: later, each would leave cores idle while it waited for the others to end.
func orderQueue(jobs []*job, cores int) {
	urgency := func(j *job) float64 {
		if j.room.cores >= cores {
			return math.Inf(1)
		}
		return j.seconds
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(urgency(b), urgency(a)) })
	for i, j := range jobs {
		j.place = i + 1
	}
}

// runQueue starts each job in its turn, once enough cores are free, and passes on the results one at a time.
// No job passes another, or narrow ones would keep a wide one waiting to the end.
func runQueue(ctx context.Context, jobs []*job, cores []int, run func(*job, []int) result, done func(result)) {
	type ending struct {
		result result
		cores  []int
	}
	free, endings := slices.Clone(cores), make(chan ending)
	awaitFree := func(count int) {
		for len(free) < count {
			e := <-endings
			free = append(free, e.cores...)
			done(e.result)
		}
	}
	for _, j := range jobs {
		count := j.room.within(len(cores)).cores
		awaitFree(count)
		if ctx.Err() != nil {
			break
		}
		slices.Sort(free)
		own := slices.Clone(free[:count])
		free = free[count:]
		go func() { endings <- ending{run(j, own), own} }()
	}
	awaitFree(len(cores))
}
