package audit

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const schema = `
	CREATE TABLE docs (id int PRIMARY KEY, owner text, rank int, body text);
	INSERT INTO docs VALUES (1, 'ann', 1, 'a'), (2, 'ann', 2, 'b'), (3, 'ann', 9, 'c'), (4, 'ann', 9, 'd'), (5, 'bob', 0, 'secret');
	GRANT SELECT ON docs TO authenticated;
	ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
	CREATE POLICY own ON docs USING (owner = auth.jwt() ->> 'sub')`

// Ann has these two subscriptions on one connection. Rows 3 and 4 tie for the list's last place.
var queries = []string{"SELECT id, body FROM docs ORDER BY rank LIMIT 3", "SELECT sum(rank) FROM docs"}

// commits are numbered from 1, and 0 is the audit's copy.
var commits = []string{
	"UPDATE docs SET body = 'x' WHERE id = 1",
	"UPDATE docs SET body = 'a' WHERE id = 1",
	"UPDATE docs SET body = 'hidden' WHERE id = 5",
	"UPDATE docs SET body = 'y' WHERE id = 1; UPDATE docs SET rank = 0 WHERE id = 2",
	"UPDATE docs SET body = 'z' WHERE id = 2",
}

// delivery is a step at a commit. It has a result for each query, such as "1 a,2 b", or "" for no change.
type delivery struct {
	commit      int
	list, total string
}

var honest = []delivery{
	{0, "1 a,2 b,3 c", "21"},
	{1, "1 x,2 b,3 c", ""},
	{2, "1 a,2 b,3 c", ""},
	{4, "2 b,1 y,3 c", "19"},
	{5, "2 z,1 y,3 c", ""},
}

// replacing gives the honest deliveries with others in place of those from i up to j.
func replacing(i, j int, others ...delivery) []delivery {
	return slices.Replace(slices.Clone(honest), i, j, others...)
}

var runs = []struct {
	name       string
	deliveries []delivery
	// From depth on, the audit must report a fault that mentions finding.
	depth   Depth
	finding string
}{
	{name: "honest", deliveries: honest},
	{name: "the other row of a tie", deliveries: []delivery{{0, "1 a,2 b,4 d", "21"}, {1, "1 x,2 b,3 c", ""}, {2, "1 a,2 b,4 d", ""}, {4, "2 b,1 y,4 d", "19"}, {5, "2 z,1 y,4 d", ""}}},
	{"a skipped step", replacing(1, 2), Steps, "a step is missing"},
	{"a skipped last step", replacing(4, 5), Finals, `("2", "b") as row 1`},
	{"a skipped step that was undone", replacing(1, 3), Commits, "a step is missing"},
	{"half a transaction", replacing(3, 4, delivery{4, "1 y,2 b,3 c", "19"}), Steps, `("1", "y") as row 1`},
	{"half a transaction across two queries", replacing(3, 5, delivery{4, "2 b,1 y,3 c", ""}, delivery{5, "2 z,1 y,3 c", "19"}), Steps, "a step is missing"},
	{"a transaction in two steps", replacing(3, 4, delivery{4, "2 b,1 y,3 c", ""}, delivery{4, "", "19"}), Finals, "already was"},
	{"a forbidden row", replacing(1, 2, delivery{1, "5 secret,1 x,2 b", ""}), Steps, "secret"},
	{"a forbidden row in a tie's place", replacing(4, 5, delivery{5, "2 z,1 y,5 hidden", ""}), Finals, "hidden"},
	{"a row twice", replacing(4, 5, delivery{5, "2 z,1 y,1 y", ""}), Finals, "as row 3"},
	{"a wrong order", replacing(2, 3, delivery{2, "2 b,1 a,3 c", ""}), Steps, `("2", "b") as row 1`},
	{"a position that goes back", replacing(3, 3, delivery{1, "1 x,2 b,3 c", ""}), Finals, "went back"},
	{"a step before its commit", replacing(3, 4, delivery{3, "2 b,1 y,3 c", "19"}), Steps, `("2", "b") as row 1`},
}

