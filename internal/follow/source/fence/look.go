package fence

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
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

// remove takes back one mention of a name.
func (c changes) remove(kind, name string) {
	if i := slices.Index(c[kind], name); i >= 0 {
		if c[kind] = slices.Delete(c[kind], i, i+1); len(c[kind]) == 0 {
			delete(c, kind)
		}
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

func readDigests(ctx context.Context, conn *pgx.Conn, sql string, args ...any) (map[string]int64, map[share]int64, error) {
	var b batch
	versions, shares := askDigests(&b, sql, args...)
	return versions, shares, b.send(ctx, conn)
}

// askDigests gives maps that the batch fills: for versionsSQL, a stamp's Versions and each relation's shares of them.
func askDigests(b *batch, sql string, args ...any) (versions map[string]int64, shares map[share]int64) {
	return askDigestsAndOthers(b, others{}, sql, args...)
}

// others has the parts of the versions of kindOther: by name, and then by OID.
type others map[string]map[uint32]int64

// onlyGained reports whether a name's version was one that its oldest objects still add up to. Those are then as they were.
func (o others) onlyGained(name string, was int64) bool {
	var sum int64
	for _, id := range slices.Sorted(maps.Keys(o[name])) {
		sum ^= o[name][id]
		if sum == was {
			return true
		}
	}
	return false
}

func askDigestsAndOthers(b *batch, o others, sql string, args ...any) (versions map[string]int64, shares map[share]int64) {
	versions, shares = map[string]int64{}, map[share]int64{}
	var s share
	var name string
	var version int64
	b.Queue(sql, args...).Query(forEach([]any{&s.Kind, &name, &s.Relation, &version}, func() {
		versions[s.Kind+" "+name] ^= version
		switch s.Kind {
		case kindRelation, kindDetail:
			shares[s] = version
		case kindOther:
			if o[name] == nil {
				o[name] = map[uint32]int64{}
			}
			o[name][s.Relation] = version
		}
	}))
	return versions, shares
}

// askTouched has a batch find the tables that may have changed since the session last asked, and give them to found.
// Until then the alarm says that the probes cannot tell, since a failure may use them up.
func (w *watch) askTouched(b *batch, a *alarm, all bool, found func(tables []uint32)) {
	// A prepared statement is planned again after a change to a relation whose OID is a constant in it.
	planned := make(map[uint32]time.Time, len(w.planned))
	for id := range w.planned {
		b.Queue(fmt.Sprintf("SELECT fanlight.planned_at(), '%d'::oid", id)).QueryRow(func(row pgx.Row) error {
			var at time.Time
			err := row.Scan(&at, nil)
			planned[id] = at
			return err
		})
	}
	b.Queue(touchedSQL, all).QueryRow(func(row pgx.Row) error {
		var tables, partitioned []uint32
		if err := row.Scan(&tables, &partitioned); err != nil {
			return err
		}
		before := w.planned
		w.planned, a.anyTable = make(map[uint32]time.Time, len(partitioned)), false
		for _, id := range partitioned {
			at := planned[id] // A new table has had no probe yet.
			w.planned[id] = at
			if all || at.IsZero() || !at.Equal(before[id]) {
				tables = append(tables, id)
			}
		}
		found(tables)
		return nil
	})
}

// askTouchedEarly adds those tables to an alarm. That must be before the snapshot of their versions is taken.
func (w *watch) askTouchedEarly(b *batch, a *alarm) {
	all := a.anyTable
	a.anyTable = true
	w.askTouched(b, a, all, func(tables []uint32) {
		a.tables, w.late = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.tables, tables, w.late)))), nil
	})
}

// askTouchedLate is for after that snapshot. It may lack what this finds, so the next look has those tables.
func (w *watch) askTouchedLate(b *batch, a *alarm) {
	b.Queue(reachedSQL).Exec(func(pgconn.CommandTag) error {
		a.anyTable = true
		a.note(pgClass, true)
		return nil
	})
	w.askTouched(b, a, false, func(tables []uint32) { w.late = append(w.late, tables...) })
}

// reachedSQL only shows that no statement before it has failed.
const reachedSQL, plannedSQL = "SELECT", "SELECT fanlight.planned_at()"

// askClasses asks whether a change to an operator class may have been committed since it last did so, which has
// every statement planned again. Until then a dead row of one is a row that is not yet committed, as of a new extension.
// Other changes have that effect too, so each look asks. The answer is then used up, so this look must search.
func (w *watch) askClasses(b *batch, a *alarm) {
	b.Queue(plannedSQL).QueryRow(func(row pgx.Row) error {
		var at time.Time
		if err := row.Scan(&at); err != nil {
			return err
		}
		a.classes, w.classesPlanned = a.classes || !at.Equal(w.classesPlanned), at
		a.note(pgOpclass, a.classes)
		return nil
	})
}
