package setup

import (
	"errors"
	"net/url"
	"path"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestADumpWithGrantsRestoresWhereTheEnginesRoleIsNot(t *testing.T) {
	t.Parallel()
	first, second := pgtest.Start(t), pgtest.Start(t)
	db := first.NewDatabase(t)
	pgtest.Exec(t, db, "CREATE TABLE notes (id int); INSERT INTO notes VALUES (1); GRANT SELECT ON notes TO anon")
	pgtest.Exec(t, install(t, db, Options{}), publishAll)
	dump := second.WriteFile(t, "dump", first.Run(t, "pg_dump", "--format=custom", db))
	second.Run(t, "pg_restore", "--exit-on-error", "--create", "--dbname="+second.URL(), dump)
	restored, _ := url.Parse(second.URL())
	restored.Path = "/test1"
	pgtest.Exec(t, install(t, restored.String(), Options{}), heartbeat+"; SELECT FROM public.notes")
}

func TestADumpOfAHardenedDatabaseNeedsNoRoleOfFanlights(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	pgtest.Exec(t, db, "REVOKE CONNECT ON DATABASE test1 FROM PUBLIC")
	install(t, db, Options{})
	var needs error
	if strings.Contains(string(server.Run(t, "pg_dump", "--create", "--schema-only", db)), " TO fanlight_test1;") {
		needs = errors.New("the dump grants to the nodes' role")
	}
	testkit.KnownBug(t, "known-8", needs)
}

// Nodes have their privileges through pg_read_all_data, as have analysts and the nodes of other databases.
func TestALoginThatMayOnlyReadCanDoNothingAsTheSetupsLogin(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, other := server.NewDatabase(t), server.NewDatabase(t)
	install(t, db, Options{})
	neighbour := strings.Replace(install(t, other, Options{}), "/"+path.Base(other), "/"+path.Base(db), 1)
	pgtest.Exec(t, db, "CREATE ROLE analyst LOGIN PASSWORD 'analyst' IN ROLE pg_read_all_data")
	analyst, _ := url.Parse(db)
	analyst.User = url.UserPassword("analyst", "analyst")

	owner := pgtest.Connect(t, db)
	rows, _ := owner.Query(t.Context(), `SELECT format('SELECT fanlight.%I(%s)::text', proname, (SELECT string_agg('NULL', ', ') FROM generate_series(1, pronargs)))
		FROM pg_proc WHERE pronamespace = 'fanlight'::regnamespace AND prosecdef`)
	calls, err := pgx.CollectRows(rows, pgx.RowTo[string])
	testkit.Check(t, err)
	// These catch the refusal, and give nothing.
	quiet := map[string]string{"SELECT fanlight.listed_words()::text": "(,)", "SELECT fanlight.configured_at()::text": "", "SELECT fanlight.keep_control(NULL, NULL, NULL)::text": ""}
	for _, login := range []string{analyst.String(), neighbour} {
		conn := pgtest.Connect(t, login)
		for _, sql := range append(calls, "UPDATE fanlight.control SET term = 9", "LOCK fanlight.control", "SELECT FROM fanlight.control FOR SHARE") {
			if want, is := quiet[sql]; is {
				if got := queryText(t, conn, "concat(("+sql+"))"); got != want {
					t.Errorf("%s gave %s", sql, got)
				}
			} else if _, err := conn.Exec(t.Context(), "SELECT;"+sql); sqlState(err) != "42501" {
				t.Errorf("%s: got %v, want 42501", sql, err)
			}
		}
	}
	if got := queryText(t, owner, "concat(obj_description('fanlight.lease'::regclass, 'pg_class'))"); got != "" {
		t.Errorf("the lease is now %q", got)
	}
}
