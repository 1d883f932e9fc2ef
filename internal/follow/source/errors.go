package source

import (
	"errors"
	"fmt"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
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
	if err = dburl.ExplainLogin(err); errors.Is(err, dburl.ErrPooler) || errors.Is(err, setup.ErrRelease) || errors.Is(err, ErrOldSetup) {
		return fmt.Errorf("%w: %w", ErrUnprepared, err)
	}
	// Under sslmode=prefer the driver tries a standby that it has passed over again without TLS, which pg_hba.conf may refuse.
	if errors.Is(err, dburl.ErrStandby) && sqlstate.Of(err) == sqlstate.BadLogin {
		return err
	}
	switch sqlstate.Of(err) {
	case sqlstate.BadLogin, sqlstate.BadPassword, sqlstate.NoDatabase:
		return fmt.Errorf("%w (check the URL): %w", ErrUnprepared, err)
	case sqlstate.NoSchema, sqlstate.NoTable, sqlstate.NoFunction, sqlstate.NoPrivilege, sqlstate.PrerequisiteUnmet:
		return fmt.Errorf("%w (run fanlight setup, and use the URL that it prints): %w", ErrUnprepared, err)
	}
	return err
}