func TestPlantedFaultsAreFound(t *testing.T) {
	for _, run := range runs {
		for depth := range Commits + 1 {
			// Short stretches put the faults on and across their borders.
			for _, stretch := range []int{1, 2, stretchCommits} {
				t.Run(fmt.Sprintf("%s/depth %d/stretch %d", run.name, depth, stretch), func(t *testing.T) {
					t.Parallel()
					report := auditRun(t, primarytest.Start(t).URL(), run.deliveries, depth, stretch)
					faults := strings.Join(report.Faults, "\n")
					switch {
					case run.finding == "" && (faults != "" || report.Audited < len(queries) || report.Confirmed < len(queries)):
						t.Errorf("a right run gave %+v", report)
					case run.finding != "" && depth >= run.depth && !strings.Contains(faults, run.finding):
						t.Errorf("the faults are %q, want a mention of %q", faults, run.finding)
					}
				})
			}
		}
	}
}

// Commit 2 undoes commit 1. A delivery with no result is progress.
func TestMergeExcusesOnlyWhatIsUndoneByTheNextMove(t *testing.T) {
	last := delivery{5, "2 z,1 y,3 c", "19"}
	for _, run := range []struct {
		name       string
		deliveries []delivery
		spans      map[int]int
		finding    string
	}{
		{"undone within a span", []delivery{honest[0], last}, map[int]int{5: 1}, ""},
		{"undone before progress", []delivery{honest[0], {commit: 3}, last}, map[int]int{5: 4}, ""},
		{"undone after progress", []delivery{honest[0], {commit: 1}, {commit: 3}, last}, map[int]int{5: 4}, "a step is missing"},
		{"undone before a span", []delivery{honest[0], last}, map[int]int{5: 4}, "a step is missing"},
		{"a span that starts late", []delivery{honest[0], {commit: 3}, last}, map[int]int{5: 5}, "a step is missing"},
		{"two commits with no span", []delivery{honest[0], {commit: 3}, last}, map[int]int{}, "a step is missing"},
		{"undone before a step with no span", []delivery{honest[0], honest[3], honest[4]}, map[int]int{}, "a step is missing"},
		{"a span that starts early", []delivery{honest[0], {commit: 3}, last}, map[int]int{5: 1}, "has a span from"},
	} {
		for _, stretch := range []int{1, 2, stretchCommits} {
			t.Run(fmt.Sprintf("%s/stretch %d", run.name, stretch), func(t *testing.T) {
				t.Parallel()
				report := auditRecord(t, primarytest.Start(t).URL(), stretch, func(marks []commitMark) *Record {
					return record(run.deliveries, marks, Commits, run.spans)
				})
				if faults := strings.Join(report.Faults, "\n"); (faults == "") != (run.finding == "") || !strings.Contains(faults, run.finding) {
					t.Errorf("the faults are %q, want %q", faults, run.finding)
				}
			})
		}
	}
}

func TestAuditOnPostgreSQL(t *testing.T) {
	server := pgtest.Start(t)
	for _, run := range runs[:5] {
		t.Run(run.name, func(t *testing.T) {
			db := server.NewDatabase(t)
			_, err := setup.Install(t.Context(), db, setup.Options{})
			testkit.Check(t, err)
			report := auditRun(t, db, run.deliveries, Commits, stretchCommits)
			if faults := strings.Join(report.Faults, "\n"); (faults == "") != (run.finding == "") {
				t.Errorf("the faults are %q, want %q", faults, run.finding)
			}
		})
	}
}

// A change of policy that only the primary knows stands for a fault in the code that the audit shares with the engine.
func TestThePrimaryOverrulesTheExecutor(t *testing.T) {
	const write = "UPDATE docs SET rank = -1 WHERE id = 5"
	server := pgtest.Start(t)
	db, twin := server.URL(), server.NewDatabase(t)
	pgtest.Exec(t, db, schema)
	pgtest.Exec(t, twin, schema+"; ALTER TABLE docs DISABLE ROW LEVEL SECURITY;"+write)
	_, err := setup.Install(t.Context(), db, setup.Options{})
	testkit.Check(t, err)
	auditor := startAuditor(t, db)
	auditor.db = twin // It follows one database, and asks the other.
	pgtest.Exec(t, db, write)
	for auditor.lastWrite().Position == 0 {
		time.Sleep(time.Millisecond)
	}
	report, err := auditor.Check(t.Context(), []*Record{record(honest[:1], []commitMark{auditor.lastWrite()}, Finals, nil)})
	testkit.Check(t, err)
	if len(report.Faults) != len(queries) || !strings.Contains(report.Faults[0], "not with the primary") {
		t.Errorf("got %+v, want each result to differ from the primary's", report)
	}
}

