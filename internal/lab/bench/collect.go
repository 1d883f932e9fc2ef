package bench

import (
	"context"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/lab/workload"
)

// clocks has the primary's skew against this machine, and each worker's against the primary.
type clocks struct {
	primary skew
	// The workers are measured at both ends of between, since clocks drift by milliseconds a minute.
	workers, later []skew
	between        Period
}

// period gives the stretch of the primary's clock that is sure to cover a span of this machine's.
func (c clocks) period(span workload.Span) Period {
	return Period{From: span.Start.Add(c.primary.Low).UnixMicro(), To: span.End.Add(c.primary.High).UnixMicro()}
}

func (c clocks) request(periods, bulks []Period) func(worker int) any {
	return func(i int) any {
		offset := c.workers[i].offset()
		return &DelayRequest{Offset: offset, Drift: c.later[i].offset() - offset, Drifting: c.between, Periods: periods, Bulks: bulks}
	}
}

// collectDelays has the workers sum up the commits of the measurement.
func (r *run) collectDelays(ctx context.Context, report *Report, measured workload.Span, timed []workload.Timed, clocks clocks) error {
	commits, err := r.timedCommits(ctx, timed, clocks)
	if err != nil {
		return err
	}
	var bulks []Period
	for _, t := range timed {
		for _, span := range t.Runs {
			micros, bulk := bulkOf(commits, clocks.period(span))
			bulks = append(bulks, Period{From: micros, To: micros + bulk.Longest.Microseconds()})
		}
	}
	delays, err := callAll[Delays](ctx, &r.fleet, "Delays", clocks.request([]Period{clocks.period(measured)}, bulks))
	if err != nil {
		return err
	}
	report.setDelays(delays, slices.Concat(clocks.workers, clocks.later))
	report.setMachines(r.target.URLs, delays)
	if report.Losses, err = r.collectLosses(ctx, clocks.period(measured), clocks); err != nil {
		return err
	}
	next := 0
	for _, t := range timed {
		figures := TimedFigures{Name: t.Name, Runs: []TimedRun{}}
		for _, span := range t.Runs {
			bulk, others := commits[bulks[next].From], time.Duration(0)
			for _, d := range delays {
				others = max(others, d.Bystanders[next])
			}
			next++
			figures.add(TimedRun{
				AtS: round(span.End.Sub(measured.Start).Seconds()), Deliveries: bulk.Deliveries,
				LastMS: milliseconds(bulk.Longest), OthersMaxMS: milliseconds(others),
			})
		}
		report.Timed = append(report.Timed, figures)
		if !t.Added {
			report.addBulks(figures.Runs)
		}
	}
	return nil
}

// timedCommits describes every commit that was made while a timed transaction ran.
func (r *run) timedCommits(ctx context.Context, timed []workload.Timed, clocks clocks) (map[int64]Fanout, error) {
	var runs []Period
	for _, t := range timed {
		for _, span := range t.Runs {
			runs = append(runs, clocks.period(span))
		}
	}
	shares, err := callAll[map[int64]Fanout](ctx, &r.fleet, "Fanouts", clocks.request(runs, nil))
	commits := map[int64]Fanout{}
	for _, share := range shares {
		for micros, fanout := range share {
			commits[micros] = commits[micros].plus(fanout)
		}
	}
	return commits, err
}
