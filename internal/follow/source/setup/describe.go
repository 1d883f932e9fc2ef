package setup

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const readDocument = "SELECT document FROM fanlight.catalog WHERE id = 1"

// Describe gives the catalog that nodes would have for a database, prepared or not. Any login will
// do. It leaves nothing behind, since it works in a transaction that is never committed.
func Describe(ctx context.Context, url string) (*catalog.Catalog, error) {
	conn, _, err := connect(ctx, url)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	script, err := describeScript(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("reading the database's schema: %w", err)
	}
	return readCatalog(ctx, conn, script)
}

// DescribeInstalled is Describe for the login that ran Install. It writes nothing, so nodes notice nothing.
func DescribeInstalled(ctx context.Context, ownerURL string) (*catalog.Catalog, error) {
	conn, _, err := connect(ctx, ownerURL)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	if IsStandIn(conn.PgConn()) {
		return readCatalog(ctx, conn, readDocument)
	}
	return readCatalog(ctx, conn, "BEGIN READ ONLY; SET LOCAL jit = off; SET LOCAL search_path = pg_catalog, pg_temp; SELECT fanlight.document()")
}

// readCatalog runs a script whose last result is the catalog document.
func readCatalog(ctx context.Context, conn *pgx.Conn, script string) (*catalog.Catalog, error) {
	results, err := conn.PgConn().Exec(ctx, script).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("reading the database's schema: %w", err)
	}
	cat, err := catalog.Decode(results[len(results)-1].Rows[0][0])
	if err != nil {
		return nil, err
	}
	return cat.AssumingDefaults(), nil
}

func describeScript(ctx context.Context, conn *pgx.Conn) (string, error) {
	if IsStandIn(conn.PgConn()) {
		return readDocument, nil
	}
	if err := checkServer(ctx, conn, recentServer); err != nil {
		return "", err
	}
	return begin() + strings.ReplaceAll(concatenate("unprepared")+description(), "fanlight.", "pg_temp.") +
		"SET LOCAL search_path = pg_catalog, pg_temp; SELECT pg_temp.document()", nil
}
