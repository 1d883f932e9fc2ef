package primary

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// asOfSetting makes statements read the tables as of a position.
const asOfSetting = "fanlight.as_of"

const initialPath = `"$user", public`

// settings are a session's parameters, by lower-case name. The maps are never changed, so a copy
// of the struct is a place to roll back to.
type settings struct {
	now map[string]string
	// lasting leaves out what SET LOCAL did.
	lasting map[string]string
}

// parameter is a setting that the stand-in knows. Any name with a dot is one too.
type parameter struct {
	initial string
	// accept gives the value to store for a text, or an error if that cannot be honoured.
	accept func(s *Session, text string) (string, error)
}

func anyValue(_ *Session, text string) (string, error) { return text, nil }

// only is a parameter that the stand-in has one behaviour for, under any spelling that matches.
func only(initial, spellings string) parameter {
	pattern := regexp.MustCompile("(?i)^(" + cmp.Or(spellings, regexp.QuoteMeta(initial)) + ")$")
	return parameter{initial, func(_ *Session, text string) (string, error) {
		if !pattern.MatchString(text) {
			return "", sqlerr.Unsupported("a value other than %q, on the stand-in,", initial)
		}
		return initial, nil
	}}
}

var parameters = map[string]parameter{
	"role":                          {"none", acceptRole},
	asOfSetting:                     {"", anyValue},
	"application_name":              {"", anyValue},
	"search_path":                   {initialPath, acceptSearchPath},
	"default_transaction_isolation": {"read committed", acceptIsolation},
	"default_transaction_read_only": {"off", acceptBool},
	"row_security":                  {"on", acceptBool},

	"statement_timeout":                   {"0", acceptTimeout},
	"lock_timeout":                        {"0", acceptTimeout},
	"idle_session_timeout":                {"0", acceptTimeout},
	"idle_in_transaction_session_timeout": {"0", acceptTimeout},
	"wal_sender_timeout":                  {"1min", acceptTimeout},

	"timezone":                    only("UTC", `(Etc/)?(UTC|GMT)|\+?0+(:00)?`),
	"datestyle":                   only("ISO, MDY", `ISO(, ?MDY)?`),
	"intervalstyle":               only("postgres", ""),
	"client_encoding":             only("UTF8", `UTF-?8|UNICODE|SQL_ASCII`),
	"extra_float_digits":          {"1", acceptFloatDigits},
	"bytea_output":                only("hex", ""),
	"standard_conforming_strings": only("on", ""),
	"array_nulls":                 only("on", ""),
	"transaction_timeout":         only("0", ""),
	"session_replication_role":    only("origin", ""),
	"server_encoding":             only("UTF8", ""),
	"server_version":              only(serverVersion, ""),
	"server_version_num":          only("170000", ""),
	"integer_datetimes":           only("on", ""),
	"wal_level":                   only("logical", ""),
	"max_connections":             only(strconv.Itoa(MaxConnections), ""),

	// These change no answer here. In particular, every commit is synced.
	"synchronous_commit":          {"on", anyValue},
	"client_min_messages":         {"notice", anyValue},
	"check_function_bodies":       {"on", anyValue},
	"work_mem":                    {"4MB", anyValue},
	"maintenance_work_mem":        {"64MB", anyValue},
	"jit":                         {"off", anyValue},
	"lc_monetary":                 {"C", anyValue},
	"xmloption":                   {"content", anyValue},
	"default_tablespace":          {"", anyValue},
	"default_table_access_method": {"heap", anyValue},
}

// serverVersion is the release of PostgreSQL whose grammar the stand-in has.
const serverVersion = "17.0 (Fanlight stand-in)"

// acceptFloatDigits takes the values that all mean the shortest exact text.
func acceptFloatDigits(_ *Session, text string) (string, error) {
	if digits, err := strconv.Atoi(text); err != nil || digits < 1 {
		return "", sqlerr.Unsupported("a value below 1, on the stand-in,")
	}
	return text, nil
}

func acceptRole(s *Session, role string) (string, error) {
	switch cat := s.tx.NewestCatalog(); {
	case role == "none":
	case cat.Role(role) == nil:
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "role %q does not exist", role)
	case !ddl.CanBecome(cat, s.client.User, role):
		return "", sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to set role %q", role)
	}
	return role, nil
}

// acceptSearchPath refuses a path under which a name could mean something else than it does in public.
// A schema after public can do that only with a better overload.
func acceptSearchPath(s *Session, path string) (string, error) {
	schemas, err := parse.Names(path)
	cat := s.tx.Catalog()
	for i, schema := range schemas {
		if schema == "public" || schema == "pg_catalog" || cat.Schema(schema) == nil {
			continue
		}
		if !slices.Contains(schemas[:i], "public") || slices.ContainsFunc(cat.Functions, func(f *catalog.Function) bool { return f.Schema == schema }) {
			return "", sqlerr.Unsupported("a search path with %s, on the stand-in,", schema)
		}
	}
	return path, err
}

// checkSearchPath fails if a schema that the path names has been made since that was set.
func (s *Session) checkSearchPath() (err error) {
	if path := s.settings.now["search_path"]; path != initialPath {
		_, err = acceptSearchPath(s, path)
	}
	return err
}

func acceptIsolation(_ *Session, level string) (string, error) {
	if level = strings.ToLower(level); !slices.Contains([]string{"read uncommitted", "read committed", "repeatable read", "serializable"}, level) {
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "%q is not an isolation level", level)
	}
	return level, nil
}

func acceptBool(_ *Session, text string) (string, error) {
	v, err := value.Parse(value.Of(value.BaseBool), text)
	return onOrOff(v.IsTrue()), err
}

