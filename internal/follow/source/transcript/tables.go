package transcript

import (
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/follow/source/tuple"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// askNext gives the next transaction ID, without taking one.
const askNext = "(3 + age('3'::xid)::int8) & 4294967295"

// askTables gives a description. It reads nothing but the catalogs' rows, so all is as of one snapshot. A table is plain if the
// publications send all its changes, with all its columns, under its own name. Partitions are published through their parents too.
const askTables = `WITH RECURSIVE publications AS (
		SELECT oid, pubinsert AND pubupdate AND pubdelete AS whole, to_jsonb(p) ->> 'pubgencols' IS NOT DISTINCT FROM 's' AS sends_generated,
			puballtables OR oid IN (SELECT pnpubid FROM pg_publication_namespace) AS unlisted
		FROM pg_publication p WHERE pubname IN ('fanlight', 'fanlight_by_index')
	), members (id, plain, sends_generated) AS (
		SELECT prrelid, whole AND prqual IS NULL AND prattrs IS NULL, sends_generated FROM pg_publication_rel JOIN publications p ON p.oid = prpubid
		UNION SELECT inhrelid, false, false FROM members JOIN pg_inherits ON inhparent = id JOIN pg_class c ON c.oid = inhrelid WHERE relispartition
	), types (id) AS (
		SELECT atttypid FROM pg_attribute WHERE attrelid IN (SELECT id FROM members) AND attnum > 0
		UNION SELECT unnest(ARRAY[typbasetype, typelem]) FROM types JOIN pg_type ON oid = id
	)
	SELECT json_build_object(
		'next', ` + askNext + `,
		'unseenFrom', pg_snapshot_xmax(s)::xid::text::int8, 'unseen', ARRAY(SELECT pg_snapshot_xip(s)::xid::text::int8),
		'listed', encoding = 6 AND (SELECT count(*) FROM publications WHERE NOT unlisted) = 2,
		'types', (SELECT json_object_agg(t.oid, json_build_object(
				'length', typlen, 'alignment', typalign, 'base', typbasetype::int8, 'element', typelem::int8,
				'output', (SELECT prosrc FROM pg_proc p WHERE p.oid = typoutput AND prolang = 12),
				'labels', CASE typtype WHEN 'e' THEN (SELECT json_object_agg(e.oid, enumlabel) FROM pg_enum e WHERE enumtypid = t.oid) END))
			FROM pg_type t WHERE t.oid IN (SELECT id FROM types)),
		'tables', (SELECT json_agg(json_build_object(
				'id', c.oid::int8, 'plain', plain, 'sendsOldRows', c.relreplident = 'f',
				'tablespace', coalesce(nullif(c.reltablespace, 0), dattablespace)::int8, 'file', c.relfilenode::int8,
				'toastTablespace', coalesce(nullif(toast.reltablespace, 0), dattablespace)::int8, 'toastFile', toast.relfilenode::int8,
				'columns', (SELECT json_agg(json_build_object(
						'name', attname, 'type', atttypid::int8, 'length', attlen, 'alignment', attalign, 'hasMissing', atthasmissing,
						'sent', NOT attisdropped AND (attgenerated = '' OR attgenerated = 's' AND sends_generated),
						'inKey', c.relreplident = 'f' OR attnum = ANY (key)) ORDER BY attnum)
					FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)))
			FROM (SELECT id, every(plain) AND count(*) = 1 AS plain, every(sends_generated) AS sends_generated FROM members GROUP BY id) m
			JOIN pg_class c ON c.oid = id
			LEFT JOIN pg_class toast ON toast.oid = c.reltoastrelid
			LEFT JOIN LATERAL (SELECT (indkey::int2[])[0:indnkeyatts - 1] AS key FROM pg_index
				WHERE indrelid = c.oid AND indislive AND indisvalid AND indisunique AND indimmediate AND indpred IS NULL
					AND CASE c.relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END LIMIT 1) i ON true))
	FROM pg_current_snapshot() s, pg_database WHERE datname = current_database()`

// description is what the logical sender would find in the catalogs.
type description struct {
	// Transactions from Next on began after its snapshot. That does not see those in Unseen, or from UnseenFrom on.
	Next, UnseenFrom uint32
	Unseen           []uint32
	// Listed is set if no other tables are published, and text is stored as UTF-8.
	Listed bool
	Types  map[uint32]describedType
	Tables []describedTable
}

type describedType struct {
	storage
	Base, Element uint32
	// Output names a function of PostgreSQL's own, or is empty.
	Output string
	Labels map[uint32]string
}

type storage struct {
	Length    int
	Alignment string
}

func (s storage) with(printer tuple.Printer) tuple.Type {
	return tuple.Type{Length: s.Length, Alignment: map[string]int{"c": 1, "s": 2, "i": 4, "d": 8}[s.Alignment], Print: printer}
}

type describedTable struct {
	ID, Tablespace, File, ToastTablespace, ToastFile uint32
	Plain, SendsOldRows                              bool
	Columns                                          []struct {
		storage
		Name                    string
		Type                    uint32
		Sent, InKey, HasMissing bool
	}
}

// printer gives nil if a type has none.
func (d *description) printer(id uint32) tuple.Printer {
	switch t := d.Types[id]; {
	case t.Base != 0:
		return d.printer(t.Base)
	case t.Output == "enum_out":
		return tuple.Enum(t.Labels)
	case t.Output == "array_out":
		return tuple.Array(d.Types[t.Element].with(d.printer(t.Element)))
	default:
		return tuple.Builtin[t.Output]
	}
}

// table is a published one, or the TOAST table of one.
type table struct {
	id uint32
	// plain is set if its rows can be transcribed at all.
	plain, toast bool
	// oldTag precedes an old row in a message.
	oldTag    byte
	columns   []tuple.Column
	described *decode.Table
}

// tables is a description, ready for use.
type tables struct {
	*description
	byFile map[physical.File]*table
	ids    map[uint32]bool
}

func newTables(d *description) *tables {
	all := &tables{d, map[physical.File]*table{}, map[uint32]bool{}}
	for _, each := range d.Tables {
		t := &table{id: each.ID, plain: each.Plain, oldTag: 'K', described: decode.NewTable(catalog.TableID(each.ID), each.SendsOldRows)}
		if each.SendsOldRows {
			t.oldTag = 'O'
		}
		for _, c := range each.Columns {
			t.columns = append(t.columns, tuple.Column{Type: c.with(d.printer(c.Type)), Sent: c.Sent, HasMissing: c.HasMissing})
			if c.Sent {
				t.described.AddColumn(c.Name, c.Type, c.InKey)
			}
		}
		all.ids[each.ID] = true
		all.byFile[physical.File{Tablespace: each.Tablespace, Number: each.File}] = t
		all.byFile[physical.File{Tablespace: each.ToastTablespace, Number: each.ToastFile}] = &table{plain: each.Plain, toast: true}
	}
	return all
}
