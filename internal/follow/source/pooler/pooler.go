// Package pooler recognizes a connection pooler in place of the database.
package pooler

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// ErrPooler means that a URL must be changed.
var ErrPooler = errors.New("the URL points at a connection pooler such as PgBouncer, which carries neither replication nor " +
	"a session's settings: use the database's direct address")

// Explain adds ErrPooler to the failure of a login that only a pooler refuses. Fanlight logs in with
// settings of its own, which PostgreSQL takes and PgBouncer does not.
func Explain(err error) error {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && strings.HasPrefix(refusal.Message, "unsupported startup parameter") {
		return fmt.Errorf("%w (%w)", ErrPooler, err)
	}
	return err
}
