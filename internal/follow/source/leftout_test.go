package source

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/reach"
)

// wandering is a database whose secrets keep changing their names and places. Each table has the columns id, note and a third, which is
// left out. Tables are told apart by their comments, which outlast all of that.
type wandering struct {
	*mirror
	server *pgtest.Server
	random *rand.Rand
	serial int
}

const wanderingSchema = `CREATE SCHEMA other; GRANT USAGE ON SCHEMA other TO authenticated; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO authenticated;
	CREATE TABLE users (id int PRIMARY KEY, note text, ssn text DEFAULT 'secret'); COMMENT ON TABLE users IS 'plain';
	CREATE TABLE payments (id int PRIMARY KEY, note text, card text DEFAULT 'secret') PARTITION BY LIST (id); COMMENT ON TABLE payments IS 'parent';
	CREATE TABLE vault (id int PRIMARY KEY, note text, pin text DEFAULT 'secret') PARTITION BY LIST (id); COMMENT ON TABLE vault IS 'parent';
	CREATE TABLE bystander (id int PRIMARY KEY, ssn text, card text); INSERT INTO users VALUES (1)`

// pick gives a table whose comment is like a pattern, and its third column. Both are empty if there is none.
func (w *wandering) pick(like string) (table, column string) {
	all := strings.Fields(w.ask(`array_to_string(ARRAY(SELECT format('%s,%I', oid::regclass, attname) FROM pg_class JOIN pg_attribute ON attrelid = oid AND attnum = 3
		WHERE obj_description(oid, 'pg_class') ~ '` + like + `' ORDER BY 1), ' ')`))
	if len(all) > 0 {
		table, column, _ = strings.Cut(all[w.random.IntN(len(all))], ",")
	}
	return table, column
}

func (w *wandering) migration() string {
	w.serial++
	table, _ := w.pick("plain|parent|part")
	root, column := w.pick("plain|parent")
	parent, _ := w.pick("parent")
	part, _ := w.pick("part")
	create := fmt.Sprintf("CREATE TABLE p%d PARTITION OF %s FOR VALUES IN (%[1]d); INSERT INTO p%[1]d VALUES (%[1]d);", w.serial, parent)
	switch choice := w.random.IntN(7); {
	case choice == 0:
		return fmt.Sprintf("ALTER TABLE %s RENAME TO t%d", table, w.serial)
	case choice == 1:
		return fmt.Sprintf("ALTER TABLE %s RENAME %s TO c%d", root, column, w.serial)
	case choice == 2:
		return fmt.Sprintf("ALTER TABLE %s SET SCHEMA other", table)
	case choice == 3:
		return create + fmt.Sprintf("ALTER TABLE %s DETACH PARTITION p%d; COMMENT ON TABLE p%[2]d IS 'plain'", parent, w.serial)
	case choice == 4 || part == "":
		return create + fmt.Sprintf("COMMENT ON TABLE p%d IS 'part'", w.serial)
	}
	return fmt.Sprintf("ALTER TABLE %s DETACH PARTITION %s; COMMENT ON TABLE %[2]s IS 'plain'", w.ask("(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = '"+part+"'::regclass)"), part)
}

func (w *wandering) wantOnlySecretsOut(cat *catalog.Catalog, who string) {
	w.t.Helper()
	for _, table := range cat.Tables {
		if table.Schema != "public" && table.Schema != "other" || strings.Contains(table.Unsupported, "it is left out") && table.Name != "bystander" {
			continue
		}
		if got := []bool{table.Unsupported != "", table.Columns[1].Unheld, table.Columns[2].Unheld}; !slices.Equal(got, []bool{false, false, table.Name != "bystander"}) {
			w.t.Fatalf("for %s, table %s is refused, lacks its second column and lacks its third: %v", who, table.Name, got)
		}
	}
}

// startAfresh makes a first copy, which knows only what the database's record does.
func (w *wandering) startAfresh() {
	w.copy()
	w.wantOnlySecretsOut(w.catalog(), "a first copy")
	check(w.t, w.connect())
}