func startAuditor(t *testing.T, db string) *Auditor {
	t.Helper()
	auditor, err := Start(t.Context(), db, slog.New(slog.DiscardHandler))
	testkit.Check(t, err)
	t.Cleanup(auditor.Close)
	return auditor
}

// auditRun makes the commits, and audits what Ann is said to have been delivered.
func auditRun(t *testing.T, db string, deliveries []delivery, depth Depth, stretch int) Report {
	t.Helper()
	return auditRecord(t, db, stretch, func(marks []commitMark) *Record { return record(deliveries, marks, depth, nil) })
}

func auditRecord(t *testing.T, db string, stretch int, record func([]commitMark) *Record) Report {
	t.Helper()
	pgtest.Exec(t, db, schema)
	auditor := startAuditor(t, db)
	auditor.stretchCommits = stretch
	marks := []commitMark{{Position: auditor.Position()}}
	for i, sql := range commits {
		pgtest.Exec(t, db, sql)
		marks = append(marks, nextWrite(t, auditor, marks[i]))
	}
	report, err := auditor.Check(t.Context(), []*Record{record(marks)})
	testkit.Check(t, err)
	return report
}

func nextWrite(t *testing.T, auditor *Auditor, last commitMark) commitMark {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); auditor.lastWrite().Position <= last.Position; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the commit never reached the audit")
		}
	}
	return auditor.lastWrite()
}

// record plays deliveries to a Client's recorder, and then progress to the last commit. If spans is
// not nil, the client asked for merge, and it gives the first commit of the step at a commit.
func record(deliveries []delivery, marks []commitMark, depth Depth, spans map[int]int) *Record {
	c := &Client{merge: spans != nil, open: map[*client.Subscription]*openTrack{}}
	c.record.User = User{Role: "authenticated", Claims: `{"sub": "ann", "role": "authenticated"}`, Depth: depth}
	var subscriptions []*client.Subscription
	for _, sql := range queries {
		subscriptions = append(subscriptions, new(client.Subscription))
		c.track(subscriptions[len(subscriptions)-1], &Track{SQL: sql})
	}
	const history = lsn.History(1)
	for i, d := range deliveries {
		event := &client.Event{Kind: client.EventStep, History: history, Position: marks[d.commit].Position, CommitTime: time.UnixMicro(marks[d.commit].CommitMicros)}
		if first, merged := spans[d.commit]; merged {
			event.First = marks[first].Position
		}
		for j, result := range []string{d.list, d.total} {
			change := client.Change{Subscription: subscriptions[j], Kind: client.ChangeUpdate, Rows: parseRows(result)}
			if i == 0 {
				change.Kind = client.ChangeReset
			}
			if result != "" {
				event.Changes = append(event.Changes, change)
			}
		}
		c.observe(event)
	}
	c.observe(&client.Event{Kind: client.EventProgress, History: history, Position: marks[len(marks)-1].Position})
	return c.seal()
}

func parseRows(result string) (rows []client.Row) {
	for line := range strings.SplitSeq(result, ",") {
		var row client.Row
		for text := range strings.FieldsSeq(line) {
			row = append(row, client.Text(text))
		}
		rows = append(rows, row)
	}
	return rows
}

