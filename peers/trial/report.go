package trial

import (
	"fmt"
	"math"
	"time"
)

// Report is the outcome for one number of users. docs/internals/peers.md defines the figures.
type Report struct {
	System               string
	Users, Subscriptions int
	TPS, TargetTPS       float64
	// Delays is sorted.
	Delays []time.Duration

	// Results counts those that watched clients held, and Unknown those among them that no commit
	// had made. Behind counts watched subscriptions that never came to hold PostgreSQL's last answer.
	Results, Unknown, Behind int
	Troubles                 []string

	Cores, DatabaseCores, ClientCores, BusiestCrowd float64
}

// Delay is a percentile, or zero without samples.
func (r *Report) Delay(percentile float64) time.Duration {
	if len(r.Delays) == 0 {
		return 0
	}
	return r.Delays[int(math.Ceil(percentile/100*float64(len(r.Delays))))-1]
}

func (r *Report) String() string {
	ms := func(percentile float64) float64 { return r.Delay(percentile).Seconds() * 1000 }
	text := fmt.Sprintf("%s users=%d subs=%d tps=%.0f/%.0f p50=%.1f p95=%.0f p99=%.0f max=%.0f samples=%d unknown=%d/%d behind=%d cores=%.2f db=%.2f clients=%.1f/%.1f",
		r.System, r.Users, r.Subscriptions, r.TPS, r.TargetTPS, ms(50), ms(95), ms(99), ms(100), len(r.Delays),
		r.Unknown, r.Results, r.Behind, r.Cores, r.DatabaseCores, r.BusiestCrowd, r.ClientCores)
	if len(r.Troubles) > 0 {
		text += fmt.Sprintf(" troubles=%d first=%.80q", len(r.Troubles), r.Troubles[0])
	}
	return text
}
