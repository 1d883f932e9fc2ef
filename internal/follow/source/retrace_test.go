package source

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

const retraced = `CREATE TABLE steps (id serial PRIMARY KEY); CREATE ROLE clerk; CREATE ROLE staff;
	CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE notes (id int PRIMARY KEY, mood mood); INSERT INTO notes VALUES (1, 'sad');
	ALTER TABLE notes ENABLE ROW LEVEL SECURITY; GRANT SELECT ON notes TO clerk; CREATE POLICY seen ON notes TO clerk USING (true)`

// doubtedSteps gives a letter for each row of steps that is yet to come: r if clerk is in doubt there, else d if notes is, and else a dash.
func (m *mirror) doubtedSteps() (letters string) {
	cat, steps := m.catalog(), m.table("steps").ID
	m.observe = func(e *entry.Entry) {
		cat = lastCatalog(cat, e)
		if !slices.ContainsFunc(e.Ops, func(op entry.Op) bool { return op.Table == steps }) {
			return
		}
		switch d := cat.Doubt; {
		case d != nil && slices.Contains(d.Roles, "clerk"):
			letters += "r"
		case d != nil && slices.Contains(d.Names, "notes"):
			letters += "d"
		default:
			letters += "-"
		}
	}
	m.verify()
	return letters
}

// Each case has statements that the last reader saw, and others that no session did. Each of those is followed by a step.
func TestANewReadersDoubtEndsAtTheLastChange(t *testing.T) {
	t.Parallel()
	const (
		nothing, bar, unbar = "SELECT", "CREATE POLICY bar ON notes AS RESTRICTIVE USING (false)", "DROP POLICY bar ON notes"
		on, off             = "ALTER ROLE clerk BYPASSRLS", "ALTER ROLE clerk NOBYPASSRLS"
		preset              = "ALTER ROLE clerk SET app.x = 1; ALTER ROLE clerk RESET ALL"
	)
	for _, c := range []struct {
		name, want        string
		asOwner, restarts bool
		seen, unseen      []string
		// left is begun before the head, and "COMMIT" ends it.
		left string
	}{
		{name: "a policy", want: "d--", unseen: []string{nothing, bar, nothing}},
		{name: "a policy that came and went", want: "dd--", unseen: []string{bar, nothing, unbar, nothing}},
		{name: "housekeeping after it", want: "d---", unseen: []string{nothing, bar, "ANALYZE notes", "CREATE TEMP TABLE scratch (); DROP TABLE scratch"}},
		{name: "an edit with no invalidation, made before the head", want: "dd--", unseen: []string{bar, nothing, "COMMIT", nothing},
			left: "BEGIN; UPDATE pg_policy SET polpermissive = false; SELECT pg_logical_emit_message(false, 'filler', repeat('x', 20000))"},
		{name: "a row that kept a renamed label", want: "ddd", unseen: []string{"ALTER TYPE mood RENAME VALUE 'sad' TO 'low'", nothing, "DELETE FROM notes"}},
		{name: "an old dead row", want: "--", seen: []string{preset}, unseen: []string{nothing, nothing}},
		{name: "an old dead row, after a restart", want: "--", restarts: true, seen: []string{preset}, unseen: []string{nothing, nothing}},
		{name: "an open grant beside a policy", want: "d--", left: "BEGIN; GRANT staff TO clerk", unseen: []string{nothing, bar, nothing}},
		{name: "a grant that came and went", want: "rr--", unseen: []string{"GRANT staff TO clerk", nothing, "REVOKE staff FROM clerk", nothing}},
		{name: "a grant that came and went, before a restart", want: "rr", restarts: true, unseen: []string{"GRANT staff TO clerk", "REVOKE staff FROM clerk"}},
		{name: "no role", want: "--", asOwner: true, unseen: []string{nothing, "GRANT INSERT ON steps TO clerk"}},
		{name: "a role", want: "dd--", asOwner: true, unseen: []string{on, nothing, off, nothing}},
		{name: "a role, from before the head", want: "dd--", asOwner: true, left: "BEGIN; " + on, unseen: []string{"COMMIT", nothing, off, nothing}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t, "autovacuum=off")
			m := follow(t, server.URL(), retraced)
			if c.asOwner {
				m.likeAnOwner()
			}
			for _, sql := range c.seen {
				m.exec(sql)
			}
			m.catchUp()
			lingerer := pgtest.Connect(t, m.ownerURL)
			must(lingerer.Exec(t.Context(), c.left))(t)
			m.catchUp()
			m.stream.Close()
			m.source.conns.Lookout.Close()
			for _, sql := range c.unseen {
				if sql == "COMMIT" {
					must(lingerer.Exec(t.Context(), sql))(t)
				} else {
					m.exec(sql)
				}
				m.exec("INSERT INTO steps DEFAULT VALUES")
			}
			if c.restarts {
				server.Stop(t)
				server.Restart(t)
				m.source.pool.Reset()
			}
			eventually(t, "a new stream", func() bool { return m.connect() == nil })
			wantEqual(t, "the steps in doubt", m.doubtedSteps(), c.want)
		})
	}
}
