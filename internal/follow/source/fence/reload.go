package fence

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// reload is a reading of the server's configuration, as at a restart. Nothing counts those, so one that
// seems to change nothing may have been the second of two. That matters only if rows were written
// between the last tick and the reload, which shows as the commits up to a position pass. And it matters only
// to the queries that some configuration would give other rows.
type reload struct {
	// micros is the time since which the settings that were just described have held.
	micros  int64
	until   lsn.Position
	exposed *catalog.Doubt
}

func readExposed(ctx context.Context, conn *pgx.Conn) (*catalog.Doubt, error) {
	rows, _ := conn.Query(ctx, exposedSQL)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	return &catalog.Doubt{Reason: catalog.ReasonSettings, Names: names}, err
}

// suspect takes a reload. One that is still suspected may have exposed other names.
func (a *account) suspect(r *reload) {
	if a.reload != nil {
		r.exposed = r.exposed.Join(a.reload.exposed)
	}
	a.reload = r
}

// judgeReload starts the doubt if a commit may have been made under other settings. It also
// does if the new stamp is about to be logged early, since the next reader would then suspect nothing.
func (a *account) judgeReload(c *decode.Commit, copies bool) {
	switch r := a.reload; {
	case r == nil:
	case c.Position > r.until:
		a.reload, a.due = nil, true
	case a.due || copies || len(c.Misfits) > 0 || c.Writes() && (c.Replicated || c.CommitMicros <= r.micros):
		a.spans = append(a.spans, span{doubt: r.exposed, until: r.until, shown: true})
		a.reload, a.due = nil, true
		a.set(a.doubting(a.catalog))
	}
}
