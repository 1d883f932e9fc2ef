package fence

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The statements of a glance. The position has one of its own, because it must be read before the snapshot is taken.
const (
	writtenSQL    = "SELECT pg_current_wal_lsn()"
	snapshotSQL   = "SELECT pg_current_snapshot(), pg_conf_load_time(), age('3'::xid)"
	rolledBackSQL = "SELECT id::xid FROM unnest($1::xid8[]) id WHERE pg_xact_status(id) = 'aborted'"
)

var errMalformed = errors.New("the database gave a malformed answer about its transactions")

// snapshot sees the transactions before next, apart from those that are running.
type snapshot struct {
	next    uint64
	running []uint32
}

// parseSnapshot reads a pg_snapshot in binary: a count, the oldest ID, the next, and those that are running.
func parseSnapshot(data []byte) (snapshot, error) {
	const header = 4 + 8 + 8
	if len(data) < header || len(data)-header != 8*int(binary.BigEndian.Uint32(data)) {
		return snapshot{}, errMalformed
	}
	s := snapshot{next: binary.BigEndian.Uint64(data[header-8:]), running: make([]uint32, (len(data)-header)/8)}
	for i := range s.running {
		s.running[i] = uint32(binary.BigEndian.Uint64(data[header+8*i:]))
	}
	return s, nil
}

func (s snapshot) endings(written lsn.Position) endings {
	return endings{written: written, running: s.running, unseenFrom: uint32(s.next)}
}

// glance is the part of a tick that a census cannot stand in for. It reads no catalog.
type glance struct {
	endings
	reloaded   bool
	rolledBack []uint32
}

// glance also asks which of some transactions that have ended were rolled back.
func (w *watch) glance(ctx context.Context, ended []uint32) (g glance, err error) {
	inBinary := []int16{pgx.BinaryFormatCode}
	var batch pgconn.Batch
	batch.ExecStatement(w.written, nil, nil, inBinary)
	batch.ExecStatement(w.snapshot, nil, nil, inBinary)
	if len(ended) > 0 {
		batch.ExecStatement(w.rolledBack, [][]byte{arrayOf(w.withEpochs(ended))}, nil, inBinary)
	}
	results, err := w.conn.PgConn().ExecBatch(ctx, &batch).ReadAll()
	if err != nil {
		return g, err
	}
	s, err := parseSnapshot(results[1].Rows[0][0])
	if err != nil {
		return g, err
	}
	w.next = s.next
	g.endings = s.endings(lsn.Position(binary.BigEndian.Uint64(results[0].Rows[0][0])))
	g.next = firstTransaction + binary.BigEndian.Uint32(results[1].Rows[0][2])
	w.forerunners.noteGlance(&g.endings)
	g.reloaded = int64(binary.BigEndian.Uint64(results[1].Rows[0][1]))+value.EpochSeconds*value.Second != w.loadedMicros
	for _, result := range results[2:] {
		for _, row := range result.Rows {
			g.rolledBack = append(g.rolledBack, binary.BigEndian.Uint32(row[0]))
		}
	}
	return g, nil
}

// withEpochs completes recent IDs.
func (w *watch) withEpochs(ids []uint32) []uint64 {
	full := make([]uint64, len(ids))
	for i, id := range ids {
		full[i] = w.next + uint64(int32(id-uint32(w.next)))
	}
	return full
}
