package setup

import (
	"embed"
	"strings"
)

//go:embed sql
var files embed.FS

// InstallScript is the SQL that Install runs, in one transaction. Running it again changes nothing.
func InstallScript() string {
	return script("check-schema", "check-triggers", "drop-triggers", "objects", "types", "names", "tables", "settings", "roles", "document", "sync", "copies", "triggers")
}

// UndoScript is the SQL that Undo runs.
func UndoScript() string { return script("check-schema", "drop-triggers", "undo") }

const begin = `BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL client_min_messages = warning;

`

func script(names ...string) string { return begin + concatenate(names...) + "COMMIT;\n" }

func concatenate(names ...string) string {
	var all strings.Builder
	for _, name := range names {
		sql, err := files.ReadFile("sql/" + name + ".sql")
		if err != nil {
			panic(err)
		}
		all.Write(append(sql, '\n'))
	}
	return all.String()
}
