package catalog

import "testing"

func TestAMistypedMappingIsRefused(t *testing.T) {
	for _, mapping := range []string{"app.tenant=tenant app.user=sub", "app.tenant=tenant;jwt.claims.*=*", "app.tenant='tenant'", `app.tenant="/a/b"`} {
		if claims, err := ParseSettingClaims([]string{mapping}); err == nil {
			t.Errorf("%s gives %q", mapping, claims)
		}
	}
	for _, claim := range []string{"tenant id", "o'brien", "https://example.com/tenant?v=2", "/app_metadata/org"} {
		if claims, err := ParseSettingClaims([]string{"app.tenant=" + claim}); err != nil || claims["app.tenant"] != claim {
			t.Errorf("the claim %s gives %q, %v", claim, claims, err)
		}
	}
}
