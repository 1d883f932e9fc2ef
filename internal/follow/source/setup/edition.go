package setup

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// edition rises with each release whose nodes need its own setup.
const edition = 3

// EditionGuard is an item of FROM that fails once an earlier release's dump has put back its functions.
var EditionGuard = fmt.Sprintf("fanlight.check_edition(%d)", edition)

// ErrOldSetup means that this release's setup has yet to run.
var ErrOldSetup = errors.New("an earlier release has prepared it: run this release's fanlight setup, and then start its nodes")

// CheckEdition fails for a schema that this release's nodes cannot use. It leaves a database without one to the first statement that needs it.
func CheckEdition(ctx context.Context, conn *pgx.Conn) error {
	if IsStandIn(conn.PgConn()) {
		return nil
	}
	var found *int
	if err := conn.QueryRow(ctx, concatenate("edition"), pgx.QueryExecModeExec).Scan(&found); err != nil {
		return err
	}
	if found != nil && *found < edition {
		return ErrOldSetup
	}
	return nil
}
