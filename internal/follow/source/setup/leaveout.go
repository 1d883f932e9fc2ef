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
		err := conn.QueryRow(ctx, `WITH held AS (SELECT id FROM fanlight.left_out_by($1::text[]))
			SELECT string_agg(DISTINCT format('%s', id::regclass), ', '), (
				SELECT string_agg(format('%s.%I', id::regclass, attname), ', ' ORDER BY id, number)
				FROM fanlight.columns_like($1::text[]) JOIN pg_attribute ON attrelid = id AND attnum = number
				WHERE id NOT IN (SELECT inhrelid FROM pg_inherits JOIN fanlight.columns_like($1::text[]) above ON inhparent = above.id)) FROM held
			WHERE id NOT IN (SELECT inhrelid FROM pg_inherits JOIN held ON inhparent = id)`, []string{pattern}).Scan(&tables, &columns)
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
