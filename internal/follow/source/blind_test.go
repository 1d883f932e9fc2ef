package source

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Each case is an outage under a login that may not read pg_authid. "beat" is a heartbeat, and "swap" a change of the control row.
func TestAnUnwatchedAttributeIsDoubtedWhereAHeartbeatCouldShowIt(t *testing.T) {
	t.Parallel()
	const on, off = "ALTER ROLE authenticated BYPASSRLS", "ALTER ROLE authenticated NOBYPASSRLS"
	// lookalike is an application's message that claims the seal and a hundred subtransactions.
	lookalike := func(seal string) string {
		return "SELECT pg_logical_emit_message(true, 'fanlight beat', concat('ended=', " + decode.EndedSQL + ", '+100" + seal + "'))"
	}
	for _, c := range []struct {
		name    string
		steps   []string
		doubted bool
	}{
		{"nothing", nil, false},
		{"only own commits", []string{"beat", "swap", "beat"}, false},
		{"no commit in the span", []string{on, off}, false},
		{"heartbeats after the span", []string{on, off, "beat", "swap"}, false},
		{"an open transaction", []string{"BEGIN; SELECT pg_current_xact_id()", "beat", "beat"}, false},
		{"a heartbeat in the span", []string{on, "beat", off}, true},
		{"a swap in the span", []string{"beat", on, "swap", off, "beat"}, true},
		{"a change back that began earlier", []string{on, "BEGIN; " + off, "beat", "COMMIT"}, true},
		{"a heartbeat ahead of a write", []string{on, "beat", "INSERT INTO notes VALUES (7, 'x')", off}, true},
		{"a lookalike in the span", []string{on, lookalike(""), off}, true},
		{"a lookalike in the change back", []string{on, "beat", off + ";" + lookalike("@")}, true},
		{"a lookalike after the span", []string{on, "beat", off, lookalike("@GUESS")}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
			defer cancel()
			m := follow(t, pgtest.Start(t, "autovacuum=off").URL(), notes+"; ALTER TABLE notes ENABLE ROW LEVEL SECURITY")
			m.likeAnOwner()
			eventually(t, "the doubts to end", func() bool {
				m.beatAndApply()
				return m.catalog().Doubt == nil && !m.copying()
			})
			owner := pgtest.Connect(t, m.ownerURL)
			m.closeAtLastCommit(owner)
			m.source.conns.Lookout.Close()
			for _, step := range c.steps {
				switch step {
				case "beat":
					m.beat.Number++
					must(m.source.Heartbeat(ctx, m.beat))(t)
				case "swap":
					must(m.source.Swap(ctx, must(m.source.Control(ctx))(t), "other"))(t)
				default:
					must(owner.Exec(ctx, step))(t)
				}
			}
			check(t, m.connect())
			if !slices.Contains(c.steps, "beat") {
				m.beat.Number++
				must(m.source.Heartbeat(ctx, m.beat))(t)
			}
			for head := m.tables.Head(); m.tables.Head() == head; {
				for _, e := range must(m.next(ctx))(t) {
					if m.tables.Head() == head {
						must(m.apply([]*entry.Entry{e}))(t)
					}
				}
			}
			doubt := m.catalog().Doubt
			if doubted := doubt != nil && slices.Contains(doubt.Names, "notes"); doubted != c.doubted {
				t.Errorf("after %s, the doubt at the first commit is %+v", strings.Join(c.steps, "; "), doubt)
			}
		})
	}
}

// closeAtLastCommit ends the stream with every commit applied. A fence makes commits of its own, which can follow any heartbeat.
func (m *mirror) closeAtLastCommit(owner *pgx.Conn) {
	m.t.Helper()
	newTransaction := func() (id int64) {
		check(m.t, owner.QueryRow(m.t.Context(), "SELECT txid_current()").Scan(&id))
		return id
	}
	eventually(m.t, "a heartbeat to be the last commit", func() bool {
		before := newTransaction()
		m.beatAndApply()
		m.stream.Close()
		if newTransaction() == before+2 {
			return true
		}
		check(m.t, m.connect())
		return false
	})
}
