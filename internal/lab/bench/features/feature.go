package features

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// signInTime is when no further users of a slow feature are signed in.
	signInTime = 5 * time.Second
	// Each of these counts is even, so that the writes leave the tables as they were.
	updates      = 10
	missedWrites = 10
	bulks        = 4
	resumes      = 3
)

// bulkWrite changes 1,000 rows from all groups, in a column that the queries show.
const bulkWrite = "UPDATE items SET n = n %s 1 WHERE id > 1000 AND id <= 2000"

// crowd is the users of one feature. The first is the one whose result the writes change.
type crowd []*viewer

func (c crowd) close() {
	for _, v := range c {
		v.client.Close()
	}
}

// gather signs in users one after another. The caller must close the crowd, also after an error.
func (r *run) gather(ctx context.Context, f *feature) (c crowd, err error) {
	for start := time.Now(); len(c) < r.Users && (len(c) < 2 || time.Since(start) < signInTime); {
		v, err := r.signIn(ctx, f, len(c)+1)
		if err != nil {
			return c, err
		}
		if c = append(c, v); len(c) == 1 {
			start = time.Now()
		}
	}
	return c, nil
}

// commit runs a statement in one transaction with the next tick.
func (r *run) commit(ctx context.Context, sql string) error {
	r.ticks++
	return r.exec(ctx, fmt.Sprintf("BEGIN; %s; UPDATE tick SET n = %d; COMMIT", sql, r.ticks))
}

// deliver commits a statement, and gives the time from its commit until the last of some users has it.
func (r *run) deliver(ctx context.Context, sql string, to crowd) (longest time.Duration, err error) {
	if err := r.commit(ctx, sql); err != nil {
		return 0, err
	}
	for _, v := range to {
		arrived, committed, err := v.await(ctx, r.ticks)
		if err != nil {
			return 0, err
		}
		longest = max(longest, arrived.Sub(committed))
	}
	return longest, nil
}

// write gives the feature's statement for a turn. They alternate between doing and undoing.
func (f *feature) write(turn int) string {
	if turn%2 == 0 {
		return cmp.Or(f.do, addStar)
	}
	return cmp.Or(f.undo, removeStar)
}

func (r *run) timeFeature(ctx context.Context, f *feature) error {
	timing := Timing{Name: f.name}
	c, err := r.gather(ctx, f)
	defer c.close()
	if err == nil {
		err = r.timeCrowd(ctx, c, &timing)
	}
	if refused, ok := errors.AsType[refusal](err); ok {
		timing.Refused, err = refused.Error(), r.exec(ctx, f.write(1))
	}
	r.report.Features = append(r.report.Features, timing)
	return err
}

func (r *run) timeCrowd(ctx context.Context, c crowd, timing *Timing) error {
	first := c[0]
	var waits, delays, bulkDelays []time.Duration
	for _, v := range c[len(c)/2:] {
		waits = append(waits, v.waited)
	}
	timing.Users, timing.ColdMS, timing.FirstMS = len(c), milliseconds(first.waited), median(waits)
	for turn := range updates {
		delay, err := r.deliver(ctx, first.feature.write(turn), c)
		delays = append(delays, delay)
		if err == nil && turn < 2 {
			err = r.compare(ctx, first)
		}
		if err != nil {
			return err
		}
	}
	timing.UpdateMS, timing.PrimaryMS = median(delays), milliseconds(first.primary)
	if seen, _ := first.counts(); seen != updates {
		return cmp.Or(r.compare(ctx, first), fmt.Errorf("%d writes changed the result %d times", updates, seen))
	}
	for turn := range bulks {
		delay, err := r.deliver(ctx, fmt.Sprintf(bulkWrite, []string{"+", "-"}[turn%2]), c)
		bulkDelays = append(bulkDelays, delay)
		if err == nil && turn == 0 {
			err = r.compare(ctx, c[len(c)-1])
		}
		if err != nil {
			return err
		}
	}
	timing.BulkMS = median(bulkDelays)
	return r.timeResumes(ctx, c, timing)
}

func (r *run) timeResumes(ctx context.Context, c crowd, timing *Timing) error {
	first := c[0]
	var times []time.Duration
	for range resumes {
		first.client.Disconnect()
		for turn := range missedWrites {
			if _, err := r.deliver(ctx, first.feature.write(turn), c[1:]); err != nil {
				return err
			}
		}
		start := time.Now()
		first.client.Reconnect()
		arrived, _, err := first.await(ctx, r.ticks)
		if err != nil {
			return err
		}
		times = append(times, arrived.Sub(start))
	}
	timing.ResumeMS = median(times)
	_, timing.Resets = first.counts()
	return r.compare(ctx, first)
}

func median(times []time.Duration) float64 {
	slices.Sort(times)
	return milliseconds((times[(len(times)-1)/2] + times[len(times)/2]) / 2)
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
