package bind

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// settings is what the functions that enclose the current text have changed of the login's settings.
// As in PostgreSQL, it holds for all that those functions reach, policies and views included.
type settings struct {
	own map[string]string
	// dateStyles lists their values of DateStyle, the innermost first. Each may give only one half.
	dateStyles []string
	styles     map[value.Aspects]*value.Style
	// catching is set if one of those functions handles errors.
	catching bool
	// inert is set while text is bound only to see that it has no effect. Any value will do there.
	inert bool
}

// changes is equal for two places only if a policy means the same in both.
func (s settings) changes() string {
	if len(s.own) == 0 {
		return ""
	}
	return fmt.Sprintf(" with %q %q", s.own, s.dateStyles)
}

// modelled has the defaults of the settings that bear on answers. settings.sql describes the same ones.
var modelled = map[string]string{
	"search_path": `"$user", public`, "timezone": "UTC", "timezone_abbreviations": "Default", "datestyle": "ISO, MDY",
	"intervalstyle": "postgres", "extra_float_digits": "1", "bytea_output": "hex", "array_nulls": "on", "row_security": "on",
	"transform_null_equals": "off", "standard_conforming_strings": "on", "lc_monetary": "C", "lc_numeric": "C", "lc_time": "C",
	"default_text_search_config": "pg_catalog.english", "quote_all_identifiers": "off",
	"plpgsql.variable_conflict": "error", "plpgsql.extra_errors": "none", "plpgsql.check_asserts": "on",
}

// harmless matches the settings that only bear on how an answer is reached, or on what is logged.
var harmless = regexp.MustCompile(`^(enable_\w+|jit\w*|geqo\w*|log_\w+|m(ax|in)_parallel_\w+|\w+_(timeout|cost|mem|collapse_limit)|` +
	`client_min_messages|plan_cache_mode|effective_cache_size|hash_mem_multiplier|synchronous_commit|application_name|escape_string_warning)$`)

// tuning matches the statements that surely succeed, and set only such a one.
var tuning = regexp.MustCompile(`^(?i:set\s+local\s+(statement|lock)_timeout\s*(=|\sto\s)\s*)(\d{1,9}|'\d{1,9}(ms)?'|'\d{1,4} ?(s|min)')\s*$|` +
	`^(?i:set\s+local\s+work_mem\s*(=|\sto\s)\s*)'[1-9]\d{0,2} ?[MG]B'\s*$`)

// privileged matches those among the harmless ones, and among the modelled ones, that only a superuser may set.
var privileged = regexp.MustCompile(`^(log_\w+|jit_(debugging|profiling)_support|jit_dump_bitcode|deadlock_timeout|plpgsql\.variable_conflict)$`)

// loginSetting is a setting as a login of the statement's role has it.
func (b *Binder) loginSetting(name string) (catalog.Setting, bool) {
	if setting, isSet := b.catalog.RoleSetting(b.options.Role, name); isSet {
		return setting, true
	}
	return b.catalog.Setting(name)
}

// lookUp gives the current value of a modelled setting.
func (b *Binder) lookUp(name string) (text string, known bool) {
	if own, isSet := b.settings.own[name]; isSet {
		return own, true
	}
	setting, isSet := b.loginSetting(name)
	if !isSet {
		setting.Value = modelled[name]
	}
	if !onlyForbids(name, setting.Value) {
		b.noteSetting(name)
	}
	return setting.Value, !setting.Withheld
}

// settingText is lookUp for a setting that the current text depends on.
func (b *Binder) settingText(name string) string {
	text, known := b.lookUp(name)
	if !known {
		logical.Fail(builtin.UnknownSetting("the statement", name))
	}
	return text
}

func (b *Binder) settingIsOn(name string) bool {
	return logical.Must(value.Parse(boolType, b.settingText(name))).IsTrue()
}

// checkLogin refuses a role whose settings change more than can be modelled.
func (b *Binder) checkLogin() {
	if other, _ := b.loginSetting("role"); !slices.Contains([]string{"", "none", b.options.Role}, other.Value) {
		refuse("the setting role = %s, for logins of %s,", other.Value, b.options.Role)
	}
	restricted, _ := b.loginSetting("restrict_nonsystem_relation_kind")
	refuseIf(strings.Contains(strings.ToLower(restricted.Value), "view"), "the setting restrict_nonsystem_relation_kind = view")
}

// enterSettings applies a function's SET clauses to its body. They hold until inside returns.
func (s *scope) enterSettings(f *catalog.Function) {
	if len(f.Settings) > 0 {
		s.settings = settings{own: maps.Collect(maps.All(s.settings.own)), dateStyles: s.settings.dateStyles, catching: s.settings.catching, inert: s.settings.inert}
	}
	for _, written := range slices.Sorted(maps.Keys(f.Settings)) {
		name, text := strings.ToLower(written), f.Settings[written]
		_, isModelled := modelled[name]
		refuseIf(!isModelled && !strings.Contains(name, ".") && !harmless.MatchString(name), "SET "+written)
		refuseIf(privileged.MatchString(name) && !s.user.Superuser, "SET "+written+", in a function that does not run as a superuser,")
		switch s.settings.own[name] = text; name {
		case "search_path":
			s.path = splitPath(text)
		case "row_security":
			s.unfiltered = !s.settingIsOn(name)
		case "datestyle":
			s.settings.dateStyles = slices.Concat([]string{text}, s.settings.dateStyles)
		}
	}
	if f.Language == "plpgsql" {
		checks := strings.ToLower(s.settingText("plpgsql.extra_errors"))
		refuseIf(checks != "none" && checks != "", "the setting plpgsql.extra_errors")
	}
}

// checkString refuses a string constant that the setting standard_conforming_strings may give another
// meaning. Stored text was printed with that on.
func (s *scope) checkString(text string) {
	if !s.stored && strings.Contains(text, `\`) && !s.settingIsOn("standard_conforming_strings") {
		refuse("a backslash in a string, with standard_conforming_strings off,")
	}
}
