package setup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// MapSettingsScript is the SQL that MapSettings runs.
func MapSettingsScript(claims map[string]string) string {
	return begin() + comment(claims) + concatenate("keep-claims") + "COMMIT;\n"
}

func comment(claims map[string]string) string {
	var lines []string
	for _, setting := range slices.Sorted(maps.Keys(claims)) {
		lines = append(lines, setting+"="+claims[setting])
	}
	escape := strings.NewReplacer(`\`, `\\`, `'`, `''`, "\n", `\n`)
	return "COMMENT ON SCHEMA fanlight IS E'" + escape.Replace(strings.Join(lines, "\n")) + "';\n"
}

// MapSettings replaces a prepared database's list of the custom settings that stand for claims.
// It is kept in the database, so all nodes take it up at the same position.
func MapSettings(ctx context.Context, ownerURL string, claims map[string]string) error {
	conn, _, err := connect(ctx, ownerURL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if IsStandIn(conn.PgConn()) {
		_, err = conn.Exec(ctx, comment(claims))
	} else {
		err = run(ctx, conn, MapSettingsScript(claims))
	}
	if err != nil {
		return fmt.Errorf("mapping settings to claims: %w", err)
	}
	return nil
}
