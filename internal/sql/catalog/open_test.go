package catalog

import (
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The catalog is what 4179e33 stores for a lone tenant() RETURNS email.
func TestAnUpgradeKeepsTheDomainOfAFunctionWithoutParameters(t *testing.T) {
	text := value.Of(value.BaseText)
	tenant := &Function{Result: text}
	stored := Catalog{Version: 1, Functions: []*Function{tenant}, Domains: []*Domain{{Name: "email", Type: text, NotNull: true}}}
	stored.StandIn.LastID = 1
	var wrong error
	if stored.Upgrade(); tenant.ResultDomain == "" && tenant.Unsupported == "" {
		wrong = errors.New("it may be called, and its result is not checked")
	}
	testkit.KnownBug(t, "user-8", wrong)
}
