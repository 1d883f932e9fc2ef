package fence

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// reload is a reading of the server's configuration, as at a restart. Nothing counts those, so one that
// seems to change nothing may have been the second of two. That matters only if rows were written
// between the last tick and the reload, which shows as the commits up to a position pass.
type reload struct {
	micros int64
	until  lsn.Position
}

// suspect takes the time since which the settings that were just described have held.
func (a *account) suspect(loadedMicros int64, until lsn.Position) {
	a.reload = &reload{micros: loadedMicros, until: until}
}

// judgeReload starts a doubt of everyone if a commit may have been made under other settings. It also
// does if the new stamp is about to be logged early, since the next reader would then suspect nothing.
func (a *account) judgeReload(c *decode.Commit, copies bool) {
	switch r := a.reload; {
	case r == nil:
	case c.Position > r.until:
		a.reload, a.due = nil, true
	case a.due || copies || len(c.Misfits) > 0 || c.Writes() && (c.Replicated || c.CommitMicros <= r.micros):
		a.reload = nil
		a.start(span{doubt: &catalog.Doubt{Reason: catalog.ReasonSettings, Everyone: true}, until: r.until})
	}
}

// doubtWrites takes what may have changed and changed back before a position, with no sign that it did.
// Nobody could tell unless rows were written meanwhile.
func (a *account) doubtWrites(doubt *catalog.Doubt, until lsn.Position) {
	a.unproven = append(a.unproven, span{doubt: doubt, until: until})
}

func (a *account) judgeWrites(c *decode.Commit) {
	a.unproven = slices.DeleteFunc(a.unproven, func(s span) bool { return s.until < c.Position })
	if len(a.unproven) > 0 && (c.Writes() || len(c.Misfits) > 0) {
		for _, s := range a.unproven {
			a.start(s)
		}
		a.unproven = nil
	}
}

// start begins a doubt with the commit that is passing.
func (a *account) start(s span) {
	s.shown = true
	a.spans, a.due = append(a.spans, s), true
	a.set(a.doubting(a.catalog))
}
