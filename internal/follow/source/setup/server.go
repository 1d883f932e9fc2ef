package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
)

const connectTimeout = 10 * time.Second

const (
	stateNoPrivilege = "42501"
	stateNoObject    = "42704"
	stateNoFunction  = "42883"
	stateNoTable     = "42P01"
	stateLockTimeout = "55P03"
)

// slotCap is how much log a slot may keep, on a server that had no limit.
const slotCap = "10GB"

// LiftRestrictions undoes the defaults under which Fanlight's SQL cannot catch an error, or read its own views.
const LiftRestrictions = `SET exit_on_error = off;
	SELECT set_config(name, '', false) FROM pg_settings WHERE name = 'restrict_nonsystem_relation_kind'`

func connect(ctx context.Context, ownerURL string) (*pgx.Conn, dburl.Address, error) {
	server, err := dburl.Split(ownerURL)
	if err != nil {
		return nil, server, err
	}
	pooled, err := dburl.Parse(ownerURL)
	if err != nil {
		return nil, server, err
	}
	config := pooled.ConnConfig
	config.Database = cmp.Or(config.Database, config.User)
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	// The database's owner can set another path, and so choose which functions this login runs. A
	// startup parameter would hide the database's own value from the catalog. A script's own SET would
	// come too late for its strings.
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		sql := "SET search_path = pg_catalog; SET standard_conforming_strings = on;"
		if !IsStandIn(conn) {
			sql += LiftRestrictions
		}
		return conn.Exec(ctx, sql).Close()
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.SeverityUnlocalized == "WARNING" {
			slog.Warn(notice.Message)
		}
	}
	dburl.SetAtLogin(&config.Config, map[string]string{
		"default_transaction_read_only": "off", "client_encoding": "UTF8", "statement_timeout": "0", "idle_session_timeout": "0",
	})
	silent, err := checkOnePrimary(ctx, &config.Config)
	if err != nil {
		return nil, server, err
	}
	conn, err := pgx.ConnectConfig(ctx, boundSilence(config))
	if err != nil {
		return nil, server, dburl.ExplainLogin(err)
	}
	conn.PgConn().CustomData()[silentKey] = silent
	return conn, server, nil
}

// The SQL of this package and of the reader converts text by input functions, as in int4in(textout(x)).
// A cast from text would be the application's own, if it has one. It compares and joins arrays by functions,
// since an implicit cast from an array makes their operators ambiguous.
//
// Each call of a function in the schema gives exactly its types. After a restore another role may be able to create
// there, and its overload, or its domain of that name, would win any other call.

// requirement is a SQL condition on the server, with what to do if it is false.
type requirement struct{ condition, remedy string }

// requirements are those of Install.
var requirements = []requirement{
	{"has_database_privilege(current_database(), 'CREATE')",
		"the login may not create a schema or a publication: use the database's owner"},
	{"(SELECT bool_and(has_function_privilege(oid, 'EXECUTE')) FROM pg_proc WHERE proname = 'pg_logical_emit_message')",
		"the login may not call pg_logical_emit_message, which heartbeats need: grant EXECUTE on it to PUBLIC"},
	{"NOT pg_is_in_recovery()",
		"the server is a standby: use the primary"},
	{"current_setting('server_encoding') = 'UTF8'",
		"server_encoding is not UTF8: use a database with ENCODING 'UTF8'"},
	{"current_setting('wal_level') = 'logical'",
		"wal_level is not logical: run ALTER SYSTEM SET wal_level = logical, and restart the server"},
	{`NOT EXISTS (SELECT FROM pg_settings WHERE name = 'output_plugin_libraries' AND setting !~* '\mpgoutput\M')`,
		"output_plugin_libraries leaves out pgoutput: add it, and reload the server"},
	{`int4in(textout(current_setting('max_replication_slots'))) > (SELECT count(*) FROM pg_replication_slots
	    WHERE database IS DISTINCT FROM current_database() OR slot_name NOT LIKE 'fanlight\_%')`,
		"max_replication_slots leaves no slot free: raise it, and restart the server"},
	{`int4in(textout(current_setting('max_wal_senders'))) > (SELECT count(*) FROM pg_stat_replication
	    WHERE application_name NOT LIKE 'fanlight %')`,
		"max_wal_senders leaves no sender free: raise it, and restart the server"},
}

// Check fails as Install would on a server that does not suit it, and changes nothing.
func Check(ctx context.Context, ownerURL string) error {
	conn, _, err := connect(ctx, ownerURL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if IsStandIn(conn.PgConn()) {
		return nil
	}
	return checkSuitable(ctx, conn)
}

func checkSuitable(ctx context.Context, conn *pgx.Conn) error {
	return errors.Join(CheckRelease(ctx, conn), checkServer(ctx, conn), checkReplication(ctx, conn))
}

// checkReplication tries a login, because managed services allow replication in ways of their own.
func checkReplication(ctx context.Context, conn *pgx.Conn) error {
	sender, err := replicate(ctx, conn)
	switch {
	case err == nil:
		return sender.Close(ctx)
	case sqlState(err) == stateNoPrivilege:
		return fmt.Errorf("the login may not replicate: give it REPLICATION, or your service's role for that: %w", err)
	}
	return nil // The requirements name the settings that would refuse it too.
}

// replicate logs in as a session did, for replication.
func replicate(ctx context.Context, conn *pgx.Conn) (*pgconn.PgConn, error) {
	config := &conn.Config().Config
	config.RuntimeParams["replication"], config.AfterConnect = "database", nil
	return pgconn.ConnectConfig(ctx, config)
}

func sqlState(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	}
	return ""
}

// checkServer names every requirement that the server does not meet.
func checkServer(ctx context.Context, conn *pgx.Conn) error {
	var problems []error
	for _, requirement := range requirements {
		var met bool
		if err := conn.QueryRow(ctx, "SELECT "+requirement.condition).Scan(&met); err != nil {
			return fmt.Errorf("checking the server's settings: %w", err)
		}
		if !met {
			problems = append(problems, errors.New(requirement.remedy))
		}
	}
	return errors.Join(problems...)
}

// capSlots keeps a stopped cluster from filling the primary's disk. The setting covers every slot
// of the server, so where others have slots it is the operator's to choose. It reports whether the slot stays uncapped.
func capSlots(ctx context.Context, conn *pgx.Conn, required bool) (bool, error) {
	var unlimited, ours bool
	err := conn.QueryRow(ctx, `SELECT current_setting('max_slot_wal_keep_size') = '-1',
		NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name NOT LIKE 'fanlight\_%')`).Scan(&unlimited, &ours)
	if err != nil || !unlimited {
		return false, err
	}
	refusal := errors.New("the server has other slots")
	if ours {
		if _, refusal = conn.Exec(ctx, "ALTER SYSTEM SET max_slot_wal_keep_size = '"+slotCap+"'"); refusal == nil {
			_, refusal = conn.Exec(ctx, "SELECT pg_reload_conf()")
		}
	}
	switch {
	case refusal == nil:
		slog.Info("limited the log that a slot may keep", "max_slot_wal_keep_size", slotCap)
	case required:
		return false, fmt.Errorf("max_slot_wal_keep_size is unlimited, so the log would fill the disk while all nodes are down: set it, as to %s, "+
			"or give --uncapped-slot if your service bounds the log in its own way (the setup cannot set it: %w)", slotCap, refusal)
	default:
		slog.Warn("max_slot_wal_keep_size is unlimited: set it, or the log fills the disk while all nodes are down", "reason", refusal)
	}
	return refusal != nil, nil
}
