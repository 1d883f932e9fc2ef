package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// anyPlan undoes byIndex for one transaction, or until indexPlans.
const (
	anyPlan    = "SET LOCAL enable_seqscan = on; SET LOCAL enable_bitmapscan = on"
	indexPlans = "SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off"
)

// changes has, by kind, the bare names of what has changed, or may have changed and changed back.
type changes map[string][]string

func (c changes) add(kind string, names ...string) {
	if len(names) > 0 {
		c[kind] = append(c[kind], names...)
	}
}

func (c changes) join(other changes) {
	for kind, names := range other {
		c.add(kind, names...)
	}
}

// addVersions adds what differs between two stamps.
func (c changes) addVersions(before, after map[string]int64) {
	add := func(key string) {
		kind, name, _ := strings.Cut(key, " ")
		c.add(kind, name)
	}
	for key, version := range before {
		if now, found := after[key]; !found || now != version {
			add(key)
		}
	}
	for key := range after {
		if _, found := before[key]; !found {
			add(key)
		}
	}
}

// cameOrWent reports whether only one of two stamps has a name.
func cameOrWent(before, after map[string]int64, kind, name string) bool {
	_, was := before[kind+" "+name]
	_, is := after[kind+" "+name]
	return was != is
}

// readVersions gives a stamp's Versions, and each relation's shares of them.
func readVersions(ctx context.Context, conn *pgx.Conn) (map[string]int64, map[share]int64, error) {
	return readDigests(ctx, conn, versionsSQL)
}

func readDigests(ctx context.Context, conn *pgx.Conn, sql string, args ...any) (map[string]int64, map[share]int64, error) {
	var b batch
	versions, shares := askDigests(&b, sql, args...)
	return versions, shares, b.send(ctx, conn)
}

// askDigests gives maps that the batch fills.
func askDigests(b *batch, sql string, args ...any) (versions map[string]int64, shares map[share]int64) {
	versions, shares = map[string]int64{}, map[share]int64{}
	var s share
	var name string
	var version int64
	b.Queue(sql, args...).Query(forEach([]any{&s.Kind, &name, &s.Relation, &version}, func() {
		versions[s.Kind+" "+name] ^= version
		if s.Kind == kindRelation || s.Kind == kindDetail {
			shares[s] = version
		}
	}))
	return versions, shares
}

// touch adds to an alarm the tables that may have changed since it was last called. That must be before the
// snapshot of their versions is taken.
func (w *watch) touch(ctx context.Context, a *alarm) error {
	if !slices.Contains(a.stirred, pgClass) {
		return nil
	}
	all := a.anyTable
	a.anyTable = true // A failure may use up probes.
	var tables, partitioned []uint32
	if err := w.conn.QueryRow(ctx, touchedSQL, all).Scan(&tables, &partitioned); err != nil {
		return err
	}
	// A prepared statement is planned again after a change to a relation whose OID is a constant in it.
	var batch pgx.Batch
	planned := make(map[uint32]time.Time, len(partitioned))
	for _, id := range partitioned {
		batch.Queue(fmt.Sprintf("SELECT fanlight.planned_at(), '%d'::oid", id)).QueryRow(func(row pgx.Row) error {
			var at time.Time
			err := row.Scan(&at, nil)
			planned[id] = at
			if all || !at.Equal(w.planned[id]) {
				tables = append(tables, id)
			}
			return err
		})
	}
	if err := w.conn.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	a.tables = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.tables, tables, w.late))))
	w.planned, w.late, a.anyTable = planned, nil, false
	return nil
}

// touchLate is touch once the snapshot has been taken. That may lack what it finds, so the next look has those tables too.
func (w *watch) touchLate(ctx context.Context, a *alarm) error {
	late := alarm{stirred: []string{pgClass}}
	if err := w.touch(ctx, &late); err != nil {
		a.join(late)
		return err
	}
	a.tables, w.late = append(a.tables, late.tables...), late.tables
	return nil
}

// noteClasses asks whether a change to an operator class may have been committed since it last did so, which has
// every statement planned again. Until then a dead row of one is a row that is not yet committed, as of a new extension.
// Other changes have that effect too, so each look asks. The answer is then used up, so this look must search.
func (w *watch) noteClasses(ctx context.Context, a *alarm) error {
	var at time.Time
	if err := w.conn.QueryRow(ctx, "SELECT fanlight.planned_at()").Scan(&at); err != nil {
		return err
	}
	a.classes, w.classesPlanned = a.classes || !at.Equal(w.classesPlanned), at
	a.note(pgOpclass, a.classes)
	return nil
}

// deadRows finds, by catalog, what may have come and gone since a stamp, given how the versions differ from it. It is called
// inside the transaction that read those, so whatever that cannot see is a dead row.
func (w *watch) deadRows(ctx context.Context, stamp *catalog.Stamp, changed changes, tables []uint32, stirred, words []string) (map[string]changes, error) {
	// A known dead row counts only if it is still kept after the scan.
	var byCatalog map[string]changes
	for known, settled := buried(stamp.Buried), false; !settled; {
		var err error
		counted := known.places()
		if byCatalog, err = w.scanDeadRows(ctx, tables, stirred, counted, words); err != nil {
			return nil, err
		}
		if known, err = known.kept(ctx, w.conn); err != nil {
			return nil, err
		}
		settled = len(known.places()) == len(counted)
	}
	for in := range byCatalog {
		known, err := explains(ctx, w.conn, stamp, changed, in)
		if err != nil {
			return nil, err
		}
		if known {
			delete(byCatalog, in)
		}
	}
	return byCatalog, nil
}

// scanDeadRows runs sql/deadrows.sql. A scan also counts the dead rows that nobody needs, and clears them for the next.
func (w *watch) scanDeadRows(ctx context.Context, tables []uint32, stirred, known, words []string) (byCatalog map[string]changes, err error) {
	for range 2 {
		byCatalog = map[string]changes{}
		var in, kind, name string
		rows, _ := w.conn.Query(ctx, deadRowsSQL, tables, stirred, append([]string{}, known...), words)
		_, err := pgx.ForEachRow(rows, []any{&in, &kind, &name}, func() error {
			if byCatalog[in] == nil {
				byCatalog[in] = changes{}
			}
			byCatalog[in].add(kind, name)
			return nil
		})
		if err != nil || len(byCatalog) == 0 {
			return nil, err
		}
	}
	return byCatalog, nil
}
