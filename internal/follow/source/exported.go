package source

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// An exported snapshot keeps VACUUM and every CREATE INDEX CONCURRENTLY waiting. So the server ends the connection
// that holds it if the node stalls, and the node sends a sign of life every renewEvery.
const (
	boundExport = "SET idle_in_transaction_session_timeout = '5s'"
	renewEvery  = 500 * time.Millisecond
)

// keepExported keeps a connection's snapshot until stop returns. If it is lost, the tables that are left are copied later.
func keepExported(ctx context.Context, conn *pgconn.PgConn) (stop func()) {
	renewing, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		// Any command would end the snapshot. The protocol's Sync is none, and starts the server's timer again.
		for wait.Sleep(renewing, renewEvery) == nil {
			answered, giveUp := context.WithTimeout(ctx, 5*time.Second)
			pipeline := conn.StartPipeline(answered)
			err := errors.Join(pipeline.Sync(), pipeline.Close())
			if giveUp(); err != nil {
				return
			}
		}
	})
	return func() { cancel(); renewals.Wait() }
}
