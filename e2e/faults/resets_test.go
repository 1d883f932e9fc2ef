package faults

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/e2e/faults/checker"
)

// catalogReasons are those of the resets that a change to PostgreSQL's catalog may cause.
var catalogReasons = []string{"schema", "roles", "settings", "copy"}

// A cause says which of the checker's queries it may reset on PostgreSQL, and for which reasons.
type cause func(sql, reason string) bool

// rolesChange is a change to the role of the checker's users.
func rolesChange(_, reason string) bool { return reason == "roles" }

// restart is one of PostgreSQL. Nobody can tell which configuration it had while no node was connected.
func restart(_, reason string) bool { return reason == "settings" }

// restartAmidChanges is a restart in the same span as a migration or a change of roles. A span has one reason.
func restartAmidChanges(sql, reason string) bool {
	return restart(sql, reason) || reason == "schema" || reason == "roles"
}

func changeTo(table string) cause {
	return func(sql, reason string) bool {
		return strings.Contains(sql, table) && reason == "schema"
	}
}

// mayReset allows the causes their resets, except on the stand-in.
func (r *rig) mayReset(causes ...cause) func(*checker.Config) {
	return func(c *checker.Config) {
		c.MayReset = func(sql, reason string) bool {
			return !r.db.exact && slices.ContainsFunc(causes, func(allows cause) bool { return allows(sql, reason) })
		}
	}
}

func rate(commitsPerSecond int) func(*checker.Config) {
	return func(c *checker.Config) { c.Rate = commitsPerSecond }
}

// expectStepsOrResets checks that a viewer went through the given results, none of which repeats, and
// ended on the last. Only a reset for a change to the catalog may leave some out.
func (r *rig) expectStepsOrResets(v *viewer, results ...string) {
	r.t.Helper()
	position := r.position()
	eventually(r.t, "the last result", func() bool {
		result := v.subscription.Result()
		check(r.t, result.Err)
		return result.Position >= position
	})
	check(r.t, v.WaitFor(bounded(r.t), v.Position()+1)) // An event is recorded after its result shows.
	v.mutex.Lock()
	defer v.mutex.Unlock()
	held := 0
	for _, s := range v.log {
		kind, reason, _ := strings.Cut(s.what, " ")
		next := slices.Index(results, s.value)
		switch {
		case kind != "update" && kind != "reset":
			continue
		case kind == "update" && next != held+1,
			reason == "initial" && next != 0,
			kind == "reset" && reason != "initial" && (next < held || !slices.Contains(catalogReasons, reason)):
			r.t.Fatalf("after %q came the %s to %q, and the results were %q", results[held], s.what, s.value, results)
		}
		held = next
	}
	if held != len(results)-1 {
		r.t.Errorf("the last result was %q of %q", results[held], results)
	}
}
