package source

import (
	"context"
	"errors"
	"sync"
	"time"
)

// grantsSettle is how long a restore must have made no progress before it counts as one without privileges.
const grantsSettle = 2 * time.Second

// restoreProgress changes with the last steps of a restore, in which restoreUnderWay may miss one through psql: it fills
// the publications, and then gives the privileges. It is empty while a restore is seen.
const restoreProgress = `SELECT CASE WHEN NOT ` + restoreUnderWay + ` THEN concat_ws(' ',
	(SELECT xmin FROM pg_class WHERE oid = 'fanlight.control'::regclass), (SELECT count(*) FROM pg_publication_rel),
	(SELECT sum(hashtext(concat(oid, proacl))) FROM pg_proc WHERE proacl IS NOT NULL),
	(SELECT sum(hashtext(concat(oid, relacl))) FROM pg_class WHERE relacl IS NOT NULL AND relpersistence <> 't')) ELSE '' END`

// errAwaitingGrants is no ErrUnprepared, which would stop a node at its first start.
var errAwaitingGrants = errors.New("permission is denied, and this node waits in case a restore has yet to grant it")

// grantWatch is what a node remembers while the privileges on Fanlight's schema are not as the setup left them.
type grantWatch struct {
	mu       sync.Mutex
	progress string
	since    time.Time
}

// regainAccess mends the privileges that a restore has left. It returns denied if this login cannot tell. It
// waits until the restore is over, since one of two grants on an object fails if they come at the same moment.
func (w *grantWatch) regainAccess(ctx context.Context, conn querier, denied error) error {
	var progress string
	if conn.QueryRow(ctx, restoreProgress).Scan(&progress) != nil {
		return denied
	}
	if !w.settled(progress) {
		return errAwaitingGrants
	}
	var done bool
	if err := conn.QueryRow(ctx, "SELECT fanlight.regain_access()").Scan(&done); err != nil || done {
		return err
	}
	return errAwaitingGrants
}

func (w *grantWatch) settled(progress string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if progress != w.progress {
		w.progress, w.since = progress, time.Now()
		return false
	}
	return progress != "" && time.Since(w.since) >= grantsSettle
}
