package hosts

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
)

// forkWait outlasts a survey, so that the next one has the answer of a distant server.
const forkWait = 30 * time.Second

// The form of PostgreSQL's log, from version 15 to 18.
const (
	pageBytes = 8192
	// Each page starts with a header, which is long if its flags say so.
	shortHeader, longHeader, longHeaderFlag = 24, 40, 2
	// A checkpoint's record has checkpointBytes, and takes checkpointRoom.
	checkpointBytes, checkpointRoom = 114, 120
	// A record's header has its length, its kind, its resource manager and last its checksum.
	kindAt, managerAt, checksumAt, recordHeader = 16, 17, 20, 24
)

// fork is where a server's history left a timeline, and where a shutdown's checkpoint is if that came last. Either may be zero.
type fork struct{ at, stoppedAt lsn.Position }

type forkKey struct{ run, from, to uint64 }

// askFork remembers each answer, since none can change.
func (l *List) askFork(ctx context.Context, server choice.Server, timeline uint64) (fork, error) {
	key := forkKey{server.Run, timeline, server.Number}
	if known, ok := l.forks.Load(key); ok {
		return known.(fork), nil
	}
	answer := l.askingForks.DoChan(fmt.Sprint(key), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forkWait)
		defer cancel()
		conn, err := l.logInToReplicate(ctx, server)
		if err != nil {
			return fork{}, err
		}
		defer conn.Close(ctx)
		forks, err := readHistory(ctx, conn, server.Number)
		found := fork{at: forks[timeline]}
		if found.at != 0 {
			found.stoppedAt, err = findShutdown(ctx, conn, timeline, found.at)
		}
		if err == nil {
			l.forks.Store(key, found)
		}
		return found, err
	})
	select {
	case result := <-answer:
		return result.Val.(fork), result.Err
	case <-ctx.Done():
		return fork{}, ctx.Err()
	}
}

// TimelineStart asks a server where a timeline after the first began.
func (l *List) TimelineStart(ctx context.Context, server choice.Server, timeline uint64) (start lsn.Position, err error) {
	conn, err := l.logInToReplicate(ctx, server)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	forks, err := readHistory(ctx, conn, timeline)
	for _, at := range forks {
		start = max(start, at)
	}
	return start, err
}

// logInToReplicate is for what SQL would need the right to read files for.
func (l *List) logInToReplicate(ctx context.Context, server choice.Server) (*pgconn.PgConn, error) {
	config := l.loginAt(server.Host)
	config.RuntimeParams["replication"] = "database"
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		identity, err := Identify(ctx, conn)
		if err == nil && identity != server.Run {
			return ErrOutdated
		}
		return err
	}
	return l.logIn(ctx, config)
}

// readHistory gives the position at which each earlier timeline was left.
func readHistory(ctx context.Context, conn *pgconn.PgConn, timeline uint64) (map[uint64]lsn.Position, error) {
	results, err := conn.Exec(ctx, fmt.Sprint("TIMELINE_HISTORY ", timeline)).ReadAll()
	if err != nil {
		return nil, err
	}
	forks := map[uint64]lsn.Position{}
	for line := range strings.Lines(string(results[0].Rows[0][1])) {
		if fields := strings.Fields(line); len(fields) > 1 {
			if number, notNumber := strconv.ParseUint(fields[0], 10, 64); notNumber == nil {
				if forks[number], err = lsn.Parse(fields[1]); err != nil {
					return nil, err
				}
			}
		}
	}
	return forks, nil
}

// findShutdown gives the position of a timeline's last record, if that is a shutdown's checkpoint. It gives
// zero if the server no longer has that log, or keeps it to itself. It uses the connection up.
func findShutdown(ctx context.Context, conn *pgconn.PgConn, timeline uint64, end lsn.Position) (lsn.Position, error) {
	start := (end - checkpointRoom - longHeader) / pageBytes * pageBytes
	conn.Frontend().SendQuery(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION PHYSICAL %s TIMELINE %d", start, timeline)})
	if err := conn.Frontend().Flush(); err != nil {
		return 0, err
	}
	var pages []byte
	for len(pages) < int(end-start) {
		message, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return 0, err
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse, *pgproto3.CopyDone, *pgproto3.ReadyForQuery:
			return 0, nil
		case *pgproto3.CopyData:
			if len(message.Data) > 0 && message.Data[0] == pglogrepl.XLogDataByteID {
				data, err := pglogrepl.ParseXLogData(message.Data[1:])
				if err != nil {
					return 0, err
				}
				pages = append(pages, data.WALData...)
			}
		}
	}
	return lastShutdown(start, pages[:end-start]), nil
}

// lastShutdown takes the log from the start of a page to its end.
func lastShutdown(start lsn.Position, pages []byte) lsn.Position {
	var records []byte
	var positions []lsn.Position
	for page := range slices.Chunk(pages, pageBytes) {
		header := shortHeader
		if len(page) >= shortHeader && page[2]&longHeaderFlag != 0 {
			header = longHeader
		}
		for i := header; i < len(page); i++ {
			records, positions = append(records, page[i]), append(positions, start+lsn.Position(i))
		}
		start += pageBytes
	}
	at := len(records) - checkpointRoom
	if at < 0 {
		return 0
	}
	record := records[at:][:checkpointBytes]
	checksum := crc32.Checksum(slices.Concat(record[recordHeader:], record[:checksumAt]), crc32.MakeTable(crc32.Castagnoli))
	if binary.LittleEndian.Uint32(record) != checkpointBytes || record[kindAt]&0xf0 != 0 || record[managerAt] != 0 ||
		binary.LittleEndian.Uint32(record[checksumAt:]) != checksum {
		return 0
	}
	return positions[at]
}
