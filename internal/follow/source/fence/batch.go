package fence

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
)

// batch has statements that need no answer of each other's, and so take one round trip. Everyone waits for a look's.
// They run in order, and the results are in place once send has succeeded.
type batch struct{ pgx.Batch }

// send leaves the batch empty.
func (b *batch) send(ctx context.Context, conn *pgx.Conn) error {
	if b.Len() == 0 {
		return nil
	}
	sent := b.Batch
	*b = batch{}
	return conn.SendBatch(ctx, &sent).Close()
}

// prepare has a session parse statements in one round trip, where each batch that is the first with one would take another.
//
// The driver prepares all of a batch before it encodes any arguments. This one lacks the first, so nothing runs.
// Any other failure is left for the statement's own batch to report.
func prepare(ctx context.Context, conn *pgx.Conn, statements ...string) {
	var b batch
	b.Queue("SELECT $1::int")
	for _, sql := range statements {
		b.Queue(sql)
	}
	_ = b.send(ctx, conn)
}

// exec takes statements with semicolons between them, and in none.
func (b *batch) exec(statements string) {
	for sql := range strings.SplitSeq(statements, ";") {
		b.Queue(sql)
	}
}

// scan is the reader of a statement's one row.
func scan(into ...any) func(pgx.Row) error {
	return func(row pgx.Row) error { return row.Scan(into...) }
}

// collect is the reader of rows that each have the fields of a T.
func collect[T any](into *[]T) func(pgx.Rows) error {
	return func(rows pgx.Rows) (err error) {
		*into, err = pgx.CollectRows(rows, pgx.RowToStructByPos[T])
		return err
	}
}

// list is the reader of rows that each have one value.
func list[T any](into *[]T) func(pgx.Rows) error {
	return func(rows pgx.Rows) (err error) {
		*into, err = pgx.CollectRows(rows, pgx.RowTo[T])
		return err
	}
}

// forEach is the reader that calls visit after it has scanned each row.
func forEach(into []any, visit func()) func(pgx.Rows) error {
	return func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, into, func() error { visit(); return nil })
		return err
	}
}
