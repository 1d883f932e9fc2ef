package setup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// listsStatement hands chosen.sql the lists that are to be replaced. They are kept in the database, so all
// nodes take them up at the same position.
func listsStatement(options Options) (string, error) {
	lists := map[string][]string{}
	if options.LeaveOut != nil {
		patterns, err := leaveOutPatterns(options.LeaveOut)
		if err != nil {
			return "", err
		}
		lists["left_out"] = patterns
	}
	if options.Claims != nil {
		lists["settings"] = mappings(options.Claims)
	}
	if options.Fixed != nil {
		lists["fixed_settings"] = append([]string{}, slices.Sorted(maps.Keys(options.Fixed))...)
	}
	if options.Accepted != nil {
		lists["accepted"] = append([]string{}, slices.Sorted(maps.Keys(options.Accepted))...)
	}
	text, err := json.Marshal(lists)
	return "SET LOCAL fanlight.changes = " + literal(string(text)) + ";\n\n", err
}

func mappings(claims map[string]string) []string {
	lines := []string{}
	for _, setting := range slices.Sorted(maps.Keys(claims)) {
		lines = append(lines, setting+"="+claims[setting])
	}
	return lines
}

func literal(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`, "\n", `\n`).Replace(text) + "'"
}

// Apply gives a catalog the lists that Install would.
func (o Options) Apply(cat *catalog.Catalog) error {
	if o.Claims != nil {
		cat.SettingClaims = o.Claims
	}
	if o.Fixed != nil {
		cat.FixedSettings = o.Fixed
	}
	if o.Accepted != nil {
		cat.Accepted = o.Accepted
	}
	return catalog.CheckSettings(cat.SettingClaims, cat.FixedSettings)
}

// installOnStandIn stores the lists of settings, which the stand-in takes as one comment.
func installOnStandIn(ctx context.Context, conn *pgx.Conn, options Options) error {
	if len(options.LeaveOut) > 0 {
		return errors.New("the stand-in sends every table to the nodes, so --leave-out needs PostgreSQL: revoke a table's grants to keep it from subscribers")
	}
	if options.Claims == nil && options.Fixed == nil {
		return nil
	}
	cat, err := readCatalog(ctx, conn, readDocument)
	if err != nil {
		return err
	}
	if err := options.Apply(cat); err != nil {
		return err
	}
	lines := mappings(cat.SettingClaims)
	for _, name := range slices.Sorted(maps.Keys(cat.FixedSettings)) {
		lines = append(lines, catalog.FixedPrefix+name)
	}
	if _, err := conn.Exec(ctx, "COMMENT ON SCHEMA fanlight IS "+literal(strings.Join(lines, "\n"))); err != nil {
		return fmt.Errorf("storing the lists of settings: %w", err)
	}
	return nil
}
