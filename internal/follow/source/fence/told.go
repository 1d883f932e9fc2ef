package fence

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// Versions come from a snapshot, but PostgreSQL prints definitions and tests privileges from the session's caches. A migration that
// is visible and has not yet told the sessions would have its new version stamped on its old text, which no later look corrects.
const (
	toldPoll  = time.Millisecond
	toldPolls = 20
)

// errUntold is tried again for as long as a lock's timeout is, and the session lets go of its own locks meanwhile.
var errUntold = &pgconn.PgError{Code: stateLockTimeout, Message: "a transaction that is visible has not yet ended"}

// toldSession is in a transaction whose snapshot is not ahead of the session's caches. Only awaitTold makes one.
type toldSession struct{ conn *pgx.Conn }

// awaitTold returns once all transactions that the snapshot of conn's own sees have wholly ended. The session hears
// what they have changed when it next locks a catalog, so this comes before the transaction reads those.
func awaitTold(ctx context.Context, conn *pgx.Conn) (toldSession, error) {
	for range toldPolls {
		var untold bool
		if err := conn.QueryRow(ctx, untoldSQL).Scan(&untold); err != nil {
			return toldSession{}, err
		}
		if !untold {
			return toldSession{conn}, nil
		}
		if err := wait.Sleep(ctx, toldPoll); err != nil {
			return toldSession{}, err
		}
	}
	return toldSession{}, errUntold
}
