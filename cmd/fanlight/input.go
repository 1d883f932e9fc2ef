package main

import (
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// dropEmptyVariables makes an empty variable mean an unset one. An empty path would be the working directory.
func dropEmptyVariables() {
	for _, variable := range os.Environ() {
		if name, value, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "FANLIGHT_") && value == "" {
			_ = os.Unsetenv(name) // It fails only for a name that no variable can have.
		}
	}
}

// separateQuery keeps a last argument that begins with a comment from being taken for a flag. No flag's
// name has white space, and a comment ends with a line.
func separateQuery(args []string) []string {
	last := len(args) - 1
	if last < 1 || !strings.HasPrefix(args[last], "--") || slices.Contains(args, "--") || args[last-1] == "--param" {
		return args
	}
	if at := strings.IndexAny(args[last], "= \t\r\n"); at < 0 || args[last][at] == '=' || !strings.Contains(args[last], "\n") {
		return args
	}
	return slices.Concat(args[:last], []string{"--", args[last]})
}

// withoutLogin takes a database's URL that does not parse out of an error. Nobody can tell which part of it is the password.
func withoutLogin(err error) error {
	unparsed, ok := errors.AsType[*pgconn.ParseConfigError](err)
	if !ok {
		return err
	}
	if errors.Unwrap(unparsed) != nil && strings.Contains(unparsed.Error(), "failed to parse as") {
		return errors.New("the database's URL cannot be read: want postgres://USER:PASSWORD@HOST:PORT/DATABASE, with any of @ : / ? # % in the password percent-encoded")
	}
	blank := *unparsed
	blank.ConnString = "…"
	return errors.New(strings.ReplaceAll(err.Error(), unparsed.Error(), blank.Error()))
}
