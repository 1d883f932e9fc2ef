package setup

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const readDocument = "SELECT document FROM fanlight.catalog WHERE id = 1"

// isNodesLogin tests whether nodes log in as this session did, so that what its own settings hide is hidden from them too.
const isNodesLogin = "coalesce((fanlight.option('engine'::text))[1]::name, pg_get_userbyid(fanlight.publisher())) = current_user"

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
	return readCatalog(ctx, conn, "BEGIN READ ONLY; SET LOCAL jit = off; SET LOCAL search_path = pg_catalog, pg_temp; SELECT fanlight.document(), "+isNodesLogin)
}

// readCatalog runs a script whose last result is the catalog document, and perhaps isNodesLogin.
func readCatalog(ctx context.Context, conn *pgx.Conn, script string) (*catalog.Catalog, error) {
	results, err := execute(ctx, conn, script)
	if err != nil {
		return nil, fmt.Errorf("reading the database's schema: %w", err)
	}
	row := results[len(results)-1].Rows[0]
	cat, err := catalog.Decode(row[0])
	if err != nil || len(row) > 1 && string(row[1]) == "t" {
		return cat, err
	}
	return cat.AssumingDefaults(), nil
}

func describeScript(ctx context.Context, conn *pgx.Conn) (string, error) {
	if IsStandIn(conn.PgConn()) {
		return readDocument, nil
	}
	r, err := readRelease(ctx, conn)
	if err != nil {
		return "", err
	}
	if err := r.checkKnown(); err != nil {
		return "", err
	}
	return begin() + strings.ReplaceAll(concatenate("unprepared")+description()+
		"SET LOCAL search_path = pg_catalog, pg_temp; SELECT fanlight.document(), "+isNodesLogin, "fanlight.", "pg_temp."), nil
}

// reportHiddenSettings is for a login that nodes will use.
func reportHiddenSettings(ctx context.Context, conn *pgx.Conn) error {
	var name, remedy string
	rows, _ := conn.Query(ctx, `SELECT key, format('ALTER DATABASE %I SET %s = …', current_database(), key)
		FROM jsonb_each(fanlight.described_settings() -> 'settings') WHERE value ? 'withheld' AND key = ANY (fanlight.bearing_settings()) ORDER BY key`)
	_, err := pgx.ForEachRow(rows, []any{&name, &remedy}, func() error {
		slog.Warn("this login's own value of a setting hides the server's, so nodes will refuse the queries that depend on it until the database has one",
			"setting", name, "remedy", remedy)
		return nil
	})
	return err
}
