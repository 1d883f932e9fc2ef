package gateway_test

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestClientsThatWereNotHandedOverAreSentAwayInTurn(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	sentAway := make([]time.Time, 100)
	var waits []func()
	for i := range sentAway {
		p, _ := signIn(t, n, gt.Token(t, strconv.Itoa(i)))
		waits = append(waits, func() {
			p.expectClose("57P01")
			sentAway[i] = time.Now()
		})
	}
	var waiting sync.WaitGroup
	for _, wait := range waits {
		waiting.Go(wait)
	}
	began := time.Now()
	n.Stop()
	waiting.Wait()
	slices.SortFunc(sentAway, time.Time.Compare)
	for i, at := range sentAway { // A busy machine can only make them later.
		if at.Sub(began) < time.Duration(i)*time.Millisecond {
			t.Fatalf("%d clients were sent away within %v", i+1, at.Sub(began))
		}
	}
}
