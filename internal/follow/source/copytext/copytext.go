// Package copytext reads a table with COPY, and decodes its text on several goroutines.
package copytext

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

// Chunking says how much of a table's text one goroutine decodes at a time, and how many do.
type Chunking struct{ ChunkBytes, Goroutines int }

// decoderWait is the longest that a read waits for its decoders. The server ends one that takes nothing for a few seconds.
const decoderWait = 250 * time.Millisecond

// Decoding calls take with the rows of each chunk of a table's text, from several goroutines at once.
type Decoding struct {
	table      *catalog.Table
	format     *decode.Copy
	chunkBytes int
	take       func([]value.Row)
	turns      chan struct{}
	chunks     errgroup.Group
	abandoned  atomic.Bool
}

// NewDecoding does nothing until Read.
func NewDecoding(table *catalog.Table, c Chunking, take func([]value.Row)) *Decoding {
	return &Decoding{table: table, format: decode.NewCopy(table), chunkBytes: c.ChunkBytes, take: take, turns: make(chan struct{}, c.Goroutines)}
}

// Read returns when all text has arrived. generated names the columns that PostgreSQL generates.
func (d *Decoding) Read(ctx context.Context, conn *pgconn.PgConn, generated []string) error {
	return d.read(ctx, conn, Statement(d.table, d.format.Columns, generated))
}

// ReadWhere is Read for the rows that meet a condition, and may be called again. It plans a query, so see Statement.
func (d *Decoding) ReadWhere(ctx context.Context, conn *pgconn.PgConn, condition string) error {
	return d.read(ctx, conn, selecting(d.table, d.format.Columns, " AND "+condition))
}

func (d *Decoding) read(ctx context.Context, conn *pgconn.PgConn, statement string) error {
	lines := &lineChunker{stopped: ctx.Err, chunkBytes: d.chunkBytes, full: d.add}
	_, err := conn.CopyTo(ctx, lines, statement)
	if err == nil {
		lines.flush()
	}
	return d.name(err)
}

// add waits a while for the chunk's turn, and then lets it wait in memory.
func (d *Decoding) add(text string) {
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

// Finish takes the end of the read, and waits for the decoders. The read's connection must have been given back.
func (d *Decoding) Finish(err error) error {
	d.abandoned.Store(err != nil)
	return cmp.Or(err, d.name(d.chunks.Wait()))
}

func (d *Decoding) name(err error) error {
	if err != nil {
		err = fmt.Errorf("table %s.%s: %w", d.table.Schema, d.table.Name, err)
	}
	return err
}

// Statement has a query only for generated columns, which COPY cannot name. Without one it plans
// nothing, so it runs none of the functions that the table's indexes call.
func Statement(table *catalog.Table, columns, generated []string) string {
	switch {
	case Selects(table, generated):
		return selecting(table, columns, "")
	case len(columns) > 0:
		return "COPY " + TableName(table) + " (" + listed(columns) + ") TO STDOUT"
	}
	return "COPY " + TableName(table) + " TO STDOUT"
}

func selecting(table *catalog.Table, columns []string, conditions string) string {
	return "COPY (SELECT " + listed(columns) + " " + From(table) + conditions + ") TO STDOUT"
}

// Guarded comes before a transaction's queries on a table. Constraint exclusion would run the constant parts of its checks,
// and a view that has taken its name would be expanded before From's condition fails. Fanlight's own views are then refused too.
const Guarded = "SET LOCAL constraint_exclusion = off; SET LOCAL restrict_nonsystem_relation_kind = 'view, foreign-table'"

// From gives the clauses FROM and WHERE of a query that is planned for this table or not at all.
func From(table *catalog.Table) string {
	return fmt.Sprintf("FROM ONLY %s copied WHERE fanlight.expect_table(CASE WHEN false THEN copied.* END, %d::oid)", TableName(table), table.ID)
}

func listed(columns []string) string {
	quoted := make([]string, len(columns))
	for i, name := range columns {
		quoted[i] = pgx.Identifier{name}.Sanitize()
	}
	return strings.Join(quoted, ", ")
}

// Selects reports whether nodes store a column that PostgreSQL generates.
func Selects(table *catalog.Table, generated []string) bool {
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

// TableName is the table's, as a statement needs it.
func TableName(table *catalog.Table) string {
	return pgx.Identifier{table.Schema, table.Name}.Sanitize()
}
