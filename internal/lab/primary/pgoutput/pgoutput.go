// Package pgoutput writes commits as PostgreSQL's pgoutput plugin does, in protocol version 1 or 2
// with text values, each message framed for a replication connection.
package pgoutput

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// postgresEpochMicros is 2000-01-01, from which the protocol counts time.
const postgresEpochMicros = 946_684_800_000_000

// Published reports whether changes to a table are streamed.
func Published(t *catalog.Table) bool { return t.Schema != "pg_catalog" }

// Document is the catalog as nodes get it: the text of the row in fanlight.catalog.
func Document(cat *catalog.Catalog) (string, error) {
	public := *cat
	public.StandIn = catalog.StandIn{}
	public.Tables = slices.DeleteFunc(slices.Clone(cat.Tables), func(t *catalog.Table) bool { return !Published(t) || t.Schema == "fanlight" })
	document, err := public.Encode()
	return string(document), err
}

// Message is a transaction's logical message.
type Message struct{ Prefix, Content string }

// Encoder writes the messages of one stream. Its zero value is ready for Reset.
type Encoder struct {
	// Bytes is what has been written.
	Bytes []byte
	// WantsMessages is set if the reader has asked for logical messages.
	WantsMessages bool

	catalog  *catalog.Catalog
	position lsn.Position
	micros   int64
	// xid is set inside a block, where it starts each message.
	xid uint32
	// described holds the tables whose Relation message was sent under this catalog.
	described map[catalog.TableID]*relation
}

type relation struct {
	table   *catalog.Table
	columns []int
}

// Take empties Bytes, and returns what it held. That is valid until more is written.
func (e *Encoder) Take() []byte {
	taken := e.Bytes
	e.Bytes = e.Bytes[:0]
	return taken
}

// Reset starts on a commit, which begins under a catalog.
func (e *Encoder) Reset(position lsn.Position, commitMicros int64, cat *catalog.Catalog) {
	e.position, e.micros = position, commitMicros-postgresEpochMicros
	e.setCatalog(cat)
}

func (e *Encoder) setCatalog(cat *catalog.Catalog) {
	if cat != e.catalog {
		e.catalog, e.described = cat, map[catalog.TableID]*relation{}
	}
}

// Begin writes the start of the commit. Transactions have no IDs, so one is made from the position.
func (e *Encoder) Begin() {
	start := e.open('B')
	e.uint64(uint64(e.position - 1))
	e.uint64(uint64(e.micros))
	e.uint32(uint32(e.position))
	e.close(start)
}

// Commit writes its end.
func (e *Encoder) Commit() { e.endCommit(e.open('C')) }

// Block writes operations of a transaction that has not committed yet.
func (e *Encoder) Block(xid uint32, first bool, ops []entry.Op, messages ...Message) error {
	start := e.open('S')
	e.uint32(xid)
	e.flag(first)
	e.close(start)
	e.xid = xid
	err := e.Ops(ops)
	e.Messages(messages)
	e.xid = 0
	e.close(e.open('E'))
	return err
}

// StreamCommit writes the commit of a transaction that was sent in blocks.
func (e *Encoder) StreamCommit(xid uint32) {
	start := e.open('c')
	e.uint32(xid)
	e.endCommit(start)
}

// StreamAbort takes back a transaction's blocks.
func (e *Encoder) StreamAbort(xid uint32) {
	start := e.open('A')
	e.uint32(xid)
	e.uint32(xid)
	e.close(start)
}

// endCommit gives the message the time of its sending, by which a reader tells a slow link from a slow sender.
func (e *Encoder) endCommit(start int) {
	const clockAt = 22
	binary.BigEndian.PutUint64(e.Bytes[start+clockAt:], uint64(time.Now().UnixMicro()-postgresEpochMicros))
	e.Bytes = append(e.Bytes, 0)
	e.uint64(uint64(e.position - 1))
	e.uint64(uint64(e.position))
	e.uint64(uint64(e.micros))
	e.close(start)
}

// Keepalive writes a message that says how far the log has been sent, and may ask for a reply.
func (e *Encoder) Keepalive(sent lsn.Position, now time.Time, reply bool) {
	start := len(e.Bytes)
	e.Bytes = append(e.Bytes, 'd', 0, 0, 0, 0, 'k')
	e.uint64(uint64(sent))
	e.uint64(uint64(now.UnixMicro() - postgresEpochMicros))
	e.flag(reply)
	e.close(start)
}

