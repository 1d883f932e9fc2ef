// Package trial measures one system under Tallyhouse's writes, with one number of users after another.
//
// The true results come from Fanlight, which names every commit that changes one. For a peer, a
// node outside the measured cores serves them. PostgreSQL itself confirms the last of each.
package trial

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/workload"
)

// Config describes a trial.
type Config struct {
	System string         `arg:"" enum:"fanlight,polling,zero" help:"One of fanlight, polling and zero."`
	Users  []int          `required:"" help:"The numbers of users to measure. The list ends early if the system is left behind."`
	Size   string         `default:"peak" help:"The size of Tallyhouse whose data, writes and users are taken."`
	Set    map[string]int `mapsep:"," placeholder:"NAME=N,…" help:"Variables in place of the size's own, such as tps."`
	Cores  []int          `default:"0,1,2,3" help:"The cores for the system and for its sessions in the database."`
	Seed   uint64         `help:"The seed of all random draws. By default it is fresh."`

	WarmUp   time.Duration `default:"5s" help:"How long the writes run before the measurement."`
	Duration time.Duration `default:"20s" help:"How long to measure. Each 20 s has one bulk transaction."`
	Patience time.Duration `default:"15s" help:"How long the clients may take to catch up after the last write."`
	Watched  int           `default:"2000" help:"How many of the users have their results timed and checked."`

	PollBatch       int `default:"25" help:"How many subscriptions one polling statement answers."`
	PollConnections int `default:"6" help:"How many polling statements run at once."`
	ZeroWorkers     int `default:"2" help:"How many sync workers Zero runs."`

	DB       string `required:"" env:"PEERS_DB" help:"A superuser's URL of a throwaway PostgreSQL on this machine."`
	Fanlight string `required:"" env:"PEERS_FANLIGHT" type:"existingfile" help:"The fanlight command."`
	Port     int    `default:"15440" help:"The first of the ports for a peer's servers."`
	Root     string `default:"." type:"existingdir" help:"The repository."`

	// Self is the peers command.
	Self string       `kong:"-"`
	Log  *slog.Logger `kong:"-"`
}

// Validate is called when the flags have been read.
func (c *Config) Validate() error {
	for _, n := range append([]int{len(c.Cores), c.Watched, c.PollBatch, c.PollConnections, c.ZeroWorkers, int(c.WarmUp), int(c.Duration)}, c.Users...) {
		if n <= 0 {
			return errors.New("--warm-up, --duration and every count must be positive")
		}
	}
	return nil
}

type trial struct {
	*Config
	workload *workload.Workload
	users    []workload.User
	database *database
	// dir has the servers' data and logs.
	dir        string
	portsTaken int
	died       func(*local.Process)
	// cleanUps run last to first.
	cleanUps []func() error

	// reference is nil if the system is Fanlight itself.
	system, reference *system
}

// Run passes on a report for each number of users.
func Run(ctx context.Context, config *Config, report func(*Report)) (err error) {
	ctx, abort := context.WithCancelCause(ctx)
	t := &trial{Config: config, died: func(p *local.Process) { abort(p.ExitError()) }}
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		abort(nil)
		for _, cleanUp := range slices.Backward(t.cleanUps) {
			err = errors.Join(err, cleanUp())
		}
	}()
	if err := t.prepare(ctx); err != nil {
		return err
	}
	for i, users := range t.Users {
		r, err := t.step(ctx, users, t.Seed+uint64(i))
		if err != nil {
			return fmt.Errorf("with %d users: %w", users, err)
		}
		if report(r); r.Behind > 0 {
			break
		}
	}
	return nil
}

func (t *trial) prepare(ctx context.Context) (err error) {
	if t.dir, err = os.MkdirTemp("", "peers-"); err != nil {
		return err
	}
	t.cleanUps = append(t.cleanUps, func() error { return os.RemoveAll(t.dir) })
	if t.workload, err = t.readWorkload(); err != nil {
		return err
	}
	if t.database, err = t.openDatabase(ctx); err != nil {
		return err
	}
	if t.users, err = t.workload.Users(ctx, t.database.ownerURL); err != nil {
		return err
	}
	for _, users := range t.Users {
		if users > len(t.users) {
			return fmt.Errorf("the size has %d users, and --users asks for %d", len(t.users), users)
		}
	}
	t.Log.Info("starting " + t.System)
	switch t.System {
	case "fanlight":
		t.system, err = t.startFanlight(ctx)
		return err
	case "polling":
		t.system, err = t.startPolling(ctx)
	case "zero":
		t.system, err = t.startZero(ctx)
	}
	if err == nil {
		t.reference, err = t.startReference(ctx)
	}
	return err
}
