package auth

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

const revokingSecret = "a secret that is long enough for a node"

func TestATokenFromAClockThatIsAheadCannotSignInAgain(t *testing.T) {
	for _, lead := range []time.Duration{5 * time.Second, 40 * time.Second, 9 * time.Hour} {
		revokeEarlyToken(t, lead)
	}
}

func revokeEarlyToken(t *testing.T, lead time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var register revocation.Register
		config := Config{Issuer: Issuer{Secrets: []string{revokingSecret}}, Revocations: &register}
		shown, other := verifierOf(t, config), verifierOf(t, config)
		issue := func(sub string) string {
			return hs256(t, revokingSecret, fmt.Sprintf(`{"sub":%q,"iat":%d}`, sub, time.Now().Add(lead).Unix()))
		}
		stolen := issue("ann")
		if _, err := shown.Verify(t.Context(), stolen); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		news := []revocation.Entry{{Target: revocation.Target{Claim: "sub", Value: "ann"}, At: time.Now()}}
		register.Merge(append(news, shown.Widen(news)...))
		renewed := issue("ann")
		time.Sleep(max(0, lead-clockSkew))
		if _, err := other.Verify(t.Context(), stolen); !errors.Is(err, ErrRevoked) {
			t.Errorf("the stolen token got %v", err)
		}
		if _, err := other.Verify(t.Context(), renewed); err != nil {
			t.Errorf("a new token got %v", err)
		}
	})
}

func TestOtherUsersTokensShowThatAnUnseenOneIsOlder(t *testing.T) {
	for _, witnesses := range []int{leadWitnesses - 1, leadWitnesses} {
		synctest.Test(t, func(t *testing.T) {
			var register revocation.Register
			v := verifierOf(t, Config{Issuer: Issuer{Secrets: []string{revokingSecret}}, Revocations: &register})
			issue := func(sub any) string {
				return hs256(t, revokingSecret, fmt.Sprintf(`{"sub":"%v","iat":%d}`, sub, time.Now().Unix()+5))
			}
			for user := range 2 * witnesses {
				_, err := v.Verify(t.Context(), issue(user/2))
				testkit.Check(t, err)
			}
			time.Sleep(20 * time.Second)
			stolen, news := issue("ann"), []revocation.Entry{{Target: revocation.Target{Claim: "sub", Value: "ann"}, At: time.Now()}}
			register.Merge(append(news, v.Widen(news)...))
			if _, err := v.Verify(t.Context(), stolen); errors.Is(err, ErrRevoked) != (witnesses == leadWitnesses) {
				t.Errorf("after %d users, the stolen token got %v", witnesses, err)
			}
			time.Sleep(time.Second)
			if _, err := v.Verify(t.Context(), issue("ann")); err != nil {
				t.Errorf("a new token got %v", err)
			}
		})
	}
}

func TestOneIssuersLeadCountsForNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := verifierOf(t, twoIssuers(new(revocation.Register)))
		for user := range leadWitnesses {
			_, err := v.Verify(t.Context(), hs256(t, "private", fmt.Sprintf(`{"iss":"sso","aud":"app","sub":"%d","iat":%d}`, user, time.Now().Unix()+20)))
			testkit.Check(t, err)
		}
		for issuer, widens := range map[string]bool{"sso": true, unnamedIssuer: false, "": false} {
			wider := v.Widen([]revocation.Entry{{Target: revocation.Target{Issuer: issuer, Claim: "sub", Value: "ann"}, At: time.Now()}})
			if (wider != nil) != widens {
				t.Errorf("an entry for %q is widened to %v", issuer, wider)
			}
		}
	})
}

func TestAnEarlyTokenThatNoNodeWasShownIsRefused(t *testing.T) {
	var register revocation.Register
	v := verifierOf(t, Config{Issuer: Issuer{Secrets: []string{revokingSecret}}, Revocations: &register})
	now := time.Now()
	stolen := hs256(t, revokingSecret, fmt.Sprintf(`{"sub":"ann","iat":%d}`, now.Unix()+5))
	news := []revocation.Entry{{Target: revocation.Target{Claim: "sub", Value: "ann"}, At: now}}
	register.Merge(append(news, v.Widen(news)...))
	var wrong error
	if _, err := v.Verify(t.Context(), stolen); err == nil {
		wrong = errors.New("it signs in")
	}
	testkit.KnownBug(t, "early-token-never-shown", wrong)
}

func TestANodeInDoubtRefusesNobodyForGood(t *testing.T) {
	var register revocation.Register
	register.Merge([]revocation.Entry{{Target: revocation.Target{Claim: "sub", Value: "ann"}, At: time.Now()}})
	register.DoubtUnless(func() bool { return false })
	v := verifierOf(t, Config{Issuer: Issuer{Secrets: []string{revokingSecret}}, Revocations: &register})
	_, err := v.Verify(t.Context(), hs256(t, revokingSecret, `{"sub":"ann"}`))
	if _, forNow := errors.AsType[*delivery.Refusal](err); !forNow {
		t.Errorf("got %v", err)
	}
}
