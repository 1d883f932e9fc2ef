package catalog

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Setting is the value that a session starts with. It is withheld if it may be a secret, or could
// not be read.
type Setting struct {
	Value    string `json:"value,omitempty"`
	Withheld bool   `json:"withheld,omitempty"`
}

// IsDefault reports whether a custom setting's value is more than an empty placeholder.
func (s Setting) IsDefault() bool { return s.Value != "" || s.Withheld }

// DateStyleAtLogin is listed with the settings. It is the whole DateStyle of a role that has none of its own.
const DateStyleAtLogin = "datestyle_at_login"

// Setting finds a setting of all roles by its name in lower case.
func (c *Catalog) Setting(name string) (setting Setting, isSet bool) {
	c.consult(name)
	setting, isSet = c.Settings[name]
	return setting, isSet
}

// AssumingDefaults is for a catalog that was read through another login than the nodes'. That one's own
// settings may hide the server's, and PostgreSQL's defaults then stand in.
func (c *Catalog) AssumingDefaults() *Catalog {
	assuming := *c
	assuming.Settings = maps.Clone(c.Settings)
	maps.DeleteFunc(assuming.Settings, func(name string, s Setting) bool { return s.Withheld && !strings.Contains(name, ".") })
	return &assuming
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

// MayHaveUnseenDefault reports whether a pattern maps a setting that the server's configuration may give a value, unknown to Settings.
func (c *Catalog) MayHaveUnseenDefault(setting string) bool {
	if c.consult(setting); c.AskedSettings[setting] {
		return false
	}
	for end := range len(setting) {
		if setting[end] != '.' {
			continue
		}
		pattern := setting[:end] + ".*"
		if c.consult(pattern); c.AskedSettings[pattern] {
			return true
		}
	}
	return false
}

// IsFixed reports whether the operator has declared a custom setting the same for all subscribers.
func (c *Catalog) IsFixed(setting string) bool {
	c.consult(setting)
	return c.FixedSettings[setting]
}

// HeldTypes lists the types inside an opaque one whose text depends on settings.
func (c *Catalog) HeldTypes(opaque string) []value.Base {
	c.consult(opaque)
	return c.StyledTypes[opaque]
}

// StandardSearch gives the schema of one of Searches, or "".
func (c *Catalog) StandardSearch(name string) string {
	if c.consult(name); c.EditedSearches[name] {
		return ""
	}
	return c.Searches[name]
}

var settingClaim = regexp.MustCompile(`^(?:([\w$]+(?:\.[\w$]+)+)=[ \t]*([^*\s][^\n\r]*)|((?:[\w$]+\.)+\*)=[ \t]*(\*))$`)

// mistypedClaim finds a second mapping, or quotes that no shell took off. No token has such a claim, so its setting would be unset.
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

var customSetting = regexp.MustCompile(`^[\w$]+(\.[\w$]+)+$`)

// ParseFixedSettings reads names of custom settings. Blanks around one do not count.
func ParseFixedSettings(names []string) (map[string]bool, error) {
	fixed := map[string]bool{}
	for _, written := range names {
		name := strings.ToLower(strings.TrimSpace(written))
		switch {
		case !customSetting.MatchString(name):
			return nil, fmt.Errorf("%q is not the name of a custom setting, as app.region is: a fixed setting takes its value from the database", written)
		case IsTokenSetting(name):
			return nil, fmt.Errorf("the setting %s comes from each subscriber's token, so it cannot be fixed", name)
		}
		fixed[name] = true
	}
	return fixed, nil
}

// IsTokenSetting reports whether a setting, named in lower case, holds claims without any mapping.
func IsTokenSetting(name string) bool {
	return name == "request.jwt.claims" || strings.HasPrefix(name+".", "request.jwt.claim.")
}

// CheckSettings fails if a setting is both mapped and fixed.
func CheckSettings(claims map[string]string, fixed map[string]bool) error {
	for _, name := range slices.Sorted(maps.Keys(fixed)) {
		if _, isMapped := claims[name]; isMapped {
			return fmt.Errorf(`the setting %s would be both mapped and fixed: give --setting or --fixed-setting again without it, or as "none"`, name)
		}
	}
	return nil
}

// FixedPrefix starts a line that declares a fixed setting, in the comment that holds the stand-in's lists.
const FixedPrefix = "fixed "

// Fact gives the result of a built-in function that describes the server.
func (c *Catalog) Fact(function string) (text string, known bool) {
	c.consult(function)
	text, known = c.Facts[function]
	return text, known
}
