package primary

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// Each reads the state of a task through a join that checking its row again cannot follow, and gives one text.
var joinsOfLockedRows = []string{
	"SELECT s.name FROM tasks t LEFT JOIN states s ON s.id = t.state WHERE hook() FOR UPDATE OF t",
	"SELECT n.name FROM tasks t LEFT JOIN states s ON s.id = t.state LEFT JOIN states n ON n.id = s.id - 1 WHERE hook() FOR SHARE OF t",
	"SELECT s.name FROM states s RIGHT JOIN tasks t ON s.id = t.state WHERE hook() FOR NO KEY UPDATE OF t",
	"SELECT 'none' AS name FROM tasks t LEFT JOIN states s ON s.id = t.state WHERE hook() AND s.id IS NULL FOR UPDATE OF t",
	"SELECT s.name FROM tasks t LEFT JOIN LATERAL (SELECT concat(name, t.state) AS name FROM states) s ON true WHERE hook() FOR UPDATE OF t",
	"SELECT s.name FROM tasks t, LATERAL (SELECT name FROM states WHERE id <= t.state ORDER BY id DESC LIMIT 1) s WHERE hook() FOR UPDATE OF t",
	"SELECT g::text AS name FROM tasks t, generate_series(1, t.state) g WHERE hook() FOR UPDATE OF t",
	"SELECT s.name FROM tasks t JOIN (SELECT id, name FROM states UNION ALL VALUES (3, 'extra')) s ON s.id = t.state WHERE hook() FOR UPDATE OF t",
	"SELECT state::text AS name FROM tasks WHERE hook() AND EXISTS (SELECT FROM states WHERE states.id = state) FOR UPDATE",
	"UPDATE tasks SET n = n + 1 WHERE hook() AND state + 0 IN (SELECT id FROM states) RETURNING concat(state, '/', n) AS name",
	"DELETE FROM tasks WHERE hook() AND NOT EXISTS (SELECT FROM states WHERE states.id = state + 2) RETURNING state::text AS name",
}

func TestAJoinWhoseLockedRowChangedGivesWhatALaterStatementWould(t *testing.T) {
	const reset = `DELETE FROM states; INSERT INTO states VALUES (1, 'new'), (2, 'done'); DELETE FROM tasks; INSERT INTO tasks VALUES (1, 1, 0), (2, 9, 0)`
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE states (id int PRIMARY KEY, name text); CREATE TABLE tasks (id int PRIMARY KEY, state int, n int)", "")
	for _, change := range []string{
		"UPDATE tasks SET state = 2",
		"UPDATE tasks SET state = NULL",
		"UPDATE tasks SET state = 3; INSERT INTO states VALUES (3, 'late'), (5, 'later')",
		"UPDATE tasks SET state = 2; DELETE FROM states WHERE id = 2",
	} {
		for _, join := range joinsOfLockedRows {
			sql := fmt.Sprintf("WITH found AS (%s) SELECT concat(array_agg(name ORDER BY name)) FROM found", join)
			answer := func(s *Session) string {
				result, err := s.Exec(sql)
				if err != nil {
					t.Fatalf("%s: %v", join, err)
				}
				return result.Rows[0].Value(result.Output[0]).Str()
			}
			expect(t, db, reset, "")
			got := answer(overtaken(t, db, change))
			expect(t, db, reset, "", change, "")
			if want := answer(overtaken(t, db, "SELECT 1")); got != want {
				t.Errorf("%s\novertaken by %s: got %s, want %s", join, change, got, want)
			}
		}
	}
}

func TestOneMoreAttemptServesAllRowsThatChanged(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE states (id int PRIMARY KEY); INSERT INTO states VALUES (0)", "",
		"CREATE TABLE tasks (id int PRIMARY KEY, state int); INSERT INTO tasks SELECT g, 0 FROM generate_series(1, 20) g", "")
	calls := 0
	s := hooked(t, db, func() string {
		calls++
		return "UPDATE tasks SET state = state + 1 WHERE id IN (SELECT id FROM tasks FOR UPDATE SKIP LOCKED)"
	})
	const sql = "WITH locked AS (SELECT 1 FROM tasks t LEFT JOIN states s ON s.id = t.state WHERE hook() FOR UPDATE OF t) SELECT count(*) FROM locked"
	if got := number(t, s, sql); got != 20 || calls > 3*20 {
		t.Errorf("got %d rows with %d calls, want 20 with one call for each attempt and recheck", got, calls)
	}
}

func TestCallsThatWouldMissTheirStatementsInsertsAreRefused(t *testing.T) {
	const numbered = "WITH locked AS (SELECT next() AS n FROM orders WHERE id <= %d FOR UPDATE) INSERT INTO %s SELECT n FROM locked RETURNING n"
	expect(t, open(t, vfs.NewMemory()),
		"CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2); CREATE TABLE invoices (n bigint); CREATE TABLE notes (n bigint)", "",
		"CREATE FUNCTION next() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) + 1 FROM invoices'", "",
		fmt.Sprintf(numbered, 2, "invoices"), "0A000",
		"INSERT INTO invoices SELECT id FROM orders WHERE next() = 1 FOR UPDATE", "0A000",
		fmt.Sprintf(numbered, 1, "invoices"), "1",
		fmt.Sprintf(numbered, 2, "notes"), "2 2",
		"INSERT INTO invoices SELECT next() FROM orders FOR UPDATE RETURNING n", "2 3")
}
