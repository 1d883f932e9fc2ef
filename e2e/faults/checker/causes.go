package checker

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/client"
)

// Unbounded is the By of a cause whose effect the cluster may put off.
const Unbounded = client.Position(math.MaxInt64)

// Cause is something that happened to PostgreSQL, and that may reset each subscription once.
type Cause struct {
	Reason string
	// Table, if set, limits it to the queries that name this.
	Table string
	// After is a position before it happened, and By one afterwards. A reset up to After is too early,
	// and a subscription that had a result past By has already got over it.
	After, By client.Position
	// Lingers allows any number of later resets. It is for the changes that the known issue promises-2 names.
	Lingers bool
}

// gives reports whether a reset may have a reason. A table that is published again may be altered for that, during its copy.
func (c Cause) gives(reason string) bool {
	return c.Reason == reason || c.Reason == "copy" && reason == "schema"
}

// Takeover is a change of reader. The new one reads the log again from a position of its own, so it may
// doubt a change that the old one had finished with, and a client may hear from both.
type Takeover struct {
	// From is a position that the slot had reached before it, and By the end of the log afterwards.
	From, By client.Position
}

// Causes is all that can explain a reset for a change to the catalog.
type Causes struct {
	Changes   []Cause
	Takeovers []Takeover
}

// Tab has the causes that one subscription has not used up. Its methods follow that subscription's events.
type Tab struct {
	causes    []Cause
	spent     []bool
	takeovers []Takeover
	// whole is the position of its last whole result, and held the last at which it had a result.
	whole, held client.Position
}

// Tab starts one for a query.
func (c Causes) Tab(sql string) *Tab {
	causes := slices.DeleteFunc(slices.Clone(c.Changes), func(c Cause) bool { return !strings.Contains(sql, c.Table) })
	return &Tab{causes: causes, spent: make([]bool, len(causes)), takeovers: slices.Clone(c.Takeovers)}
}

// Exposed reports whether anything could ever reset the subscription.
func (t *Tab) Exposed() bool { return len(t.causes) > 0 }

// Hold notes that the subscription's result was not stale at a position.
func (t *Tab) Hold(at client.Position) { t.held = at }

// Reset notes a whole result, and reports whether a cause was left for it.
func (t *Tab) Reset(reason string, at client.Position) bool {
	explained := t.spend(reason, at) || t.repeat(reason, at)
	t.whole, t.held = at, at
	return explained
}

// spend uses up the cause that would lapse first.
func (t *Tab) spend(reason string, at client.Position) bool {
	var due []int
	reasons := map[string]bool{}
	for i, c := range t.causes {
		if !t.spent[i] && c.After < at && t.held <= c.By {
			due, reasons[c.Reason] = append(due, i), true
		}
	}
	// Causes of several kinds in one span give the reason schema.
	own := slices.DeleteFunc(slices.Clone(due), func(i int) bool { return !t.causes[i].gives(reason) })
	if len(own) > 0 || reason != "schema" || len(reasons) < 2 {
		due = own
	}
	if len(due) > 0 {
		t.spent[slices.MinFunc(due, func(a, b int) int { return cmp.Compare(t.causes[a].By, t.causes[b].By) })] = true
	}
	return len(due) > 0
}

// repeat explains a reset by a cause that has passed.
func (t *Tab) repeat(reason string, at client.Position) bool {
	for _, c := range t.causes {
		if !c.gives(reason) || at <= c.After {
			continue
		}
		if c.Lingers {
			return true
		}
		if i := slices.IndexFunc(t.takeovers, func(o Takeover) bool { return c.After < o.By && o.From < t.whole }); i >= 0 {
			t.takeovers = slices.Delete(t.takeovers, i, i+1)
			return true
		}
	}
	return false
}
