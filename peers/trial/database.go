package trial

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/workload"
	"github.com/fanlight/fanlight/peers/crowd"
	"github.com/fanlight/fanlight/peers/judge"
)

const (
	trialDatabase = "peers_trial"
	// systemRole is what the measured system logs in as, which tells its sessions from the writer's.
	systemRole = "peers_system"
)

// database is a fresh copy of the seeded tables.
type database struct {
	server              url.URL
	password            string
	ownerURL, systemURL string
}

// openDatabase seeds a template, unless an earlier trial has, and copies it.
func (t *trial) openDatabase(ctx context.Context) (*database, error) {
	server, err := url.Parse(t.DB)
	if err != nil {
		return nil, err
	}
	d := &database{server: *server, password: local.NewSecret()}
	d.ownerURL, d.systemURL = d.asOwner(trialDatabase), d.asSystem(trialDatabase)
	seeded := maps.Clone(t.Set)
	delete(seeded, "tps")
	delete(seeded, "bands")
	template := fmt.Sprintf("peers_%.6x", sha256.Sum256(fmt.Append(nil, t.Size, seeded)))
	if err := d.createIfMissing(ctx, "SELECT FROM pg_database WHERE datname = $1", "DATABASE", template); err != nil {
		return nil, err
	}
	if err := t.workload.Load(ctx, d.asOwner(template), t.Log); err != nil {
		return nil, err
	}
	if err := execute(ctx, d.asOwner(template), "VACUUM (FREEZE, ANALYZE)"); err != nil {
		return nil, err
	}
	if err := d.createIfMissing(ctx, "SELECT FROM pg_roles WHERE rolname = $1", "ROLE", systemRole); err != nil {
		return nil, err
	}
	if err := execute(ctx, t.DB, fmt.Sprintf("ALTER ROLE %s LOGIN SUPERUSER PASSWORD '%s'", systemRole, d.password)); err != nil {
		return nil, err
	}
	return d, d.recreate(ctx, trialDatabase, template)
}

func (d *database) asOwner(name string) string {
	u := d.server
	u.Path = name
	return u.String()
}

func (d *database) asSystem(name string) string {
	u := d.server
	u.Path, u.User = name, url.UserPassword(systemRole, d.password)
	return u.String()
}

func (d *database) createIfMissing(ctx context.Context, find, kind, name string) error {
	conn, err := pgx.Connect(ctx, d.server.String())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	found, err := conn.Exec(ctx, find, name)
	if err == nil && found.RowsAffected() == 0 {
		_, err = conn.Exec(ctx, "CREATE "+kind+" "+name)
	}
	return err
}

// recreate also drops the replication slots that an earlier trial left in the database.
func (d *database) recreate(ctx context.Context, name, template string) error {
	return execute(ctx, d.server.String(), "DROP DATABASE IF EXISTS "+name+" WITH (FORCE)",
		"CREATE DATABASE "+name+" TEMPLATE "+template+" STRATEGY FILE_COPY")
}

func execute(ctx context.Context, db string, statements ...string) error {
	conn, err := pgx.Connect(ctx, db)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// question is a watched subscription, and whose it is.
type question struct {
	crowd.Subscription
	user workload.User
}

// answers has PostgreSQL run each query as its user, under its own row policies.
func (d *database) answers(ctx context.Context, questions []question) ([]judge.Digest, error) {
	conn, err := pgx.Connect(ctx, d.ownerURL)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, "SET ROLE authenticated; SET timezone = UTC; SET jit = off"); err != nil {
		return nil, err
	}
	digests := make([]judge.Digest, len(questions))
	for i, q := range questions {
		claims, err := json.Marshal(q.user.Claims)
		if err != nil {
			return nil, err
		}
		if _, err := conn.Exec(ctx, "SELECT set_config('request.jwt.claims', $1, false)", string(claims)); err != nil {
			return nil, err
		}
		var params [][]byte
		for _, param := range q.Params {
			params = append(params, []byte(param))
		}
		result := conn.PgConn().ExecParams(ctx, q.SQL, params, nil, nil, nil).Read()
		if result.Err != nil {
			return nil, result.Err
		}
		digests[i] = digestOfText(result.Rows)
	}
	return digests, nil
}

func digestOfText(texts [][][]byte) judge.Digest {
	rows := make([][]any, len(texts))
	for i, cells := range texts {
		rows[i] = make([]any, len(cells))
		for j, cell := range cells {
			if cell != nil {
				rows[i][j] = string(cell)
			}
		}
	}
	return judge.DigestOf(rows)
}
