package fence

import (
	_ "embed"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

var (
	migrationSeed  = flag.Uint64("migration-seed", 1, "the first seed of the generated migrations")
	migrationSeeds = flag.Uint64("migration-seeds", 2, "how many seeds to run")
	migrationLooks = flag.Int("migration-looks", 25, "how often the fence looks at each seed's migrations")
)

//go:embed testdata/migrations.txt
var migrationForms string

//go:embed testdata/passing.txt
var passingForms string

// There are few names, so that namesakes are common.
var (
	migrationWords = strings.NewReplacer("$R", "$S.$N", "$F", "$S.{a|b}", "$S", "{early|late}", "$N", "{a|b|c|d|e|f}", "$M", "$N", "$C", "{x|y|z}",
		"$T", "{int|text|$R}", "$U", "{authenticated|clerk|barred}", "$G", "{$U|$U|PUBLIC}", "$P", "{SELECT ON $R|SELECT ($C) ON $R|EXECUTE ON FUNCTION $F(int)}")
	alternatives = regexp.MustCompile(`\{[^{}]*\}`)
	boundWord    = regexp.MustCompile(`%[A-Z]`)
)

const (
	generatedSchema = `CREATE SCHEMA late; CREATE EXTENSION unaccent; CREATE FOREIGN DATA WRAPPER far; CREATE SERVER far FOREIGN DATA WRAPPER far;
		ALTER ROLE authenticated LOGIN PASSWORD 'x'; ALTER DATABASE THIS SET search_path = early, late;
		GRANT USAGE ON SCHEMA early, late TO PUBLIC; ALTER DEFAULT PRIVILEGES IN SCHEMA early, late GRANT SELECT ON TABLES TO authenticated;
		CREATE TABLE late.a (x int PRIMARY KEY, y text); CREATE VIEW late.b AS SELECT x FROM late.a;
		CREATE FUNCTION late.a(int) RETURNS int IMMUTABLE RETURN $1 - 1; CREATE POLICY a ON late.a USING (late.a(x) > 0);
		ALTER TABLE late.a ENABLE ROW LEVEL SECURITY;
		CREATE TABLE late.c (x int PRIMARY KEY, y text) PARTITION BY LIST (x); CREATE TABLE early.d PARTITION OF late.c FOR VALUES IN (1);
		CREATE DOMAIN late.word text; SET LOCAL check_function_bodies = off;
		CREATE FUNCTION public.declares() RETURNS int STABLE LANGUAGE plpgsql AS 'DECLARE r a; BEGIN RETURN 1; END';
		CREATE FUNCTION public.answer(asked text) RETURNS text LANGUAGE plpgsql AS $$
		BEGIN
			EXECUTE format('SELECT concat(array_agg(to_jsonb(q) ORDER BY to_jsonb(q))) FROM (%s) q', asked) INTO asked;
			RETURN asked;
		EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
		END $$`
	fillTables = `SELECT fanlight.add_tables(ARRAY(SELECT id FROM fanlight.chores()), true); DO $$
		DECLARE t regclass; n int;
		BEGIN
			FOR t, n IN SELECT oid, generate_series(1, 2) FROM pg_class WHERE relkind = 'r' AND relnamespace IN ('early'::regnamespace, 'late'::regnamespace) LOOP
				BEGIN EXECUTE format('INSERT INTO %s (x) VALUES (%s)', t, n); EXCEPTION WHEN OTHERS THEN END;
			END LOOP;
		END $$`
	// buildingForms counts the first forms, which make what the others need.
	buildingForms = 7
	// bystander depends on nothing that a migration names.
	bystander = "SELECT id FROM public.teams"
)

// absences are for handlers. Each has a name that stands for nothing, except while a passing form runs.
var absences = []string{
	"SELECT count(*) FROM g", "SELECT count(*) FROM g.a", `SELECT count(*) FROM late."G g"`, "SELECT G(1)", "SELECT g.a(1)", "SELECT NULL::g", "SELECT NULL::_g",
	"SELECT 'x' COLLATE g", "SELECT ### 1", "SELECT count(q.g) FROM late.a q", "SELECT count(g) FROM late.a", "SELECT count(*) FROM x",
}

// migrator runs random migrations, and notes the queries whose answers PostgreSQL changes.
type migrator struct {
	*rig
	random         *rand.Rand
	forms, history []string
	queries        []string
	// wide is set from a migration for which anyone may be reset, until its dead rows are cleared.
	wide bool
	// readsLog is set if each fence has the physical log.
	readsLog bool
}

func newMigrator(t *testing.T, seed uint64) *migrator {
	m := &migrator{rig: newRig(t, pgtest.Start(t, "autovacuum=off"), true), random: rand.New(rand.NewPCG(seed, 0))}
	m.forms = formsIn(migrationForms + passingForms)
	for name := range strings.SplitSeq("abcdef", "") {
		for _, shape := range []string{"SELECT x FROM %s", "SELECT * FROM %s", "SELECT count(*) FROM late.%s", "SELECT * FROM %s(1)", "SELECT 'x'::%s"} {
			m.queries = append(m.queries, fmt.Sprintf(shape, name))
		}
	}
	m.exec(generatedSchema)
	m.queries = append(m.queries, "SELECT upper('x')", "SELECT x(q) FROM late.a q", "SELECT public.declares()", "SELECT word('x'::text)")
	for i, sql := range absences {
		m.exec(fmt.Sprintf(`CREATE FUNCTION public.handles%d() RETURNS text LANGUAGE plpgsql STABLE AS $$
			BEGIN RETURN (%s); EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$`, i, sql))
		m.queries = append(m.queries, fmt.Sprintf("SELECT public.handles%d()", i))
	}
	return m
}

func formsIn(text string) []string {
	return slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return line == "" || line[0] == '#' })
}

