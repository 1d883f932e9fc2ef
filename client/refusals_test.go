package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestATokenThatACacheGivesAgainEndsTheClientOnlyAfterAWhile(t *testing.T) {
	const every = 100 * time.Millisecond
	for accepted, grace := range map[bool]time.Duration{false: repeatGrace, true: acceptedGrace} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{config: Config{RefreshToken: func(context.Context) (string, error) { return "cached", nil }}}
			signIn := func() {
				if err := c.ensureToken(t.Context()); err != nil {
					t.Fatal(err)
				}
				c.tokens.forHello()
			}
			if signIn(); accepted {
				c.tokenAccepted()
				time.Sleep(time.Hour)
			}
			start := time.Now()
			for c.mendToken(&Error{Code: string(sqlerr.InvalidAuthorization)}) && time.Since(start) < 2*grace {
				time.Sleep(every)
				signIn()
			}
			if took := time.Since(start); took < grace || took > grace+maxTokenRefusals*every {
				t.Errorf("the client gave up after %s, want %s", took, grace)
			}
		})
	}
}
