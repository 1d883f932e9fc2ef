package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/alecthomas/kong"
	"golang.org/x/term"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/textfile"
	"github.com/fanlight/fanlight/internal/serve/watch"
)

type watchCommand struct {
	URL   []string        `required:"" placeholder:"URL" help:"The nodes, as ws://HOST:PORT or wss://HOST:PORT. It starts with the first, and fails over among them all."`
	Token string          `required:"" placeholder:"JWT" help:"The token to sign in with."`
	Param literalValues   `placeholder:"VALUE" help:"The value of $1, then of $2, and so on: one for each flag, as typed."`
	After client.Position `placeholder:"POSITION" help:"Plan and answer the query only at or past this position."`
	// Merge lets one update cover several commits. It saved 28% of the packets and 21% of the bytes, and no CPU. It is off
	// because it hides single commits and made the p99 four times as long. Turn it on for a slow link or a very hot
	// result. See journal/merge.md.
	Merge bool `help:"Let one update cover several commits."`
	// JSON gives output that a program can read, so turn it on in scripts. It is off because people read the usual form.
	// It gains nothing that was measured, and has no journal entry.
	JSON bool   `name:"json" help:"Print one line of JSON for each event."`
	CA   []byte `name:"ca" type:"filecontent" placeholder:"FILE" help:"Trust these PEM certificates for wss://, in place of the system's."`
	SQL  string `arg:"" name:"sql" help:"The query."`
}

func (*watchCommand) Help() string {
	return `It runs until it is interrupted, or exits with 1 after an error.

Examples:

	fanlight watch --url ws://127.0.0.1:7400 --token "$TOKEN" 'SELECT id, title FROM jobs ORDER BY id LIMIT 10'
	fanlight watch --url ws://a:7400,ws://b:7400 --token "$TOKEN" --json --param 7 'SELECT count(*) FROM jobs WHERE region_id = $1'
	fanlight watch --url "$URL" --token "$TOKEN" --after "$(psql -Atc 'SELECT pg_current_wal_insert_lsn()')" 'SELECT * FROM new_table'`
}

func (c *watchCommand) Run(ctx context.Context) error {
	trust, err := textfile.Trusting(c.CA)
	if err != nil {
		return err
	}
	config := client.Config{URLs: c.URL, Token: c.Token, Merge: c.Merge, TLS: trust}
	query := client.Query{SQL: c.SQL, After: c.After}
	for _, param := range c.Param {
		query.Params = append(query.Params, client.Text(param))
	}
	var view watch.View
	switch stdout := int(os.Stdout.Fd()); {
	case c.JSON:
		view = watch.NewJSON(os.Stdout)
	case term.IsTerminal(stdout):
		view = watch.NewScreen(os.Stdout, func() (int, int, error) { return term.GetSize(stdout) })
	default:
		view = watch.NewTables(os.Stdout)
	}
	return watch.Run(ctx, config, query, view)
}

// literalValues takes the word after each use of a flag whole, even if it has commas or starts with a dash.
type literalValues []string

// Decode implements kong.MapperValue.
func (v *literalValues) Decode(ctx *kong.DecodeContext) error {
	token := ctx.Scan.Pop()
	if token.IsEOL() {
		return errors.New("expected a value")
	}
	*v = append(*v, fmt.Sprint(token.Value))
	return nil
}
