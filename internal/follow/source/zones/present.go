package zones

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// presentSQL reads the files anew even in an old session, which keeps the zones that it has used for all else.
const presentSQL = `
SELECT name, abbrev, (extract(epoch FROM utc_offset) * 1000000)::bigint, now() FROM pg_timezone_names
WHERE ` + listedOnce + ` ORDER BY name COLLATE "C"`

// Astray describes the zones whose clocks now show something else than a Survey had it, or is empty. It is far
// cheaper than a Survey, and blind to changes at other times.
func Astray(ctx context.Context, conn *pgx.Conn, patches string) (string, error) {
	var astray strings.Builder
	var name, abbreviation string
	var east int64
	var now time.Time
	known := value.PatchedZones(patches)
	rows, _ := conn.Query(ctx, presentSQL, pgx.QueryExecModeExec)
	_, err := pgx.ForEachRow(rows, []any{&name, &abbreviation, &east, &now}, func() error {
		seconds := now.Unix() - startOf(2000)
		days, micros := seconds/day, seconds%day*1e6
		if z, err := known.Named(name); err != nil || z.OffsetAt(days, micros) != east || z.AbbreviationAt(days, micros) != abbreviation {
			fmt.Fprintln(&astray, name, abbreviation, east)
		}
		return nil
	})
	return astray.String(), err
}
