package faults

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
)

// Once the table is gone, no catalog says who owned it at the insert.
func TestReassignOwnedBesideAWaitingDropLeaksNothing(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"at once": 0, "after a while": time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := start(t, postgreSQL, 1)
			r.sql(`CREATE ROLE staff; CREATE ROLE archive; GRANT staff TO authenticated;
				CREATE TABLE gate (id int PRIMARY KEY);
				CREATE TABLE docs (id int PRIMARY KEY, author text); INSERT INTO docs VALUES (1, 'ann'), (2, 'bob');
				ALTER TABLE docs ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON docs USING (author = auth.jwt() ->> 'sub');
				GRANT SELECT ON docs TO authenticated; ALTER TABLE docs OWNER TO staff`)
			ann := r.newWitness("ann", r.token(map[string]any{"sub": "ann"}), r.URLs())
			docs := ann.follow(expectation{sql: "SELECT author FROM docs ORDER BY id"}, r.position()).subscription
			if result, err := docs.Wait(bounded(t)); firstCells(result.Rows) != "ann,bob" {
				t.Fatalf("as the owner's member she got %v and %v", result.Rows, err)
			}

			reader := r.session()
			reader.run("BEGIN; SELECT FROM gate")
			dropped := r.session().block("DROP TABLE gate, docs")
			r.sql("REASSIGN OWNED BY staff TO archive")
			r.sql("INSERT INTO docs VALUES (3, '" + secretMark + ">')")
			time.Sleep(pause)
			reader.run("COMMIT")
			dropped()
			eventually(t, "the subscription to end", func() bool { return docs.Result().Err != nil })
			if err := docs.Result().Err; !strings.Contains(err.Error(), "42P01") {
				t.Errorf("it ended with %v", err)
			}
			if leaked := ann.leaked.Load(); leaked != nil {
				t.Errorf("she was sent %q", *leaked)
			}
		})
	}
}

// A new stream starts inside a subtransaction whose rows are not published. PostgreSQL's sender then
// forgets, at its rollback, that a migration committed meanwhile, and describes the table as it was.
func TestARollbackOfUnpublishedRowsHidesNoMigration(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ migration, insert, query, want string }{
		"swapped columns": {
			"ALTER TABLE docs RENAME a TO x; ALTER TABLE docs RENAME b TO a; ALTER TABLE docs RENAME x TO b",
			"(id, a, b) VALUES (1, 'a', 'b')", "SELECT a || b FROM docs", "ab"},
		"a renamed label": {"ALTER TYPE age RENAME VALUE 'old' TO 'new'", "(id, age) VALUES (1, 'new')", "SELECT age FROM docs", "new"},
		"a new column":    {"ALTER TABLE docs ADD c int DEFAULT 7", "(id, c) VALUES (1, 8)", "SELECT to_jsonb(docs) ->> 'c' FROM docs", "8"},
	} {
		for pace, senderStops := range map[string]bool{"at once": false, "while the sender is stopped": true} {
			t.Run(name+"/"+pace, func(t *testing.T) {
				t.Parallel()
				r := prepare(t, postgreSQL, 1, nil)
				r.sql(`CREATE TYPE age AS ENUM ('old'); CREATE TABLE docs (id int PRIMARY KEY, a text, b text, age age); GRANT SELECT ON docs TO authenticated;
					CREATE TABLE u1 (n int); CREATE TABLE u2 (n int); ALTER EXTENSION plpgsql ADD TABLE u1; ALTER EXTENSION plpgsql ADD TABLE u2`)
				node := r.Nodes[0]
				r.start(node)
				v, writer, migrator := r.viewNow(client.Config{}, test.query), r.session(), r.session()
				writer.run(`BEGIN; INSERT INTO u1 SELECT generate_series(1, 5000);
					SAVEPOINT s; INSERT INTO u1 SELECT generate_series(1, 5000); INSERT INTO u2 VALUES (1)`)
				time.Sleep(time.Second)
				node.Kill()
				r.start(node)
				resume := func() {}
				if senderStops {
					resume = r.stopSenders()
				}
				r.during(func() {
					migrator.run(test.migration)
					writer.run("ROLLBACK TO s; INSERT INTO docs " + test.insert + "; COMMIT")
				}, changeTo("docs"), copyOf("docs"))
				resume()

				r.expectStepsOrResets(v, "", test.want)
				node.Kill()
				r.start(node)
				if got := r.viewNow(client.Config{}, test.query).values("reset initial"); !slices.Equal(got, []string{test.want}) {
					t.Errorf("after a restart, a new subscriber got %q, want %q", got, test.want)
				}
			})
		}
	}
}

// stopSenders freezes the server's processes that send its log.
func (r *rig) stopSenders() (resume func()) {
	pids := strings.Fields(r.sql("SELECT string_agg(active_pid::text, ' ') FROM pg_replication_slots WHERE slot_type = 'logical'"))
	signal := func(signal syscall.Signal) {
		for _, text := range pids {
			pid, err := strconv.Atoi(text)
			check(r.t, err)
			check(r.t, syscall.Kill(pid, signal))
		}
	}
	if len(pids) == 0 {
		r.t.Fatal("no slot is in use")
	}
	signal(syscall.SIGSTOP)
	resume = func() { signal(syscall.SIGCONT); pids = nil }
	r.t.Cleanup(resume)
	return resume
}
