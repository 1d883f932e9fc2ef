package fence

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/invariants"
)

// Digesting every relation takes longer than commits may wait. So a look first finds the relations that have any new or
// deleted row, by one plain pass over each catalog, and digests only those. journal/large-catalogs.md has the figures.

const (
	// maxMoved is the number of relations from which it is quicker to read all.
	maxMoved = 500
	// maxComparedAge keeps the ages of transactions far from wrapping around.
	maxComparedAge = 1 << 30
)

// digests is what one snapshot holds of the catalogs' versions. It is immutable.
type digests struct {
	// versions is a stamp's Versions, and shares has each relation's part of them.
	versions map[string]int64
	shares   map[uint32]shares
	// fingerprints changes for a relation with any of its rows but those of its columns.
	fingerprints map[uint32]uint64
	// unseenFrom is the oldest transaction that the snapshot may not have seen, with its epoch.
	unseenFrom int64
	// moved lists the relations whose rows may differ from those of the earlier digests. With allMoved, any may.
	moved    []uint32
	allMoved bool
}

// shares is a relation's part of the versions of its name.
type shares struct {
	// kind is that of own. The detail is always of kindDetail, and zero if there is none.
	kind, name  string
	own, detail int64
}

// of gives zero for a kind that the relation does not have.
func (s shares) of(kind string) int64 {
	switch kind {
	case kindDetail:
		return s.detail
	case s.kind:
		return s.own
	}
	return 0
}

// readDigests takes from earlier, which may be nil, what has not changed since. It needs anyPlan.
func readDigests(ctx context.Context, conn *pgx.Conn, earlier *digests) (*digests, error) {
	d := &digests{shares: map[uint32]shares{}}
	if err := d.findMoved(ctx, conn, earlier); err != nil {
		return nil, err
	}
	if err := d.readShares(ctx, conn, earlier); err != nil {
		return nil, err
	}
	d.versions = make(map[string]int64, len(d.shares))
	for _, s := range d.shares {
		d.versions[s.kind+" "+s.name] ^= s.own
		if s.detail != 0 {
			d.versions[kindDetail+" "+s.name] ^= s.detail
		}
	}
	var key string
	var version int64
	rows, _ := conn.Query(ctx, versionsSQL)
	_, err := pgx.ForEachRow(rows, []any{&key, &version}, func() error {
		d.versions[key] ^= version
		return nil
	})
	return d, err
}

func (d *digests) findMoved(ctx context.Context, conn *pgx.Conn, earlier *digests) (err error) {
	if earlier == nil {
		earlier, d.allMoved = &digests{}, true
	}
	if d.fingerprints, err = readFingerprints(ctx, conn, len(earlier.fingerprints)); err != nil {
		return err
	}
	var since *uint32
	if !d.allMoved {
		since = new(uint32(earlier.unseenFrom))
	}
	var next int64
	if err := conn.QueryRow(ctx, recentSQL, since).Scan(&d.unseenFrom, &next, &d.moved); err != nil {
		return err
	}
	for id, fingerprint := range d.fingerprints {
		if earlier.fingerprints[id] != fingerprint {
			d.moved = append(d.moved, id)
		}
	}
	for id := range earlier.fingerprints {
		if _, stays := d.fingerprints[id]; !stays {
			d.moved = append(d.moved, id)
		}
	}
	const withTablesOfIndexes = "SELECT ARRAY(SELECT unnest($1::oid[]) UNION SELECT indrelid FROM pg_index WHERE indexrelid = ANY ($1))"
	err = conn.QueryRow(ctx, withTablesOfIndexes, d.moved).Scan(&d.moved)
	d.allMoved = d.allMoved || next-earlier.unseenFrom > maxComparedAge || len(d.moved) > maxMoved || slices.Contains(d.moved, 0)
	return err
}

func readFingerprints(ctx context.Context, conn *pgx.Conn, expected int) (map[uint32]uint64, error) {
	fingerprints := make(map[uint32]uint64, expected)
	var relations, writers idList
	rows, _ := conn.Query(ctx, fingerprintsSQL, pgx.QueryResultFormats{pgx.BinaryFormatCode})
	_, err := pgx.ForEachRow(rows, []any{&relations.encoded, &writers.encoded}, func() error {
		for i := range relations.len() {
			fingerprints[relations.at(i)] += writers.hash(i)
		}
		return nil
	})
	return fingerprints, err
}

func (d *digests) readShares(ctx context.Context, conn *pgx.Conn, earlier *digests) error {
	if d.allMoved {
		return addShares(ctx, conn, d.shares, allSharesSQL)
	}
	d.shares = maps.Clone(earlier.shares)
	for _, id := range d.moved {
		delete(d.shares, id)
	}
	err := withIndexPlans(ctx, conn, func() error { return addShares(ctx, conn, d.shares, someSharesSQL, d.moved) })
	if err != nil || !invariants.Enabled {
		return err
	}
	all := map[uint32]shares{}
	if err = addShares(ctx, conn, all, allSharesSQL); err == nil && !maps.Equal(all, d.shares) {
		panic(fmt.Sprint("fence: a relation has changed that is not among ", d.moved))
	}
	return err
}

func addShares(ctx context.Context, conn *pgx.Conn, all map[uint32]shares, sql string, args ...any) error {
	var kind, name string
	var id uint32
	var version int64
	rows, _ := conn.Query(ctx, sql, args...)
	_, err := pgx.ForEachRow(rows, []any{&kind, &name, &id, &version}, func() error {
		s := all[id]
		if kind == kindDetail {
			s.detail = version
		} else {
			s.kind, s.name, s.own = kind, name, version
		}
		all[id] = s
		return nil
	})
	return err
}

// withIndexPlans interrupts anyPlan.
func withIndexPlans(ctx context.Context, conn *pgx.Conn, work func() error) error {
	if _, err := conn.Exec(ctx, indexPlans); err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, anyPlan)
	return err
}
