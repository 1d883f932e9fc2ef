// Package setup prepares a PostgreSQL database for Fanlight, and undoes that.
//
// The work is done by the SQL in the sql directory, so that what is printed for review is what runs.
package setup

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Options adjusts Install.
type Options struct {
	// Password is for the engine's role. If it is empty, a random one is set.
	Password string
	// KeepPassword leaves alone a password that the role already has, unless Password is set.
	// The URL that Install returns then has none.
	KeepPassword bool
}

// Install prepares the database at ownerURL, which must log in a superuser, and returns the URL
// for nodes. It may be repeated, also while nodes run. The stand-in needs nothing, and for it
// ownerURL is returned.
func Install(ctx context.Context, ownerURL string, options Options) (engineURL string, err error) {
	conn, address, err := connect(ctx, ownerURL)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	if isStandIn(conn) {
		return ownerURL, nil
	}
	if err := checkServer(ctx, conn, requirements...); err != nil {
		return "", err
	}
	if _, err := conn.Exec(ctx, InstallScript()); err != nil {
		return "", fmt.Errorf("preparing the database: %w", err)
	}
	if err := capSlots(ctx, conn); err != nil {
		return "", fmt.Errorf("limiting the log that a slot keeps: %w", err)
	}
	if address.User, err = setLogin(ctx, conn, options); err != nil {
		return "", fmt.Errorf("setting the engine's password: %w", err)
	}
	query := address.Query()
	query.Del("user")
	query.Del("password")
	address.RawQuery = query.Encode()
	address.Path = "/" + conn.Config().Database
	return address.String(), nil
}

// Undo removes the schema, triggers, publication, slots and role that Install and the nodes made.
// It does nothing to a database that has none.
func Undo(ctx context.Context, ownerURL string) error {
	conn, _, err := connect(ctx, ownerURL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if isStandIn(conn) {
		return nil
	}
	if _, err := conn.Exec(ctx, UndoScript()); err != nil {
		return fmt.Errorf("undoing the setup, for which all nodes must be stopped: %w", err)
	}
	return nil
}

// Installed reports whether the database is prepared, as the stand-in always is.
func Installed(ctx context.Context, ownerURL string) (installed bool, err error) {
	conn, _, err := connect(ctx, ownerURL)
	if err != nil {
		return false, err
	}
	defer conn.Close(ctx)
	if isStandIn(conn) {
		return true, nil
	}
	err = conn.QueryRow(ctx, "SELECT to_regclass('fanlight.state') IS NOT NULL").Scan(&installed)
	return installed, err
}

// isStandIn reports whether the database keeps the catalog document by itself.
func isStandIn(conn *pgx.Conn) bool {
	return strings.Contains(conn.PgConn().ParameterStatus("server_version"), "Fanlight stand-in")
}

func setLogin(ctx context.Context, conn *pgx.Conn, options Options) (*url.Userinfo, error) {
	var role string
	var hasPassword bool
	err := conn.QueryRow(ctx, "SELECT rolname, rolpassword IS NOT NULL FROM fanlight.state JOIN pg_authid ON rolname = engine").
		Scan(&role, &hasPassword)
	if err != nil {
		return nil, err
	}
	password := options.Password
	if password == "" {
		if hasPassword && options.KeepPassword {
			return url.User(role), nil
		}
		password = rand.Text()
	}
	verifier, err := scramVerifier(password)
	if err != nil {
		return nil, err
	}
	_, err = conn.Exec(ctx, fmt.Sprintf("ALTER ROLE %s PASSWORD '%s'", pgx.Identifier{role}.Sanitize(), verifier))
	return url.UserPassword(role, password), err
}
