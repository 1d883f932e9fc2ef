package source

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// chunking says how much of a table's text one goroutine decodes at a time, and how many do.
type chunking struct{ chunkBytes, goroutines int }

// copyTable calls take with the rows of each chunk of text, from several goroutines at once.
// generated names the columns that PostgreSQL generates.
func copyTable(ctx context.Context, conn *pgconn.PgConn, table *catalog.Table, generated []string, c chunking, take func([]value.Row)) error {
	format := decode.NewCopy(table)
	var decoders errgroup.Group
	decoders.SetLimit(c.goroutines)
	lines := &lineChunker{stopped: ctx.Err, chunkBytes: c.chunkBytes, full: func(text string) {
		decoders.Go(func() error {
			rows, err := format.Rows(text)
			take(rows)
			return err
		})
	}}
	_, err := conn.CopyTo(ctx, lines, copyStatement(table, format.Columns, generated))
	if err == nil {
		lines.flush()
	}
	if decodeErr := decoders.Wait(); err == nil {
		err = decodeErr
	}
	if err != nil {
		return fmt.Errorf("table %s.%s: %w", table.Schema, table.Name, err)
	}
	return nil
}

// copyStatement has a query only for generated columns, which COPY cannot name. Without one it plans
// nothing, so it runs none of the functions that the table's indexes call.
func copyStatement(table *catalog.Table, columns, generated []string) string {
	quoted := make([]string, len(columns))
	for i, name := range columns {
		quoted[i] = pgx.Identifier{name}.Sanitize()
	}
	switch list := strings.Join(quoted, ", "); {
	case selects(table, generated):
		return "COPY (SELECT " + list + " FROM ONLY " + tableName(table) + ") TO STDOUT"
	case list != "":
		return "COPY " + tableName(table) + " (" + list + ") TO STDOUT"
	}
	return "COPY " + tableName(table) + " TO STDOUT"
}

// selects reports whether nodes store a column that PostgreSQL generates.
func selects(table *catalog.Table, generated []string) bool {
	return slices.ContainsFunc(table.Columns, func(c *catalog.Column) bool { return c.Generated == "" && slices.Contains(generated, c.Name) })
}

// lineChunker gathers writes into chunks that end with a line.
type lineChunker struct {
	chunkBytes int
	buffer     []byte
	full       func(text string)
	// stopped ends the read at once. The connection would first hand over all that it has buffered.
	stopped func() error
}

func (w *lineChunker) Write(data []byte) (int, error) {
	w.buffer = append(w.buffer, data...)
	if n := len(w.buffer); n >= w.chunkBytes && w.buffer[n-1] == '\n' {
		w.flush()
	}
	return len(data), w.stopped()
}

func (w *lineChunker) flush() {
	w.full(string(w.buffer))
	w.buffer = w.buffer[:0]
}