func TestNoRenameDetachOrRestoreBringsBackWhatIsLeftOut(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	w := &wandering{mirror: prepare(t, server.URL(), wanderingSchema), server: server, random: rand.New(rand.NewPCG(1, 2))}
	w.leaveOut("public.users.ssn", "public.pay*.card", "public.vault")
	w.observe = func(e *entry.Entry) {
		if slices.ContainsFunc(e.Ops, func(op entry.Op) bool { return strings.Contains(string(op.Old+op.New), "secret") }) {
			t.Errorf("the entry at %s has a value that is left out", e.Position)
		}
	}
	w.startAfresh()
	for _, watched := range []bool{true, false} {
		if !watched {
			w.stream.Close()
		}
		for range 12 {
			sql := w.migration()
			t.Log(sql)
			if w.exec(sql); watched {
				w.verify()
				w.wantOnlySecretsOut(w.catalog(), "the reader")
			}
		}
		w.stream.Close()
		check(t, w.source.keepOptions(t.Context(), reach.LeftOutOf(w.catalog())...)) // As the next reader does first.
		w.wantOnlySecretsOut(must(setup.Describe(t.Context(), w.ownerURL))(t), "fanlight check")
		w.restore()
		w.startAfresh()
	}
}

func (w *wandering) restore() {
	dump := w.server.WriteFile(w.t, "dump", w.server.Run(w.t, "pg_dump", "--format=custom", "--clean", "--exclude-schema=auth", w.ownerURL))
	w.exec("DROP SCHEMA other, public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC")
	w.server.Run(w.t, "pg_restore", "--clean", "--if-exists", "--single-transaction", "--dbname="+w.ownerURL, dump)
	w.beat = must(w.source.Seize(w.t.Context(), must(w.source.Control(w.t.Context()))(w.t), w.beat.Term+1, "first"))(w.t).Beat
}

func TestAColumnThatNobodySawUnderItsLeftOutNameStaysOut(t *testing.T) {
	t.Parallel()
	m := followAsClient(t, `ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO authenticated; CREATE TABLE users (id int PRIMARY KEY, a text);
		CREATE TABLE base (id int PRIMARY KEY); CREATE TABLE heir (pin text) INHERITS (base); CREATE TABLE sibling (pin text) INHERITS (base)`, nil)
	m.leaveOut("public.users.ssn", "public.cards.number", "public.heir.pin")
	m.exec(`ALTER TABLE users ADD ssn text, ADD b text; ALTER TABLE users RENAME ssn TO tax_id; ALTER TABLE users ALTER a SET DEFAULT '';
		CREATE TABLE cards (id int PRIMARY KEY, number text, c text); ALTER TABLE cards RENAME TO wallets`)
	check(t, m.connect())
	m.verify()
	wantEqual(t, "what the tables lack", fmt.Sprint(m.unheld("users"), m.unheld("wallets"), m.unheld("heir"), m.unheld("sibling")), "[tax_id] [number] [pin] []")
	wantEqual(t, "why the renamed table is refused", m.table("wallets").Unsupported, "")
}

// An earlier release kept a renamed column out by its catalog alone.
func TestTheRecordLearnsWhatOnlyTheReadersCatalogLeavesOut(t *testing.T) {
	t.Parallel()
	m := followAsClient(t, sessions, nil)
	m.leaveOut("public.session.pin")
	m.table("session").Columns[2].LeftOut = "public.session.pin"
	check(t, m.connect())
	eventually(t, "the record to have the column", func() bool { return m.ask("concat(fanlight.present_record() #>> '{aliases,0,field}')") == "token" })
	m.stream.Close()
	m.copy()
	wantEqual(t, "what a first copy lacks", fmt.Sprint(m.unheld("session")), "[token]")
}

// A dump of the last edition has its own check, which that edition passes.
func TestNoDescriptionIsMadeThroughAnEarlierReleasesFunctions(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), sessions)
	m.exec(`CREATE OR REPLACE FUNCTION fanlight.check_release() RETURNS void LANGUAGE sql AS '';
		DO $$ BEGIN EXECUTE regexp_replace(pg_get_functiondef('fanlight.mark_restart_point'::regproc), 'Edition [0-9]+', 'Edition 2'); END $$`)
	conn := pgtest.Connect(t, m.engineURL)
	must(conn.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ"))(t)
	_, described := fence.Describe(t.Context(), conn)
	for _, err := range []error{described, m.source.recallOptions(t.Context(), false)} {
		if err == nil || !strings.Contains(err.Error(), "an earlier release") {
			t.Errorf("got %v, want a refusal", err)
		}
	}
}
