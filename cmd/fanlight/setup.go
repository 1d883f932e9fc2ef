package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/serve/check"
)

type setupCommand struct {
	DB             string   `env:"FANLIGHT_SETUP_DB" help:"URL of the PostgreSQL database, with its owner's login." placeholder:"URL"`
	EnginePassword string   `help:"Password for the role that nodes log in as. Without it, the first run makes a random one and later runs keep it." placeholder:"PASSWORD"`
	LeaveOut       []string `help:"Tables never to publish, or columns never to hold, though a client's role can reach them. * stands for any text. It replaces the last list, and an empty one clears that." placeholder:"SCHEMA.TABLE[.COLUMN]"`
	// Print lets the SQL be reviewed. It is off because it prepares nothing. Turn it on where changes to the database need
	// approval. It gains nothing that was measured, and has no journal entry.
	Print bool `help:"Print the SQL for review instead of running it."`
	// UncappedSlot lets the setup pass where the slot cannot be capped, which is no gain to measure. It is off because
	// such a slot can fill the database's disk. Turn it on only if the service bounds the log itself. See
	// journal/bugs/earlier-2.md.
	UncappedSlot bool `help:"Go on though max_slot_wal_keep_size is unlimited and cannot be set, because your service bounds the log in its own way."`
	// Undo frees the log that the slot keeps. It is off because it is the opposite of a setup. Turn it on after the last
	// node has stopped for good. Its gain was not measured. See journal/bugs/undo-beside-copy.md.
	Undo bool `help:"Remove what setup and the nodes made. Stop the nodes first."`
	settingFlags
}

func (*setupCommand) Help() string {
	return `Prints the URL to give to "fanlight node --db". It is safe to run again.

Examples:

  fanlight setup --db postgres://owner:secret@localhost/app
  fanlight setup --db postgres://owner:secret@localhost/app --leave-out 'public.events,archive.*,public.users.ssn'
  fanlight setup --db postgres://owner:secret@localhost/app --setting app.tenant_id=tenant_id --fixed-setting app.region
  fanlight setup --db postgres://owner:secret@localhost/app --accept word-lists,math
  fanlight setup --print > fanlight.sql
  fanlight setup --undo --db postgres://owner:secret@localhost/app`
}

func (c *setupCommand) Run(ctx context.Context) error {
	options, err := c.options()
	options.Password, options.KeepPassword, options.LeaveOut, options.RequireCap = c.EnginePassword, true, c.LeaveOut, !c.UncappedSlot
	switch {
	case err != nil:
		return err
	case c.Print && c.Undo:
		_, err := fmt.Print(setup.UndoScript())
		return err
	case c.Print:
		script, err := setup.InstallScript(options)
		if err != nil {
			return err
		}
		if c.UncappedSlot {
			script += setup.UncappedScript(true)
		}
		_, err = fmt.Print(script)
		return err
	case c.DB == "":
		return errors.New("give the database with --db, or print the SQL with --print")
	case c.Undo:
		return setup.Undo(ctx, c.DB)
	}
	engineURL, err := setup.Install(ctx, c.DB, options)
	if err != nil {
		return err
	}
	if cat, err := setup.DescribeInstalled(ctx, c.DB); err != nil {
		slog.Warn("could not list the settings that need a decision, which fanlight check also does", "error", err)
	} else {
		fmt.Fprint(os.Stderr, check.Settings(cat))
	}
	fmt.Fprintln(os.Stderr, "The database is ready. Give this URL to each node with --db:")
	_, err = fmt.Println(engineURL)
	return err
}
