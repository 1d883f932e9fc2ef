// Package sqlstate tells PostgreSQL's errors apart.
package sqlstate

import (
	"errors"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// The SQLSTATEs that the source tells apart.
const (
	BadLogin           = "28000"
	BadPassword        = "28P01"
	TryAgain           = "40001"
	NoDatabase         = "3D000"
	NoSchema           = "3F000"
	NoPrivilege        = "42501"
	NoColumn           = "42703"
	WrongKind          = "42809"
	NoObject           = "42704"
	NoFunction         = "42883"
	NoTable            = "42P01"
	TooManyConnections = "53300"
	PrerequisiteUnmet  = "55000"
	InUse              = "55006"
	LockTimeout        = "55P03"
	Canceled           = "57014"
)

// Of is empty for an error that is not the database's.
func Of(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	}
	return ""
}

// StatementFailed tells the database's refusal of one statement from the loss of a connection.
func StatementFailed(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && refusal.SeverityUnlocalized == "ERROR"
}

// Passing reports whether a statement failed for a conflict, a lack of resources or a cancellation.
func Passing(err error) bool {
	state := Of(err)
	return state == LockTimeout || strings.HasPrefix(state, "40") || strings.HasPrefix(state, "53") || strings.HasPrefix(state, "57")
}
