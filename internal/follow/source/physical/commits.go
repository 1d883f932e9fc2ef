package physical

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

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
func Search(ctx context.Context, conn *pgconn.PgConn, from, to lsn.Position, ids []uint32) (map[uint32]Sign, error) {
	signs := map[uint32]Sign{}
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
	for log := open(ctx, conn, s.at, 0); s.at < to; {
		data, err := log.take()
		if err == nil {
			err = s.scan(data[:min(lsn.Position(len(data)), to-s.at)])
		}
		if err != nil {
			return nil, err
		}
	}
	return signs, nil
}