func (m *migrator) draw(form string) string {
	for _, word := range boundWord.FindAllString(form, -1) {
		form = strings.ReplaceAll(form, word, m.draw("$"+word[1:]))
	}
	for strings.ContainsAny(form, "${") {
		form = alternatives.ReplaceAllStringFunc(migrationWords.Replace(form), func(group string) string {
			choices := strings.Split(group[1:len(group)-1], "|")
			return choices[m.random.IntN(len(choices))]
		})
	}
	return form
}

func (m *migrator) try(sql string) bool {
	_, err := m.owner.Exec(m.t.Context(), strings.ReplaceAll(sql, "THIS", m.owner.Config().Database))
	if m.owner.IsClosed() {
		m.t.Fatal(err)
	}
	if err == nil {
		m.history = append(m.history, sql+";")
	}
	return err == nil
}

// migrate runs one of some forms, and calls committed after each of its transactions.
func (m *migrator) migrate(forms []string, committed func()) {
	form, wide := strings.CutPrefix(forms[m.random.IntN(len(forms))], "!")
	for range 30 { // Most name something that is not there.
		if steps := strings.Split(m.draw(form), "~"); m.try(steps[0]) {
			committed()
			for _, step := range steps[1:] {
				m.try(step)
				committed()
			}
			m.wide = m.wide || wide
			return
		}
	}
}

// answers gives PostgreSQL's to a new login.
func (m *migrator) answers() (answers []string) {
	config, ctx := m.owner.Config(), m.t.Context()
	config.User, config.Password = "authenticated", "x"
	conn, err := pgx.ConnectConfig(ctx, config)
	check(m.t, err)
	defer conn.Close(ctx)
	check(m.t, conn.QueryRow(ctx, "SELECT ARRAY(SELECT public.answer(unnest($1::text[])))", m.queries).Scan(&answers))
	return answers
}

// keepsLive reports whether a subscription from under one catalog goes on under the fence's.
func (m *migrator) keepsLive(before *catalog.Catalog, sql string) bool {
	view, reads := before.Recording()
	_, err := planner.Live(view, "authenticated", sql)
	after := m.account.catalog
	var marked []string
	for _, id := range after.Copying() {
		marked = append(marked, after.Table(id).Name)
	}
	return err == nil && !after.Doubt.Join(after.WithAncestors(namesDoubt(marked), nil)).Touches(reads)
}

// checkOneLook runs some of the forms before it, and counts the queries that were served and whose answers those changed.
func (m *migrator) checkOneLook(forms []string, migrations int) (changed int) {
	m.exec(fillTables)
	m.history = append(m.history, "-- rows, and a look")
	if m.findings(); m.readsLog && m.witness == nil {
		m.witnessFromNow()
	}
	before, first, head := m.account.catalog, m.answers(), m.flushed()
	differences := map[string]string{}
	for range migrations {
		m.migrate(forms, func() {
			for i, answer := range m.answers() {
				if answer != first[i] {
					differences[m.queries[i]] = first[i] + " to " + answer
				}
			}
		})
	}
	switch m.history = append(m.history, "-- a look"); m.random.IntN(10) {
	case 0, 1:
		m.history = append(m.history, "-- by a new reader")
		if m.readsLog {
			m.retraceFrom(before, head)
		} else {
			m.start(before)
		}
	case 2:
		if len(forms) == 1 { // That would doubt everyone, and so prove nothing of the form.
			break
		}
		m.history, m.wide = append(m.history, "-- after a failover"), true
		m.failOver(before, 0)
	}
	m.tick()
	for sql, difference := range differences {
		if _, err := planner.Live(before, "authenticated", sql); err == nil {
			changed++
		}
		if m.keepsLive(before, sql) {
			m.t.Errorf("%s is trusted, though its answer went from %s", sql, difference)
		}
	}
	if !m.wide && !m.keepsLive(before, bystander) {
		m.t.Errorf("a bystander is in the doubt %+v", m.account.catalog.Doubt)
	}
	m.wantTruth()
	if m.random.IntN(8) == 0 || m.wide && m.random.IntN(3) > 0 {
		m.history, m.wide = append(m.history, "-- the slot moves"), false
		m.letGo()
		m.exec("VACUUM (INDEX_CLEANUP on)")
	}
	return changed
}

func TestAfterAnyMigrationsEachChangedAnswerIsDoubtedAndTheCatalogIsTrue(t *testing.T) {
	t.Parallel()
	for seed := *migrationSeed; seed < *migrationSeed+*migrationSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newMigrator(t, seed)
			for range *migrationLooks {
				m.migrate(m.forms[:buildingForms], func() {})
				if m.checkOneLook(m.forms, 1+m.random.IntN(3)); t.Failed() {
					t.Fatalf("that was after\n%s", strings.Join(m.history, "\n"))
				}
			}
		})
	}
}

// No dead row of an earlier form is left to raise the doubt.
func TestAnObjectThatCameAndWentIsFoundThoughNothingOfItsKindHasItsName(t *testing.T) {
	t.Parallel()
	m := newMigrator(t, *migrationSeed)
	for _, form := range formsIn(passingForms) {
		m.letGo()
		m.exec("VACUUM (INDEX_CLEANUP on) pg_class, pg_type, pg_proc, pg_operator, pg_collation, pg_namespace")
		m.wide = false
		if m.checkOneLook([]string{form}, 1) == 0 {
			t.Error("no answer changed")
		}
		if t.Failed() {
			t.Fatal("that was after", form)
		}
	}
}
