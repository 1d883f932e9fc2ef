package encode

import (
	"bytes"
	"encoding/hex"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

type fixedSigner string

func (s fixedSigner) Cursor(*delivery.Reset, *delivery.Step) string { return string(s) }

// The rows here hold a title, a column that the user may not see, and an id. Results are id, title.
var (
	output  = []int{2, 0}
	columns = []plan.ResultColumn{{Name: "id", Type: value.Type{Base: value.BaseInt8}}, {Name: "title", Type: value.Type{Base: value.BaseText}}}
)

func row(id int64, title value.Value, secret string) value.Row {
	return value.NewRow(title, value.Text("secret "+secret), value.Int(id))
}

func update(position lsn.Position, edits ...delivery.Edit) *delivery.Step {
	return &delivery.Step{History: 1, Position: position, Updates: []delivery.Update{{ID: 1, Output: output, Edits: edits}}}
}

func roundTrip(t *testing.T, step *delivery.Step) *protocol.Record {
	t.Helper()
	batch, later, _, err := (&Encoder{History: 1, Position: 100}).AppendStep(nil, step, fixedSigner("cursor"))
	for _, l := range slices.Backward(later) {
		var left []byte
		for i := range l.Len() {
			left = l.Append(left, i)
		}
		batch = slices.Insert(batch, l.At, left...)
	}
	if err != nil || bytes.Contains(batch, []byte("secret")) {
		t.Fatalf("got %q, %v", batch, err)
	}
	record, rest, err := (&protocol.Decoder{History: 1, Position: 100}).Next(batch)
	if err != nil || len(rest) > 0 {
		t.Fatalf("%d bytes left, with %v", len(rest), err)
	}
	return record
}

func TestStepRoundTrip(t *testing.T) {
	a, b := value.Text("a"), value.Text("b")
	step := update(300,
		delivery.Edit{To: 200, New: row(1, value.Null, "x")},
		delivery.Edit{From: 3, Old: row(2, a, "x")},
		delivery.Edit{From: 4, To: 4, Old: row(3, a, "x"), New: row(3, b, "y")},
		delivery.Edit{From: 5, To: 5, Old: row(4, a, "x"), New: row(4, a, "y")},
		delivery.Edit{From: 6, To: 0, Old: row(5, a, "x"), New: row(5, a, "y")},
	)
	step.First, step.CommitMicros, step.Replayed = 150, 1_700_000_000_000_000, true
	step.Resets = []delivery.Reset{{ID: 2, Reason: delivery.ReasonSchema, Result: delivery.Result{Columns: columns, Output: output, Rows: []value.Row{row(7, value.Text(""), "x")}}}}
	step.Ends = []delivery.End{{ID: 3, Err: &sqlerr.Error{Code: "42501", Message: "denied"}}}
	step.Stale = []uint32{4}

	want := &protocol.Record{Kind: protocol.RecordStep, History: 1, Position: 300, First: 150, CommitMicros: step.CommitMicros, Replayed: true, Items: []protocol.Item{
		{Kind: protocol.ItemUpdate, ID: 1, Edits: []protocol.Edit{
			{Kind: protocol.EditInsert, To: 200, Row: protocol.Row{{Text: "1"}, {Null: true}}},
			{Kind: protocol.EditRemove, From: 3},
			{Kind: protocol.EditChange, From: 4, To: 4, Cells: []protocol.ChangedCell{{Column: 1, Cell: protocol.Cell{Text: "b"}}}},
			{Kind: protocol.EditChange, From: 6, To: 0},
		}},
		{
			Kind: protocol.ItemReset, ID: 2, Reason: "schema", Cursor: "cursor",
			Columns: []protocol.Column{{Name: "id", Type: "bigint"}, {Name: "title", Type: "text"}}, Rows: []protocol.Row{{{Text: "7"}, {Text: ""}}},
		},
		{Kind: protocol.ItemEnd, ID: 3, Err: &protocol.Error{Code: "42501", Message: "denied"}},
		{Kind: protocol.ItemStale, ID: 4},
	}}
	if diff := cmp.Diff(want, roundTrip(t, step), cmpopts.EquateEmpty()); diff != "" {
		t.Error(diff)
	}
}

func TestCellsOfEveryLengthAndTheirHash(t *testing.T) {
	for _, size := range []int{0, 1, 126, 127, 128, 16382, 16383, 16384, 3 << 20} {
		title := strings.Repeat("é", size/2) + strings.Repeat("e", size%2)
		result := delivery.Result{Columns: columns, Output: output, Rows: []value.Row{row(1, value.Text(title), ""), row(2, value.Null, "")}}
		item := roundTrip(t, &delivery.Step{History: 1, Position: 100, Resets: []delivery.Reset{{ID: 1, Result: result}}}).Items[0]
		if item.Rows[0][1].Text != title || protocol.Hash(item.Columns, item.Rows) != Hash(&result) {
			t.Errorf("a cell of %d bytes or its hash differs", size)
		}
	}
}

func TestHiddenChangeLeavesNoTrace(t *testing.T) {
	encoder := Encoder{History: 1, Position: 100}
	step := update(200, delivery.Edit{Old: row(1, value.Null, "x"), New: row(1, value.Null, "y")})
	step.CommitMicros = 5
	step.Resets = []delivery.Reset{{ID: 2}}
	batch, _, delivered, err := encoder.AppendStep(nil, step, fixedSigner(""))
	if len(batch) > 0 || delivered > 0 || err != nil || !cmp.Equal(encoder, Encoder{History: 1, Position: 100}) {
		t.Errorf("got %q, %d, %v, and the state %+v", batch, delivered, err, encoder)
	}
}

func TestProgressNeverGoesBack(t *testing.T) {
	batch := (&Encoder{History: 1, Position: 100}).AppendProgress(nil, 1, 50, 7, time.Second)
	if record, _, err := (&protocol.Decoder{History: 1, Position: 100}).Next(batch); err != nil || record.Position != 100 || record.CommitMicros != 0 || record.Clock != time.Second {
		t.Errorf("got %+v, %v", record, err)
	}
}

func TestUpdatesDoNotAllocate(t *testing.T) {
	now := value.TimestampTZ(time.Now())
	step := update(200, delivery.Edit{New: row(1, now, "")}, delivery.Edit{Old: row(2, now, ""), New: row(2, value.Float8(0.1), "")})
	encoder, buf := Encoder{History: 1}, make([]byte, 0, 1024)
	if allocs := testing.AllocsPerRun(100, func() { _, _, _, _ = encoder.AppendStep(buf, step, fixedSigner("")) }); allocs > 0 {
		t.Errorf("%v allocations", allocs)
	}
}

func TestDocumentedExample(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	documented := map[string]string{}
	for _, line := range regexp.MustCompile(`(?m)^(client|node|hash) +((?:[0-9a-f]{2} )+) `).FindAllStringSubmatch(string(page), -1) {
		documented[line[1]] += strings.ReplaceAll(line[2], " ", "")
	}

	sent := (&protocol.Request{Kind: protocol.RequestPing}).Append(nil)
	sent = (&protocol.Request{Kind: protocol.RequestHello, Token: "JWT"}).Append(sent)
	sent = (&protocol.Request{Kind: protocol.RequestSubscribe, ID: 1, SQL: "SQL", Params: protocol.Row{{Text: "7"}}}).Append(sent)

	var encoder Encoder
	before, after := row(1, value.Null, ""), row(1, value.Text("Boiler"), "")
	first := &delivery.Step{History: 1, Position: 100, CommitMicros: 50}
	first.Resets = []delivery.Reset{{ID: 1, Reason: delivery.ReasonInitial, Result: delivery.Result{Columns: columns, Output: output, Rows: []value.Row{before}}}}
	second := update(120, delivery.Edit{Old: before, New: after})
	second.CommitMicros = 55
	got := protocol.AppendPong([]byte{protocol.LastPart}, 1000*time.Millisecond, protocol.Ready)
	got = protocol.AppendAccept(append(got, protocol.LastPart), 0)
	got, _, _, _ = encoder.AppendStep(append(got, protocol.LastPart), first, fixedSigner("C"))
	got = encoder.AppendProgress(got, 1, 100, 50, 950*time.Millisecond)
	got, _, _, _ = encoder.AppendStep(append(got, protocol.LastPart), second, fixedSigner("C"))
	got = encoder.AppendProgress(got, 1, 125, 56, 1050*time.Millisecond)
	hash := Hash(&first.Resets[0].Result)

	want := map[string]string{
		"client": hex.EncodeToString(sent),
		"node":   hex.EncodeToString(got),
		"hash":   hex.EncodeToString([]byte{byte(hash >> 24), byte(hash >> 16), byte(hash >> 8), byte(hash)}),
	}
	for side := range want {
		if documented[side] != want[side] {
			t.Errorf("%s: the page has %s, and the code gives %s", side, documented[side], want[side])
		}
	}
}

func TestLittleOfAStepIsEncodedAtOnceWhateverMakesItLarge(t *testing.T) {
	nested := value.Text(`"`)
	for range 14 {
		nested = value.Record([]string{"f"}, []value.Value{nested})
	}
	wide := slices.Repeat([]plan.ResultColumn{{Name: strings.Repeat("n", 63), Type: columns[0].Type}}, 400)
	for name, add := range map[string]func(*delivery.Step, uint32){
		"headings": func(s *delivery.Step, id uint32) {
			s.Resets = append(s.Resets, delivery.Reset{ID: id, Result: delivery.Result{Columns: wide}})
		},
		"nested rows": func(s *delivery.Step, id uint32) {
			s.Resets = append(s.Resets, delivery.Reset{ID: id, Result: delivery.Result{Columns: columns, Output: output, Rows: []value.Row{row(1, nested, "")}}})
		},
		"nested edits": func(s *delivery.Step, id uint32) {
			s.Updates = append(s.Updates, delivery.Update{ID: id, Output: output, Edits: []delivery.Edit{{Old: row(1, value.Null, ""), New: row(1, nested, "")}}})
		},
		"one column many times": func(s *delivery.Step, id uint32) {
			s.Updates = append(s.Updates, delivery.Update{ID: id, Output: make([]int, 300), Edits: []delivery.Edit{{New: row(1, value.Text(strings.Repeat("x", 99)), "")}}})
		},
	} {
		const items = 40
		step := &delivery.Step{History: 1, Position: 101}
		for id := range uint32(items) {
			add(step, id+1)
		}
		if batch, _, _, _ := new(Encoder).AppendStep(nil, step, fixedSigner("cursor")); len(batch) > promptBytes+100*items {
			t.Errorf("%s: %d bytes were encoded at once", name, len(batch))
		}
		if got := roundTrip(t, step).Items; len(got) != items {
			t.Errorf("%s: got %d items", name, len(got))
		}
	}
}

func TestAnErrorThatQuotesAHugeValueIsCut(t *testing.T) {
	end := delivery.End{ID: 1, Err: &sqlerr.Error{Code: sqlerr.UndefinedObject, Message: strings.Repeat("€", 1<<20)}}
	message := roundTrip(t, &delivery.Step{History: 1, Position: 101, Ends: []delivery.End{end}}).Items[0].Err.Message
	if len(message) > 5000 || !strings.HasSuffix(message, "€…") {
		t.Errorf("got %d bytes, which end in %q", len(message), message[len(message)-9:])
	}
}

func TestHashingALargeResultLetsOthersWork(t *testing.T) {
	const rows = 100
	pauses := 0
	long := row(1, value.Text(strings.Repeat("x", bytesPerPause)), "")
	if Hash(&delivery.Result{Columns: columns, Output: output, Rows: slices.Repeat([]value.Row{long}, rows), Pause: func() { pauses++ }}); pauses != rows {
		t.Errorf("it paused %d times", pauses)
	}
}
