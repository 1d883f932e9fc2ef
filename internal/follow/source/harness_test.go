package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/go-cmp/cmp"
	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// patience bounds each wait, so that a hang fails its own test.
const patience = time.Minute

// mirror is a reader of one database, with the copy of the tables that it keeps.
type mirror struct {
	t          *testing.T
	ownerURL   string
	engineURL  string
	source     *Source
	generation uint64
	tables     *store.Store
	stream     *Stream
	beat       entry.Beat
	streams    int
	applied    atomic.Uint64
	// observe, if set, gets each entry that is applied.
	observe func(*entry.Entry)
	offer   func(*entry.Part)
	// resumeSender ends the last holdSender.
	resumeSender func()
	senderHeld   bool
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return v
	}
}

var check, eventually = testkit.Check, testkit.Eventually

func open(t *testing.T, config Config) *Source {
	t.Helper()
	s := must(Open(config))(t)
	t.Cleanup(s.Close)
	return s
}

// onEachPrimary runs a test against PostgreSQL and against the stand-in.
func onEachPrimary(t *testing.T, test func(t *testing.T, ownerURL string)) {
	t.Parallel()
	t.Run("postgres", func(t *testing.T) { test(t, pgtest.Start(t).URL()) })
	t.Run("stand-in", func(t *testing.T) { test(t, primarytest.Start(t).URL()) })
}

// prepare runs schema and the setup, and takes the lease.
func prepare(t *testing.T, ownerURL, schema string) *mirror {
	t.Helper()
	pgtest.Exec(t, ownerURL, schema)
	m := &mirror{t: t, ownerURL: ownerURL, engineURL: must(setup.Install(t.Context(), ownerURL, setup.Options{}))(t)}
	if m.engineURL == ownerURL { // The stand-in has the engine's role built in.
		m.engineURL = strings.Replace(ownerURL, "//postgres:", "//fanlight:", 1)
	}
	m.source = open(t, Config{URL: m.engineURL, Node: "first", Roles: []string{"postgres"}})
	m.beat = must(m.source.Seize(t.Context(), Control{}, 7, "first"))(t).Beat
	check(t, m.source.widen(t.Context()))
	return m
}

// follow is prepare, and then a copy and a stream.
func follow(t *testing.T, ownerURL, schema string) *mirror {
	t.Helper()
	m := prepare(t, ownerURL, schema)
	m.copy()
	check(t, m.connect())
	return m
}

func (m *mirror) copy() {
	m.t.Helper()
	m.generation++
	m.tables = must(m.source.Copy(m.t.Context(), m.generation, store.Options{}))(m.t)
}

func (m *mirror) connect() error {
	stream, err := m.source.Stream(m.t.Context(), m.generation, m.tables.Head(), m.catalog(), m.offer)
	if err == nil {
		m.stream = stream
		m.streams++
		m.t.Cleanup(stream.Close)
	}
	return err
}

func (m *mirror) exec(sql string) {
	m.t.Helper()
	pgtest.Exec(m.t, m.ownerURL, sql)
}

func (m *mirror) catalog() *catalog.Catalog {
	pin := m.tables.PinHead()
	defer pin.Release()
	return pin.Snapshot().Catalog()
}

func (m *mirror) table(name string) *catalog.Table {
	m.t.Helper()
	table := m.catalog().TableNamed("public", name)
	if table == nil {
		m.t.Fatalf("the catalog has no table %s", name)
	}
	return table
}

// tryCatchUp applies every commit so far, and goes on until no doubt or copy is left. It returns the entries that had ops.
func (m *mirror) tryCatchUp() (changed []*entry.Entry, err error) {
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	for done := false; !done && err == nil; done = m.catalog().Doubt == nil && !m.copying() {
		var more []*entry.Entry
		more, err = m.tryBeat(ctx)
		changed = append(changed, more...)
	}
	return changed, err
}

// beatAndApply applies every commit so far, and returns the entries that had ops.
func (m *mirror) beatAndApply() []*entry.Entry {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	return must(m.tryBeat(ctx))(m.t)
}

func (m *mirror) copying() bool { return len(m.catalog().Copying()) > 0 }

func (m *mirror) tryBeat(ctx context.Context) (changed []*entry.Entry, err error) {
	m.beat.Number++
	if _, err := m.source.Heartbeat(ctx, m.beat); err != nil {
		return nil, err
	}
	for done := false; !done; {
		entries, err := m.next(ctx)
		if err != nil {
			return nil, err
		}
		done = slices.ContainsFunc(entries, func(e *entry.Entry) bool { return e.Beat == m.beat })
		applied, err := m.apply(entries)
		changed = append(changed, applied...)
		if err != nil {
			return nil, err
		}
	}
	more, err := m.awaitProof(ctx)
	return append(changed, more...), err
}

// awaitProof goes on until the logical stream has brought all that is applied. The physical log may be ahead of it by any
// time, so a test could not otherwise rely on what that stream has seen.
func (m *mirror) awaitProof(ctx context.Context) (changed []*entry.Entry, err error) {
	for head := m.tables.Head(); err == nil && !m.senderHeld && m.stream.merge != nil && m.stream.merge.Unproven(head); {
		moment, cancel := context.WithTimeout(ctx, time.Millisecond)
		var entries []*entry.Entry
		if entries, err = m.next(moment); errors.Is(err, context.DeadlineExceeded) && moment.Err() != nil {
			err = ctx.Err()
		}
		if cancel(); err == nil {
			entries, err = m.apply(entries)
			changed = append(changed, entries...)
		}
	}
	return changed, err
}

