package gateway_test

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestCostlyQueriesAreJudgedAFewAtATime(t *testing.T) {
	t.Parallel()
	places := max(1, runtime.GOMAXPROCS(0)/2)
	for name, c := range map[string]struct {
		user func(int) string
		most int
	}{
		"of one user":   {func(int) string { return "ann" }, 1},
		"of visitors":   {func(int) string { return "" }, 1},
		"of many users": {func(i int) string { return strings.Repeat("u", i+1) }, places},
	} {
		t.Run(name, func(t *testing.T) {
			var judging atomic.Int64
			n := gt.Start(t, withLimits(gateway.Limits{Stall: untimed}), func(config *gateway.Config) {
				config.Allow = func(_, sent string) (gateway.Permit, error) {
					if now := judging.Add(1); now > int64(c.most) {
						t.Errorf("%d are judged at once", now)
					}
					defer judging.Add(-1)
					time.Sleep(20 * time.Millisecond) // This is the work.
					return gateway.Permit{SQL: sent}, nil
				}
			})
			sessions := map[*peer]*gt.Session{}
			for i := range places + 4 {
				p, session := signIn(t, n, gt.Token(t, c.user(i)))
				sessions[p] = session
			}
			for p := range sessions {
				p.subscribe(1, strings.Repeat("q", 60_000))
			}
			for _, session := range sessions {
				gt.Expect[delivery.Subscription](session)
			}
		})
	}
}
