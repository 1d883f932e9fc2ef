package connect

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/follow/source/hosts"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// loginSettings hold from a connection's first moment.
var loginSettings = map[string]string{
	"client_encoding":      "UTF8",
	"idle_session_timeout": "2s",
	"statement_timeout":    "0",
	"wal_sender_timeout":   "10s",
}

// settings make the text of values the same for every reader, and undo whatever the database or
// the role sets that would get in the way. Nothing that a node writes is worth waiting for a standby.
var settings = map[string]string{
	"DateStyle":                           "ISO",
	"IntervalStyle":                       "postgres",
	"TimeZone":                            "UTC",
	"extra_float_digits":                  "3",
	"bytea_output":                        "hex",
	"lc_monetary":                         "C",
	"search_path":                         "pg_catalog",
	"standard_conforming_strings":         "on",
	"array_nulls":                         "on",
	"row_security":                        "off",
	"jit":                                 "off",
	"synchronous_commit":                  "local",
	"default_transaction_isolation":       "read committed",
	"default_transaction_read_only":       "off",
	"lock_timeout":                        "0",
	"idle_in_transaction_session_timeout": "0",
}

// postgresSettings are those that the stand-in or older releases lack.
const postgresSettings = setup.LiftRestrictions + `; SET quote_all_identifiers = off; SET enable_tidscan = on;
	SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) IS NOT NULL`

// yielding is for pooled sessions on PostgreSQL, which lock its catalogs and tables. The server itself ends
// their waits and their pauses, so the application wins even while a node is stuck. A wait must end before
// the application looks for a deadlock, since whoever finds one fails.
//
// A replication connection is spared. It must wait for open transactions, and then has [boundExport].
const yielding = `SET lock_timeout = 100; SET idle_in_transaction_session_timeout = '5s'; SET tcp_user_timeout = '5s';
	SELECT set_config('lock_timeout', concat(greatest(1, least(100, int4in(textout(setting)) / 4))), false) FROM pg_settings WHERE name = 'deadlock_timeout'`

// configure gives connections their settings. Pooled ones get most of them after the login, which
// leaves the database's own values for the catalog to be read from.
func configure(pooled, replication *pgconn.Config) {
	var set strings.Builder
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		fmt.Fprintf(&set, "SET %s = '%s';", name, settings[name])
	}
	dburl.SetAtLogin(pooled, loginSettings)
	afterLogin(pooled, set.String(), yielding+";"+postgresSettings, checkSchema)

	all := maps.Clone(loginSettings)
	maps.Copy(all, settings)
	all["idle_session_timeout"] = "0"
	dburl.SetAtLogin(replication, all)
	afterLogin(replication, "", postgresSettings, func(ctx context.Context, conn *pgconn.PgConn, sql string) error {
		_, err := hosts.IdentifyAfter(ctx, conn, sql)
		return err
	})
}

// AfterLogin has each login of a configuration run some statements, and more on PostgreSQL.
func AfterLogin(config *pgconn.Config, sql, onPostgreSQL string) {
	afterLogin(config, sql, onPostgreSQL, execute)
}

// afterLogin takes what runs them all on PostgreSQL.
func afterLogin(config *pgconn.Config, sql, onPostgreSQL string, run func(context.Context, *pgconn.PgConn, string) error) {
	before := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := before(ctx, conn); err != nil {
			return err
		}
		if setup.IsStandIn(conn) {
			return execute(ctx, conn, sql)
		}
		return run(ctx, conn, sql+onPostgreSQL)
	}
}

func execute(ctx context.Context, conn *pgconn.PgConn, sql string) error {
	if sql == "" {
		return nil
	}
	return conn.Exec(ctx, sql).Close()
}

// OnPostgreSQL tells PostgreSQL from the stand-in.
func (c *Connections) OnPostgreSQL(ctx context.Context) (is bool, err error) {
	err = c.With(ctx, func(conn *pgx.Conn) error {
		is = !setup.IsStandIn(conn.PgConn())
		return nil
	})
	return is, err
}
