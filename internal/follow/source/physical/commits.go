package physical

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

const undefinedFile = "58P01"

// Sign is what a stretch of the log shows of a transaction.
type Sign uint8

const (
	// Absent is for one that has no record there.
	Absent Sign = iota
	// Working is for one that has records there, and no commit among them.
	Working
	// Committed is for one that has its commit record there.
	Committed
)

// Search finds the signs of some transactions between two positions. It uses the connection up.
//
// It cannot read a record that begins on a page before the first position's. So it has seen only those that end after began.
func Search(ctx context.Context, conn *pgconn.PgConn, from, to lsn.Position, ids []uint32) (signs map[uint32]Sign, began lsn.Position, err error) {
	signs = map[uint32]Sign{}
	s := &scanner{at: from - from%PageBytes}
	s.visit = func(r record, _ lsn.Position) error {
		id, sign := r.transaction(), Working
		if r.endsTransaction() {
			o, err := r.ending(s.version)
			if err != nil {
				return err
			}
			if o.Committed {
				id, sign = o.Transaction, Committed
			}
		}
		if slices.Contains(ids, id) {
			signs[id] = max(signs[id], sign)
		}
		return nil
	}
	if err := s.scanUpTo(ctx, conn, to, 0); err != nil {
		return nil, 0, err
	}
	return signs, cmp.Or(s.from, to), nil
}

// LastChanges has the ends of the last commits in a stretch of the log that may have changed something. Each is where the stretch
// begins if there is none.
type LastChanges struct {
	// Catalogs holds only if the stretch has the whole of each transaction that matters. Roles needs only their commits.
	Catalogs, Roles lsn.Position
	// All lists the changes that are not inert, and holds if Catalogs does.
	All []Change
}

// EndOf gives the position of a transaction's change, or zero if none is listed.
func (l *LastChanges) EndOf(transaction uint32) lsn.Position {
	if i := slices.IndexFunc(l.All, func(c Change) bool { return c.Transaction == transaction }); i >= 0 {
		return l.All[i].End
	}
	return 0
}

// Lender runs something on a new connection, which that uses up.
type Lender func(context.Context, func(context.Context, *pgconn.PgConn) error) error

// FindLastChanges reads from the page of one position up to another. If that begins in a file from before a promotion,
// it reads the former timeline as far as that goes. former is zero if there has been none.
func FindLastChanges(ctx context.Context, lend Lender, from, to lsn.Position, former uint64, interest Interest) (LastChanges, error) {
	finder := newChangeFinder(from-from%PageBytes, interest)
	read := func(timeline uint64) error {
		return lend(ctx, func(ctx context.Context, conn *pgconn.PgConn) error { return finder.scanUpTo(ctx, conn, to, timeline) })
	}
	err := read(0)
	if missing, _ := errors.AsType[*pgconn.PgError](err); missing != nil && missing.Code == undefinedFile && former != 0 {
		if err = read(former); errors.Is(err, ErrUnavailable) {
			err = read(0)
		}
	}
	if err = cmp.Or(err, finder.checkVersion()); err != nil {
		return LastChanges{}, err
	}
	began := cmp.Or(finder.from, to)
	last := LastChanges{Catalogs: began, Roles: max(began, finder.lastShared)}
	for _, c := range finder.changes {
		if !c.Inert {
			last.Catalogs, last.All = c.End, append(last.All, c)
		}
	}
	return last, nil
}

func (s *scanner) scanUpTo(ctx context.Context, conn *pgconn.PgConn, to lsn.Position, timeline uint64) error {
	for log := open(ctx, conn, s.at, timeline); s.at < to; {
		data, err := log.take()
		if err == nil {
			err = s.scan(data[:min(lsn.Position(len(data)), to-s.at)])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
