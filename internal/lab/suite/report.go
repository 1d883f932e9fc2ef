package main

import (
	"fmt"
	"io"
	"time"
)

// counts has tests, subtests and scripts.
type counts struct{ passed, failed, skipped int }

// report prints a line as each job ends, and all that the failed ones printed at the end.
type report struct {
	out     io.Writer
	started time.Time
	verbose bool

	counts
	times         times
	failures      []result
	reserved, cpu time.Duration
}

func (p *report) add(r result) {
	failedBefore := p.failed
	for _, v := range r.verdicts {
		switch v.outcome {
		case "PASS":
			p.passed++
		case "FAIL":
			p.failed++
		default:
			p.skipped++
			if p.verbose {
				fmt.Fprintf(p.out, "skipped %s (%s)\n", r.job.nameOf(v.test), r.log)
			}
		}
	}
	// A script, a crash or a race outside any test fails without a verdict.
	if r.err != nil && p.failed == failedBefore {
		p.failed++
	}
	outcome := "ok"
	if p.failed > failedBefore {
		outcome, p.failures = "FAIL", append(p.failures, r)
	} else {
		p.notePass(r)
	}
	p.reserved += r.wall * time.Duration(r.room.cores)
	p.cpu += r.cpu
	fmt.Fprintf(p.out, "%4.0f s  %-4s %03d %6.1f s, %.1f of %d cores  %s\n", time.Since(p.started).Seconds(), outcome,
		r.job.place, r.wall.Seconds(), r.cpu.Seconds()/max(r.wall.Seconds(), 0.001), r.room.cores, r.job)
}

func (p *report) notePass(r result) {
	if r.job.script != "" {
		p.passed++
	}
	if len(r.job.tests) <= 1 {
		p.times[r.job.String()] = r.wall.Seconds()
		return
	}
	// Tests that ran at once share the job's time, so that the times of a batch add up to no more than it took.
	var sum float64
	for _, test := range r.job.tests {
		sum += r.secondsOf(test, r.room.parallel)
	}
	for _, test := range r.job.tests {
		p.times[r.job.nameOf(test)] = r.secondsOf(test, r.room.parallel) * r.wall.Seconds() / max(sum, r.wall.Seconds())
	}
}

func (p *report) finish() {
	for _, r := range p.failures {
		fmt.Fprintf(p.out, "\n==== %s: %v\n%s\n", r.job, r.err, r.text)
	}
	for _, r := range p.failures {
		fmt.Fprintf(p.out, "FAIL %s (%s)\n", r.job, r.log)
		for _, v := range r.verdicts {
			if v.outcome == "FAIL" {
				fmt.Fprintf(p.out, "     %s\n", v.test)
			}
		}
	}
	fmt.Fprintf(p.out, "Took %s. The jobs held %.0f core-minutes, and used %.0f.\n", time.Since(p.started).Round(time.Second), p.reserved.Minutes(), p.cpu.Minutes())
}
