package setup

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5"
)

func leaveOutPatterns(given []string) ([]string, error) {
	patterns := []string{}
	for _, pattern := range given {
		if !strings.Contains(pattern, ".") {
			return nil, fmt.Errorf("cannot leave out %q: give SCHEMA.TABLE or SCHEMA.TABLE.COLUMN, in which * stands for any text", pattern)
		}
		patterns = append(patterns, strings.TrimSpace(pattern))
	}
	return patterns, nil
}

// reportLeftOut says what each stored pattern leaves out, without descendants. One that matches nothing stays, since its table may come later.
func reportLeftOut(ctx context.Context, conn *pgx.Conn) error {
	var patterns []string
	if err := conn.QueryRow(ctx, "SELECT fanlight.option('left_out'::text)").Scan(&patterns); err != nil {
		return err
	}
	for _, pattern := range patterns {
		var tables, columns *string
		err := conn.QueryRow(ctx, `WITH parts AS (
				SELECT id, field FROM fanlight.left_out_parts($1::text[], false) UNION ALL SELECT id, field FROM fanlight.left_out_parts($1::text[], true))
			SELECT string_agg(format('%s', id::regclass), ', ' ORDER BY format('%s', id::regclass)) FILTER (WHERE field IS NULL),
				string_agg(format('%s.%s', id::regclass, quote_ident(field)), ', ' ORDER BY id, field) FILTER (WHERE field IS NOT NULL)
			FROM (TABLE parts EXCEPT SELECT inhrelid, field FROM pg_inherits JOIN parts ON inhparent = id) topmost`, []string{pattern}).Scan(&tables, &columns)
		switch {
		case err != nil:
			return err
		case tables == nil && columns != nil:
			slog.Info("left out", "pattern", pattern, "columns", *columns)
		case tables == nil:
			slog.Warn("no table matches this part of --leave-out, so it leaves nothing out yet", "pattern", pattern)
		default:
			slog.Info("left out", "pattern", pattern, "tables", *tables)
		}
	}
	return nil
}
