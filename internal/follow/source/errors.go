package source

import (
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// Errors that call for something other than trying again.
var (
	// ErrHistory means that the log cannot continue from what the caller holds. Only Copy helps.
	ErrHistory = errors.New("the tables must be copied again")
	// ErrUnprepared means that the login or the database needs an operator.
	ErrUnprepared = errors.New("the database is not ready for Fanlight")
	// ErrOldSetup comes with ErrUnprepared, if this release's setup has yet to run.
	ErrOldSetup = setup.ErrOldSetup
	// ErrReopen ends a stream for what the database sent on it. This source's next ones get further, or end
	// in ErrHistory, while any other source would start over.
	ErrReopen = errors.New("the stream must be opened again")
	// ErrConflict means that the control row is no longer as the caller saw it.
	ErrConflict = errors.New("the control row has changed")
)

// The SQLSTATEs that the source tells apart.
const (
	stateBadLogin           = "28000"
	stateBadPassword        = "28P01"
	stateTryAgain           = "40001"
	stateNoDatabase         = "3D000"
	stateNoSchema           = "3F000"
	stateNoPrivilege        = "42501"
	stateNoColumn           = "42703"
	stateWrongKind          = "42809"
	stateNoObject           = "42704"
	stateNoFunction         = "42883"
	stateNoTable            = "42P01"
	stateTooManyConnections = "53300"
	statePrerequisiteUnmet  = "55000"
	stateInUse              = "55006"
	stateLockTimeout        = "55P03"
	stateCanceled           = "57014"
)

func sqlState(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	}
	return ""
}

// statementFailed tells the database's refusal of one statement from the loss of a connection.
func statementFailed(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && refusal.SeverityUnlocalized == "ERROR"
}

// explain says what was being done, and adds the remedy and the sentinel that the error calls for.
func explain(doing string, err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("%s: %w", doing, err)
	if errors.Is(err, ErrHistory) || errors.Is(err, ErrUnprepared) {
		return err
	}
	if errors.Is(err, decode.ErrDiverged) {
		return fmt.Errorf("%w: %w", ErrHistory, err)
	}
	if err = dburl.ExplainLogin(err); errors.Is(err, dburl.ErrPooler) || errors.Is(err, setup.ErrOldRelease) || errors.Is(err, ErrOldSetup) {
		return fmt.Errorf("%w: %w", ErrUnprepared, err)
	}
	// Under sslmode=prefer the driver tries a standby that it has passed over again without TLS, which pg_hba.conf may refuse.
	if errors.Is(err, dburl.ErrStandby) && sqlState(err) == stateBadLogin {
		return err
	}
	switch sqlState(err) {
	case stateBadLogin, stateBadPassword, stateNoDatabase:
		return fmt.Errorf("%w (check the URL): %w", ErrUnprepared, err)
	case stateNoSchema, stateNoTable, stateNoFunction, stateNoPrivilege, statePrerequisiteUnmet:
		return fmt.Errorf("%w (run fanlight setup, and use the URL that it prints): %w", ErrUnprepared, err)
	}
	return err
}
