package source

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

// grantsSettle is how long a restore must have made no progress before it counts as one without privileges.
const grantsSettle = 2 * time.Second

// restoreProgress changes with the last steps of a restore, in which restoreUnderWay may miss one through psql: it fills
// the publications, and then gives the privileges. It is empty while a restore is seen.
const restoreProgress = `SELECT CASE WHEN NOT ` + restoreUnderWay + ` THEN concat_ws(' ',
	(SELECT xmin FROM pg_class WHERE oid = 'fanlight.control'::regclass), (SELECT count(*) FROM pg_publication_rel),
	(SELECT count(*) FROM pg_proc WHERE proacl IS NOT NULL), (SELECT count(*) FROM pg_class WHERE relacl IS NOT NULL AND relpersistence <> 't')) ELSE '' END`

// errAwaitingGrants is no ErrUnprepared, which would stop a node at its first start.
var errAwaitingGrants = errors.New("permission is denied, and this node waits in case a restore has yet to grant it")

// denial is what a node remembers of being denied the control row.
type denial struct {
	mu       sync.Mutex
	progress string
	since    time.Time
}

// regainAccess mends what a restore without privileges has left. It returns denied if this login cannot tell. It
// waits until the restore is over, since one of two grants on an object fails if they come at the same moment.
func (d *denial) regainAccess(ctx context.Context, conn *pgx.Conn, denied error) error {
	var progress string
	if conn.QueryRow(ctx, restoreProgress).Scan(&progress) != nil {
		return denied
	}
	if !d.settled(progress) {
		return errAwaitingGrants
	}
	_, err := conn.Exec(ctx, "SELECT fanlight.grant_access()")
	return err
}

func (d *denial) settled(progress string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if progress != d.progress {
		d.progress, d.since = progress, time.Now()
		return false
	}
	return progress != "" && time.Since(d.since) >= grantsSettle
}
