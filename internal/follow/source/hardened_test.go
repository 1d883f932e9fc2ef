package source

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestBuiltInFunctionsThatPublicMayNotCall(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes+`; REVOKE EXECUTE ON FUNCTION set_config, current_setting(text), current_setting(text, bool),
		lower(text), string_agg(text, text), texteq, textlike, textregexeq FROM PUBLIC`)
	m.exec("CREATE TABLE later AS SELECT 1 AS n")
	m.verify()
	wantEqual(t, "whether nodes may read files", m.ask("has_function_privilege('fanlight_postgres', 'pg_read_file(text)', 'EXECUTE')"), "false")
	m.stream.Close()
	check(t, setup.Undo(t.Context(), m.ownerURL))
}

func TestAnOwnerIsToldWhichFunctionNodesLack(t *testing.T) {
	t.Parallel()
	superuser, owner := pgtest.Start(t).NewOwnedDatabase(t)
	pgtest.Exec(t, superuser, "REVOKE EXECUTE ON FUNCTION pg_sleep FROM PUBLIC")
	must(setup.Install(t.Context(), owner, setup.Options{}))(t)
	pgtest.Exec(t, superuser, "REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC")
	if _, err := setup.Install(t.Context(), owner, setup.Options{}); err == nil || !strings.Contains(err.Error(), "pg_terminate_backend") {
		t.Errorf("got %v", err)
	}
}

func TestDefaultsThatRestrictASessionAreOverridden(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes+`; CREATE VIEW seen AS TABLE notes;
		ALTER DATABASE postgres SET exit_on_error = on; ALTER DATABASE postgres SET restrict_nonsystem_relation_kind = 'view'`)
	m.exec("CREATE TABLE later AS SELECT 1 AS n; CREATE VIEW seen_later AS TABLE later")
	m.verify()
}

func TestASettingInAnotherDatabasesEncoding(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	legacy := server.NewDatabase(t, "ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
	pgtest.Exec(t, legacy, `CREATE ROLE other; ALTER ROLE other SET U&"app.r\00E9gion" = 1; ALTER ROLE other SET search_path = U&"\00E9"`)
	pgtest.Exec(t, server.URL(), `ALTER ROLE other SET "app.größe€😀" = 1`)
	m := follow(t, server.URL(), notes)
	m.verify()
	wantEqual(t, "the role's settings", m.catalog().RoleSettings["other"], map[string]catalog.Setting{"app.größe€😀": {Withheld: true}, "search_path": {Withheld: true}})
}

func TestTheLogIsReadThoughStandbysCannotBeLookedAt(t *testing.T) {
	t.Parallel()
	superuser, owner := pgtest.Start(t).NewOwnedDatabase(t)
	pgtest.Exec(t, superuser, "REVOKE EXECUTE ON FUNCTION pg_current_wal_flush_lsn FROM PUBLIC")
	m := follow(t, owner, notes)
	m.exec("CREATE TABLE later AS SELECT 1 AS n")
	m.verify()
}

// Otherwise each range of a copy would read the whole table.
func TestRangesOfPagesAreReadAsSuchWhateverTheDatabaseSets(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t, "enable_tidscan=off").URL(), notes)
	var plan string
	check(t, m.source.pool.QueryRow(t.Context(), "EXPLAIN SELECT FROM pg_proc WHERE ctid >= '(1,0)' AND ctid < '(2,0)'").Scan(&plan))
	if !strings.HasPrefix(plan, "Tid Range Scan") {
		t.Errorf("the plan is %s", plan)
	}
}

func TestAFunctionThatIsRevokedAfterTheSetupStopsNoReader(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.verify()
	m.exec("REVOKE EXECUTE ON FUNCTION textregexeq FROM PUBLIC; INSERT INTO notes VALUES (7)")
	_, err := m.tryCatchUp()
	testkit.KnownBug(t, "recheck-revoked-operator-stops-reader", err)
}
