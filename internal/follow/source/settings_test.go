package source

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestSettingsAreThoseOfALogin(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "timezone=America/New_York", "datestyle=SQL,DMY", "app.region=north", "app.server_secret=hush")
	m := followAsLogin(t, server.URL(), "settings.sql")
	if document := string(must(m.catalog().Encode())(t)); strings.Contains(document, "hush") {
		t.Error("the catalog holds a secret that nothing reads")
	}
}

func TestAServersDefaultIsNeverTakenAsUnset(t *testing.T) {
	t.Parallel()
	followAsLogin(t, pgtest.Start(t, "app.deep=on", "app.quoted=on", "app.own=on", "request.jwt.claim.deep=on",
		"App.Mixed=on", "app.a$b=on", "app.größe=on", "app.typed=on", "request.jwt.claim.a$b=on", "app.empty=", "app.blank=").URL(), "defaults.sql")
}

func TestEveryKindOfExpressionFollowsTheSettings(t *testing.T) {
	t.Parallel()
	followAsLogin(t, pgtest.Start(t, "timezone=America/New_York", "datestyle=SQL,DMY", "app.region=north").URL(), "expressions.sql")
}

func TestCaseFollowsTheDatabasesLocale(t *testing.T) {
	t.Parallel()
	for name, locale := range map[string]string{
		"C": "LOCALE 'C'", "Unicode": "LOCALE 'C.UTF-8'", "mixed": "LC_COLLATE 'C' LC_CTYPE 'C.UTF-8'", "ICU": "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t)
			if name == "ICU" {
				needICU(t, server)
			}
			followAsLogin(t, server.NewDatabase(t, "TEMPLATE template0", locale), "case.sql")
		})
	}
}

// followAsLogin runs a script that is as for TestAnswersOnPostgres, but the answers are those of a login of the
// role. A line "map setting=claim…" maps settings, "fix setting…" declares them fixed, and
// "request SQL" is what the application's server then runs first.
func followAsLogin(t *testing.T, url, script string) *mirror {
	m := follow(t, url, "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO authenticated; ALTER ROLE authenticated LOGIN PASSWORD 'ann'")
	request := ""
	for line := range strings.Lines(string(must(os.ReadFile("testdata/logins/" + script))(t))) {
		switch word, rest, _ := strings.Cut(strings.TrimSpace(line), " "); word {
		case "", "--":
		case "?":
			want := outcome(m.loginAnswer(request + ";" + rest))
			if len(want) == 0 || want[0] == "error 42601" {
				t.Errorf("%s shows nothing: %v", rest, want)
			}
			wantEqual(t, rest, outcome(m.answer(rest)), want)
		case "!":
			words, sql, _ := strings.Cut(rest, " ? ")
			m.wantRefusal(sql, words)
		case "map":
			claims := must(catalog.ParseSettingClaims(strings.Fields(rest)))(t)
			must(setup.Install(t.Context(), m.ownerURL, setup.Options{KeepPassword: true, Claims: claims}))(t)
		case "fix":
			fixed := must(catalog.ParseFixedSettings(strings.Fields(rest)))(t)
			must(setup.Install(t.Context(), m.ownerURL, setup.Options{KeepPassword: true, Fixed: fixed}))(t)
		case "request":
			request = rest
		default:
			m.exec(line)
		}
	}
	return m
}

func (m *mirror) loginAnswer(sql string) (texts []string, err error) {
	config := must(pgconn.ParseConfig(m.ownerURL))(m.t)
	config.User, config.Password = "authenticated", "ann"
	conn := must(pgconn.ConnectConfig(m.t.Context(), config))(m.t)
	defer conn.Close(m.t.Context())
	results, err := conn.Exec(m.t.Context(), fmt.Sprintf("SET request.jwt.claims = '%s'; %s", annsClaims, sql)).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, row := range results[len(results)-1].Rows {
		texts = append(texts, rowText(row))
	}
	return texts, nil
}
