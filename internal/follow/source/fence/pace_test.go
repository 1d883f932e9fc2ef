package fence

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// commitOf makes a commit, and gives what the stream would say of it.
func (r *rig) commitOf(statement string) *decode.Commit {
	r.t.Helper()
	c := &decode.Commit{Entry: &entry.Entry{}}
	r.exec("BEGIN", statement, "SELECT pg_logical_emit_message(true, 'test', '')")
	check(r.t, r.owner.QueryRow(r.t.Context(), "SELECT pg_current_xact_id()::xid").Scan(&c.Transaction))
	r.exec("COMMIT")
	check(r.t, r.owner.QueryRow(r.t.Context(), "SELECT pg_current_wal_lsn() - '0/0'").Scan((*uint64)(&c.Position)))
	return c
}

// answersFor counts the commits that pass with no further tick, if they arrive now.
func (r *rig) answersFor(commits ...*decode.Commit) int {
	r.hold(commits...)
	defer r.hold()
	return r.gate.Cleared(time.Now())
}

func TestATickAnswersOnlyForLateCommitsThatHadEndedBeforeIt(t *testing.T) {
	r := parallelRig(t)
	r.settle()
	tick := func() {
		_, err := r.round(t.Context())
		check(t, err)
	}
	earlier := r.commitOf("INSERT INTO teams VALUES (1)")
	tick()
	r.exec("ALTER POLICY seen ON notes USING (false)")
	later := r.commitOf("INSERT INTO teams VALUES (2)")
	if n := r.answersFor(earlier, later); n != 1 {
		t.Errorf("it answers for %d commits, of which one came after it and after a new policy", n)
	}
	if tick(); r.answersFor(earlier) != 0 {
		t.Error("a tick that raised an alarm answers for a commit that its look did not know")
	}
	r.settle()

	// As between a commit's record and the end of its transaction, the log is past it and it holds its lock.
	other := pgtest.Connect(t, r.url)
	ending := &decode.Commit{Entry: &entry.Entry{Position: later.Position}}
	_, err := other.Exec(t.Context(), "BEGIN")
	check(t, err)
	check(t, other.QueryRow(t.Context(), "SELECT pg_current_xact_id()::xid").Scan(&ending.Transaction))
	r.commitOf("INSERT INTO teams VALUES (3)")
	tick()
	last := &decode.Commit{Entry: &entry.Entry{}}
	check(t, r.owner.QueryRow(t.Context(), writtenSQL+" - '0/0'").Scan((*uint64)(&last.Position)))
	if a, b := r.answersFor(later, ending, later), r.answersFor(later, last); a != 1 || b != 1 {
		t.Errorf("it answers for %d commits around one that had not ended, and %d up to the end of the log beside that", a, b)
	}
}
