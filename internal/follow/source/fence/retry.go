package fence

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
)

const (
	// maxFailures is how often in a row a statement may fail for another reason than a lock.
	maxFailures = 5
	// failurePause lets whoever wanted the session's locks have them.
	failurePause = 10 * time.Millisecond

	stateLockTimeout, stateDeadlock = "55P03", "40P01"
)

// failures counts those since the last success. Reading the catalogs fails if it would wait behind the
// application, and in many ways if something is dropped meanwhile.
type failures int

// excuse rolls back what conn was doing, and returns err unless it is worth trying again.
func (n *failures) excuse(ctx context.Context, conn *pgx.Conn, err error) error {
	if conn.PgConn().TxStatus() != 'I' {
		if _, undoErr := conn.Exec(ctx, "ROLLBACK"); undoErr != nil {
			return err
		}
	}
	return n.count(ctx, conn, err)
}

// count is excuse without the rollback.
func (n *failures) count(ctx context.Context, conn *pgx.Conn, err error) error {
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	if !refused || conn.IsClosed() {
		return err
	}
	if refusal.Code != stateLockTimeout && refusal.Code != stateDeadlock {
		if *n++; *n >= maxFailures {
			return err
		}
	}
	return wait.Sleep(ctx, failurePause)
}
