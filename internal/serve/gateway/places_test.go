package gateway_test

import (
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/value"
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

func TestACostlyResultIsPrintedInItsUsersTurn(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{Stall: untimed}))
	p, session := signIn(t, n, gt.Token(t, "ann"))
	p.subscribe(1, "q")
	gt.Expect[delivery.Subscription](session)
	result := gt.Result()
	result.Rows = slices.Repeat([]value.Row{value.NewRow(value.Null, value.Float8(1.25e300))}, 20_000)
	waiting, leave := n.Gateway.HoldPrinting(n.Gateway.OnlyPayer())
	session.Send(delivery.Step{Position: 1, Resets: []delivery.Reset{{ID: 1, Result: *result}}})
	testkit.Eventually(t, "it waits for its turn", func() bool { return waiting() == 1 })
	leave()
	if got := len(p.expect(protocol.RecordStep).Items[0].Rows); got != len(result.Rows) {
		t.Errorf("got %d rows", got)
	}
}
