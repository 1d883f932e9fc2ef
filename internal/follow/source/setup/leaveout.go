package setup

import (
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// namePart matches a quoted name, spaces around a dot, or a capital that SQL folds.
var namePart = regexp.MustCompile(`"(?:[^"]|"")*"|\s*\.\s*|[A-Z]`)

// readings gives the ways to read a pattern: letter for letter, and as SQL reads a name.
func readings(pattern string) []string {
	pattern = strings.TrimSpace(pattern)
	asSQL := namePart.ReplaceAllStringFunc(pattern, func(part string) string {
		if part[0] == '"' {
			return strings.ReplaceAll(part[1:len(part)-1], `""`, `"`)
		}
		return strings.ToLower(strings.TrimSpace(part))
	})
	return slices.Compact([]string{pattern, asSQL})
}

func leaveOutStatement(patterns []string) (string, error) {
	if patterns == nil {
		return "", nil
	}
	var literals []string
	for _, pattern := range patterns {
		if !strings.Contains(pattern, ".") {
			return "", fmt.Errorf("cannot leave out %q: give SCHEMA.TABLE, in which * stands for any text", pattern)
		}
		for _, reading := range readings(pattern) {
			literals = append(literals, "'"+strings.ReplaceAll(reading, "'", "''")+"'")
		}
	}
	return "SELECT FROM fanlight.set_option('left_out', ARRAY[" + strings.Join(literals, ", ") + "]::text[]);\n\n", nil
}

// reportLeftOut says what each pattern matches. One that matches nothing stays, since its table may come later.
func reportLeftOut(ctx context.Context, conn *pgx.Conn, patterns []string) error {
	for _, pattern := range patterns {
		var tables *string
		err := conn.QueryRow(ctx, "SELECT string_agg(DISTINCT format('%s', id::regclass), ', ') FROM fanlight.tables_like($1) id", readings(pattern)).Scan(&tables)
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
