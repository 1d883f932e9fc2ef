package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/serve/node"
)

type revokeCommand struct {
	Admin string `default:"127.0.0.1:7401" placeholder:"URL" help:"The admin address of any node, as a URL or HOST:PORT (${default})."`
	adminFlags
	Claim    string `env:"FANLIGHT_REVOKE_CLAIM" placeholder:"NAME=VALUE" help:"Revoke the tokens in which this claim has this value, or is a list that holds it. Dots lead into objects."`
	Issuer   string `placeholder:"ISS" help:"Only this issuer's tokens. Nodes with several issuers need one, or any."`
	NewerToo bool   `help:"Also refuse the tokens that are issued from now on."`
	Undo     bool   `env:"FANLIGHT_REVOKE_UNDO" help:"Take the revocation back."`
	List     bool   `help:"Show the revocations that are in force."`
	// JSON gives output that a program can read, so turn it on in scripts. It is off because people read the usual form.
	// It gains nothing that was measured, and has no journal entry.
	JSON bool `name:"json" help:"Print JSON."`

	target revocation.Target
}

func (*revokeCommand) Help() string {
	return `Closes the connections of some tokens on all nodes, and refuses those tokens from then on. Tokens that
are issued later work, so end the user's session at your provider first, or give --newer-too. It exits
with 1 unless most nodes, and all that are in touch, have the change on disk, and the database too if it is up.

Examples:

	fanlight revoke --claim sub=42
	fanlight revoke --claim app_metadata.org_id=7 --newer-too
	fanlight revoke --list
	FANLIGHT_ADMIN_PASSWORD=… fanlight revoke --admin http://10.0.0.1:7401 --claim sub=42 --undo`
}

// Validate implements kong's hook.
func (c *revokeCommand) Validate() (err error) {
	switch {
	case c.List && (c.Claim != "" || c.Issuer != "" || c.Undo || c.NewerToo):
		return errors.New("--list shows all revocations, and changes none: give it by itself")
	case c.Undo && c.NewerToo:
		return errors.New("give --undo or --newer-too, not both")
	case !c.List:
		c.target, err = parseTarget(c.Issuer, c.Claim)
	}
	return err
}

func parseTarget(issuer, claim string) (revocation.Target, error) {
	name, value, _ := strings.Cut(claim, "=")
	target := revocation.Target{Issuer: issuer, Claim: name, Value: value}
	switch {
	case name == "" || value == "":
		return target, errors.New("give --claim NAME=VALUE, as in --claim sub=42")
	case name != strings.TrimSpace(name) || value != strings.TrimSpace(value):
		return target, fmt.Errorf("the white space of %q would keep it from matching", claim)
	case !utf8.ValidString(claim + issuer):
		return target, errors.New("the claim and the issuer must be UTF-8")
	}
	return target, nil
}

func (c *revokeCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if c.List {
		var list revocationList
		if err := c.call(ctx, http.MethodGet, c.Admin, "revocations", nil, &list); err != nil {
			return err
		}
		return printReport(list, c.JSON)
	}
	word := revocation.Entry{Target: c.target, NewerToo: c.NewerToo, Undone: c.Undo}
	request, _ := json.Marshal(word) // It holds only strings.
	var revoked revokedReport
	if err := c.call(ctx, http.MethodPost, c.Admin, "revocations", request, &revoked); err != nil {
		return err
	}
	return printReport(revoked, c.JSON)
}

type revokedReport struct{ node.Revoked }

func (r revokedReport) String() string {
	text := fmt.Sprintf("Tokens with %s are refused, %s.\n", r.Target, reach(r.Entry))
	if r.Undone {
		text = fmt.Sprintf("The revocation of %s is undone. Any others still hold.\n", r.Target)
	}
	text += fmt.Sprintf("Stored on %s.\n", strings.Join(r.Stored, ", "))
	if r.Away != nil {
		text += fmt.Sprintf("Out of touch, and will take it from a peer: %s.\n", strings.Join(r.Away, ", "))
	}
	if !r.InDatabase {
		text += "The database takes it from them once it can.\n"
	}
	return text
}

func reach(entry revocation.Entry) string {
	if entry.NewerToo {
		return "whenever they were issued"
	}
	return "if issued by " + entry.At.Format(time.RFC3339)
}

// printable quotes a text that would act on a terminal.
func printable(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return strconv.Quote(text)
	}
	return text
}

type revocationList []revocation.Entry

func (l revocationList) String() string {
	if len(l) == 0 {
		return "Nothing is revoked.\n"
	}
	var out strings.Builder
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CLAIM\tISSUER\tREFUSED")
	for _, entry := range l {
		fmt.Fprintf(table, "%s\t%s\t%s\n", printable(entry.Claim+"="+entry.Value), printable(cmp.Or(entry.Issuer, auth.AnyIssuer)), reach(entry))
	}
	table.Flush()
	return out.String()
}
