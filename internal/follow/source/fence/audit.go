package fence

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Now and then everything is described with no alarm, beside the fence. That bounds the life of a change that nothing
// has noticed, such as one to the server's word lists. It cannot take back what was delivered meanwhile.
const auditEvery, auditLimit = 10 * time.Minute, 30 * time.Second

// audit is a whole description, and the fence's catalog from just before it.
type audit struct{ before, described *catalog.Catalog }

// auditIfDue leaves the pool's sessions to any copies. It waits for no lock, since an index build may be waiting for its snapshot.
func (f *Fence) auditIfDue(ctx context.Context) error {
	auditedAt := &f.config.Lookout.auditedAt
	before, _ := f.Catalog()
	if time.Since(*auditedAt.Load()) < auditEvery || before.Doubt != nil || len(before.Copying()) > 0 {
		return nil
	}
	auditedAt.Store(new(time.Now()))
	ctx, cancel := context.WithTimeout(ctx, auditLimit)
	defer cancel()
	return f.withLatestLogin(ctx, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, beginLook+"; SET LOCAL search_path = pg_catalog"); err != nil {
			return err
		}
		described, err := describeAll(ctx, conn, func(context.Context, *pgx.Conn) (string, error) { return before.Zones, nil }, before)
		if err == nil && len(described.Stamp.Unread) == 0 {
			f.audited.Store(&audit{before, described})
		}
		return err
	})
}

// contradicts reports whether an audit, which may be nil, differs from the catalog though no look has found a change since it began.
func (a *audit) contradicts(found *finding) bool {
	if a == nil || len(found.changes) > 0 || found.reloaded {
		return false
	}
	was, is := a.before.Stamp, found.before.Stamp
	return was.Changed == is.Changed && was.LoadedMicros == is.LoadedMicros && maps.Equal(was.Versions, is.Versions) &&
		catalog.Changes(withoutMarks(found.before), withoutMarks(a.described)) != nil
}

// judgeAudit doubts everyone if a look's own description bears an audit out, since nothing says what else was missed.
func (f *Fence) judgeAudit(found *finding, after *catalog.Catalog) *catalog.Doubt {
	if !found.contradicted {
		return nil
	}
	// Temporary objects and the server's files change these with no alarm. The look doubts their differences by name.
	was, is := withoutMarks(found.before), withoutMarks(after)
	is.Settings, is.RoleSettings, is.AskedSettings = was.Settings, was.RoleSettings, was.AskedSettings
	is.StyledTypes, is.EditedSearches, is.UnreadSearches, is.Samples = was.StyledTypes, was.EditedSearches, was.UnreadSearches, was.Samples
	missed := catalog.Differences(was, is)
	if missed == nil {
		return nil
	}
	slog.Warn("the database's schema changed unnoticed, so all subscriptions are reset", "names", missed.Names, "roles", missed.Roles)
	f.config.Lookout.Missed.Inc()
	return everyoneDoubt()
}
