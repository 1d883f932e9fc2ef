// Command fanlight runs Fanlight's nodes, its stand-in database and its tools.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/fanlight/fanlight/internal/follow/cluster"
)

// cli has one field for each command, and each command has a file of its own.
//
// A flag's variable is FANLIGHT_ and its name. Where two commands mean different things by one name,
// the node keeps that variable and the other puts its own name in it, as in FANLIGHT_BENCH_DB. So a
// shell that is set up for a node cannot point a demo at the node's database or directory.
type cli struct {
	Dev           devCommand           `cmd:"" help:"Run a whole cluster on this machine, with a demo."`
	Watch         watchCommand         `cmd:"" help:"Show a query's live result."`
	Token         tokenCommand         `cmd:"" help:"Sign a token for development."`
	Setup         setupCommand         `cmd:"" help:"Prepare a PostgreSQL database, print the SQL for that, or undo it."`
	Node          nodeCommand          `cmd:"" help:"Run one node of a cluster."`
	Primary       primaryCommand       `cmd:"" help:"Run the stand-in database."`
	Status        statusCommand        `cmd:"" help:"Show the state of a running cluster."`
	Inspect       inspectCommand       `cmd:"" help:"Show one user's connections, queries, waits and costs."`
	Revoke        revokeCommand        `cmd:"" help:"End a user's access on all nodes, list who has lost it, or give it back."`
	Follow        followCommand        `cmd:"" help:"Tell a running cluster which of its database's hosts is the primary."`
	Check         checkCommand         `cmd:"" help:"Tell which of an application's queries and the database's policies are supported."`
	Types         typesCommand         `cmd:"" help:"Write TypeScript for an application's named queries."`
	Explain       explainCommand       `cmd:"" help:"Show how a query is served for a user."`
	Bench         benchCommand         `cmd:"" help:"Run a workload, measure the delay, and audit what was delivered."`
	BenchWorker   benchWorkerCommand   `cmd:"" help:"Hold clients for a benchmark that runs on another machine."`
	BenchFeatures benchFeaturesCommand `cmd:"" help:"Time each kind of query and policy, migrations, the first copy and a restart."`

	Version kong.VersionFlag `help:"Print the version and exit." env:"-"`
}

// version is the release that this source builds.
const version = "0.4.0"

func newParser(ctx context.Context) *kong.Kong {
	return kong.Must(&cli{},
		kong.Name("fanlight"),
		kong.Description("Live, per-user SQL results from a database's change log."),
		kong.DefaultEnvars("FANLIGHT"),
		kong.Vars{"version": version},
		memoryDefaults(cluster.MemoryLimit()),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	args := os.Args[1:]
	if len(args) == 0 {
		args = []string{"--help"}
	}
	dropEmptyVariables()
	parser := newParser(ctx)
	command, err := parser.Parse(separateQuery(args))
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(withoutLogin(command.Run()))
}
