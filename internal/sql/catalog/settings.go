package catalog

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Setting is the value that a session starts with. It is withheld if it may be a secret, or could
// not be read.
type Setting struct {
	Value    string `json:"value,omitempty"`
	Withheld bool   `json:"withheld,omitempty"`
}

// DateStyleAtLogin is listed with the settings. It is the whole DateStyle of a role that has none of its own.
const DateStyleAtLogin = "datestyle_at_login"

// Setting finds a setting of all roles by its name in lower case.
func (c *Catalog) Setting(name string) (setting Setting, isSet bool) {
	c.consult(name)
	setting, isSet = c.Settings[name]
	return setting, isSet
}

// RoleSetting finds what ALTER ROLE has set for one role.
func (c *Catalog) RoleSetting(role, name string) (setting Setting, isSet bool) {
	c.consultRole(role)
	setting, isSet = c.RoleSettings[role][name]
	return setting, isSet
}

// ClaimOf gives the claim that the operator has mapped a setting to, or a pattern such as "jwt.claims.*".
func (c *Catalog) ClaimOf(setting string) (claim string, isMapped bool) {
	c.consult(setting)
	claim, isMapped = c.SettingClaims[setting]
	return claim, isMapped
}

// HeldTypes lists the types inside an opaque one whose text depends on settings.
func (c *Catalog) HeldTypes(opaque string) []value.Base {
	c.consult(opaque)
	return c.StyledTypes[opaque]
}

var settingClaim = regexp.MustCompile(`^(?:([\w$]+(?:\.[\w$]+)+)=[ \t]*([^*\s][^\n\r]*)|((?:[\w$]+\.)+\*)=[ \t]*(\*))$`)

// mistypedClaim finds a second mapping, or quotes that no shell took off. No token has such a claim, so its setting would keep the login's value.
var mistypedClaim = regexp.MustCompile(`[\s;,][\w$]+\.[\w$.*]+=|^["']|["']$`)

// ParseSettingClaims reads mappings of the form "setting=claim" or "prefix.*=*". Blanks around a mapping or its claim do not count.
func ParseSettingClaims(mappings []string) (map[string]string, error) {
	claims := map[string]string{}
	for _, mapping := range mappings {
		parts := settingClaim.FindStringSubmatch(strings.TrimSpace(mapping))
		if parts == nil {
			return nil, fmt.Errorf("%q does not map a custom setting to a claim, as app.tenant_id=tenant_id or jwt.claims.*=* do", mapping)
		}
		setting, claim := strings.ToLower(parts[1]+parts[3]), parts[2]+parts[4]
		if mistypedClaim.MatchString(claim) {
			return nil, fmt.Errorf("%q has quotes around its claim, or a second mapping: give each mapping alone and unquoted", mapping)
		}
		if old, repeated := claims[setting]; repeated && old != claim {
			return nil, fmt.Errorf("the setting %s is mapped to both %q and %q", setting, old, claim)
		}
		claims[setting] = claim
	}
	return claims, nil
}
