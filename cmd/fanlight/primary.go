package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/lab/primary/pgwire"
)

type primaryCommand struct {
	Dir            string        `required:"" placeholder:"DIR" env:"FANLIGHT_PRIMARY_DIR" help:"Where the database is kept. It is made if it is missing."`
	Listen         string        `default:"127.0.0.1:5432" placeholder:"HOST:PORT" env:"FANLIGHT_PRIMARY_LISTEN" help:"The address for clients and nodes (${default})."`
	Password       string        `required:"" placeholder:"PASSWORD" help:"The password of the superuser, postgres."`
	EnginePassword string        `placeholder:"PASSWORD" help:"The password of the nodes' role, fanlight. It defaults to --password."`
	History        time.Duration `default:"60s" env:"FANLIGHT_PRIMARY_HISTORY" help:"How far back fanlight.as_of can read."`
	MaxSlotMiB     int64         `default:"4096" name:"max-slot-mib" help:"How many MiB of log a slot may retain before it is lost."`
}

func (*primaryCommand) Help() string {
	return `Examples:

  fanlight primary --dir data/primary --password "$PASSWORD"
  psql "postgres://postgres:$PASSWORD@127.0.0.1:5432/postgres"`
}

func (c *primaryCommand) Validate() error {
	if c.History <= 0 || c.MaxSlotMiB <= 0 || c.MaxSlotMiB >= 1<<40 {
		return errors.New("--history and --max-slot-mib must be above zero, and --max-slot-mib below 2^40")
	}
	return nil
}

func (c *primaryCommand) Run(ctx context.Context) (err error) {
	dir, err := vfs.OpenDisk(c.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	slog.Info("recovering the database", "dir", c.Dir)
	db, err := primary.Open(dir, primary.Options{History: c.History, MaxSlotBytes: c.MaxSlotMiB << 20})
	if err != nil {
		return fmt.Errorf("opening the database in %s: %w", c.Dir, err)
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	server, err := pgwire.NewServer(db, map[string]string{
		primary.Superuser:  c.Password,
		primary.EngineRole: cmp.Or(c.EnginePassword, c.Password),
	})
	if err != nil {
		return err
	}
	listener, err := wait.Listen(c.Listen)
	if err != nil {
		return err
	}
	slog.Info("the stand-in is ready", "address", listener.Addr().String(), "position", db.Storage().Position())
	return server.Serve(ctx, listener)
}
