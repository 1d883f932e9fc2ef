package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/fanlight/fanlight/internal/serve/check"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

type checkCommand struct {
	DB       string   `name:"db" required:"" placeholder:"URL" help:"The database, with any login that has TEMPORARY on it. It need not be set up, and is not changed."`
	Role     string   `default:"authenticated" placeholder:"ROLE" help:"The role that subscribes to the queries (${default})."`
	Roles    []string `default:"anon,authenticated" placeholder:"ROLE" help:"Further roles to check the policies for: those that nodes allow (${default})."`
	Policies bool     `default:"true" negatable:"" help:"Check every policy for reading, also those that none of the queries meets."`
	// JSON gives output that a program can read, so turn it on in scripts. It is off because people read the usual form.
	// It gains nothing that was measured, and has no journal entry.
	JSON bool `name:"json" help:"Print one JSON object."`
	settingFlags
	sqlLimitFlag
	Queries []string `arg:"" optional:"" sep:"none" help:"Files of queries, directories of .sql files, - for stdin, or the SQL itself."`
}

func (*checkCommand) Help() string {
	return `Plans each query and policy as a node would, and says why any is refused. Semicolons separate
queries, and $1, $2 and so on are parameters. It exits with 1 if anything is refused.

Examples:

	fanlight check --db "$DATABASE_URL"
	fanlight check --db "$DATABASE_URL" --json queries/
	fanlight check --db "$DATABASE_URL" --role anon --no-policies 'SELECT * FROM posts WHERE id = $1'`
}

func (c *checkCommand) Run(ctx context.Context) error {
	if len(c.Queries) == 0 && !c.Policies {
		return errors.New("there is nothing to check: give queries, or leave out --no-policies")
	}
	queries, err := check.Read(c.Queries, os.Stdin)
	if err != nil {
		return err
	}
	cat, err := c.describe(ctx, c.DB)
	if err != nil {
		return err
	}
	verdicts, err := check.Queries(cat, c.Role, queries)
	if err != nil {
		return err
	}
	for i := range verdicts {
		if err := c.MaxSQLBytes.check(verdicts[i].SQL); err != nil {
			verdicts[i].Verdict = check.Verdict{Status: check.Refused, Code: sqlerr.From(err).Code, Message: err.Error()}
		}
	}
	var policies []check.PolicyVerdict
	if c.Policies {
		roles := append(slices.Clone(c.Roles), c.Role)
		for _, query := range queries {
			for _, role := range query.Roles {
				if !slices.Contains(roles, role) {
					roles = append(roles, role)
				}
			}
		}
		if policies, err = check.Policies(cat, roles); err != nil {
			return err
		}
	}
	report := check.NewReport(verdicts, policies)
	report.Settings = check.Settings(cat)
	if err := printReport(report, c.JSON); err != nil || report.OK {
		return err
	}
	return errors.New("not everything is supported")
}

func printReport(report fmt.Stringer, asJSON bool) error {
	if !asJSON {
		_, err := fmt.Print(report)
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(report)
}