func onOrOff(on bool) string {
	if on {
		return "on"
	}
	return "off"
}

func acceptTimeout(_ *Session, text string) (string, error) {
	if timeout, err := parseTimeout(text); err != nil || timeout < 0 {
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "%q is not a number of milliseconds, or of ms, s, min or h", text)
	}
	return text, nil
}

func parseTimeout(text string) (time.Duration, error) {
	if millis, err := strconv.ParseInt(text, 10, 32); err == nil {
		return time.Duration(millis) * time.Millisecond, nil
	}
	return time.ParseDuration(strings.Replace(strings.ReplaceAll(text, " ", ""), "min", "m", 1))
}

// Timeout is the value of a parameter that is a duration, where zero means none.
func (s *Session) Timeout(name string) time.Duration {
	timeout, _ := parseTimeout(s.settings.now[name]) // It was checked when it was set.
	return timeout
}

func (s *Session) startSettings() error {
	s.defaults = map[string]string{}
	for name, p := range parameters {
		s.defaults[name] = p.initial
	}
	for name, text := range s.client.Settings {
		name = strings.ToLower(name)
		if accepted, err := s.accept(name, text); err == nil {
			s.defaults[name] = accepted
		} else if name == "role" || name == "search_path" {
			return err
		}
	}
	s.restore(settings{s.defaults, s.defaults})
	return nil
}

func (s *Session) restore(to settings) {
	s.settings = to
	if shown := s.application.Load(); shown == nil || *shown != to.now["application_name"] {
		s.application.Store(new(to.now["application_name"]))
	}
}

func unknownSetting(name string) error {
	return sqlerr.New(sqlerr.UndefinedObject, "unrecognized configuration parameter %q", name)
}

func (s *Session) accept(name, text string) (string, error) {
	p, known := parameters[name]
	switch {
	case !known && strings.Contains(name, "."):
		return text, nil
	case !known:
		return "", unknownSetting(name)
	}
	text, err := p.accept(s, text)
	if err != nil {
		return "", sqlerr.New(sqlerr.From(err).Code, "cannot set %s: %v", name, err)
	}
	return text, nil
}

// Setting is the value of current_setting(name), if it has one.
func (s *Session) Setting(name string) (string, bool) {
	switch name = strings.ToLower(name); name {
	case "transaction_isolation":
		return s.block.isolation, true
	case "transaction_read_only":
		return onOrOff(s.block.readOnly), true
	case "session_authorization":
		return s.client.User, true
	case plan.StatementTimeSetting:
		return string(value.AppendText(nil, s.block.statementBegan)), !s.block.statementBegan.IsNull()
	case "is_superuser":
		return onOrOff(s.mustBeSuperuser("") == nil), true
	}
	_, ok := s.defaults[name]
	return s.settings.now[name], ok
}

// set changes a parameter. A nil text resets it.
func (s *Session) set(name string, text *string, local bool) (err error) {
	name = strings.ToLower(name)
	if text != nil && (name == "transaction_isolation" || name == "transaction_read_only") {
		return s.setMode(name, *text)
	}
	accepted := s.defaults[name]
	if text != nil {
		if accepted, err = s.accept(name, *text); err != nil {
			return err
		}
	}
	if _, known := s.defaults[name]; !known { // No rollback or reset forgets a custom name.
		s.defaults = maps.Clone(s.defaults)
		s.defaults[name] = ""
	}
	next := settings{maps.Clone(s.settings.now), s.settings.lasting}
	next.now[name] = accepted
	if !local {
		next.lasting = maps.Clone(next.lasting)
		next.lasting[name] = accepted
	}
	s.restore(next)
	return nil
}

func (s *Session) setStatement(stmt *pg.VariableSetStmt) (tag string, err error) {
	switch {
	case stmt.Kind == pg.VariableSetKind_VAR_SET_VALUE:
		return "SET", s.set(stmt.Name, new(ddl.SettingText(stmt)), stmt.IsLocal)
	case stmt.Kind == pg.VariableSetKind_VAR_SET_DEFAULT:
		return "SET", s.set(stmt.Name, nil, stmt.IsLocal)
	case stmt.Kind == pg.VariableSetKind_VAR_RESET:
		return "RESET", s.set(stmt.Name, nil, false)
	case stmt.Kind == pg.VariableSetKind_VAR_RESET_ALL: // As in PostgreSQL, the role stays.
		next := settings{maps.Clone(s.defaults), maps.Clone(s.defaults)}
		next.now["role"], next.lasting["role"] = s.settings.now["role"], s.settings.lasting["role"]
		s.restore(next)
		return "RESET", nil
	case stmt.Name == "TRANSACTION":
		return "SET", s.setModes(stmt.Args)
	case stmt.Name == "TRANSACTION SNAPSHOT":
		return "SET", s.importSnapshot(ddl.SettingText(stmt))
	case stmt.Name == "SESSION CHARACTERISTICS":
		for _, node := range stmt.Args {
			err = cmp.Or(err, s.set("default_"+node.GetDefElem().Defname, new(ddl.OptionText(node.GetDefElem().Arg)), false))
		}
		return "SET", err
	default:
		return "", sqlerr.Unsupported("SET FROM CURRENT")
	}
}

// role is current_user.
func (s *Session) role() string {
	if role := s.settings.now["role"]; role != "none" {
		return role
	}
	return s.client.User
}

func (s *Session) mustBeSuperuser(action string) error {
	if role := s.tx.NewestCatalog().Role(s.role()); role == nil || !role.Superuser {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to %s", action)
	}
	return nil
}
