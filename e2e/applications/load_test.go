package applications

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

const root = "../../testdata/applications"

// application is a directory of testdata/applications, whose README describes it.
type application struct {
	Role     string
	Settings []string
	Users    map[string]map[string]any

	name            string
	queries, writes []section
}

// section is a query, or a transaction of writes.
type section struct {
	name, sql string
	params    []string
	anyOrder  bool
}

func load(t *testing.T, name string) *application {
	app := &application{name: name}
	testkit.Check(t, json.Unmarshal([]byte(app.read(t, "application.json")), app))
	app.queries, app.writes = sections(t, app.read(t, "queries.sql")), sections(t, app.read(t, "writes.sql"))
	return app
}

func (app *application) read(t *testing.T, file string) string {
	text, err := os.ReadFile(filepath.Join(root, app.name, file))
	testkit.Check(t, err)
	return string(text)
}

// roles lists the roles that the users claim, with commas between them.
func (app *application) roles() string {
	var roles []string
	for _, claims := range app.Users {
		roles = append(roles, claims["role"].(string))
	}
	slices.Sort(roles)
	return strings.Join(slices.Compact(roles), ",")
}

var paramsLine = regexp.MustCompile(`(?m)^-- params: (.*)$`)

func sections(t *testing.T, text string) (all []section) {
	for _, part := range strings.Split(text, "-- name: ")[1:] {
		var s section
		s.name, s.sql, _ = strings.Cut(part, "\n")
		s.anyOrder = strings.Contains(s.sql, "-- order: any\n")
		if match := paramsLine.FindStringSubmatch(s.sql); match != nil {
			testkit.Check(t, json.Unmarshal([]byte(match[1]), &s.params))
		}
		all = append(all, s)
	}
	return all
}
