package decode

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	jobsID    = 100
	logID     = 101
	controlID = 102
	catalogID = 103

	// In a tuple, these texts stand for the fields that have none.
	null      = "\x00null"
	unchanged = "\x00unchanged"
)

func testCatalog() *catalog.Catalog {
	column := func(name string, base value.Base) *catalog.Column {
		return &catalog.Column{Name: name, Type: value.Of(base)}
	}
	return &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{
		{ID: jobsID, Key: []int{0}, Columns: []*catalog.Column{
			column("id", value.BaseInt8), {Name: "gone", Dropped: true}, column("title", value.BaseText), {Name: "twice", Generated: "id * 2"},
		}},
		{ID: logID, Columns: []*catalog.Column{column("line", value.BaseText)}},
	}}
}

func begin(start uint64) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{messageBegin}, start), make([]byte, 12)...)
}

func commit(end uint64) []byte {
	return append(binary.BigEndian.AppendUint64(append([]byte{messageCommit}, make([]byte, 9)...), end), make([]byte, 8)...)
}

func describe(id uint32, schema, name string, columns ...string) []byte {
	m := fmt.Appendf(binary.BigEndian.AppendUint32([]byte{messageRelation}, id), "%s\x00%s\x00d", schema, name)
	m = binary.BigEndian.AppendUint16(m, uint16(len(columns)))
	for _, column := range columns {
		m = fmt.Appendf(m, "\x00%s\x00typemods", column)
	}
	return m
}

func tuple(tag byte, fields ...string) []byte {
	m := binary.BigEndian.AppendUint16([]byte{tag}, uint16(len(fields)))
	for _, text := range fields {
		switch text {
		case null:
			m = append(m, fieldNull)
		case unchanged:
			m = append(m, fieldUnchanged)
		default:
			m = append(binary.BigEndian.AppendUint32(append(m, fieldText), uint32(len(text))), text...)
		}
	}
	return m
}

func changeOf(kind byte, id uint32, tuples ...[]byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, id), slices.Concat(tuples...)...)
}

func truncation(id uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{messageTruncate, 0, 0, 0, 1, 0}, id)
}

// decodeCommit feeds messages as one transaction that ends at 20, to a decoder whose head is 10.
func decodeCommit(messages ...[]byte) (e *Commit, err error) {
	d := NewDecoder(10, testCatalog(), nil)
	for _, message := range slices.Concat([][]byte{
		begin(10),
		describe(jobsID, "public", "jobs", "id", "title", "twice"),
		describe(logID, "public", "log", "line"),
		describe(controlID, Schema, controlTable, "term", "beat", "document"),
		describe(catalogID, Schema, catalogTable, "document"),
	}, messages, [][]byte{commit(20)}) {
		if e, err = d.Feed(message); err != nil {
			return nil, err
		}
	}
	return e, nil
}

func job(id int64, title value.Value) value.Row {
	return value.NewRow(value.Int(id), value.Null, title, value.Null)
}

var changeCases = []struct {
	name    string
	message []byte
	want    entry.Op
}{
	{"insert", changeOf('I', jobsID, tuple('N', "1", "a", "2")),
		entry.Op{Kind: entry.Insert, Table: jobsID, New: job(1, value.Text("a"))}},
	{"unchanged value", changeOf('U', jobsID, tuple('N', "1", unchanged, null)),
		entry.Op{Kind: entry.Update, Table: jobsID, New: job(1, value.Unchanged)}},
	{"new key", changeOf('U', jobsID, tuple('K', "1", null, null), tuple('N', "2", unchanged, null)),
		entry.Op{Kind: entry.Update, Table: jobsID, Old: job(1, value.Null), New: job(2, value.Unchanged)}},
	{"unchanged key", changeOf('U', jobsID, tuple('K', "1", null, null), tuple('N', unchanged, "b", null)),
		entry.Op{Kind: entry.Update, Table: jobsID, New: job(1, value.Text("b"))}},
	{"whole old row with a key", changeOf('U', jobsID, tuple('O', "1", "a", null), tuple('N', "1", unchanged, null)),
		entry.Op{Kind: entry.Update, Table: jobsID, New: job(1, value.Text("a"))}},
	{"no key", changeOf('U', logID, tuple('O', "a"), tuple('N', "a")),
		entry.Op{Kind: entry.Update, Table: logID, Old: value.NewRow(value.Text("a")), New: value.NewRow(value.Text("a"))}},
	{"delete", changeOf('D', jobsID, tuple('K', "1", null, null)),
		entry.Op{Kind: entry.Delete, Table: jobsID, Old: job(1, value.Null)}},
	{"truncate", truncation(logID), entry.Op{Kind: entry.Truncate, Table: logID}},
}

func TestChanges(t *testing.T) {
	for _, c := range changeCases {
		if e, err := decodeCommit(c.message); err != nil || !slices.Equal(e.Ops, []entry.Op{c.want}) || e.Position != 20 {
			t.Errorf("%s: got %+v, %v; want %+v", c.name, e, err, c.want)
		}
		for n := range len(c.message) {
			if _, err := decodeCommit(c.message[:n]); !errors.Is(err, errMalformed) {
				t.Errorf("%s, cut to %d bytes: got %v, want %v", c.name, n, err, errMalformed)
			}
		}
	}
}

