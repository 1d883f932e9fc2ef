package setup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// claimsStatements replace the list of the custom settings that stand for claims. It is kept in the database, so all
// nodes take it up at the same position.
func claimsStatements(claims map[string]string) string {
	if claims == nil {
		return ""
	}
	return comment(claims) + concatenate("keep-claims")
}

func comment(claims map[string]string) string {
	var lines []string
	for _, setting := range slices.Sorted(maps.Keys(claims)) {
		lines = append(lines, setting+"="+claims[setting])
	}
	escape := strings.NewReplacer(`\`, `\\`, `'`, `''`, "\n", `\n`)
	return "COMMENT ON SCHEMA fanlight IS E'" + escape.Replace(strings.Join(lines, "\n")) + "';\n"
}

// mapOnStandIn does the same where the comment is all that there is.
func mapOnStandIn(ctx context.Context, conn *pgx.Conn, claims map[string]string) error {
	if claims == nil {
		return nil
	}
	if _, err := conn.Exec(ctx, comment(claims)); err != nil {
		return fmt.Errorf("mapping settings to claims: %w", err)
	}
	return nil
}
