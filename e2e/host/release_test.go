package host

import (
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// The server only claims its releases, so it cannot judge the answer that they change.
func TestAMinorUpgradeResetsOnlyThoseWhoseAnswersItChanges(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.sqlAs(s.admin, "GRANT pg_read_all_data TO app WITH ADMIN OPTION") // Nodes can then vouch for the roles over a restart.
	major := s.majorVersion()
	fixed := catalog.November2026[major]
	s.server.RestartAs(t, major, fixed-1)
	notes := s.start(1).view(notesQuery)
	tails := s.subscribe("SELECT '[' || right(body, (-2147483647 - id)) || ']' FROM notes WHERE id = 1")
	for _, step := range []struct {
		minor, resets int
		want          string
	}{{fixed - 1, 0, "[first]"}, {fixed, 1, "[]"}, {fixed + 1, 1, "[]"}} {
		s.server.RestartAs(t, major, step.minor)
		s.sql(beat)
		notes.agree()
		if got, _ := tails.reach(patience); got != step.want || laterResets(tails) != step.resets || laterResets(notes) != 0 {
			t.Errorf("%d.%d gives %q after %d resets, and %d of another query", major, step.minor, got, laterResets(tails), laterResets(notes))
		}
	}
}

func laterResets(v *view) int {
	_, resets := v.history()
	return len(slices.DeleteFunc(slices.Clone(resets), func(reason string) bool { return reason == "initial" }))
}

func TestAnUnknownMajorReleaseIsNotFollowed(t *testing.T) {
	t.Parallel()
	s := startSite(t, "")
	notes, major := s.view(notesQuery), s.majorVersion()
	s.server.RestartAs(t, 99, 0)
	s.sql("INSERT INTO notes VALUES (2, 'unknown')")
	s.awaitLog("too new")
	if sent, _ := notes.history(); strings.Contains(strings.Join(sent, ""), "unknown") {
		t.Errorf("the subscriber got %q", sent)
	}
	if _, err := setup.Describe(t.Context(), s.admin); err == nil || !strings.Contains(err.Error(), "too new") {
		t.Errorf("what fanlight check reads gave %v", err)
	}
	s.server.RestartAs(t, major, catalog.November2026[major])
	notes.agree()
}
