// Package refusal reads the database's errors, and lets a login go on past one.
package refusal

import (
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

const passedOver = ", passed over"

// PassOver makes the driver try the URL's next host. It has no hook for that, and decides by the error's code.
func PassOver(refused *pgconn.PgError) { refused.Code += passedOver }

// State gives the SQLSTATE of the first refusal that was not passed over, if there is one.
func State(err error) string {
	switch err := err.(type) { //nolint:errorlint // errors.As stops at the first.
	case *pgconn.PgError:
		if !strings.HasSuffix(err.Code, passedOver) {
			return err.Code
		}
	case interface{ Unwrap() error }:
		return State(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, part := range err.Unwrap() {
			if state := State(part); state != "" {
				return state
			}
		}
	}
	return ""
}
