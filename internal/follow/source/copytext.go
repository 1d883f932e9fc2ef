package source

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// chunking says how much of a table's text one goroutine decodes at a time, and how many do.
type chunking struct{ chunkBytes, goroutines int }

// decoderWait is the longest that a read waits for its decoders. The server ends one that takes nothing for a few seconds.
const decoderWait = 250 * time.Millisecond

// decoding calls take with the rows of each chunk of a table's text, from several goroutines at once.
type decoding struct {
	table      *catalog.Table
	format     *decode.Copy
	chunkBytes int
	take       func([]value.Row)
	turns      chan struct{}
	chunks     errgroup.Group
	abandoned  atomic.Bool
}

func newDecoding(table *catalog.Table, c chunking, take func([]value.Row)) *decoding {
	return &decoding{table: table, format: decode.NewCopy(table), chunkBytes: c.chunkBytes, take: take, turns: make(chan struct{}, c.goroutines)}
}

// read returns when all text has arrived. generated names the columns that PostgreSQL generates.
func (d *decoding) read(ctx context.Context, conn *pgconn.PgConn, generated []string) error {
	lines := &lineChunker{stopped: ctx.Err, chunkBytes: d.chunkBytes, full: d.add}
	_, err := conn.CopyTo(ctx, lines, copyStatement(d.table, d.format.Columns, generated))
	if err == nil {
		lines.flush()
	}
	return d.name(err)
}

// add waits a while for the chunk's turn, and then lets it wait in memory.
func (d *decoding) add(text string) {
	begun := make(chan struct{})
	d.chunks.Go(func() error {
		d.turns <- struct{}{}
		defer func() { <-d.turns }()
		if close(begun); d.abandoned.Load() {
			return nil
		}
		rows, err := d.format.Rows(text)
		d.take(rows)
		return err
	})
	select {
	case <-begun:
	case <-time.After(decoderWait):
	}
}

// finish takes the end of the read, and waits for the decoders. The read's connection must have been given back.
func (d *decoding) finish(err error) error {
	d.abandoned.Store(err != nil)
	return cmp.Or(err, d.name(d.chunks.Wait()))
}

func (d *decoding) name(err error) error {
	if err != nil {
		err = fmt.Errorf("table %s.%s: %w", d.table.Schema, d.table.Name, err)
	}
	return err
}

// copyStatement has a query only for materialized views and generated columns, which COPY cannot name. Without one it plans
// nothing, so it runs none of the functions that the table's indexes call.
func copyStatement(table *catalog.Table, columns, generated []string) string {
	quoted := make([]string, len(columns))
	for i, name := range columns {
		quoted[i] = pgx.Identifier{name}.Sanitize()
	}
	switch list := strings.Join(quoted, ", "); {
	case table.Materialized || selects(table, generated):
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
