package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/fanlight/fanlight/client"
)

const (
	// Users who lose one node within lossGap of each other belong to one loss.
	lossGap = 10 * time.Second
	// leastLoss is the least time for which a loss's effect on the other users is followed.
	leastLoss = 5 * time.Second
	// reportedLosses bounds the losses in a report. Those of the most users are kept.
	reportedLosses = 50
)

// Outage is one user's time without a node, unless churn caused it.
type Outage struct {
	// Node is the place of the lost node among the assignment's URLs.
	Node int32
	// Period runs from the last that any of the worker's users heard of that node, until this user is
	// where the others were when it got another. A worker keeps it on its own clock.
	Period
	Attempts int
	// Connected is the time until a node served the user, and Timing has its parts.
	Connected time.Duration
	Timing    client.Timing
}

// Loss describes what users saw when they lost a node.
type Loss struct {
	Node  string  `json:"node"`
	AtS   float64 `json:"at_s"`
	Users int     `json:"users"`
	// These are how long they waited, and the most connections that one of them tried.
	P50MS    float64 `json:"p50_ms"`
	P99MS    float64 `json:"p99_ms"`
	MaxMS    float64 `json:"max_ms"`
	Attempts int     `json:"attempts"`
	// PhasesP99MS has each part of their waits, and TLSResumed the users whose handshake was a short one.
	PhasesP99MS map[string]float64 `json:"phases_p99_ms"`
	TLSResumed  int                `json:"tls_resumed"`
	// These are the delays meanwhile of the users who kept their nodes.
	OthersP99MS float64 `json:"others_p99_ms"`
	OthersMaxMS float64 `json:"others_max_ms"`

	period Period
}

// phases splits the wait. It is noticing until the attempt that worked began, which includes any that did not.
func (o *Outage) phases() map[string]time.Duration {
	t := o.Timing
	return map[string]time.Duration{
		"noticing": o.Connected - t.TCP - t.TLS - t.Upgrade - t.SignIn, "tcp": t.TCP, "tls": t.TLS, "upgrade": t.Upgrade, "sign_in": t.SignIn,
		"replay": time.Duration(o.To-o.From)*time.Microsecond - o.Connected,
	}
}

// outagesOf gives the user's outages on the primary's clock.
func (r *DelayRequest) outagesOf(u *user) (outages []Outage) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, o := range u.outages {
		offset := r.offsetAt(o.From).Microseconds()
		o.From, o.To = o.From-offset, o.To-offset
		outages = append(outages, o)
	}
	return outages
}

// sparedDelays gives, for each of the request's periods, the delays of the users who had no outage in it.
func sparedDelays(users []*user, request *DelayRequest) (delays []*hdrhistogram.Snapshot) {
	for _, period := range request.Periods {
		spared, one := newDurations(), *request
		one.Periods = []Period{period}
		for _, u := range users {
			if !slices.ContainsFunc(request.outagesOf(u), func(o Outage) bool { return o.From <= period.To && period.From <= o.To }) {
				one.each(u, func(s sample, delay time.Duration) { spared.add(delay, int64(s.updates)) })
			}
		}
		delays = append(delays, spared.Export())
	}
	return delays
}

// groupOutages makes losses of the outages that reach into the measurement, in the order of time.
func groupOutages(outages []Outage, measured Period, urls []string) (losses []Loss) {
	outages = slices.DeleteFunc(outages, func(o Outage) bool { return o.To < measured.From || o.From > measured.To })
	slices.SortFunc(outages, func(a, b Outage) int { return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.From, b.From)) })
	for len(outages) > 0 {
		first, waits, phases := outages[0], newDurations(), map[string]durations{}
		loss := Loss{Node: urls[first.Node], AtS: round(float64(first.From-measured.From) / 1e6), period: Period{first.From, first.From + leastLoss.Microseconds()}}
		for last := first.From; len(outages) > 0 && outages[0].Node == first.Node && outages[0].From-last < lossGap.Microseconds(); outages = outages[1:] {
			o := outages[0]
			waits.add(time.Duration(o.To-o.From)*time.Microsecond, 1)
			for name, took := range o.phases() {
				if _, ok := phases[name]; !ok {
					phases[name] = newDurations()
				}
				phases[name].add(max(took, 0), 1)
			}
			if o.Timing.TLSResumed {
				loss.TLSResumed++
			}
			last, loss.Attempts, loss.period.To = o.From, max(loss.Attempts, o.Attempts), max(loss.period.To, o.To)
		}
		loss.Users, loss.P50MS, loss.P99MS, loss.MaxMS = int(waits.TotalCount()), waits.ms(50), waits.ms(99), waits.ms(100)
		loss.PhasesP99MS = map[string]float64{}
		for name, took := range phases {
			loss.PhasesP99MS[name] = took.ms(99)
		}
		losses = append(losses, loss)
	}
	slices.SortStableFunc(losses, func(a, b Loss) int { return cmp.Compare(b.Users, a.Users) })
	losses = losses[:min(len(losses), reportedLosses)]
	slices.SortStableFunc(losses, func(a, b Loss) int { return cmp.Compare(a.AtS, b.AtS) })
	return losses
}

// collectLosses has the workers describe their users' outages.
func (r *run) collectLosses(ctx context.Context, measured Period, clocks clocks) ([]Loss, error) {
	outages, err := callAll[[]Outage](ctx, &r.fleet, "Outages", clocks.request(nil, nil))
	if err != nil {
		return nil, err
	}
	losses := groupOutages(slices.Concat(outages...), measured, r.target.URLs)
	var periods []Period
	for _, loss := range losses {
		periods = append(periods, loss.period)
	}
	shares, err := callAll[[]*hdrhistogram.Snapshot](ctx, &r.fleet, "Spared", clocks.request(periods, nil))
	for i := range losses {
		others := newDurations()
		for _, share := range shares {
			others.merge(share[i])
		}
		losses[i].OthersP99MS, losses[i].OthersMaxMS = others.ms(99), others.ms(100)
	}
	return losses, err
}
