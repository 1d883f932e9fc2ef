package setup

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"
)

// ErrOldRelease means that the server must be upgraded.
var ErrOldRelease = errors.New("this release of PostgreSQL can send outdated rows through logical replication")

// leastMinor has the first sound release of each major version that had others. Before those, a transaction
// that is open during a migration can make the sender print old labels or leave out rows, or stall it.
var leastMinor = map[int]int{15: 14, 16: 10, 17: 6}

// CheckRelease fails for a PostgreSQL whose log cannot be trusted, and names the release to upgrade to.
func CheckRelease(ctx context.Context, conn *pgx.Conn) error {
	var text string
	if err := conn.QueryRow(ctx, "SHOW server_version_num").Scan(&text); err != nil {
		return err
	}
	number, err := strconv.Atoi(text)
	if err != nil {
		return err
	}
	return checkRelease(number/10000, number%10000)
}

func checkRelease(major, minor int) error {
	if least := leastMinor[major]; minor < least {
		return fmt.Errorf("%w: upgrade the server from %d.%d to %d.%d or later", ErrOldRelease, major, minor, major, least)
	}
	return nil
}
