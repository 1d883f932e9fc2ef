package setup

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/resolve"
)

// ErrRelease means that the server needs another release of PostgreSQL, or of Fanlight.
var ErrRelease = errors.New("this release of PostgreSQL is not supported")

// leastMinor has the first sound release of each major version that had others. Before those, a transaction
// that is open during a migration can make the sender print old labels or leave out rows, or stall it.
var leastMinor = map[int]int{15: 14, 16: 10, 17: 6}

// release is a server's.
type release struct{ major, minor int }

func readRelease(ctx context.Context, conn *pgx.Conn) (release, error) {
	const key = "release"
	if known, found := conn.PgConn().CustomData()[key].(release); found {
		return known, nil
	}
	var text string
	if err := conn.QueryRow(ctx, "SHOW server_version_num").Scan(&text); err != nil {
		return release{}, err
	}
	number, err := strconv.Atoi(text)
	r := release{number / 10000, number % 10000}
	if err == nil {
		conn.PgConn().CustomData()[key] = r
	}
	return r, err
}

// CheckRelease fails for a PostgreSQL whose answers are not known or whose log cannot be trusted, and says what to upgrade.
func CheckRelease(ctx context.Context, conn *pgx.Conn) error {
	r, err := readRelease(ctx, conn)
	if err != nil {
		return err
	}
	return r.check()
}

func (r release) check() error {
	if least := leastMinor[r.major]; r.minor < least {
		return fmt.Errorf("%w: it can send outdated rows through logical replication, so upgrade the server from %d.%d to %d.%d or later",
			ErrRelease, r.major, r.minor, r.major, least)
	}
	return r.checkKnown()
}

// checkKnown refuses a later major release too. Each has changed some answers, such as stems and the cases of letters.
func (r release) checkKnown() error {
	switch {
	case r.major < resolve.Oldest:
		return fmt.Errorf("%w: the server is too old, and Fanlight needs PostgreSQL %d or later", ErrRelease, resolve.Oldest)
	case r.major > resolve.Newest:
		return fmt.Errorf("%w: the server is too new. Fanlight knows PostgreSQL %d to %d, so use a release of Fanlight that knows %d",
			ErrRelease, resolve.Oldest, resolve.Newest, r.major)
	}
	return nil
}
