package dburl

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// A login's settings travel in its options, since some proxies, such as Neon's, pass on no parameter that they do not know.
// A pooler refuses such options or drops them, so they are read back before any statement that could leave a trace in a
// session that the application shares. See journal/bugs/dropped-login-settings.md.

// ErrPooler means that a URL must be changed.
var ErrPooler = errors.New("the URL points at a connection pooler such as PgBouncer, or at a proxy that does not pass on a login's options: " +
	"use the database's direct address")

// witness is a setting that only our own logins have. The others may have their values by default, also in a shared session.
const witness = "fanlight.login"

var escapeOption = strings.NewReplacer(`\`, `\\`, " ", `\ `)

// SetAtLogin gives sessions these settings from their first moment, whatever the URL says. A login that does not
// have them fails with ErrPooler, on a primary ahead of config's other checks. Each value must be as SHOW gives it,
// or as its part before a comma.
func SetAtLogin(config *pgconn.Config, settings map[string]string) {
	addOptions(config, settings)
	next := config.ValidateConnect
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if IsStandby(conn) { // Most logins pass over one, and then need not ask it.
			if err := next(ctx, conn); err != nil {
				return err
			}
			return confirm(ctx, conn, settings)
		}
		if err := confirm(ctx, conn, settings); err != nil {
			return err
		}
		return next(ctx, conn)
	}
}

// refusePoolers checks a login in both hooks, so that a caller may replace either. Only the first asks the server.
func refusePoolers(config *pgconn.Config) {
	addOptions(config, map[string]string{witness: "on"})
	SetAtLogin(config, nil)
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error { return confirm(ctx, conn, nil) }
}

// addOptions also removes parameters of the same names, which the server would prefer.
func addOptions(config *pgconn.Config, settings map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		maps.DeleteFunc(config.RuntimeParams, func(given, _ string) bool { return strings.EqualFold(given, name) })
		config.RuntimeParams["options"] += " -c " + name + "=" + escapeOption.Replace(settings[name])
	}
	config.RuntimeParams["options"] = strings.TrimLeft(config.RuntimeParams["options"], " ")
}

// confirm reads back the settings and the witness, in one round trip.
func confirm(ctx context.Context, conn *pgconn.PgConn, settings map[string]string) error {
	if len(settings) == 0 && conn.CustomData()[witness] != nil {
		return nil
	}
	wanted := map[string]string{witness: "on"}
	maps.Copy(wanted, settings)
	names := slices.Sorted(maps.Keys(wanted))
	calls := make([]string, len(names))
	for i, name := range names {
		calls[i] = "pg_catalog.current_setting('" + name + "', true)"
	}
	results, err := conn.Exec(ctx, "SELECT "+strings.Join(calls, ", ")).ReadAll()
	if err != nil {
		return fmt.Errorf("reading back the login's settings: %w", err)
	}
	if len(results) != 1 || len(results[0].Rows) != 1 || len(results[0].Rows[0]) != len(names) {
		return ErrPooler
	}
	for i, name := range names {
		got := string(results[0].Rows[0][i])
		if got != wanted[name] && !strings.HasPrefix(got, wanted[name]+",") {
			return fmt.Errorf("%w (the login asked for %s = %q, and got %q)", ErrPooler, name, wanted[name], got)
		}
	}
	conn.CustomData()[witness] = true
	return nil
}

// ExplainLogin adds ErrPooler to the failure of a login whose options were refused as only a pooler does.
func ExplainLogin(err error) error {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	if ok && strings.HasPrefix(refusal.Message, "unsupported startup parameter") && !errors.Is(err, ErrPooler) {
		return fmt.Errorf("%w (%w)", ErrPooler, err)
	}
	return err
}
