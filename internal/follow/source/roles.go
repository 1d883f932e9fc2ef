package source

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/follow/source/wal"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// checkEvery is the least time between checks of the roles, which bounds their cost on the primary.
const checkEvery = 2 * time.Millisecond

// roleCheck is the stamp that the roles had in a snapshot. It is empty if an owner has changed since
// the catalog was last logged.
type roleCheck struct {
	snapshot *entry.Snapshot
	stamp    string
}

func checkRoles(ctx context.Context, db querier) (check roleCheck, err error) {
	var visible string
	// The statement's snapshot is taken before the function's, so it sees no more than the stamp did.
	if err = db.QueryRow(ctx, "SELECT pg_current_snapshot()::text, fanlight.current_stamp()").Scan(&visible, &check.stamp); err == nil {
		check.snapshot, err = entry.ParseSnapshot(visible)
	}
	return check, err
}

// logRoles makes the primary log a catalog with its current roles.
func (s *Source) logRoles(ctx context.Context) error {
	_, err := s.pool.Exec(ctx, "SELECT fanlight.log_roles()")
	return err
}

// roleGate puts changes to roles, owners and settings into the stream, which lacks them.
//
// The physical log says which commits made such a change, but not what it was. So the entries from
// there on are held until the primary has logged a catalog with the outcome, and that catalog is then
// moved back to the change. Where several changes came first, the catalogs between them say whose
// answers are not known. Each reader finds the same commits, so all give entries the same positions.
type roleGate struct {
	source *Source
	queue  *queue
	tail   *logTail
	// head is where the caller's log ends. Changes up to there are in its catalog.
	head lsn.Position
	// arrived waits for the physical log, and held for the changes among it.
	arrived, held []*entry.Entry
	// catalog is the one in force before held.
	catalog *catalog.Catalog
	// doubt is that of the catalog at head, until its answer has arrived.
	doubt *catalog.Doubt
	// changes are the commits that may have changed what the catalog says, and are not yet explained.
	changes []wal.Commit
	// asked is the last change that the primary was asked to log.
	asked     lsn.Position
	lastCheck time.Time
}

func (g *roleGate) next(ctx context.Context) (_ []*entry.Entry, err error) {
	for starved := len(g.held) == 0; err == nil; {
		if starved {
			if err := g.receive(ctx); err != nil {
				return nil, err
			}
		}
		if ready := g.release(); len(ready) > 0 {
			return ready, nil
		}
		starved, err = g.inquire(ctx)
	}
	return nil, err
}

// receive holds the next entries. It adds one for each commit among them that may have changed a role
// or an owner, so that the change has a position of its own.
func (g *roleGate) receive(ctx context.Context) (err error) {
	if len(g.arrived) == 0 {
		if g.arrived, err = g.queue.take(ctx); err != nil {
			return err
		}
	}
	commits, err := g.tail.through(ctx, g.arrived[len(g.arrived)-1].Position)
	if err != nil {
		return err
	}
	from := len(g.held)
	for _, e := range g.arrived {
		for ; len(commits) > 0 && commits[0].Position <= e.Position; commits = commits[1:] {
			c := commits[0]
			if c.Shared() && c.Position < e.Position {
				g.held = append(g.held, &entry.Entry{Position: c.Position, CommitMicros: c.Micros})
			}
			if c.Position > g.head {
				g.changes = append(g.changes, c)
			}
		}
		g.held = append(g.held, e)
	}
	g.arrived = nil
	for i := from; i < len(g.held) && g.holdsFrom() <= g.held[len(g.held)-1].Position; i++ {
		g.explain(i)
	}
	return nil
}

// holdsFrom is the first position whose catalog is not settled.
func (g *roleGate) holdsFrom() lsn.Position {
	switch {
	case g.doubt != nil:
		return g.head + 1
	case len(g.changes) > 0:
		return g.changes[0].Position
	}
	return math.MaxUint64
}

func (g *roleGate) release() []*entry.Entry {
	n := firstFrom(g.held, g.holdsFrom())
	ready := g.held[:n:n]
	g.held, g.catalog = slices.Clone(g.held[n:]), lastCatalog(g.catalog, ready...)
	return ready
}

// inquire asks the primary about the changes that hold up the entries. It reports whether only the
// stream can bring more news.
func (g *roleGate) inquire(ctx context.Context) (starved bool, err error) {
	var due []wal.Commit
	for i, c := range g.changes {
		if c.Position > g.asked && (i == 0 || c.Global()) {
			due = append(due, c)
		}
	}
	if len(due) == 0 || g.doubt != nil {
		return true, nil
	}
	if err := wait.Sleep(ctx, checkEvery-time.Since(g.lastCheck)); err != nil {
		return false, err
	}
	g.lastCheck = time.Now()
	found, err := checkRoles(ctx, g.source.pool)
	if err != nil {
		return false, err
	}
	// Most of them are ordinary DDL, or not even that.
	before := len(g.changes)
	g.changes = slices.DeleteFunc(g.changes, func(c wal.Commit) bool {
		return !c.Global() && found.snapshot.Sees(c.Transaction) && (!c.Owners || found.stamp == g.catalog.Trigger.RoleStamp)
	})
	// A commit is in the log a moment before queries see it, or until a synchronous standby has it.
	if len(g.changes) < before || slices.ContainsFunc(due, func(c wal.Commit) bool { return !found.snapshot.Sees(c.Transaction) }) {
		return false, nil
	}
	if err := g.source.logRoles(ctx); err != nil {
		return false, err
	}
	g.asked = due[len(due)-1].Position
	return true, nil
}

// explain settles the changes up to a held entry, if that is a catalog which has their outcome.
func (g *roleGate) explain(i int) {
	answer := g.held[i]
	outcome := lastCatalog(nil, answer)
	if outcome == nil || outcome.Trigger.Snapshot == "" || g.doubt != nil && answer.Position < g.doubt.Answer {
		return
	}
	seen, err := entry.ParseSnapshot(outcome.Trigger.Snapshot)
	if err != nil {
		return
	}
	unseen := func(c wal.Commit) bool { return c.Position > answer.Position || !seen.Sees(c.Transaction) }
	from := min(firstFrom(g.held, g.holdsFrom()), i)
	s := span{entries: g.held[from : i+1], before: lastCatalog(g.catalog, g.held[:from]...), after: outcome, begun: g.doubt != nil}
	ownersChanged := s.ownersChanged()
	for _, c := range g.changes {
		switch {
		case c.Position > answer.Position:
		case c.Global() && unseen(c):
			return
		case c.Global() || c.Owners && (ownersChanged || unseen(c)):
			s.changes = append(s.changes, c)
		}
	}
	s.settle()
	g.changes, g.doubt = slices.DeleteFunc(g.changes, func(c wal.Commit) bool { return !unseen(c) }), nil
}
