package setup

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5"
)

func leaveOutStatement(patterns []string) (string, error) {
	if patterns == nil {
		return "", nil
	}
	var literals []string
	for _, pattern := range patterns {
		if !strings.Contains(pattern, ".") {
			return "", fmt.Errorf("cannot leave out %q: give SCHEMA.TABLE, in which * stands for any text", pattern)
		}
		literals = append(literals, "'"+strings.ReplaceAll(strings.TrimSpace(pattern), "'", "''")+"'")
	}
	return "SELECT FROM fanlight.set_option('left_out', ARRAY[" + strings.Join(literals, ", ") + "]::text[]);\n\n", nil
}

// reportLeftOut says what each stored pattern matches. One that matches nothing stays, since its table may come later.
func reportLeftOut(ctx context.Context, conn *pgx.Conn) error {
	var patterns []string
	if err := conn.QueryRow(ctx, "SELECT fanlight.option('left_out')").Scan(&patterns); err != nil {
		return err
	}
	for _, pattern := range patterns {
		var tables *string
		err := conn.QueryRow(ctx, "SELECT string_agg(DISTINCT format('%s', id::regclass), ', ') FROM fanlight.tables_like($1) id", []string{pattern}).Scan(&tables)
		switch {
		case err != nil:
			return err
		case tables == nil:
			slog.Warn("no table matches this part of --leave-out, so it leaves nothing out yet", "pattern", pattern)
		default:
			slog.Info("left out", "pattern", pattern, "tables", *tables)
		}
	}
	return nil
}
