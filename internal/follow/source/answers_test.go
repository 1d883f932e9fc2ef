package source

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/exec"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const annsClaims = `{"sub": "ann", "role": "authenticated"}`

// Each file in testdata/answers has one statement on each line. A line "? query" is planned on the
// catalog that PostgreSQL logged, and must give PostgreSQL's rows or SQLSTATE. A line
// "! words ? query" must be refused, with those words in the message. With "!17" and the like, that is so only up
// to version 17, and later ones must answer it.
func TestAnswersOnPostgres(t *testing.T) {
	t.Parallel()
	checkAnswers(t, pgtest.Start(t, "max_prepared_transactions=1"), "testdata/answers/*.sql")
}

func TestAnswersWithInstalledExtensions(t *testing.T) {
	t.Parallel()
	checkAnswers(t, pgtest.StartWithExtensions(t), "testdata/answers/installed/*.sql")
}

func checkAnswers(t *testing.T, server *pgtest.Server, files string) {
	for _, path := range must(filepath.Glob(files))(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			if strings.HasPrefix(filepath.Base(path), "icu") {
				needICU(t, server)
			}
			m := follow(t, server.NewDatabase(t), "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO authenticated")
			for line := range strings.Lines(string(must(os.ReadFile(path))(t))) {
				switch word, rest, _ := strings.Cut(strings.TrimSpace(line), " "); word {
				case "", "--":
				case "?":
					wantEqual(t, rest, outcome(m.answer(rest)), outcome(m.databaseAnswer(rest)))
				case "!", "!15", "!16", "!17":
					if words, sql, _ := strings.Cut(rest, " ? "); word != "!" && fmt.Sprint("!", m.catalog().Release) > word {
						wantEqual(t, sql, outcome(m.answer(sql)), outcome(m.databaseAnswer(sql)))
					} else {
						m.wantRefusal(sql, words)
					}
				default:
					m.exec(line)
				}
			}
		})
	}
}

func needICU(t *testing.T, server *pgtest.Server) {
	var built bool
	check(t, pgtest.Connect(t, server.URL()).QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_collation WHERE collname = 'en-x-icu')").Scan(&built))
	if !built {
		t.Skip("this PostgreSQL was built without ICU")
	}
}

func TestPolicyErrorQuotesNoHiddenValue(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), `CREATE EXTENSION ltree; CREATE EXTENSION hstore; CREATE EXTENSION cube;
		CREATE TABLE notes (id int PRIMARY KEY, team text, card text); INSERT INTO notes VALUES (1, 'secret', '7777777777777777');
		GRANT SELECT ON notes TO PUBLIC; ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY team ON notes USING (false);
		CREATE FUNCTION again(team text) RETURNS text LANGUAGE plpgsql STABLE
			AS $$ BEGIN RETURN jsonb_path_query_first('1', ('$' || team)::jsonpath); EXCEPTION WHEN OTHERS THEN RAISE; END $$`)
	for computed, want := range map[string]string{
		"team::int":             "22P02 a row security policy failed",
		"team::int4range":       "22P02 a row security policy failed",
		"team::inet":            "0A000 reading this text",
		"team::point":           "22P02 a row security policy failed",
		"team::hstore":          "0A000 reading this text",
		"team::cube":            "0A000 reading this text",
		"(team || '!')::ltree":  "42601 ltree syntax error",
		"(team || '{')::lquery": "0A000 reading this text",
		"again(team)":           "42704 could not find jsonpath variable <hidden>",

		`to_char(id, team || E''' \n' || team)`:           "0A000 the template <hidden> for a number",
		"convert_to('a', team::name)":                     "0A000 the encoding <hidden>",
		"ts_headline('simple', 'a', 'a'::tsquery, team)":  "0A000 ts_headline with the options <hidden>",
		"('a:' || card)::tsvector":                        "0A000 a position",
		"to_timestamp(id) AT TIME ZONE (team || '5dst')":  "0A000 the time zone <hidden>",
		"jsonb_path_exists('1', ('$' || team)::jsonpath)": "42704 could not find jsonpath variable <hidden>",
	} {
		m.exec("ALTER POLICY team ON notes USING ((" + computed + ") IS NULL)")
		_, err := m.answer("SELECT id FROM notes")
		if err == nil {
			t.Fatalf("%s did not fail", computed)
		}
		got := string(sqlerr.From(err).Code) + " " + err.Error()
		if !strings.HasPrefix(got, want) || strings.Contains(got, "secret") || strings.Contains(got, "7777") {
			t.Errorf("%s: got %q, want %q without the value", computed, got, want)
		}
	}
	if _, err := planner.Live(m.catalog(), "dropped", "SELECT 1"); err == nil {
		t.Error("a role that does not exist may query")
	}
}

