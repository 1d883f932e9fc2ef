package pgtest

import (
	"context"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Connect opens a connection that is closed when the test ends.
func Connect(t testing.TB, url string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), url)
	testkit.Check(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

// Exec runs sql, which may hold several statements, on a connection of its own.
func Exec(t testing.TB, url, sql string) {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), url)
	testkit.Check(t, err)
	defer conn.Close(t.Context())
	if _, err := conn.Exec(t.Context(), sql); err != nil {
		t.Fatalf("%v\nin: %s", err, sql)
	}
}

// AskOnce keeps the first answer to a costly question that every server answers alike.
func AskOnce(ask func(context.Context, *pgx.Conn) (string, error)) func(context.Context, *pgx.Conn) (string, error) {
	var mu sync.Mutex
	var kept *string
	return func(ctx context.Context, conn *pgx.Conn) (string, error) {
		mu.Lock()
		defer mu.Unlock()
		if kept == nil {
			answer, err := ask(ctx, conn)
			if err != nil {
				return "", err
			}
			kept = &answer
		}
		return *kept, nil
	}
}
