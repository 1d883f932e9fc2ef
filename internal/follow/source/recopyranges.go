package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A very large table is copied in ranges of its pages, each at a snapshot of its own. So no lock or snapshot lasts, the rows that wait
// on disk are few, and a broken copy loses one range.
//
// A row's version is recent if a transaction from the copy's Since on has made it. Ranges leave those out, since an update can move
// a row from one range to another. The others never move, so each is sent once. A change in the backlog only discards the row that it
// has replaced. After the last range, one more read brings the recent versions of all pages. The table is then as at that read's
// snapshot, and its copy ends as any other.
//
// Whenever the copy breaks, each row on the nodes is the database's, or has a change in the backlog that names its key.

const (
	// A table goes in minRanges to maxRanges. Each logs a whole catalog.
	minRanges, maxRanges = 4, 1024
	// One statement reads at most slicePages. The server cannot notice a stalled node while it finds no row to send.
	slicePages = 4096
	// IDs have 32 bits in a row, so a copy starts afresh after maxTransactions.
	maxTransactions = 1 << 30
	// reusedTransactions is more IDs than a crash gives out again.
	reusedTransactions = 1 << 20
	// A copy lets a table go first that has less than one part in yieldShare of its own work left.
	yieldShare = 2
	// Ranges are given up once vacuums have held them up for one part in contestShare of starvedFor, and for as long as one whole read takes.
	contestShare, wholeBytesPerSecond = 4, 64 << 20
)

var errYielded = errors.New("a smaller table waits")

// suitsRanges reports whether a table is to be copied range by range. Only a key says which row a change has replaced.
func (s *Source) suitsRanges(ctx context.Context, conn *pgx.Conn, table *catalog.Table, facts tableFacts) (bool, error) {
	if len(table.Key) == 0 || facts.bytes < minRanges*s.copyLimits.rangeBytes || facts.pages == 0 {
		return false, nil
	}
	// A less trusted owner's ranges need the lock that VACUUM and ANALYZE take. One plain COPY does not, unless it has generated columns.
	wholeTime := time.Duration(facts.bytes/wholeBytesPerSecond) * time.Second
	if !facts.generates && s.setbacks.contestedFor(table.ID, s.starvedFor/contestShare+wholeTime) {
		return false, nil
	}
	return plansSafely(ctx, conn, table)
}