func TestACastReadsOnlySoManyTexts(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), `CREATE EXTENSION ltree; CREATE TABLE sizes (n int PRIMARY KEY); INSERT INTO sizes VALUES (2), (2000);
		GRANT SELECT ON sizes TO PUBLIC`)
	for to, text := range map[string]string{"lquery": strings.Repeat("a.", 400) + "a", "int4multirange": "{" + strings.Repeat("[1,2),", 130) + "empty}"} {
		sql := fmt.Sprintf("SELECT string_to_array(repeat('%s;', n), ';', '')::%s[] FROM sizes WHERE n = ", text, to)
		must(m.answer(sql + "2"))(t)
		wantEqual(t, to, outcome(m.answer(sql+"2000")), []string{"error 54000"})
	}
}

func (m *mirror) wantRefusal(sql, words string) {
	m.t.Helper()
	rows, err := m.answer(sql)
	if err == nil || sqlerr.From(err).Code != sqlerr.FeatureNotSupported || !strings.Contains(err.Error(), words) {
		m.t.Errorf("%s: got %v, %v, want a refusal that names %s. PostgreSQL gives %v", sql, rows, err, words, outcome(m.databaseAnswer(sql)))
	}
}

func outcome(rows []string, err error) []string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return []string{"error " + failure.Code}
	} else if err != nil {
		return []string{"error " + string(sqlerr.From(err).Code)}
	}
	return slices.Sorted(slices.Values(rows))
}

// answer catches up, and runs a live query's plan on the copy.
func (m *mirror) answer(sql string, params ...*string) (texts []string, err error) {
	m.catchUp()
	pin := m.tables.PinHead()
	defer pin.Release()
	q, err := planner.Live(pin.Snapshot().Catalog(), "authenticated", sql)
	if err != nil {
		return nil, err
	}
	return m.run(pin.Snapshot(), q, params...)
}

func (m *mirror) run(tables access.Reader, q *plan.Query, params ...*string) (texts []string, err error) {
	session, err := q.Subscriber(params, "authenticated", annsClaims, value.TimestampTZ(time.Now()))
	if err != nil {
		return nil, err
	}
	args, err := q.Arguments(session)
	if err != nil {
		return nil, err
	}
	rows, err := exec.Query(m.t.Context(), tables, q, args, session)
	for _, row := range rows {
		cells := make([][]byte, len(q.Output))
		for i, column := range q.Output {
			if v := row.Value(column); !v.IsNull() {
				cells[i] = value.AppendText([]byte{}, v)
			}
		}
		texts = append(texts, rowText(cells))
	}
	return texts, err
}

func (m *mirror) databaseAnswer(sql string) (texts []string, err error) {
	conn := must(pgconn.Connect(m.t.Context(), m.ownerURL))(m.t)
	defer conn.Close(m.t.Context())
	script := fmt.Sprintf("SET TimeZone = UTC; SET ROLE authenticated; SET request.jwt.claims = '%s'; %s", annsClaims, sql)
	results, err := conn.Exec(m.t.Context(), script).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, row := range results[len(results)-1].Rows {
		texts = append(texts, rowText(row))
	}
	return texts, nil
}
