package local

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// lingerTimeout is how long the connections of nodes that have just stopped may take to go.
const lingerTimeout = 3 * time.Second

// Reach checks that the database lets its owner in.
func Reach(ctx context.Context, db string) error {
	conn, err := connect(ctx, db)
	if err != nil {
		return err
	}
	return conn.Close(ctx)
}

func connect(ctx context.Context, db string) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := dburl.Connect(ctx, db)
	if err != nil {
		return nil, fmt.Errorf("cannot reach the database: %w", err)
	}
	return conn, nil
}

// checkVacant fails if other nodes follow the database. It has one lease, so ours would wait for ever.
func checkVacant(ctx context.Context, db string) error {
	conn, err := connect(ctx, db)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for deadline := time.Now().Add(lingerTimeout); ; {
		var node *string
		err := conn.QueryRow(ctx, "SELECT min(application_name) FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE $1",
			source.NodePrefix+"%").Scan(&node)
		if err != nil || node == nil {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("a cluster already follows this database (%s): stop it first, or use its nodes", *node)
		}
		if err := wait.Sleep(ctx, probePeriod); err != nil {
			return err
		}
	}
}

// install runs setup on the caller's database. If the engine's role is already there, other
// nodes may depend on its password, so it stays and ours log in as the owner.
func (c *Cluster) install(ctx context.Context) error {
	before, err := setup.Installed(ctx, c.DB)
	if err != nil {
		return err
	}
	if c.engineDB, err = setup.Install(ctx, c.DB, setup.Options{KeepPassword: true}); err != nil {
		return err
	}
	c.installed = !before
	if !dburl.HasPassword(c.engineDB) {
		c.engineDB = c.DB
	}
	return nil
}