// next opens the stream again if it asks for that.
func (m *mirror) next(ctx context.Context) ([]*entry.Entry, error) {
	entries, err := m.stream.Next(ctx)
	if errors.Is(err, ErrReopen) {
		m.stream.Close()
		err = m.connect()
	}
	return entries, err
}

func (m *mirror) apply(entries []*entry.Entry) (changed []*entry.Entry, err error) {
	for _, e := range entries {
		if e.Position <= m.tables.Head() {
			continue
		}
		if _, err := m.tables.Apply(e); err != nil {
			return nil, err
		}
		if m.applied.Store(uint64(e.Position)); m.observe != nil {
			m.observe(e)
		}
		if len(e.Ops) > 0 {
			changed = append(changed, e)
		}
	}
	return changed, nil
}

func (m *mirror) catchUp() []*entry.Entry {
	m.t.Helper()
	return must(m.tryCatchUp())(m.t)
}

// verify catches up, and compares the text of every stored value with the database's.
func (m *mirror) verify() []*entry.Entry {
	m.t.Helper()
	changed := m.catchUp()
	config := must(pgx.ParseConfig(m.ownerURL))(m.t)
	config.RuntimeParams = map[string]string{
		"TimeZone": "UTC", "DateStyle": "ISO", "IntervalStyle": "postgres", "extra_float_digits": "1", "bytea_output": "hex",
	}
	conn := must(pgx.ConnectConfig(m.t.Context(), config))(m.t)
	defer conn.Close(m.t.Context())
	for _, table := range m.catalog().Tables {
		if table.Unsupported != "" || table.Schema == decode.Schema || table.Schema == "pg_catalog" {
			continue
		}
		if diff := cmp.Diff(m.databaseRows(conn, table), m.storedRows(table)); diff != "" {
			m.t.Fatalf("table %s (-database +copy):\n%s", table.Name, diff)
		}
	}
	return changed
}

func (m *mirror) databaseRows(conn *pgx.Conn, table *catalog.Table) (rows []string) {
	var columns []string
	for _, name := range decode.NewCopy(table).Columns {
		columns = append(columns, pgx.Identifier{name}.Sanitize())
	}
	sql := fmt.Sprintf("SELECT %s FROM ONLY %s", strings.Join(columns, ", "), pgx.Identifier{table.Schema, table.Name}.Sanitize())
	if table.Partitioned && m.catalog().AsOne(table) != nil {
		sql = strings.Replace(sql, " FROM ONLY ", " FROM ", 1)
	}
	for _, row := range must(conn.PgConn().Exec(m.t.Context(), sql).ReadAll())(m.t)[0].Rows {
		rows = append(rows, rowText(row))
	}
	slices.Sort(rows)
	return rows
}

func (m *mirror) storedRows(table *catalog.Table) (rows []string) {
	pin := m.tables.PinHead()
	defer pin.Release()
	check(m.t, pin.Snapshot().Read(&access.Request{Table: table.ID, Ranges: []access.Range{{}}}, func(row value.Row) bool {
		var cells [][]byte
		for i, column := range table.Columns {
			switch v := row.Value(i); {
			case column.Unheld && !v.IsNull():
				m.t.Errorf("column %s of table %s is not held, and has a value", column.Name, table.Name)
			case column.Blank() || column.Generated != "":
			case v.IsNull():
				cells = append(cells, nil)
			default:
				cells = append(cells, value.AppendText([]byte{}, v))
			}
		}
		rows = append(rows, rowText(cells))
		return true
	}))
	slices.Sort(rows)
	return rows
}

func rowText(cells [][]byte) string {
	var text strings.Builder
	for _, cell := range cells {
		switch {
		case cell == nil:
			text.WriteString("NULL ")
		case len(cell) > 200:
			fmt.Fprintf(&text, "%q…%x ", cell[:20], xxhash.Sum64(cell))
		default:
			fmt.Fprintf(&text, "%q ", cell)
		}
	}
	return text.String()
}

func (m *mirror) slot() Slot {
	m.t.Helper()
	return must(m.source.Slot(m.t.Context(), m.generation))(m.t)
}

// confirm confirms the head, and waits until the primary has taken that in.
func (m *mirror) confirm() lsn.Position {
	m.t.Helper()
	head := m.tables.Head()
	m.stream.Confirm(head)
	eventually(m.t, "the slot to be confirmed", func() bool { return m.slot().Confirmed == head })
	return head
}

func countOps(entries []*entry.Entry, kind entry.OpKind) (n int) {
	for _, e := range entries {
		for _, op := range e.Ops {
			if op.Kind == kind {
				n++
			}
		}
	}
	return n
}

// Stream is Lead with no eviction, or Open for a private source.
func (s *Source) Stream(ctx context.Context, generation uint64, head lsn.Position, cat *catalog.Catalog, offer func(*entry.Part)) (*Stream, error) {
	from := Start{Generation: generation, Head: head, Catalog: cat, Offer: offer}
	if s.config.Private {
		return s.Open(ctx, from)
	}
	return s.open(ctx, from, s.lead)
}