func TestAnEntryOutlastsItsRecycledCommit(t *testing.T) {
	var entries []*entry.Entry
	for _, c := range changeCases {
		decoded, err := decodeCommit(c.message)
		if err != nil {
			t.Fatal(err)
		}
		entries = append(entries, decoded.Entry)
		if decoded.Recycle(); decoded.Entry != nil || decoded.Bytes() != 0 {
			t.Errorf("%s: the recycled commit still holds %+v", c.name, decoded)
		}
	}
	for i, c := range changeCases {
		if e := entries[i]; !slices.Equal(e.Ops, []entry.Op{c.want}) || e.Position != 20 {
			t.Errorf("%s: got %+v, want %+v", c.name, e, c.want)
		}
	}
}

func TestRowsThatDoNotFit(t *testing.T) {
	for name, messages := range map[string][][]byte{
		"unknown table":  {describe(7, "public", "other"), changeOf('I', 7, tuple('N'))},
		"unknown column": {describe(logID, "public", "log", "line", "more"), changeOf('I', logID, tuple('N', "a", "b"))},
		"absent column":  {describe(jobsID, "public", "jobs", "id"), changeOf('I', jobsID, tuple('N', "1"))},
		"no old row":     {changeOf('U', logID, tuple('N', "a"))},
		"bad catalog":    {changeOf('U', catalogID, tuple('N', `{"version": 2, "tables": [{"key": [3]}]}`))},
	} {
		if _, err := decodeCommit(messages...); !errors.Is(err, ErrDiverged) {
			t.Errorf("%s: got %v, want %v", name, err, ErrDiverged)
		}
	}
}

func TestHeartbeat(t *testing.T) {
	e, err := decodeCommit(changeOf('U', controlID, tuple('N', "7", "42", unchanged)))
	want := &entry.Entry{Position: 20, CommitMicros: 946684800e6, Beat: entry.Beat{Term: 7, Number: 42}}
	if err != nil || !reflect.DeepEqual(e.Entry, want) {
		t.Errorf("got %+v, %v; want %+v", e, err, want)
	}
}

// Chunks are decoded in parallel, each under the catalog of its own place in the transaction.
func TestLargeTransactionKeepsItsOrder(t *testing.T) {
	wider := testCatalog()
	wider.Tables[1].Columns = append(wider.Tables[1].Columns, &catalog.Column{Name: "n", Type: value.Of(value.BaseInt4)})
	document, _ := wider.Encode()
	const rows, altered = 30000, 12345
	var messages [][]byte
	var want []value.Row
	for i := range rows {
		text := strconv.Itoa(i)
		switch {
		case i < altered:
			messages, want = append(messages, changeOf('I', logID, tuple('N', text))), append(want, value.NewRow(value.Text(text)))
		case i == altered:
			messages = append(messages, changeOf('U', catalogID, tuple('N', string(document))), describe(logID, "public", "log", "n", "line"))
			want = append(want, "")
		default:
			messages, want = append(messages, changeOf('I', logID, tuple('N', text, "x"))), append(want, value.NewRow(value.Text("x"), value.Int(int64(i))))
		}
	}
	e, err := decodeCommit(messages...)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(e.Ops, want, func(op entry.Op, row value.Row) bool { return op.New == row && (row == "" || op.Table == logID) }) {
		t.Error("the ops are not those of the messages, in order")
	}
}

func FuzzDecoder(f *testing.F) {
	for _, c := range changeCases {
		f.Add(describe(logID, "public", "log", "line"), c.message)
	}
	document, _ := testCatalog().Encode()
	f.Add(changeOf('U', catalogID, tuple('N', string(document))), changeCases[2].message)
	f.Add(changeOf('U', controlID, tuple('N', "1", "2", "")), commit(15))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		e, err := decodeCommit(first, second)
		if err != nil {
			return
		}
		for _, op := range e.Ops {
			for _, row := range []value.Row{op.Old, op.New} {
				if row != "" && value.CheckRow(row) != nil {
					t.Errorf("the decoder made the malformed row %q", row)
				}
			}
		}
	})
}

func BenchmarkDecoder(b *testing.B) {
	names := []string{"id", "region", "customer", "status", "skill", "priority", "confidential", "title", "price", "created", "due"}
	bases := []value.Base{"int8", "int4", "int8", "text", "text", "int4", "bool", "text", "numeric", "timestamptz", "timestamptz"}
	table := &catalog.Table{ID: jobsID, Key: []int{0}}
	for i, name := range names {
		table.Columns = append(table.Columns, &catalog.Column{Name: name, Type: value.Of(bases[i])})
	}
	update := changeOf('U', jobsID, tuple('N', "1234567", "321", "7654321", "assigned", "plumbing", "2", "f",
		"Replace the boiler in the basement", "1234.50", "2030-01-02 03:04:05.678901+00", "2030-01-03 03:04:05.678901+00"))
	for _, rows := range []int{2, 40000} {
		b.Run(fmt.Sprint(rows, " rows"), func(b *testing.B) {
			d := NewDecoder(0, &catalog.Catalog{Tables: []*catalog.Table{table}}, nil)
			_, _ = d.Feed(describe(jobsID, "public", "jobs", names...))
			messages := slices.Concat([][]byte{begin(1)}, slices.Repeat([][]byte{update}, rows), [][]byte{commit(2)})
			b.ReportAllocs()
			for b.Loop() {
				for _, message := range messages {
					c, err := d.Feed(message)
					if err != nil {
						b.Fatal(err)
					}
					if c != nil {
						c.Recycle()
					}
				}
			}
		})
	}
}
