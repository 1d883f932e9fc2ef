package catalog

import "testing"

func TestAJoinedDoubtGivesEachSubscriptionItsOwnReason(t *testing.T) {
	doubt := (&Doubt{Reason: ReasonRoles, Names: []string{"notes", "teams"}}).
		Join(&Doubt{Reason: ReasonSchema, Names: []string{"jobs", "teams"}}).
		Join(&Doubt{Reason: ReasonSettings, Names: []string{"timezone"}})
	everyone := (&Doubt{Reason: ReasonSettings, Everyone: true}).Join(doubt)
	for _, c := range []struct {
		doubt *Doubt
		want  string
		names []string
	}{
		{doubt, ReasonRoles, []string{"notes", "other"}}, {doubt, ReasonSettings, []string{"timezone"}},
		{doubt, ReasonSchema, []string{"jobs"}}, {doubt, ReasonSchema, []string{"teams"}}, {doubt, ReasonSchema, []string{"notes", "timezone"}},
		{everyone, ReasonSettings, []string{"other"}}, {everyone, ReasonSchema, []string{"jobs"}},
	} {
		if got := c.doubt.ReasonFor(&Reads{names: setOf(c.names)}); got != c.want {
			t.Errorf("a reader of %v is told %s, want %s", c.names, got, c.want)
		}
	}
}
