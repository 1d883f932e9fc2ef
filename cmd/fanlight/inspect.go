package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/serve/node/status"
)

type inspectCommand struct {
	Admin string `default:"127.0.0.1:7401" placeholder:"URL" help:"The admin address of any node, as a URL or HOST:PORT (${default})."`
	adminFlags
	Sub    string `placeholder:"USER" help:"The user's sub claim."`
	Claim  string `env:"FANLIGHT_INSPECT_CLAIM" placeholder:"NAME=VALUE" help:"In place of --sub, any other claim, such as a tenant's. Dots lead into objects."`
	Issuer string `placeholder:"ISS" help:"Only this issuer's tokens."`
	// JSON gives output that a program can read, so turn it on in scripts. It is off because people read the usual form.
	// It gains nothing that was measured, and has no journal entry.
	JSON bool `name:"json" help:"Print one JSON object."`

	target revocation.Target
}

func (*inspectCommand) Help() string {
	return `Shows one user's connections on all nodes: their queries, what each costs, and what any of them waits
for. It needs no token, and shows no parameter or row.

Examples:

	fanlight inspect --sub 42
	FANLIGHT_ADMIN_PASSWORD=… fanlight inspect --admin http://10.0.0.1:7401 --claim org=7 --json`
}

// Validate implements kong's hook.
func (c *inspectCommand) Validate() (err error) {
	claim := c.Claim
	if (claim == "") == (c.Sub == "") {
		return errors.New("give --sub USER or --claim NAME=VALUE")
	} else if claim == "" {
		claim = "sub=" + c.Sub
	}
	c.target, err = parseTarget(c.Issuer, claim)
	return err
}

func (c *inspectCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, _ := json.Marshal(c.target) // It holds only strings.
	var user status.User
	if err := c.call(ctx, http.MethodPost, c.Admin, "inspect", request, &user); err != nil {
		return err
	}
	return printReport(&user, c.JSON)
}
