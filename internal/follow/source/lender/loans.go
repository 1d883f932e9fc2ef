package lender

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Urge takes a place at the head of the line, for a short question such as a heartbeat.
func (p *Pool) Urge(ctx context.Context) *Ticket { return p.join(ctx, &Ticket{purpose: urging}) }

// Use waits for the ticket's session, and runs something on it.
func (t *Ticket) Use(use func(*pgx.Conn) error) error {
	s, err := t.await()
	if err != nil {
		return err
	}
	defer s.Release()
	return use(s.conn)
}

// Ask runs a short question. If no login succeeds, it waits for a session that is open.
func (p *Pool) Ask(ctx context.Context, use func(*pgx.Conn) error) error {
	return p.join(ctx, &Ticket{purpose: asking}).Use(use)
}

// Work runs something that may take long, and that stops as soon as ctx ends.
func (p *Pool) Work(ctx context.Context, use func(*pgx.Conn) error) error {
	return p.join(ctx, &Ticket{purpose: working}).Use(use)
}

// Keep lends a session that nobody is to wait for. While it is out, the pool keeps another open too.
func (p *Pool) Keep(ctx context.Context) (*Session, error) {
	return p.borrow(ctx, &Ticket{purpose: keeping})
}

// Ping is Ask for nothing.
func (p *Pool) Ping(ctx context.Context) error {
	return p.Ask(ctx, func(conn *pgx.Conn) error { return conn.Ping(ctx) })
}

// Exec is Ask for a statement.
func (p *Pool) Exec(ctx context.Context, sql string, args ...any) (tag pgconn.CommandTag, err error) {
	err = p.Ask(ctx, func(conn *pgx.Conn) (err error) {
		tag, err = conn.Exec(ctx, sql, args...)
		return err
	})
	return tag, err
}

// QueryRow is Ask for one row. The query runs when that is scanned.
func (p *Pool) QueryRow(ctx context.Context, sql string, args ...any) pgx.Row {
	return row(func(results ...any) error {
		return p.Ask(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, sql, args...).Scan(results...) })
	})
}

type row func(results ...any) error

func (r row) Scan(results ...any) error { return r(results...) }

// Query is Ask for rows, which keep the session until they are closed. They have any error too.
func (p *Pool) Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error) {
	s, err := p.borrow(ctx, &Ticket{purpose: asking})
	if err != nil {
		return noRows{err: err}, err
	}
	all, err := s.conn.Query(ctx, sql, args...)
	lent := lentRows{all, sync.OnceFunc(s.Release)}
	if err != nil {
		lent.Close()
	}
	return lent, err
}

type lentRows struct {
	pgx.Rows
	release func()
}

func (r lentRows) Close() {
	r.Rows.Close()
	r.release()
}

func (r lentRows) Next() bool {
	more := r.Rows.Next()
	if !more {
		r.Close()
	}
	return more
}

// noRows has the methods that may be called without a row.
type noRows struct {
	pgx.Rows
	err error
}

func (noRows) Close()                                       {}
func (noRows) Next() bool                                   { return false }
func (r noRows) Err() error                                 { return r.err }
func (noRows) CommandTag() pgconn.CommandTag                { return pgconn.CommandTag{} }
func (noRows) FieldDescriptions() []pgconn.FieldDescription { return nil }
