package source

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/entry"
	"github.com/fanlight/fanlight/internal/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// checkEvery is the least time between checks of the roles, which bounds their cost on the primary.
const checkEvery = 2 * time.Millisecond

// roleChecker is the primary, as a roleGate needs it.
type roleChecker interface {
	checkRoles(ctx context.Context) (roleCheck, error)
	// catchUp makes the primary log a catalog with its current roles. It never has the stamp refuted.
	catchUp(ctx context.Context, refuted string) error
}

// roleCheck is the stamp that the roles had after the primary got to a position. It reflects the
// commits up to there that the snapshot sees.
type roleCheck struct {
	flushed  lsn.Position
	snapshot *entry.Snapshot
	stamp    string
}

func (s *Source) checkRoles(ctx context.Context) (roleCheck, error) {
	return checkRoles(ctx, s.pool)
}

func checkRoles(ctx context.Context, db querier) (check roleCheck, err error) {
	var flushed, visible string
	// The statement's snapshot is taken before the function's, so it sees no more than the stamp did.
	const sql = "SELECT flushed, pg_current_snapshot()::text, stamp FROM fanlight.check_roles()"
	if err = db.QueryRow(ctx, sql).Scan(&flushed, &visible, &check.stamp); err != nil {
		return check, err
	}
	if check.flushed, err = lsn.Parse(flushed); err == nil {
		check.snapshot, err = entry.ParseSnapshot(visible)
	}
	return check, err
}

func (s *Source) catchUp(ctx context.Context, refuted string) error {
	_, err := s.pool.Exec(ctx, "SELECT fanlight.catch_up($1)", refuted)
	return err
}

// roleGate keeps any commit from being judged under roles that had changed by then. PostgreSQL
// logs nothing for such a change, so each entry waits for a check that began after it arrived.
//
// When a check finds other roles, the change lies somewhere among the held entries. If it can alter
// an answer, neither the old roles nor the new are known to be right for them. They become one entry
// with the commit that brings the new roles into the log, so that no result is ever labelled with a
// position in between.
type roleGate struct {
	database  roleChecker
	queue     *queue
	peerHeads func(context.Context) []lsn.Position
	held      []*entry.Entry
	// catalogs has the one in force before the held entries, and then each that they set.
	catalogs []*catalog.Catalog
	// vouched is the position up to which the log is known to lack no change of roles, as far as
	// snapshot sees its commits. There is no snapshot before the first check.
	vouched   lsn.Position
	snapshot  *entry.Snapshot
	unseen    unseenCommits
	lastCheck time.Time
	// asked is the last stamp that the primary was asked to log.
	asked string
}

func (g *roleGate) next(ctx context.Context) ([]*entry.Entry, error) {
	for wait := len(g.held) == 0; ; {
		if wait {
			entries, err := g.queue.take(ctx)
			if err != nil {
				return nil, err
			}
			g.hold(ctx, entries)
		}
		if ready := g.countVouched(); ready > 0 {
			entries := g.held[:ready:ready]
			g.held = slices.Clone(g.held[ready:])
			g.catalogs = slices.Delete(g.catalogs, 0, len(catalogsOf(entries...)))
			return entries, nil
		}
		if err := g.check(ctx); err != nil {
			return nil, err
		}
		// New roles arrive through the stream. A commit becomes visible with nothing there to say so.
		wait = g.countVouched() == 0 && g.asked != ""
	}
}

func (g *roleGate) countVouched() int {
	through := g.unseen.seenThrough(g.snapshot, g.vouched)
	if i := slices.IndexFunc(g.held, func(e *entry.Entry) bool { return e.Position > through }); i >= 0 {
		return i
	}
	return len(g.held)
}

func (g *roleGate) check(ctx context.Context) error {
	nap(checkEvery - time.Since(g.lastCheck))
	entries, _ := g.queue.poll() // An error stays in the queue for take.
	g.hold(ctx, entries)
	g.lastCheck = time.Now()
	found, err := g.database.checkRoles(ctx)
	switch logged := g.catalogs[len(g.catalogs)-1].Trigger.RoleStamp; {
	case err != nil:
	case found.stamp == logged:
		g.vouched, g.snapshot, g.asked = max(found.flushed, g.held[len(g.held)-1].Position), found.snapshot, ""
	case found.stamp != g.asked:
		if err = g.database.catchUp(ctx, logged); err == nil {
			g.asked = found.stamp
		}
	}
	return err
}

func (g *roleGate) hold(ctx context.Context, entries []*entry.Entry) {
	for _, e := range entries {
		g.held = append(g.held, e)
		matters := false
		for _, cat := range catalogsOf(e) {
			g.catalogs = append(g.catalogs, cat)
			matters = matters || rolesMatter(g.catalogs)
		}
		if !matters {
			continue
		}
		g.trustPeers(ctx)
		if from := g.countVouched(); from < len(g.held) {
			g.held = append(g.held[:from], merge(g.held[from:]))
		}
	}
}

// trustPeers keeps out of a merge the commits that an earlier reader vouched for. A peer may hold
// more of them than this node, and could not continue from the middle of a merged entry.
//
// Only heads before the last held entry count. That entry brings the new roles, so a peer that has
// it was given the commits before it merged.
func (g *roleGate) trustPeers(ctx context.Context) {
	if g.snapshot != nil || g.peerHeads == nil {
		return // After a check of its own, the gate has vouched for all that any earlier one did.
	}
	heads := g.peerHeads(ctx)
	for _, e := range g.held[:len(g.held)-1] {
		if slices.Contains(heads, e.Position) {
			g.vouched = max(g.vouched, e.Position)
		}
	}
}

func catalogsOf(entries ...*entry.Entry) (catalogs []*catalog.Catalog) {
	for _, e := range entries {
		for i := range e.Ops {
			if cat := e.Ops[i].Catalog; cat != nil && cat.Trigger != nil {
				catalogs = append(catalogs, cat)
			}
		}
	}
	return catalogs
}

// merge makes one entry of several in a row. Its span starts at the first that changed anything.
func merge(entries []*entry.Entry) *entry.Entry {
	merged := &entry.Entry{}
	for _, e := range entries {
		merged.Position, merged.CommitMicros = e.Position, e.CommitMicros
		if len(merged.Ops) == 0 {
			merged.First = cmp.Or(e.First, e.Position)
		}
		merged.Ops = append(merged.Ops, e.Ops...)
		if e.Beat != (entry.Beat{}) {
			merged.Beat = e.Beat
		}
	}
	if merged.First == merged.Position {
		merged.First = 0
	}
	return merged
}
