package physical

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// A checkpoint's record has checkpointBytes, and takes checkpointRoom.
const checkpointBytes, checkpointRoom = 114, 120

// FindShutdown gives the position of a timeline's last record, if that is a shutdown's checkpoint. It gives
// zero if the server no longer has that log, or keeps it to itself. It uses the connection up.
func FindShutdown(ctx context.Context, conn *pgconn.PgConn, timeline uint64, end lsn.Position) (lsn.Position, error) {
	start := (end - checkpointRoom - longHeader) / PageBytes * PageBytes
	pages := make([]byte, end-start)
	if _, err := io.ReadFull(Open(ctx, conn, start, timeline), pages); errors.Is(err, ErrUnavailable) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return lastShutdown(start, pages), nil
}

// lastShutdown takes the log from the start of a page to its end.
func lastShutdown(start lsn.Position, pages []byte) lsn.Position {
	var records []byte
	var positions []lsn.Position
	for page := range slices.Chunk(pages, PageBytes) {
		for i := headerBytes(page); i < len(page); i++ {
			records, positions = append(records, page[i]), append(positions, start+lsn.Position(i))
		}
		start += PageBytes
	}
	at := len(records) - checkpointRoom
	if at < 0 {
		return 0
	}
	last := record(records[at:][:checkpointBytes])
	if order.Uint32(last) != checkpointBytes || last[kindAt]&0xf0 != 0 || last[managerAt] != 0 || !last.intact() {
		return 0
	}
	return positions[at]
}
