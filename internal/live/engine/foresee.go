package engine

import (
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
)

// Foresee takes the changes that open transactions are expected to make, so that their commits take less
// time to route. It is never called at the same time as Advance.
func (e *Engine) Foresee(guesses []entry.TableChange) {
	ep := e.current.Load()
	if ep == nil || len(guesses) == 0 {
		return
	}
	ep.forecast.Add(guesses, func(forms match.Forms) {
		for _, s := range ep.shards {
			s.router.Lock()
			s.router.CountForms(forms)
			s.router.Unlock()
		}
	})
}

// settleForecast gives commits the groups that were made for them, before the log has them.
func (ep *epoch) settleForecast(commits []entry.Commit) {
	for i := range commits {
		ep.forecast.Settle(&commits[i])
		if commits[i].Groups != nil {
			ep.metrics.foreseen.Inc()
		}
	}
}
