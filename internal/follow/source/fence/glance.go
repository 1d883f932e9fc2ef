package fence

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/fence/gate"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The statements of a glance. The position has one of its own, because it must be read before the snapshot is taken.
const (
	writtenSQL    = "SELECT pg_current_wal_lsn()"
	snapshotSQL   = "SELECT pg_current_snapshot(), pg_conf_load_time(), age('3'::xid), pg_current_wal_insert_lsn()"
	rolledBackSQL = "SELECT id::xid FROM unnest($1::xid8[]) id WHERE pg_xact_status(id) = 'aborted'"
)

// firstTransaction is the least ID that is given out. Its age tells the next.
const firstTransaction = 3

var errMalformed = errors.New("the database gave a malformed answer about its transactions")

// parseSnapshot reads a pg_snapshot in binary: a count, the oldest ID, the next, and those that are running.
func parseSnapshot(data []byte) (gate.Snapshot, error) {
	const header = 4 + 8 + 8
	if len(data) < header || len(data)-header != 8*int(binary.BigEndian.Uint32(data)) {
		return gate.Snapshot{}, errMalformed
	}
	s := gate.Snapshot{Next: binary.BigEndian.Uint64(data[header-8:]), Running: make([]uint32, (len(data)-header)/8)}
	for i := range s.Running {
		s.Running[i] = uint32(binary.BigEndian.Uint64(data[header+8*i:]))
	}
	return s, nil
}

// glanceAnswer is a glance, unless err is set.
type glanceAnswer struct {
	gate.Glance
	askedAt      time.Time
	loadedMicros int64
	err          error
}

// glances keeps several in flight on a watch's session, which nothing else may use while one is.
// The driver's pipelines are for one goroutine, so the requests go straight to the socket.
type glances struct {
	answers chan glanceAnswer

	conn   *pgconn.PgConn
	socket net.Conn
	// request has the statements of every glance.
	request []byte
	asked   chan time.Time
	reader  sync.WaitGroup
}

// startGlances reads answers until stop. If ctx ends while one is awaited, the session is closed.
func startGlances(ctx context.Context, w *watch) *glances {
	g := &glances{
		answers: make(chan glanceAnswer, gate.MaxInFlight), asked: make(chan time.Time, gate.MaxInFlight),
		conn: w.conn.PgConn(), socket: w.conn.PgConn().Conn(),
		request: appendExecute(appendExecute(nil, writtenName), snapshotName),
	}
	g.reader.Go(func() {
		for askedAt := range g.asked {
			answer := glanceAnswer{askedAt: askedAt}
			answer.err = g.read(ctx, &answer)
			answer.Took = time.Since(askedAt)
			g.answers <- answer
		}
	})
	return g
}

// stop waits for those in flight.
func (g *glances) stop() {
	close(g.asked)
	g.reader.Wait()
}

func appendExecute(request []byte, statement string, args ...[]byte) []byte {
	bind := &pgproto3.Bind{PreparedStatement: statement, Parameters: args, ResultFormatCodes: []int16{pgx.BinaryFormatCode}}
	for _, message := range []pgproto3.FrontendMessage{bind, &pgproto3.Execute{}} {
		request, _ = message.Encode(request) // It fails only if too long.
	}
	return request
}

// ask also asks which of some transactions that have ended were rolled back.
func (g *glances) ask(ended []uint64) error {
	request := slices.Clip(g.request)
	if len(ended) > 0 {
		request = appendExecute(request, rolledBackName, arrayOf(ended))
	}
	request, _ = new(pgproto3.Sync).Encode(request)
	g.asked <- time.Now()
	_, err := g.socket.Write(request)
	return err
}

// read leaves the session ready for the next answer, or closed.
func (g *glances) read(ctx context.Context, a *glanceAnswer) (failure error) {
	for statement := 0; ; {
		message, err := g.conn.ReceiveMessage(ctx)
		if err != nil {
			g.conn.Close(ctx)
			return err
		}
		switch message := message.(type) {
		case *pgproto3.DataRow:
			failure = cmp.Or(failure, a.takeRow(statement, message.Values))
		case *pgproto3.CommandComplete:
			statement++
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			if failure == nil && a.Inserted == 0 {
				return errMalformed
			}
			return failure
		}
	}
}

func (a *glanceAnswer) takeRow(statement int, row [][]byte) (err error) {
	switch statement {
	case 0:
		a.Written = lsn.Position(binary.BigEndian.Uint64(row[0]))
	case 1:
		a.Snapshot, err = parseSnapshot(row[0])
		a.Activity = a.Snapshot.Activity(a.Written)
		a.loadedMicros = int64(binary.BigEndian.Uint64(row[1])) + value.EpochSeconds*value.Second
		a.Next, a.Inserted = firstTransaction+binary.BigEndian.Uint32(row[2]), lsn.Position(binary.BigEndian.Uint64(row[3]))
	default:
		a.RolledBack = append(a.RolledBack, binary.BigEndian.Uint32(row[0]))
	}
	return err
}

// withEpochs completes recent IDs.
func (w *watch) withEpochs(ids []uint32) []uint64 {
	full := make([]uint64, len(ids))
	for i, id := range ids {
		full[i] = w.next + uint64(int32(id-uint32(w.next)))
	}
	return full
}
