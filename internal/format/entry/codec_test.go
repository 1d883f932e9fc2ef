package entry

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func sample() *Entry {
	row := value.NewRow(value.Int(1), value.Text("one"), value.Null)
	return &Entry{Position: 1 << 40, CommitMicros: -5, Beat: Beat{Term: 3, Number: 9}, Ops: []Op{
		{Kind: SetCatalog, Catalog: &catalog.Catalog{Version: catalog.Version, Tables: []*catalog.Table{{ID: 7}}}},
		{Kind: Insert, Table: 7, New: row},
		{Kind: Update, Table: 7, New: value.NewRow(value.Int(1), value.Unchanged, value.True)},
		{Kind: Update, Table: 7, Old: row, New: value.NewRow(value.Int(2), value.Null, value.Null)},
		{Kind: Delete, Table: 7, Old: row},
		{Kind: Truncate, Table: 7},
	}}
}

func TestRoundTrip(t *testing.T) {
	for _, want := range []*Entry{sample(), {Position: 1}, {Position: 2, Replicated: true}} {
		got, err := Decode(Append(nil, want))
		if err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(want, got, cmpopts.IgnoreUnexported(catalog.Catalog{})); diff != "" {
			t.Error(diff)
		}
	}
}

func TestDecodeRefusesWrongLengths(t *testing.T) {
	data := Append(nil, sample())
	for size := range data {
		if _, err := Decode(data[:size]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", size, len(data))
		}
	}
	if _, err := Decode(append(data, 0)); err == nil {
		t.Error("a trailing byte was accepted")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, sample()))
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := Decode(data)
		if err != nil {
			return
		}
		first := Append(nil, e)
		if e, err = Decode(first); err != nil || string(Append(nil, e)) != string(first) {
			t.Errorf("an accepted entry does not survive a round trip: %v", err)
		}
	})
}
