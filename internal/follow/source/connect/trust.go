package connect

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// A restore makes the schema fanlight anew, and in some databases another role could take a name there before it does.
// A login finds out whether this is such a database. If so, each statement that uses the schema first makes sure that it
// is still the one that was checked. A restore drops the control table's key before any function, and makes it after them all.

const (
	askKey = "SELECT to_regclass('fanlight.control_pkey')::oid"
	// trustFor is how long a session goes on believing that no other role has the privileges for that.
	trustFor = 10 * time.Second
	trustKey = "trust"

	stateLockTimeout = "55P03"
)

// trust is what a session's last check found.
type trust struct {
	key       string
	contested bool
	checkedAt time.Time
}

// checkSchema runs some statements, and then the check.
func checkSchema(ctx context.Context, conn *pgconn.PgConn, first string) error {
	results, err := conn.Exec(ctx, first+";"+askKey+";"+setup.LoginCheck()).ReadAll()
	if err == nil {
		key, contested := results[len(results)-3].Rows[0][0], results[len(results)-1].Rows[0][0]
		conn.CustomData()[trustKey] = trust{string(key), string(contested) == "t", time.Now()}
	}
	return err
}

func recheckSchema(ctx context.Context, conn *pgconn.PgConn) error {
	last, onPostgreSQL := conn.CustomData()[trustKey].(trust)
	if !onPostgreSQL || !last.contested && time.Since(last.checkedAt) < trustFor {
		return nil
	}
	if last.contested && last.key != "" {
		if results, err := conn.Exec(ctx, askKey).ReadAll(); err != nil || string(results[0].Rows[0][0]) == last.key {
			return err
		}
	}
	err := checkSchema(ctx, conn, "")
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == stateLockTimeout && !last.contested {
		conn.CustomData()[trustKey] = trust{checkedAt: time.Now()} // A VACUUM FULL of a catalog must not stop heartbeats.
		return nil
	}
	return err
}

// schemaGuard is the driver's hook before each statement. It stops one by giving it a context that is over.
type schemaGuard struct{}

// usesSchema counts a whole transaction, since a check inside one would take its snapshot.
func usesSchema(sql string) bool {
	return strings.Contains(sql, "fanlight.") || strings.HasPrefix(sql, "BEGIN ISOLATION")
}

func (g schemaGuard) TraceQueryStart(ctx context.Context, conn *pgx.Conn, data pgx.TraceQueryStartData) context.Context {
	return g.before(ctx, conn, usesSchema(data.SQL))
}

func (g schemaGuard) TraceBatchStart(ctx context.Context, conn *pgx.Conn, data pgx.TraceBatchStartData) context.Context {
	return g.before(ctx, conn, slices.ContainsFunc(data.Batch.QueuedQueries, func(q *pgx.QueuedQuery) bool { return usesSchema(q.SQL) }))
}

func (schemaGuard) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData)     {}
func (schemaGuard) TraceBatchQuery(context.Context, *pgx.Conn, pgx.TraceBatchQueryData) {}
func (schemaGuard) TraceBatchEnd(context.Context, *pgx.Conn, pgx.TraceBatchEndData)     {}

func (schemaGuard) before(ctx context.Context, conn *pgx.Conn, usesSchema bool) context.Context {
	if !usesSchema || conn.PgConn().TxStatus() != 'I' {
		return ctx
	}
	err := recheckSchema(ctx, conn.PgConn())
	if err == nil {
		return ctx
	}
	over, cancel := context.WithCancel(ctx)
	cancel()
	return refused{over, err}
}

// refused is a context that is over. The driver fails a statement with its Err.
type refused struct {
	context.Context
	err error
}

func (r refused) Err() error { return r.err }
