package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"regexp"

	"github.com/fanlight/fanlight/internal/lab/bench/features"
	"github.com/fanlight/fanlight/internal/lab/local"
)

type benchFeaturesCommand struct {
	Rows      int            `default:"200000" help:"The size of the main table. Most queries range over a twentieth of it."`
	Users     int            `default:"100" env:"FANLIGHT_FEATURES_USERS" help:"How many users subscribe to each feature."`
	Only      *regexp.Regexp `default:"." placeholder:"REGEXP" help:"Time only the features and events with such a name."`
	NodeCores int            `default:"4" env:"FANLIGHT_FEATURES_NODE_CORES" help:"How many cores the node may use."`
	DB        string         `placeholder:"URL" env:"FANLIGHT_FEATURES_DB" help:"Use this empty database on this machine, as a superuser, in place of a stand-in."`
	// JSON gives output that a program can read, so turn it on in scripts. It is off because people read the usual form.
	// It gains nothing that was measured, and has no journal entry.
	JSON bool `env:"FANLIGHT_FEATURES_JSON" help:"Print the figures as one line of JSON."`
}

func (*benchFeaturesCommand) Help() string {
	return `It exits with 1 if a result differs from the database's own.

Examples:

  fanlight bench-features
  fanlight bench-features --rows 2000000 --only 'policy|migration' --db $DB`
}

func (c *benchFeaturesCommand) Validate() error {
	if c.Rows < features.MinRows || c.Users < 2 || c.Users > features.MaxUsers || c.NodeCores < 1 {
		return fmt.Errorf("--rows must be at least %d, --users from 2 to %d, and --node-cores positive", features.MinRows, features.MaxUsers)
	}
	return nil
}

func (c *benchFeaturesCommand) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	report, err := features.Run(ctx, &features.Config{
		Config:    local.Config{Binary: binary, Nodes: 1, DB: c.DB},
		NodeCores: c.NodeCores, Rows: c.Rows, Users: c.Users, Only: c.Only, Log: slog.Default(),
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(report)
	}
	return report.Print(os.Stdout)
}
