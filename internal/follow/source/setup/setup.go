// Package setup prepares a PostgreSQL database for Fanlight, and undoes that.
//
// The work is done by the SQL in the sql directory, so that what is printed for review is what runs.
// It touches none of the application's tables: the node that reads the log publishes those.
package setup

import (
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// A script that met a lock is run again after lockPause, for up to lockPatience.
const lockPause, lockPatience = 250 * time.Millisecond, time.Minute

// Options adjusts Install.
type Options struct {
	// Password is for the engine's role. If it is empty, a random one is set.
	Password string
	// KeepPassword leaves alone the password of a role that is already there, unless Password is set.
	// The URL that Install returns then has none.
	KeepPassword bool
	// LeaveOut lists tables that are never published, as SCHEMA.TABLE, in which * stands for any text.
	// Nil keeps the list of an earlier run.
	LeaveOut []string
	// Claims names the claims that custom settings stand for. Nil keeps the list of an earlier run.
	Claims map[string]string
	// Fixed holds the custom settings whose defaults are meant for every subscriber. Nil keeps the list of an earlier run.
	Fixed map[string]bool
	// Accepted names each catalog.Library that is taken on trust. Nil keeps the list of an earlier run.
	Accepted map[string]bool
	// RequireCap fails, before anything is made, if the log that a slot keeps has no limit and cannot be given one.
	RequireCap bool
}

// Install prepares the database at ownerURL, and returns the URL for nodes. That is ownerURL itself if
// its login may not make a role for them, and for the stand-in, which needs nothing. It may be
// repeated, also while nodes run.
func Install(ctx context.Context, ownerURL string, options Options) (engineURL string, err error) {
	script, err := InstallScript(options)
	if err != nil {
		return "", err
	}
	conn, server, err := connect(ctx, ownerURL)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	if IsStandIn(conn.PgConn()) {
		return ownerURL, installOnStandIn(ctx, conn, options)
	}
	if err := checkSuitable(ctx, conn); err != nil {
		return "", err
	}
	if err := checkFollowed(ctx, conn); err != nil {
		return "", err
	}
	uncapped, err := capSlots(ctx, conn, options.RequireCap)
	if err != nil {
		return "", fmt.Errorf("limiting the log that a slot keeps: %w", err)
	}
	var earlierRoles []string
	if err := conn.QueryRow(ctx, "SELECT ARRAY(SELECT rolname::text FROM pg_roles WHERE rolreplication AND rolcanlogin)").Scan(&earlierRoles); err != nil {
		return "", err
	}
	if err := run(ctx, conn, script+UncappedScript(uncapped)); err != nil {
		return "", fmt.Errorf("preparing the database: %w", err)
	}
	if err := reportLeftOut(ctx, conn); err != nil {
		return "", fmt.Errorf("listing the tables that are left out: %w", err)
	}
	if err := reportUnreadWords(ctx, conn); err != nil {
		return "", fmt.Errorf("asking who may read the word lists: %w", err)
	}
	if err := reportFailover(ctx, conn); err != nil {
		return "", fmt.Errorf("looking for standbys: %w", err)
	}
	if err := reportPhysicalLog(ctx, conn); err != nil {
		return "", fmt.Errorf("asking about the physical log: %w", err)
	}
	var role *string
	var old bool
	if err := conn.QueryRow(ctx, "SELECT e[1], (e[1] = ANY ($1)) IS TRUE FROM fanlight.option('engine'::text) e", earlierRoles).Scan(&role, &old); err != nil {
		return "", err
	}
	var login *url.Userinfo
	switch {
	case role == nil:
		slog.Info("nodes will use this login, since it may not make a role with REPLICATION, BYPASSRLS and pg_read_all_data")
		return ownerURL, reportHiddenSettings(ctx, conn)
	case old && options.KeepPassword && options.Password == "":
		login = url.User(*role)
	default:
		if login, err = setPassword(ctx, conn, *role, options.Password); err != nil {
			return "", fmt.Errorf("setting the engine's password: %w", err)
		}
	}
	return server.As(login, conn.Config().Database), nil
}

// Undo removes the schema, publications, slots and role that Install and the nodes made.
// It does nothing to a database that has none.
func Undo(ctx context.Context, ownerURL string) error {
	conn, _, err := connect(ctx, ownerURL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if IsStandIn(conn.PgConn()) {
		return nil
	}
	if err := run(ctx, conn, UndoScript()); err != nil {
		return fmt.Errorf("undoing the setup, for which all nodes must be stopped: %w", err)
	}
	return nil
}

// run repeats a script while it meets locks, such as pg_dump's.
func run(ctx context.Context, conn *pgx.Conn, script string) error {
	for deadline := time.Now().Add(lockPatience); ; {
		if _, err := execute(ctx, conn, script); sqlState(err) != stateLockTimeout || time.Now().After(deadline) {
			return err
		}
		if _, err := conn.Exec(ctx, "ROLLBACK"); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, lockPause); err != nil {
			return err
		}
	}
}

// execute runs a script. An event trigger of the application's may miss a name in a schema that other roles can write,
// and only then does that schema stay on the search path.
func execute(ctx context.Context, conn *pgx.Conn, script string) ([]*pgconn.Result, error) {
	if IsStandIn(conn.PgConn()) {
		return conn.PgConn().Exec(ctx, script).ReadAll()
	}
	results, err := conn.PgConn().Exec(ctx, "SET fanlight.shared_path = off;"+script).ReadAll()
	if slices.Contains([]string{stateNoTable, stateNoFunction, stateNoObject}, sqlState(err)) {
		return conn.PgConn().Exec(ctx, "ROLLBACK; SET fanlight.shared_path = on;"+script).ReadAll()
	}
	return results, err
}

// Installed reports whether the database is prepared, as the stand-in always is.
func Installed(ctx context.Context, ownerURL string) (installed bool, err error) {
	conn, _, err := connect(ctx, ownerURL)
	if err != nil {
		return false, err
	}
	defer conn.Close(ctx)
	if IsStandIn(conn.PgConn()) {
		return true, nil
	}
	err = conn.QueryRow(ctx, "SELECT to_regnamespace('fanlight') IS NOT NULL").Scan(&installed)
	return installed, err
}

// IsStandIn reports whether the database is the stand-in, whose log carries its catalog.
func IsStandIn(conn *pgconn.PgConn) bool {
	return strings.Contains(conn.ParameterStatus("server_version"), "Fanlight stand-in")
}
