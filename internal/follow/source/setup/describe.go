package setup

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/reach"
)

const readDocument = "SELECT document FROM fanlight.catalog WHERE id = 1"

// isNodesLogin tests whether nodes log in as this session did, so that what its own settings hide is hidden from them too.
const isNodesLogin = "coalesce((fanlight.option('engine'::text))[1]::name, (SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'fanlight')) = current_user"

// readWhole gives the document, isNodesLogin and the columns that are left out.
const readWhole = "SET LOCAL search_path = pg_catalog, pg_temp; SELECT fanlight.document(), " + isNodesLogin + ", fanlight.left_out_columns()"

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
	return readCatalog(ctx, conn, "BEGIN READ ONLY; SET LOCAL jit = off;"+readWhole)
}

// readCatalog runs a script that ends with readDocument or readWhole.
func readCatalog(ctx context.Context, conn *pgx.Conn, script string) (*catalog.Catalog, error) {
	results, err := execute(ctx, conn, script)
	if err != nil {
		return nil, fmt.Errorf("reading the database's schema: %w", err)
	}
	row := results[len(results)-1].Rows[0]
	cat, err := catalog.Decode(row[0])
	if err != nil {
		return nil, err
	}
	if len(row) > 1 {
		var leftOut []reach.LeftOut
		if err := json.Unmarshal(row[2], &leftOut); err != nil {
			return nil, err
		}
		reach.Mark(cat, func(*catalog.Table, int) reach.Holding { return reach.Held }, leftOut)
		if string(row[1]) == "t" {
			return cat, nil
		}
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
	return begin() + strings.ReplaceAll(concatenate("unprepared")+description()+concatenate("foreseen")+readWhole, "fanlight.", "pg_temp."), nil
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
