// Command peers measures Fanlight, Rocicorp's Zero and multiplexed polling under one load, on the
// same cores and the same PostgreSQL. docs/internals/peers.md leads to the method. The script peers/run starts it.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/fanlight/fanlight/peers/crowd"
	"github.com/fanlight/fanlight/peers/polling"
	"github.com/fanlight/fanlight/peers/trial"
)

type cli struct {
	Measure measureCommand `cmd:"" default:"withargs" help:"Measure one system with each number of users."`

	FanlightCrowd fanlightCrowdCommand `cmd:"" hidden:""`
	PollingCrowd  pollingCrowdCommand  `cmd:"" hidden:""`
	PollingServer pollingServerCommand `cmd:"" hidden:""`
}

type measureCommand struct {
	trial.Config
}

func (c *measureCommand) Run(ctx context.Context) (err error) {
	if c.Self, err = os.Executable(); err != nil {
		return err
	}
	if c.Seed == 0 {
		c.Seed = uint64(rand.Uint32())
	}
	c.Log = slog.Default()
	return trial.Run(ctx, &c.Config, func(report *trial.Report) { fmt.Println(report) })
}

type fanlightCrowdCommand struct{}

func (fanlightCrowdCommand) Run(ctx context.Context) error {
	return crowd.Serve(ctx, os.Stdin, os.Stdout, crowd.Fanlight)
}

type pollingCrowdCommand struct{}

func (pollingCrowdCommand) Run(ctx context.Context) error {
	return crowd.Serve(ctx, os.Stdin, os.Stdout, crowd.Polling)
}

type pollingServerCommand struct {
	Listen string `required:""`
	polling.Config
}

func (c *pollingServerCommand) Run(ctx context.Context) error {
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	return polling.Serve(ctx, listener, c.Config)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&cli{}, kong.Name("peers"), kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
