package setup

import (
	"context"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// reportUnreadWords warns if nodes will refuse searches.
func reportUnreadWords(ctx context.Context, conn *pgx.Conn) error {
	var refused bool
	err := conn.QueryRow(ctx, "SELECT fanlight.unread_searches() IS NOT NULL AND $1::text <> ALL (fanlight.option('accepted'::text))", catalog.WordLists).Scan(&refused)
	if refused {
		slog.Warn("this login may not read the server's english.stop and unaccent.rules, so nodes will refuse English text search and unaccent "+
			"until you declare that nobody has added to those files", "remedy", catalog.WordLists.Remedy())
	}
	return err
}
