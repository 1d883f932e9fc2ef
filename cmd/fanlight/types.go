package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/fanlight/fanlight/internal/base/textfile"
	"github.com/fanlight/fanlight/internal/serve/check"
)

type typesCommand struct {
	DB   string `name:"db" required:"" placeholder:"URL" help:"The database, as for fanlight check."`
	Role string `default:"authenticated" placeholder:"ROLE" help:"The role for queries without @roles (${default})."`
	Out  string `required:"" env:"FANLIGHT_TYPES_OUT" placeholder:"FILE" help:"The TypeScript file to write."`
	// ByName keeps the SQL out of an application's bundle, a gain that was not measured. It is off because only nodes with
	// --allowed-queries know the names. Turn it on once they all have these files. See journal/named-queries.md.
	ByName bool `help:"Send each query's name in place of its SQL. The nodes need these files as --allowed-queries."`
	// Verify finds types that a migration has outdated. It is off because it writes nothing. Turn it on in CI. See journal/named-queries.md.
	Verify bool `env:"FANLIGHT_TYPES_VERIFY" help:"Write nothing, and fail if the file is out of date."`
	settingFlags
	sqlLimitFlag
	Queries []string `arg:"" sep:"none" help:"Files of queries, or directories of .sql files."`
}

func (*typesCommand) Help() string {
	return `Writes a typed function for each query that has a line such as "-- @name board(region)" above it.
If any of those is not supported, it writes nothing and exits with 1.

Examples:

	fanlight types --db "$DATABASE_URL" --out src/queries.ts queries/
	fanlight types --db "$DATABASE_URL" --out src/queries.ts --verify queries/`
}

func (c *typesCommand) Run(ctx context.Context) error {
	queries, err := check.Read(c.Queries, os.Stdin)
	if err != nil {
		return err
	}
	for _, query := range queries {
		if err := c.MaxSQLBytes.check(query.SQL); err != nil && query.Name != "" {
			return fmt.Errorf("%s:%d: %w", query.Source, query.Line, err)
		}
	}
	cat, err := c.describe(ctx, c.DB)
	if err != nil {
		return err
	}
	source, err := check.Module{Queries: queries, Role: c.Role, ByName: c.ByName}.Source(cat)
	if err != nil {
		return err
	}
	if !c.Verify {
		return os.WriteFile(c.Out, []byte(source), 0o644)
	}
	file, err := os.Open(c.Out)
	if err != nil {
		return err
	}
	defer file.Close()
	written, err := io.ReadAll(textfile.NewReader(file))
	if err == nil && strings.ReplaceAll(string(written), "\r\n", "\n") != source {
		return fmt.Errorf("%s is out of date: run this without --verify", c.Out)
	}
	return err
}