// Ops writes operations. A new catalog is sent as an update of the row that holds it.
func (e *Encoder) Ops(ops []entry.Op) error {
	for _, op := range ops {
		if op.Kind == entry.SetCatalog {
			document, err := Document(op.Catalog)
			if err != nil {
				return err
			}
			e.setCatalog(op.Catalog)
			holder := op.Catalog.TableNamed("fanlight", "catalog")
			op = entry.Op{Kind: entry.Update, Table: holder.ID, New: value.NewRow(value.Int(1), value.Text(document))}
		}
		if r := e.relation(op.Table); Published(r.table) {
			e.change(r, op)
		}
	}
	return nil
}

// Messages writes a transaction's logical messages, if the reader wants them.
func (e *Encoder) Messages(messages []Message) {
	for i := 0; e.WantsMessages && i < len(messages); i++ {
		start := e.open('M')
		e.flag(true)
		e.uint64(uint64(e.position))
		e.text(messages[i].Prefix)
		e.uint32(uint32(len(messages[i].Content)))
		e.Bytes = append(e.Bytes, messages[i].Content...)
		e.close(start)
	}
}

func (e *Encoder) change(r *relation, op entry.Op) {
	start := e.open(" IUDT"[op.Kind])
	if op.Kind == entry.Truncate {
		e.uint32(1)
		e.Bytes = append(e.Bytes, 0)
	}
	e.uint32(uint32(op.Table))
	switch {
	case op.Old == "":
	case r.table.Key == nil:
		e.tuple('O', r, op.Old)
	default:
		e.tuple('K', r, op.Old)
	}
	if op.New != "" {
		e.tuple('N', r, op.New)
	}
	e.close(start)
}

func (e *Encoder) tuple(kind byte, r *relation, row value.Row) {
	b := binary.BigEndian.AppendUint16(append(e.Bytes, kind), uint16(len(r.columns)))
	for _, column := range r.columns {
		v := row.Value(column)
		if v.IsNull() || kind == 'K' && !slices.Contains(r.table.Key, column) {
			b = append(b, 'n')
			continue
		}
		if v == value.Unchanged {
			b = append(b, 'u')
			continue
		}
		start := len(b) + 5
		b = value.AppendText(append(b, 't', 0, 0, 0, 0), v)
		binary.BigEndian.PutUint32(b[start-4:], uint32(len(b)-start))
	}
	e.Bytes = b
}

// relation finds a table, and describes it to the reader the first time.
func (e *Encoder) relation(id catalog.TableID) *relation {
	if r := e.described[id]; r != nil {
		return r
	}
	t := e.catalog.Table(id)
	r := &relation{table: t}
	for i, column := range t.Columns {
		if !column.Dropped && column.Generated == "" {
			r.columns = append(r.columns, i)
		}
	}
	e.described[id] = r
	if Published(t) {
		e.describe(r)
	}
	return r
}

func (e *Encoder) describe(r *relation) {
	t, identity := r.table, byte('d')
	if t.Key == nil {
		identity = 'f'
	}
	start := e.open('R')
	e.uint32(uint32(t.ID))
	e.text(t.Schema)
	e.text(t.Name)
	e.Bytes = binary.BigEndian.AppendUint16(append(e.Bytes, identity), uint16(len(r.columns)))
	for _, i := range r.columns {
		e.flag(t.Key == nil || slices.Contains(t.Key, i))
		e.text(t.Columns[i].Name)
		e.uint32(t.Columns[i].Type.OID())
		e.uint32(uint32(t.Columns[i].Type.Mod - 1))
	}
	e.close(start)
}

// open starts a CopyData message that holds an XLogData message, and close sets its length.
func (e *Encoder) open(kind byte) (start int) {
	start = len(e.Bytes)
	e.Bytes = append(e.Bytes, 'd', 0, 0, 0, 0, 'w')
	e.uint64(uint64(e.position))
	e.uint64(uint64(e.position))
	e.uint64(uint64(e.micros))
	e.Bytes = append(e.Bytes, kind)
	if e.xid != 0 {
		e.uint32(e.xid)
	}
	return start
}

func (e *Encoder) close(start int) {
	binary.BigEndian.PutUint32(e.Bytes[start+1:], uint32(len(e.Bytes)-start-1))
}

func (e *Encoder) uint32(n uint32) { e.Bytes = binary.BigEndian.AppendUint32(e.Bytes, n) }
func (e *Encoder) uint64(n uint64) { e.Bytes = binary.BigEndian.AppendUint64(e.Bytes, n) }
func (e *Encoder) text(s string)   { e.Bytes = append(append(e.Bytes, s...), 0) }

func (e *Encoder) flag(set bool) {
	e.Bytes = append(e.Bytes, 0)
	if set {
		e.Bytes[len(e.Bytes)-1] = 1
	}
}
