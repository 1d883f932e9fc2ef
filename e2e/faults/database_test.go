package faults

import (
	"context"
	"fmt"
	"net/url"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// database is what a test can do to either kind of primary.
type database struct {
	// exact is set for the stand-in, on which a change to the catalog is a step like any other.
	exact bool
	// url is a superuser's, on PostgreSQL.
	url                string
	dir                string
	crash, stop, start func()
	// aside runs a stopped primary at another address, while its argument runs.
	aside func(func(url string))
	// capSlot makes the primary give up a slot that is a few MiB behind, at the latest on recycle.
	capSlot, recycle func()
}

// databaseKind starts a cluster's primary.
type databaseKind func(*testing.T, local.Config) (*local.Cluster, database)

func standIn(t *testing.T, config local.Config) (*local.Cluster, database) {
	cluster, err := local.Start(bounded(t), config)
	check(t, err)
	primary := cluster.Primary
	db := database{exact: true, dir: primary.Dir, crash: primary.Kill, stop: primary.Stop, recycle: func() {}}
	db.start = func() {
		check(t, primary.Start())
		check(t, primary.WaitReady(bounded(t)))
	}
	db.aside = func(use func(string)) {
		moved, err := local.Start(bounded(t), local.Config{Binary: config.Binary, Nodes: 1, Dir: cluster.Dir})
		check(t, err)
		defer func() { check(t, moved.Close()) }()
		use(moved.DB)
	}
	db.capSlot = func() {
		primary.Env["FANLIGHT_MAX_SLOT_MIB"] = "2"
		db.stop()
		db.start()
	}
	return cluster, db
}

func postgreSQL(t *testing.T, config local.Config) (*local.Cluster, database) {
	server := pgtest.Start(t)
	config.DB = server.URL()
	cluster, err := local.Start(bounded(t), config)
	check(t, err)
	dir, err := query(bounded(t), cluster.DB, "SHOW data_directory")
	check(t, err)
	return cluster, database{
		url: config.DB, dir: dir, crash: func() { server.Crash(t) }, stop: func() { server.Stop(t) }, start: func() { server.Restart(t) },
		aside: func(use func(string)) { server.Aside(t, use) },
		capSlot: func() {
			pgtest.Exec(t, cluster.DB, "ALTER SYSTEM SET max_slot_wal_keep_size = '2MB'")
			pgtest.Exec(t, cluster.DB, "SELECT pg_reload_conf()")
		},
		recycle: func() { pgtest.Exec(t, cluster.DB, "SELECT pg_switch_wal(); CHECKPOINT") },
	}
}

const managedLogin = "fanlightowner"

// prepareManaged sets Fanlight up under a login that is no superuser, as on a managed service. That
// login has the rights of an owner over what the test makes.
func prepareManaged(t *testing.T, nodes int) *rig {
	var login *url.URL
	r := prepare(t, func(t *testing.T, config local.Config) (*local.Cluster, database) {
		cluster, db := postgreSQL(t, config)
		pgtest.Exec(t, cluster.DB, `CREATE ROLE builder LOGIN SUPERUSER PASSWORD 'password'; GRANT ALL ON DATABASE postgres TO builder;
			CREATE ROLE `+managedLogin+` LOGIN REPLICATION BYPASSRLS PASSWORD 'password' IN ROLE builder`)
		var err error
		login, err = url.Parse(cluster.DB)
		check(t, err)
		login.User = url.UserPassword(managedLogin, "password")
		cluster.DB = login.String()
		return cluster, db
	}, nodes, nil)
	login.User = url.UserPassword("builder", "password")
	r.DB = login.String()
	return r
}

// onBothDatabases runs a test twice, in parallel with others.
func onBothDatabases(t *testing.T, test func(*testing.T, databaseKind)) {
	t.Parallel()
	for name, kind := range map[string]databaseKind{"stand-in": standIn, "PostgreSQL": postgreSQL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, kind)
		})
	}
}

// query runs statements on a connection of their own, and returns the first value of the last one.
func query(ctx context.Context, db, statements string) (string, error) {
	conn, err := pgconn.Connect(ctx, db)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, statements).ReadAll()
	if err != nil || len(results[len(results)-1].Rows) == 0 {
		return "", err
	}
	return string(results[len(results)-1].Rows[0][0]), nil
}

// session is a connection whose transaction stays open between statements.
type session struct {
	*rig
	conn *pgconn.PgConn
}

func (r *rig) session() session { return session{r, pgtest.Connect(r.t, r.DB).PgConn()} }

func (s session) run(sql string) {
	s.t.Helper()
	check(s.t, s.conn.Exec(bounded(s.t), sql).Close())
}

// block starts statements that wait for a lock, and returns what waits for their end.
func (s session) block(sql string) (finish func()) {
	s.t.Helper()
	running := s.conn.Exec(bounded(s.t), sql)
	eventually(s.t, "a wait for a lock", func() bool {
		return s.sql(fmt.Sprintf("SELECT bool_or(NOT granted) FROM pg_locks WHERE pid = %d", s.conn.PID())) == "t"
	})
	return func() { check(s.t, running.Close()) }
}
