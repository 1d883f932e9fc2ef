package workload

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/workloads"
)

const (
	invalidSchemaName sqlerr.Code = "3F000"
	// stampTable has a row for each workload that was loaded whole.
	stampTable = "public.fanlight_workloads"
	// progressPeriod is how often a long statement says that it still runs.
	progressPeriod = 10 * time.Second
)

// Load creates and seeds the workload's tables. If the database has them all already, it keeps
// them as they are, so that one seeding serves many runs.
func (w *Workload) Load(ctx context.Context, db string, log *slog.Logger) error {
	return w.load(ctx, db, log, (*part).create)
}

// LoadWhole is Load for a small size. It uses one transaction, so a load that is cut short leaves nothing.
func (w *Workload) LoadWhole(ctx context.Context, db string, log *slog.Logger) error {
	return w.load(ctx, db, log, func(p *part, ctx context.Context, conn *pgconn.PgConn, log *slog.Logger) error {
		if err := conn.Exec(ctx, "BEGIN").Close(); err != nil {
			return err
		}
		if err := p.create(ctx, conn, log); err != nil {
			return err
		}
		return conn.Exec(ctx, "COMMIT").Close()
	})
}

func (w *Workload) load(ctx context.Context, db string, log *slog.Logger, create func(*part, context.Context, *pgconn.PgConn, *slog.Logger) error) error {
	if err := Prelude(ctx, db); err != nil {
		return err
	}
	conn, err := dburl.ConnectRaw(ctx, db)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, p := range w.parts {
		loaded, err := p.loaded(ctx, conn)
		if err == nil && loaded {
			log.Info("the database has the workload's tables already, and keeps their rows")
			err = p.checkStamp(ctx, conn)
		} else if err == nil {
			err = create(&p, ctx, conn, log)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *part) create(ctx context.Context, conn *pgconn.PgConn, log *slog.Logger) error {
	if err := conn.Exec(ctx, "CREATE TABLE IF NOT EXISTS "+stampTable+" (digest text PRIMARY KEY)").Close(); err != nil {
		return err
	}
	for _, s := range p.schema {
		if err := conn.Exec(ctx, s.sql).Close(); err != nil {
			return fmt.Errorf("schema.sql, %q: %w", headline(s.sql), err)
		}
	}
	for i, s := range p.seed {
		if err := seed(ctx, conn, s.sql, log.With("step", fmt.Sprintf("%d/%d", i+1, len(p.seed)))); err != nil {
			return fmt.Errorf("seed.sql, %q: %w", headline(s.sql), err)
		}
	}
	if err := conn.Exec(ctx, "ANALYZE").Close(); err != nil {
		return err
	}
	return conn.ExecParams(ctx, "INSERT INTO "+stampTable+" VALUES ($1) ON CONFLICT DO NOTHING", p.stamp(), nil, nil, nil).Read().Err
}

// stamp is a digest of the schema and the seed at this size, as a statement's parameters.
func (p *part) stamp() [][]byte {
	digest := sha256.New()
	for _, s := range slices.Concat(p.schema, p.seed) {
		digest.Write([]byte(s.sql))
	}
	return [][]byte{hex.AppendEncode(nil, digest.Sum(nil))}
}

// checkStamp refuses tables that Load made for another size, or did not finish. It trusts those
// that someone loaded by other means.
func (p *part) checkStamp(ctx context.Context, conn *pgconn.PgConn) error {
	result := conn.ExecParams(ctx, "SELECT 1 FROM "+stampTable+" WHERE digest = $1", p.stamp(), nil, nil, nil).Read()
	switch {
	case codeOf(result.Err) == sqlerr.UndefinedTable:
		return nil
	case result.Err == nil && len(result.Rows) == 0:
		return errors.New("the workload's tables were seeded at another size, or only in part: use an empty database or directory")
	}
	return result.Err
}

// Prelude runs workloads/prelude.sql, unless the database has its functions. A schema auth that
// serves another purpose is left alone, because the prelude would open it to every user.
func Prelude(ctx context.Context, db string) error {
	conn, err := dburl.ConnectRaw(ctx, db)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Prepare(ctx, "", "SELECT auth.jwt()", nil) // The application's own may fail without a token, even as it is planned.
	if code := codeOf(err); code == invalidSchemaName {
		err = conn.Exec(ctx, workloads.Prelude).Close()
	} else if code == sqlerr.InsufficientPrivilege {
		return nil // The schema is another role's, as on a managed service.
	} else if code == sqlerr.UndefinedFunction {
		slog.Warn("the schema auth is yours, so auth.jwt() was not added: in policies, write current_setting('request.jwt.claims', true)::jsonb for it")
		roles, _, _ := strings.Cut(workloads.Prelude, "CREATE SCHEMA auth;")
		err = conn.Exec(ctx, roles).Close()
	}
	if err != nil {
		return fmt.Errorf("prelude.sql: %w", err)
	}
	return nil
}

// ForeignTable names one of the database's tables. It gives "" if there is none, or if Load has run there.
func ForeignTable(ctx context.Context, db string) (string, error) {
	conn, err := dburl.ConnectRaw(ctx, db)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	if err := conn.Exec(ctx, "SELECT 1 FROM "+stampTable+" LIMIT 0").Close(); codeOf(err) != sqlerr.UndefinedTable {
		return "", err
	}
	result := conn.ExecParams(ctx, `SELECT c.relname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
		WHERE c.relkind IN ('r', 'p') AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'fanlight') ORDER BY 1 LIMIT 1`, nil, nil, nil, nil).Read()
	if result.Err != nil || len(result.Rows) == 0 {
		return "", result.Err
	}
	return string(result.Rows[0][0]), nil
}

// loaded reports whether every table that the schema creates exists.
func (p *part) loaded(ctx context.Context, conn *pgconn.PgConn) (found bool, err error) {
	for _, s := range p.schema {
		if s.creates == "" {
			continue
		}
		err := conn.Exec(ctx, "SELECT 1 FROM "+s.creates+" LIMIT 0").Close()
		if code := codeOf(err); code == sqlerr.UndefinedTable || code == invalidSchemaName {
			return false, nil
		} else if err != nil {
			return false, err
		}
		found = true
	}
	return found, nil
}

func seed(ctx context.Context, conn *pgconn.PgConn, sql string, log *slog.Logger) error {
	start := time.Now()
	done := make(chan error)
	go func() { done <- conn.Exec(ctx, sql).Close() }()
	for {
		select {
		case <-time.After(progressPeriod):
			log.Info("still seeding", "sql", headline(sql), "for", time.Since(start).Round(time.Second))
		case err := <-done:
			if err == nil {
				log.Info("seeded", "sql", headline(sql), "in", time.Since(start).Round(time.Millisecond))
			}
			return err
		}
	}
}

// codeOf is the SQLSTATE of an error from the database, or empty.
func codeOf(err error) sqlerr.Code {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return sqlerr.Code(e.Code)
	}
	return ""
}
