package fence

import (
	"context"
	"log/slog"
	"maps"
	"strconv"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A fence's first look may come long after its head, and the catalogs do not say when in between they changed. The physical log
// does. So that look searches it, and its doubts end at the last change and not at the look:
//
//   - A subscriber whom the last reader has reset for that change resumes after the doubt, and is not reset again.
//   - If nothing has changed since the head, old dead rows reset nobody.
//   - If no role has, nor do those of roles, and it does not matter that no session watched them.
//
// If the search fails, they end at the look.

// Everyone waits for the search, so it reads only so much from before the head. The stream has to decode what
// comes after the head anyway, which takes it far longer.
const retracedBefore, retracedAfter = 32 << 20, 256 << 20

// wholeFromSQL gives a position before all records of each transaction that commits after $1, or zero.
const wholeFromSQL = `SELECT coalesce(max(restart_lsn) - '0/0', 0) FROM pg_replication_slots
	WHERE database = current_database() AND NOT two_phase AND confirmed_flush_lsn <= $1::text::pg_lsn`

// retrace joins the span of a first look with the doubt at the head, and narrows it. It also sets rolesSteadyFrom.
func (f *Fence) retrace(ctx context.Context, found *finding, after *catalog.Catalog, own span, inherited *catalog.Doubt) span {
	s, head := span{doubt: own.doubt.Join(inherited), until: own.until}, f.config.Head
	mayNarrow := reachesReaders(s.doubt, after) && found.stamp.Edition == edition && !found.contradicted
	ofCatalogs := mayNarrow && !found.readsRows()
	last := f.lastChanges(ctx, found, s.until, ofCatalogs, mayNarrow && len(found.changes[kindRole]) > 0 || found.unwatched != nil)
	if !ofCatalogs {
		last.Catalogs = 0
	}
	found.rolesSteadyFrom = last.Roles

	// The last fence has answered for all changes up to the head, whatever traces they have left.
	switch {
	case last.Catalogs != 0 && last.Catalogs <= head && catalog.Changes(withoutMarks(found.before), withoutMarks(after)) == nil:
		s.doubt = inherited
	case last.Roles != 0 && last.Roles <= head && mayNarrow:
		rest := *found
		rest.changes = maps.Clone(found.changes)
		delete(rest.changes, kindRole)
		s.doubt = rest.doubt(after).Join(inherited)
	}
	if last.Catalogs != 0 && found.keepsServer(after) {
		s.until = last.Catalogs
		if inherited != nil { // The look that raised it may have rested on more than the catalogs.
			s.until = min(own.until, max(s.until, found.stamp.Changed))
		}
	}
	return s
}

// lastChanges makes at most one search for a look. Any position after the look's transaction will do, since the next round finds all later changes.
func (f *Fence) lastChanges(ctx context.Context, found *finding, to lsn.Position, ofCatalogs, ofRoles bool) physical.LastChanges {
	if found.retraced == nil {
		last, err := f.findLastChanges(ctx, to, ofCatalogs, ofRoles)
		if err != nil {
			slog.Info("cannot tell when the schema and the roles last changed, so some subscriptions may be reset needlessly", "error", err)
		}
		found.retraced = &last
	}
	return *found.retraced
}

// findLastChanges searches from the head to a position. It leaves zero what is not wanted, or would cost too much.
func (f *Fence) findLastChanges(ctx context.Context, to lsn.Position, ofCatalogs, ofRoles bool) (last physical.LastChanges, err error) {
	head := f.config.Head
	near := func(from lsn.Position) bool {
		return from != 0 && from <= head && head <= to && head-from <= retracedBefore && to-head <= retracedAfter
	}
	if !ofCatalogs && !ofRoles || !near(head) || f.config.MayRetrace == nil || !f.config.MayRetrace() {
		return last, nil
	}
	var b batch
	var from lsn.Position
	var interest physical.Interest
	if ofCatalogs {
		askInterest(&b, &interest)
		b.Queue(wholeFromSQL, head.String()).QueryRow(scan((*uint64)(&from)))
	}
	if err = b.send(ctx, f.watch.conn); err != nil || !ofRoles && !near(from) {
		return last, err
	}
	ofCatalogs = near(from)
	if !ofCatalogs {
		from = head
	}
	f.nudger.wantEntry() // Only what is flushed is sent.
	ctx, cancel := context.WithTimeout(ctx, f.readLogLimit)
	defer cancel()
	last, err = physical.FindLastChanges(ctx, f.searchLog, from, to, f.formerTimeline(), interest)
	if !ofCatalogs {
		last.Catalogs = 0
	}
	return last, err
}

// formerTimeline is a guess, since the server sends only a timeline that leads to its own, and only up to the fork.
func (f *Fence) formerTimeline() uint64 {
	present, _ := strconv.ParseUint(f.watch.server.Timeline, 16, 32)
	if stamped, _ := strconv.ParseUint(f.config.Catalog.Stamp.Server.Timeline, 16, 32); stamped != present {
		return stamped
	}
	return max(present, 1) - 1
}

// readsRows reports whether the look has asked about tables' own rows. The answer speaks only for that moment.
func (f *finding) readsRows() bool { return len(f.respelled)+len(f.unwritten) > 0 }

// keepsServer reports whether all is as before that can change with no commit.
func (f *finding) keepsServer(after *catalog.Catalog) bool {
	before := f.before
	return !f.foreign && !f.reloaded && before.Zones == after.Zones && maps.Equal(before.Samples, after.Samples) &&
		maps.Equal(before.EditedSearches, after.EditedSearches) && maps.Equal(before.UnreadSearches, after.UnreadSearches)
}