func TestWhatSQLLeavesOpenIsNotHeldAgainstTheClient(t *testing.T) {
	db := primarytest.Start(t).URL()
	pgtest.Exec(t, db, schema)
	s, err := apply(startAuditor(t, db).tables, nil)
	testkit.Check(t, err)
	ann := &Record{User: User{Role: "authenticated", Claims: `{"sub": "ann"}`}}
	for _, c := range []struct {
		sql, primary string
		open         bool
	}{
		{"SELECT id FROM docs", "4,3,2,1", true},
		{"SELECT id FROM docs", "4,3,2,5", false},
		{"SELECT id FROM docs LIMIT 1", "4", true},
		{"SELECT id FROM docs ORDER BY rank DESC OFFSET 1", "3,2,1", true},
		{"SELECT id FROM docs ORDER BY rank DESC OFFSET 1", "4,2,1", true},
		{"SELECT id FROM docs ORDER BY rank DESC, id OFFSET 1", "3,2,1", false},
		{"SELECT id FROM (SELECT id FROM docs ORDER BY id LIMIT 1) s", "2", false},
		{"SELECT id FROM (SELECT id FROM docs ORDER BY rank DESC LIMIT 1) s", "3", true},
		{"SELECT id FROM (SELECT id FROM docs ORDER BY rank DESC LIMIT 1) s", "4", true},
		{"SELECT DISTINCT ON (rank) id FROM docs ORDER BY rank", "1,2,3", true},
		{"SELECT DISTINCT ON (rank) id FROM docs ORDER BY rank", "1,2,4", true},
		{"SELECT string_agg(body, '') FROM docs", "dbca", true},
		{"SELECT string_agg(body, '' ORDER BY id) FROM docs", "dbca", false},
		{"SELECT sum(rank::float8 / 10) FROM docs", "2.0999999999999996", true},
		{"SELECT sum(rank::float8 / 10) FROM docs", "2.1001", false},
	} {
		var got answer
		for _, row := range parseRows(c.primary) {
			got.rows = append(got.rows, Row(appendRow(nil, row)))
		}
		want := new(plans).evaluate(t.Context(), s.at(t.Context(), s.base), ann, &Track{SQL: c.sql})
		if open := want.resembles(t.Context(), got); open != c.open || want.code != "" {
			t.Errorf("%s gives %v, and %s passes: %v", c.sql, want.answer, c.primary, open)
		}
	}
}

func TestAFailureOfThePrimarysOwnIsNoOpinion(t *testing.T) {
	about := func(sql string, position lsn.Position) question {
		track := &Track{SQL: sql, Steps: []Step{{Kind: Update, Position: position}}}
		return question{judge: &judge{record: &Record{User: User{Role: "authenticated", Claims: "{}"}}, track: track}, past: position != 0}
	}
	questions := []question{about("SELECT 1", 1<<40), about("SELECT 1 / 0", 0)}
	if err := askPrimary(t.Context(), primarytest.Start(t).URL(), questions); err != nil {
		t.Fatal(err)
	}
	if q := questions[0]; !q.unanswered || q.differs {
		t.Errorf("a position that the primary lacks gives %+v", q)
	}
	if q := questions[1]; q.unanswered || q.answer.code != "22012" {
		t.Errorf("the query's own error gives %+v", q)
	}
}

func TestNodesOnPostgreSQLMayHaveAnotherOrderSecret(t *testing.T) {
	db := primarytest.Start(t).URL()
	pgtest.Exec(t, db, schema+"; CREATE VIEW bodies AS SELECT body FROM docs; GRANT SELECT ON bodies TO authenticated")
	s, err := apply(startAuditor(t, db).tables, nil)
	testkit.Check(t, err)
	standIn := s.at(t.Context(), s.base)
	postgres := standIn
	postgres.catalog = new(*standIn.catalog)
	postgres.catalog.Stamp = &catalog.Stamp{}
	allows := func(at moment, sql string) bool {
		want := new(plans).evaluate(t.Context(), at, &Record{User: User{Role: "authenticated", Claims: "{}"}}, &Track{SQL: sql})
		return want.allows(t.Context(), answer{rows: []Row{Row(appendRow(nil, parseRows("other")[0]))}})
	}
	const open = "SELECT string_agg(body, '') FROM bodies"
	if !allows(postgres, open) || allows(standIn, open) || allows(postgres, "SELECT string_agg(body, '' ORDER BY body) FROM bodies") {
		t.Error("only an answer that turns on a secret which the audit lacks may differ")
	}
}
