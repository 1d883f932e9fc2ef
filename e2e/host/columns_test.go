package host

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// holds reports whether a file of any node has a text. One that goes meanwhile has none.
func (s *site) holds(text string) (found bool) {
	for _, node := range s.cluster.Nodes {
		_ = filepath.WalkDir(node.Dir, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path)
			found = found || bytes.Contains(content, []byte(text))
			return nil
		})
	}
	return found
}

// One that has only lost its last reader stays for ten minutes, which package source tests.
func TestAColumnLeavesTheNodesOnceItIsLeftOutAndComesBack(t *testing.T) {
	t.Parallel()
	const token = "Q7ZK-XWJV-4f1c9a7be2d0"
	s := newSite(t, `CREATE TABLE sessions (id int PRIMARY KEY, token text NOT NULL, owner text, n int); CREATE INDEX ON sessions (owner, token);
		CREATE TABLE logins (LIKE sessions INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE all_logins PARTITION OF logins DEFAULT;
		INSERT INTO sessions SELECT i, 'token ' || i, 'ann', i FROM generate_series(1, 9) i; INSERT INTO logins TABLE sessions;
		GRANT SELECT ON sessions, logins TO anon; GRANT SELECT (id, owner, n) ON sessions, logins TO authenticated`)
	s.nodeFlags = []string{"--history", "1s"}
	s.start(2)
	views := []*view{
		s.view("SELECT id, n FROM sessions WHERE owner = 'ann' ORDER BY n DESC, id LIMIT 3"),
		s.view("SELECT s.id, l.n FROM sessions s JOIN logins l USING (id) WHERE s.owner = 'ann' ORDER BY 1"),
		s.view("SELECT owner, sum(n) FROM logins GROUP BY 1"),
	}
	step := func(sql string) {
		t.Helper()
		const write = "UPDATE sessions SET n = (n * 7 + 3) % 20 WHERE id % 2 = 0; UPDATE logins SET n = n + 1 WHERE id % 3 = 0;"
		for _, statements := range []string{write + sql + ";" + write, write} {
			s.sql(statements)
			for _, v := range views {
				v.agree()
			}
		}
	}
	step("UPDATE sessions SET token = '" + token + "' WHERE id = 1")
	eventually(t, "the token to reach a disk", func() bool { return s.holds(token) })
	step("REVOKE SELECT ON sessions, logins FROM anon")
	for _, v := range views {
		if resets := laterResets(v); resets > 0 {
			t.Errorf("another role's grant reset %s %d times", v.subscription.Query().SQL, resets)
		}
	}

	const tokensQuery = "SELECT id, token FROM sessions ORDER BY id"
	s.view(tokensQuery) // It is denied.
	s.sql("GRANT SELECT (token) ON sessions, logins TO authenticated")
	tokens := s.view(tokensQuery)

	s.fanlight("setup", "--db", s.owner, "--leave-out", "public.sessions.token")
	step("INSERT INTO sessions VALUES (10, 'new', 'ann', 30)")
	if got, _ := tokens.reach(patience); got != "error 0A000" || !strings.Contains(tokens.subscription.Result().Err.Error(), "column token of table sessions") {
		t.Errorf("a column that is left out gave %q (%v)", got, tokens.subscription.Result().Err)
	}
	eventually(t, "the token to leave the disks", func() bool { return !s.holds(token) })

	s.fanlight("setup", "--db", s.owner, "--leave-out", "")
	step("DELETE FROM logins WHERE id = 4")
	s.view(tokensQuery)
}
