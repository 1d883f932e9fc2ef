package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/serve/check"
	"github.com/fanlight/fanlight/internal/serve/node"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

type explainCommand struct {
	Admin string `env:"FANLIGHT_EXPLAIN_ADMIN" placeholder:"URL" help:"Ask the cluster, at the admin address of any node. This needs --token."`
	adminFlags
	DB    string `name:"db" placeholder:"URL" help:"Without --admin, work from this database's schema alone, with any login that has TEMPORARY on it. It need not be set up, and is not changed."`
	Token string `placeholder:"JWT" help:"The user's token. With --db it is not verified, and the flags below add to its claims."`
	claimFlags
	settingFlags
	sqlLimitFlag
	Param literalValues `placeholder:"VALUE" help:"The value of $1, then of $2, and so on. With --db they can be left out."`
	// JSON gives output that a program can read, so turn it on in scripts. It is off because people read the usual form.
	// It gains nothing that was measured, and has no journal entry.
	JSON bool   `name:"json" help:"Print one JSON object."`
	SQL  string `arg:"" name:"sql" help:"The query."`
}

func (*explainCommand) Help() string {
	return `Shows the policies that apply to the user, how each table is read, what that costs, and the plan.
With --admin it also shows the result's size, its routes and indexes, its parent window and its
measured cost, on the node where the user is connected. It exits with 1 if the query is refused.

Examples:

	fanlight explain --admin http://127.0.0.1:7401 --token "$TOKEN" --param 7 'SELECT id FROM jobs WHERE region_id = $1'
	fanlight explain --db "$DATABASE_URL" --sub 42 'SELECT id, title FROM jobs ORDER BY id LIMIT 10'
	fanlight explain --db "$DATABASE_URL" --token "$TOKEN" --param 7 'SELECT count(*) FROM jobs WHERE region_id = $1'`
}

// Validate implements kong's hook.
func (c *explainCommand) Validate() error {
	switch {
	case c.Admin == "" && c.DB == "":
		return errors.New("give --admin to ask a node, or --db to work from the schema")
	case c.Admin != "" && (c.Token == "" || c.Role != "" || c.Sub != "" || len(c.Claim) > 0 || c.Claims != "{}"):
		return errors.New("--admin takes the user from --token alone, which the node verifies: fanlight token can sign one")
	case c.Admin == "" && strings.HasPrefix(c.SQL, "@"):
		return errors.New("only a node knows a query by its name: give --admin, or the SQL itself")
	case !utf8.ValidString(c.SQL + " " + strings.Join(c.Param, " ")):
		return errors.New("the query and its parameters must be UTF-8")
	case c.Admin != "" && len(c.Setting)+len(c.FixedSetting)+len(c.Accept) > 0:
		return errors.New("--admin uses the database's own lists: change them with fanlight setup --setting, --fixed-setting and --accept")
	}
	return nil
}

func (c *explainCommand) Run(ctx context.Context) error {
	if c.Admin != "" {
		return c.askNode(ctx)
	}
	subscription, err := c.subscription()
	if err != nil {
		return err
	}
	cat, err := c.describe(ctx, c.DB)
	if err != nil {
		return err
	}
	explanation, err := check.Explain(cat, subscription)
	err = cmp.Or(c.MaxSQLBytes.check(c.SQL), err)
	if failure, ok := errors.AsType[*sqlerr.Error](err); ok {
		return fmt.Errorf("%w (SQLSTATE %s)", err, failure.Code)
	} else if err != nil {
		return err
	}
	return printReport(explanation, c.JSON)
}

func (c *explainCommand) askNode(ctx context.Context) error {
	request, err := json.Marshal(node.ExplainRequest{Token: c.Token, SQL: c.SQL, Params: c.params()})
	if err != nil {
		return err
	}
	var explanation check.Explanation
	if err := c.call(ctx, http.MethodPost, c.Admin, "explain", request, &explanation); err != nil {
		return err
	}
	return printReport(&explanation, c.JSON)
}

func (c *explainCommand) params() (params []*string) {
	for i := range c.Param {
		params = append(params, &c.Param[i])
	}
	return params
}

func (c *explainCommand) subscription() (s check.Subscription, err error) {
	claims := map[string]any{"role": defaultRole}
	if c.Token != "" {
		if claims, err = auth.Unverified(c.Token); err != nil {
			return s, fmt.Errorf("reading --token: %w", err)
		}
	}
	if err := c.addTo(claims); err != nil {
		return s, err
	}
	if claims["role"] == nil {
		claims["role"] = auth.AnonymousRole
	}
	text, err := json.Marshal(claims)
	if err != nil {
		return s, err
	}
	user := struct{ Role string }{auth.AnonymousRole}
	if err := json.Unmarshal(text, &user); err != nil {
		return s, errors.New("the role claim is not a string")
	}
	return check.Subscription{Role: user.Role, Claims: string(text), SQL: c.SQL, Params: c.params()}, nil
}
