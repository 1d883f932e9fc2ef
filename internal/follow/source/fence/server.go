package fence

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// ErrPromoted means that the primary has been replaced by a standby that may lack commits which were delivered.
var ErrPromoted = errors.New("a standby was promoted, and synchronized_standby_slots had named none")

const serverSQL = `SELECT pg_postmaster_start_time(), left(pg_walfile_name(pg_current_wal_lsn()), 8),
	coalesce(current_setting('synchronized_standby_slots', true), '') <> ''`

func readServer(ctx context.Context, db querier) (s catalog.Server, err error) {
	var started time.Time
	err = db.QueryRow(ctx, serverSQL).Scan(&started, &s.Timeline, &s.AwaitsStandbys)
	s.StartedMicros = started.UnixMicro()
	return s, err
}

// noteServer takes the server as it is now, and when the session last read its configuration. The times
// of another server, or of one that has restarted, say nothing about those in the stamp.
func (f *finding) noteServer(now catalog.Server, loadedMicros int64) error {
	stamp := f.before.Stamp
	if now.Timeline != stamp.Server.Timeline && !stamp.Server.AwaitsStandbys {
		return ErrPromoted
	}
	f.server, f.loadedMicros = now, loadedMicros
	if now.StartedMicros == stamp.Server.StartedMicros {
		f.loadedMicros = max(loadedMicros, stamp.LoadedMicros)
	}
	f.reloaded = now != stamp.Server || f.loadedMicros != stamp.LoadedMicros
	return nil
}

// settledSince gives the time from which commits have had the present settings, given when a new session says that they were read.
func (f *finding) settledSince(loadedMicros int64) int64 {
	if f.server.Timeline != f.before.Stamp.Server.Timeline {
		return math.MaxInt64 // Any of them may be the old primary's.
	}
	return loadedMicros
}