// plansSafely reports whether a query on a table runs no function of a less trusted role.
func plansSafely(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (safe bool, err error) {
	err = conn.QueryRow(ctx, "SELECT fanlight.plans_safely($1::oid)", uint32(table.ID)).Scan(&safe)
	return safe, err
}

// copyRanges carries on from earlier, if that still holds. It leaves the table as at the snapshot that it gives.
func (a *largeCopy) copyRanges(ctx context.Context, earlier *catalog.CopyProgress, facts tableFacts) (findings, error) {
	// The range that an earlier attempt was at may have some rows here.
	asOps := upserts
	if earlier != nil && holds(earlier, facts) {
		slog.Info("carrying on a table's copy", "table", copytext.TableName(a.table), "pages", earlier.Pages, "done", earlier.Done)
		a.table.CopyProgress = earlier
	} else {
		asOps = inserts
		if earlier != nil {
			a.source.setbacks.forfeit(a.table.ID)
		}
		if err := a.startRanges(ctx, facts); err != nil {
			return findings{}, err
		}
	}
	for ; a.table.CopyProgress.Done < a.table.CopyProgress.Pages; asOps = inserts {
		if a.advanced && a.leastWaiting.Load() < a.source.copies.left(a.table.ID)/yieldShare {
			return findings{}, errYielded
		}
		if err := a.copyRange(ctx, asOps); err != nil {
			return findings{}, err
		}
	}
	return a.copyRecent(ctx)
}

// startRanges also drops the changes that every range will see. They may be from when the table had another key.
func (a *largeCopy) startRanges(ctx context.Context, facts tableFacts) error {
	since, _ := snapshotBounds(facts.snapshot)
	ranges := min(facts.bytes/a.source.copyLimits.rangeBytes, maxRanges)
	a.table.CopyProgress = &catalog.CopyProgress{Since: since, File: facts.file, Pages: facts.pages, RangePages: (facts.pages + ranges - 1) / ranges}
	return a.startAfresh(ctx, entry.NewOutdate(a.table.ID, facts.snapshot, facts.snapshot, 0))
}

// copyRange sends the next range, and logs that.
func (a *largeCopy) copyRange(ctx context.Context, asOps opsMaker) error {
	next := *a.table.CopyProgress
	next.Done = min(next.Done+next.RangePages, next.Pages)
	_, err := a.copyRows(ctx, tableRead{only: &pageRange{copy: a.table.CopyProgress, end: next.Done}}, asOps, func(context.Context) error { return nil }, func() {})
	// No read is under way, so none can bring back a row that is discarded now.
	if err == nil {
		err = a.drain(ctx, "")
	}
	if err != nil {
		return err
	}
	a.table.CopyProgress = &next
	waiting := a.subtract(a.table.ID, 0)
	if err := a.replayStep(ctx, a.table, "", 0); err != nil {
		return err
	}
	a.subtract(a.table.ID, waiting.ops)
	a.source.copies.advance(a.table.ID, next.Done, next.Pages)
	a.advanced = true
	return nil
}

// copyRecent sends the recent versions, once the rows are gone that its snapshot does not see.
func (a *largeCopy) copyRecent(ctx context.Context) (findings, error) {
	if err := a.drain(ctx, ""); err != nil {
		return findings{}, err
	}
	var snapshot string
	waiting := a.subtract(a.table.ID, 0)
	read := tableRead{only: &pageRange{copy: a.table.CopyProgress, recent: true}, accept: func(_ context.Context, _ *pgx.Conn, facts tableFacts) error {
		snapshot = facts.snapshot
		return nil
	}}
	return a.copyRows(ctx, read, upserts, func(ctx context.Context) error {
		err := a.step(ctx, a.table, outdate(a.table, snapshot, 0))
		if err == nil {
			a.subtract(a.table.ID, waiting.ops)
		}
		return err
	}, func() {})
}

// outdate gives the op that discards the rows which changes have replaced.
func outdate(table *catalog.Table, settled string, limit int) entry.Op {
	return entry.NewOutdate(table.ID, fmt.Sprintf("%d:%[1]d:", table.CopyProgress.Since), settled, limit)
}

// holds reports whether a table's pages and IDs still mean what they did to a copy. TRUNCATE and VACUUM FULL give it another file.
func holds(p *catalog.CopyProgress, facts tableFacts) bool {
	_, next := snapshotBounds(facts.snapshot)
	return p.File == facts.file && next-p.Since < maxTransactions
}

// snapshotBounds gives the first ID that may not have ended, and the one after the last that has.
func snapshotBounds(snapshot string) (oldest, next uint64) {
	_, _ = fmt.Sscanf(snapshot, "%d:%d:", &oldest, &next) // PostgreSQL has printed it.
	return oldest, next
}

// pageRange picks the versions that are not recent, from where a copy is up to a page. Or it picks the recent ones of all pages.
type pageRange struct {
	copy   *catalog.CopyProgress
	end    int64
	recent bool
}

// read runs in the read's transaction. A frozen row keeps an ID that may come round again, and so can become recent between two reads.
// It is then sent twice, and never missed.
func (p *pageRange) read(ctx context.Context, conn *pgx.Conn, table *catalog.Table, facts tableFacts, rows *copytext.Decoding) error {
	if safe, err := plansSafely(ctx, conn, table); err != nil {
		return err
	} else if !safe || !holds(p.copy, facts) {
		return errRaced
	}
	if _, err := conn.Exec(ctx, copytext.Guarded+"; SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0"); err != nil {
		return err
	}
	var age int64 // It stays the same throughout a transaction.
	if err := conn.QueryRow(ctx, "SELECT age(xidin(int8out($1)))", uint32(p.copy.Since)).Scan(&age); err != nil {
		return err
	}
	_, next := snapshotBounds(facts.snapshot)
	from, end, test, recent := p.copy.Done, p.end, "NOT BETWEEN", int64(next-p.copy.Since)
	if p.recent {
		from, end, test, recent = 0, facts.pages, "BETWEEN", recent+reusedTransactions
	}
	for ; from < end; from += slicePages {
		condition := fmt.Sprintf("ctid >= '(%d,0)' AND ctid < '(%d,0)' AND age(xmin) %s %d AND %d", from, min(from+slicePages, end), test, age-recent+1, age)
		if err := rows.ReadWhere(ctx, conn.PgConn(), condition); err != nil {
			return err
		}
	}
	return nil
}
