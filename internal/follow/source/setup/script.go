package setup

import (
	"embed"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

//go:embed sql
var files embed.FS

// InstallScript is the SQL that Install runs, in one transaction. Running it again changes nothing.
// It has the options' lists, so that nodes never find the schema without them.
func InstallScript(options Options) (string, error) {
	lists, err := listsStatement(options)
	return begin() + concatenate("check-schema", "upgrade", "spare-restores") + creation() + listOwn() + concatenate("namesake") + lists + concatenate("chosen") + "COMMIT;\n", err
}

// creation makes the schema and all that is in it.
func creation() string {
	return concatenate("objects", "reach") + description() + concatenate("trust", "publish", "choose", "recall", "slots", "control", "sessions", "serverfiles", "engine")
}

var created = regexp.MustCompile(`(?m)^CREATE (?:OR REPLACE |UNLOGGED )?(\w+) (?:IF NOT EXISTS )?fanlight\.(\w+)`)

// listOwn tells strangers.sql the kind and name of each object that a setup makes.
func listOwn() string {
	own := []string{ // Earlier releases made these.
		"view described_settings", "view setting_claims", "function settings_stamp", "function unseen_tables",
		"function options_on_login", "function may_await_standby", "function may_be_committing",
		"function left_out_by", "function remembered_tables",
	}
	for _, option := range []string{"admitted", "editions", "engine", "home", "left_out", "origin", "record", "roles", "settings", "slots", "tables", "uncapped"} {
		own = append(own, "function option_"+option)
	}
	for _, match := range created.FindAllStringSubmatch(creation(), -1) {
		own = append(own, strings.ToLower(match[1])+" "+match[2])
	}
	return "SET LOCAL fanlight.own = '" + strings.Join(own, ",") + "';\n\n"
}

// UncappedScript follows InstallScript, and records whether the operator has accepted a slot without a cap.
// Otherwise nodes report one.
func UncappedScript(accepted bool) string {
	list := "[]"
	if accepted {
		list = `["accepted"]`
	}
	return begin() + `SELECT FROM fanlight.choose('{"uncapped": ` + list + "}'::jsonb);\nCOMMIT;\n"
}

// LoginCheck is the SQL that fails a node's session if the schema could have it run another role's code.
// Its second statement gives whether such a role could take a name there during a restore.
func LoginCheck() string { return concatenate("check-login") }

// IsOwnSlot is the SQL condition that slot_name is the name of a slot which this database's nodes made.
func IsOwnSlot() string { return "\n" + concatenate("own-slot") }

// UndoScript is the SQL that Undo runs.
func UndoScript() string {
	return begin() + concatenate("check-schema", "upgrade") + listOwn() + concatenate("undo") + "COMMIT;\n"
}

// description creates all that the catalog document takes, apart from fanlight.reached.
func description() string {
	return concatenate("options", "printed", "types", "names", "unseen", "vanished", "leftout", "coverage", "tables", "samples", "managed", "settings", "roles", "document")
}

// begin starts each script. The only locks that one can wait for are on Fanlight's own objects.
func begin() string {
	return `BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL client_min_messages = warning;
SET LOCAL standard_conforming_strings = on;
SET LOCAL lock_timeout = '250ms';

DO $$
` + concatenate("spare-triggers") + "$$;\n\n" + listCalls() + concatenate("trusted-path")
}

var call = regexp.MustCompile(`([\w.]+)\(`)

// listCalls tells trusted-path.sql the names that the SQL calls without a schema.
var listCalls = sync.OnceValue(func() string {
	var names []string
	entries, _ := files.ReadDir("sql") // It is embedded.
	for _, entry := range entries {
		for _, match := range call.FindAllStringSubmatch(concatenate(strings.TrimSuffix(entry.Name(), ".sql")), -1) {
			if !strings.Contains(match[1], ".") {
				names = append(names, match[1])
			}
		}
	}
	slices.Sort(names)
	return "SET LOCAL fanlight.calls = '" + strings.Join(slices.Compact(names), " ") + "';\n\n"
})

// concatenate joins files, and replaces each line "-- include NAME" with that file, and EDITION with its value.
func concatenate(names ...string) string {
	var all strings.Builder
	for _, name := range names {
		sql, err := files.ReadFile("sql/" + name + ".sql")
		if err != nil {
			panic(err)
		}
		for line := range strings.Lines(string(sql) + "\n") {
			if included, ok := strings.CutPrefix(line, "-- include "); ok {
				line = concatenate(strings.TrimSpace(included))
			}
			all.WriteString(strings.ReplaceAll(line, "EDITION", strconv.Itoa(edition)))
		}
	}
	return all.String()
}
