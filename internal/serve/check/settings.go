package check

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// OpenSetting is a custom setting that the schema reads, and for which subscribers are refused.
type OpenSetting struct {
	Name string `json:"name"`
	// HasDefault is set if the server, the database or any role gives it a value that is not empty.
	HasDefault bool `json:"has_default"`
	// Mapped is set if it stands for a claim. Only tokens without that are then refused, because of the default.
	Mapped bool     `json:"mapped"`
	ReadBy []string `json:"read_by"`
}

// OpenSettings are the settings that need the operator's decision.
type OpenSettings []OpenSetting

var settingRead = regexp.MustCompile(`(?i)\bcurrent_setting"?\s*\(+\s*'([\w$]+(?:\.[\w$]+)+)'`)

// Settings searches the text of the policies, views and functions, so it also finds those that no query meets yet.
func Settings(cat *catalog.Catalog) OpenSettings {
	open, readers := OpenSettings{}, settingReaders(cat)
	for _, name := range slices.Sorted(maps.Keys(readers)) {
		setting := OpenSetting{Name: name, HasDefault: hasDefault(cat, name), Mapped: isMapped(cat, name), ReadBy: readers[name]}
		if !cat.IsFixed(name) && (setting.HasDefault || !setting.Mapped) && !holdsAllClaims(name) {
			open = append(open, setting)
		}
	}
	return open
}

func settingReaders(cat *catalog.Catalog) map[string][]string {
	readers := map[string][]string{}
	search := func(text, reader string) {
		for _, match := range settingRead.FindAllStringSubmatch(text, -1) {
			if name := strings.ToLower(match[1]); !slices.Contains(readers[name], reader) {
				readers[name] = append(readers[name], reader)
			}
		}
	}
	for _, table := range cat.Tables {
		for _, policy := range table.Policies {
			if isForReading(policy) {
				search(policy.Using, fmt.Sprintf("policy %q on %s", policy.Name, qualified(table)))
			}
		}
	}
	for _, view := range cat.Views {
		search(view.Query, "view "+view.Schema+"."+view.Name)
	}
	for _, function := range cat.Functions {
		if !isTrigger(function) {
			search(function.Body, "function "+function.Schema+"."+function.Name)
		}
	}
	return readers
}

func isTrigger(f *catalog.Function) bool { return strings.HasSuffix(f.Result.String(), "trigger") }

func holdsAllClaims(name string) bool {
	return name == "request.jwt.claims" || name == "request.jwt.claim"
}

func hasDefault(cat *catalog.Catalog, name string) bool {
	for _, settings := range cat.RoleSettings {
		if settings[name].IsDefault() {
			return true
		}
	}
	return cat.Settings[name].IsDefault()
}

func isMapped(cat *catalog.Catalog, name string) bool {
	for setting := range cat.SettingClaims {
		if prefix, isPattern := strings.CutSuffix(setting, "*"); setting == name || isPattern && strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return catalog.IsTokenSetting(name)
}

// String is the list for people. It is empty if no setting is open.
func (open OpenSettings) String() string {
	var out strings.Builder
	for _, s := range open {
		readers := s.ReadBy[0]
		if len(s.ReadBy) > 1 {
			readers += " and " + counted(len(s.ReadBy)-1, "other")
		}
		fmt.Fprintf(&out, "%-10s setting %s, read by %s\n%-10s %s\n", "undecided", s.Name, readers, "", s.advice())
	}
	return out.String()
}

func (s OpenSetting) advice() string {
	switch {
	case s.Mapped:
		return "It is mapped and also has a default, so a token without its claim is refused. Remove the default if there are such tokens."
	case s.HasDefault:
		return fmt.Sprintf("Queries that read it are refused. Give the setup --setting %s=CLAIM, or --fixed-setting %[1]s if its default is meant for every subscriber.", s.Name)
	}
	return fmt.Sprintf("Queries that read it are refused. Give the setup --setting %s=CLAIM.", s.Name)
}
