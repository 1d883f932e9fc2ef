package source

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// planter is a role whose functions count their calls in a sequence, which no rollback undoes.
const planter = `CREATE ROLE planter; CREATE SCHEMA own AUTHORIZATION planter; SET ROLE planter;
	CREATE SEQUENCE own.calls; GRANT USAGE ON SCHEMA own TO PUBLIC; GRANT ALL ON own.calls TO PUBLIC;
	CREATE FUNCTION own.fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('own.calls'); RETURN NULL; END $$`

// asPlanter first gives what a restore gives to the holder of default privileges.
const asPlanter = "GRANT ALL ON fanlight.control TO planter; GRANT ALL ON SCHEMA fanlight TO planter; SET ROLE planter;"

func TestAnotherRolesTriggerIsDroppedUnfired(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), planter)
	beat := func() bool { return m.beatOnceGrantsSettle() == nil }
	for _, plant := range []string{
		"CREATE TRIGGER note BEFORE INSERT OR UPDATE OR DELETE ON fanlight.control EXECUTE FUNCTION own.fire()",
		"CREATE OR REPLACE TRIGGER guard BEFORE INSERT OR UPDATE ON fanlight.control WHEN (nextval('own.calls') > 0) EXECUTE FUNCTION suppress_redundant_updates_trigger()",
		"RESET ROLE; TRUNCATE fanlight.control; SET ROLE planter; CREATE TRIGGER note AFTER INSERT ON fanlight.control EXECUTE FUNCTION own.fire()",
	} {
		for range 10 { // The session keeps its plan from then on.
			eventually(t, "a heartbeat", beat)
		}
		m.exec(asPlanter + plant)
		eventually(t, "the node to mend the table", beat)
		m.exec(asPlanter + plant)
		must(setup.Install(t.Context(), m.ownerURL, setup.Options{KeepPassword: true}))(t)
		wantEqual(t, "whether it fired, whether another can be made, and the triggers, after "+plant, m.ask(`SELECT concat_ws(' ', (SELECT is_called FROM own.calls),
			has_table_privilege('planter', 'fanlight.control', 'TRIGGER'), string_agg(tgfoid::regproc::text, ' ')) FROM pg_trigger`), "f f fanlight.guard_control")
	}
}

func TestAnotherRolesObjectInTheSchemaIsRefusedByName(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for name, plant := range map[string]string{
		"function fanlight.in_extension(text,oid)": asPlanter + "CREATE FUNCTION fanlight.in_extension(text, oid) RETURNS bool LANGUAGE sql RETURN nextval('own.calls') < 0",
		"table fanlight.control":                   "ALTER TABLE fanlight.control OWNER TO planter, ADD CHECK (nextval('own.calls') > 0) NOT VALID",
		"belongs to planter": `DROP SCHEMA fanlight CASCADE; CREATE SCHEMA fanlight AUTHORIZATION planter; SET ROLE planter;
			CREATE FUNCTION fanlight.mark_restart_point() RETURNS int LANGUAGE sql RETURN 1;
			CREATE VIEW fanlight.control AS SELECT 1 id, nextval('own.calls') AS version, 0 term, 0 beat, '' AS document`,
	} {
		m := prepare(t, server.NewDatabase(t), strings.Replace(planter, "CREATE ROLE planter", "DO 'BEGIN CREATE ROLE planter; EXCEPTION WHEN duplicate_object THEN END'", 1))
		m.source.Close()
		m.exec(plant)
		_, bySetup := setup.Install(t.Context(), m.ownerURL, setup.Options{KeepPassword: true})
		_, byNode := open(t, Config{URL: m.engineURL}).Control(t.Context())
		for _, err := range []error{bySetup, byNode} {
			if err == nil || !strings.Contains(err.Error(), name) || !errors.Is(byNode, ErrUnprepared) {
				t.Errorf("got %v, want a refusal that says %q", err, name)
			}
		}
		wantEqual(t, "whether the code ran, for "+name, m.ask("SELECT concat(is_called) FROM own.calls"), "f")
	}
}

// A restore that has made the schema again, and not yet its functions, leaves this state to a node's open session.
func TestANodeCallsNoFunctionThatTookTheNameOfOneOfItsOwn(t *testing.T) {
	t.Parallel()
	for grant, restore := range map[string]string{
		"ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO planter": "CREATE SCHEMA fanlight",
		"GRANT CREATE ON DATABASE postgres TO PUBLIC":              "",
	} {
		m := prepare(t, pgtest.Start(t).URL(), planter+"; RESET ROLE;"+grant)
		session := must(m.source.pool.Keep(t.Context()))(t)
		t.Cleanup(session.Release)
		const call = "SELECT fanlight.check_strangers()"
		must(session.Conn().Exec(t.Context(), "SET idle_session_timeout = 0;"+call))(t)
		m.exec("DROP SCHEMA fanlight CASCADE;" + restore)
		atLogin := open(t, Config{URL: m.engineURL}).pool.Ping(t.Context())
		if restore == "" {
			m.exec("SET ROLE planter; CREATE SCHEMA fanlight")
		}
		m.exec("SET ROLE planter; CREATE FUNCTION fanlight.check_strangers() RETURNS int8 LANGUAGE sql RETURN nextval('own.calls')")
		_, alone := session.Conn().Exec(t.Context(), call)
		var batch pgx.Batch
		batch.Queue(call)
		for _, err := range []error{atLogin, alone, session.Conn().SendBatch(t.Context(), &batch).Close()} {
			wantEqual(t, "the refusal after "+grant, sqlstate.Of(err), sqlstate.PrerequisiteUnmet)
		}
		wantEqual(t, "whether the function ran after "+grant, m.ask("SELECT concat(is_called) FROM own.calls"), "f")
	}
}

func TestTheApplicationsSlotsOutlastNodesAndAnUndo(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), "SELECT pg_create_logical_replication_slot('fanlight_audit_1', 'pgoutput')")
	m.exec("SELECT pg_create_logical_replication_slot(unnest('{fanlight_later,fanlight_later_2}'::name[]), 'pgoutput')")
	m.stream.Close()
	must(setup.Install(t.Context(), m.ownerURL, setup.Options{KeepPassword: true}))(t)
	m.copy()
	m.source.Close()
	for range 2 {
		check(t, setup.Undo(t.Context(), m.ownerURL))
	}
	wantEqual(t, "the slots", m.ask("SELECT string_agg(slot_name, ' ' ORDER BY slot_name) FROM pg_replication_slots"), "fanlight_audit_1 fanlight_later fanlight_later_2")
}
