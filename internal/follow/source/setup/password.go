package setup

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/url"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// wantsPlainText matches how Neon, and extensions that test a password's strength, refuse a hashed one.
var wantsPlainText = regexp.MustCompile(`(?i)plain[ -]?text`)

type executor interface {
	Exec(ctx context.Context, sql string, args ...any) (pgconn.CommandTag, error)
}

// setPassword makes a random password if it is given none. It sends the password itself only to a server that asks for that.
func setPassword(ctx context.Context, conn executor, role, password string) (*url.Userinfo, error) {
	if password == "" {
		password = rand.Text()
	}
	verifier, err := scramVerifier(password)
	if err != nil {
		return nil, err
	}
	set := func(text string) error {
		_, err := conn.Exec(ctx, "ALTER ROLE "+pgx.Identifier{role}.Sanitize()+" PASSWORD '"+strings.ReplaceAll(text, "'", "''")+"'")
		return err
	}
	err = set(verifier)
	if sqlState(err) != "" && wantsPlainText.MatchString(err.Error()) {
		slog.Warn("the server takes no hashed password, so the password itself is sent, and may reach the server's log of statements")
		err = set(password)
	}
	return url.UserPassword(role, password), err
}
