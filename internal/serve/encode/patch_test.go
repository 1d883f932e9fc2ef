package encode

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func jobs(ids ...int64) (result delivery.Result, summary *protocol.Summary) {
	result = delivery.Result{Columns: columns, Output: output}
	var hashes []uint32
	for i, id := range ids {
		result.Rows = append(result.Rows, row(id, value.Text(fmt.Sprint("job ", id)), fmt.Sprint(i)))
		hashes = append(hashes, crc32.ChecksumIEEE(appendRow(nil, result.Rows[i], output)))
	}
	return result, protocol.Summarize(hashes)
}

func encodeReset(e *Encoder, result delivery.Result) []byte {
	batch, later, _, _ := e.AppendStep(nil, &delivery.Step{History: 1, Resets: []delivery.Reset{{ID: 1, Result: result}}}, fixedSigner("C"))
	for _, l := range later {
		var left []byte
		for i := range l.Len() {
			left = l.Append(left, i)
		}
		batch = slices.Insert(batch, l.At, left...)
	}
	return batch
}

func TestAPatchHasOnlyTheNewRowsAndTheDigestOfAll(t *testing.T) {
	_, summary := jobs(1, 2, 3, 4)
	fresh, _ := jobs(3, 4, 5, 1, 6)
	whole := appendHeading(nil, &fresh)
	for _, row := range fresh.Rows {
		whole = appendRow(whole, row, output)
	}
	digest := sha256.Sum256(whole)
	want := slices.Concat([]byte("\x01\x00\x00\x00\x05\x01\x00\x01C"), appendColumns(nil, &fresh),
		[]byte("\x02\x02\x025\x06job 5\x02\x026\x06job 6\x16"), digest[:16], []byte{0, 2, 2, 1, 0, 1, protocol.EndOfList})
	if got := encodeReset(&Encoder{History: 1, Summaries: map[uint32]*protocol.Summary{1: summary}}, fresh); !bytes.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestASummaryCountsOnlyUntilTheClientsRowsMayHaveChanged(t *testing.T) {
	result, summary := jobs(1, 2)
	want := encodeReset(&Encoder{History: 1}, result)
	for name, first := range map[string]func(*Encoder){
		"reset":    func(e *Encoder) { encodeReset(e, result) },
		"update":   func(e *Encoder) { _, _, _, _ = e.AppendStep(nil, update(0, delivery.Edit{Old: result.Rows[0]}), nil) },
		"progress": func(e *Encoder) { e.AppendProgress(nil, 1, 0, 0, 0) },
	} {
		e := &Encoder{History: 1, Summaries: map[uint32]*protocol.Summary{1: summary}}
		if first(e); !bytes.Equal(encodeReset(e, result), want) {
			t.Errorf("a patch followed a %s", name)
		}
	}
}

func TestTheSummaryOfABegunResultCountsForItsFirstResetAlone(t *testing.T) {
	result, summary := jobs(1, 2)
	patched := encodeReset(&Encoder{History: 1, Summaries: map[uint32]*protocol.Summary{1: summary}}, result)
	e := &Encoder{History: 1, Begun: map[uint32]*protocol.Summary{1: summary}}
	if e.AppendProgress(nil, 1, 0, 0, 0); !bytes.Equal(encodeReset(e, result), patched) {
		t.Error("the first reset was no patch")
	}
	if !bytes.Equal(encodeReset(e, result), encodeReset(&Encoder{History: 1}, result)) {
		t.Error("the second was one too")
	}
}

func TestOneStepPatchesOnlySoMuch(t *testing.T) {
	_, summary := jobs(1)
	large := delivery.Result{Columns: columns, Output: output, Rows: []value.Row{row(1, value.Text(strings.Repeat("x", maxPatchedBytes/2)), "")}}
	e, step := &Encoder{History: 1, Summaries: map[uint32]*protocol.Summary{}}, &delivery.Step{History: 1}
	for id := range uint32(3) {
		e.Summaries[id], step.Resets = summary, append(step.Resets, delivery.Reset{ID: id, Result: large})
	}
	if _, later, _, _ := e.AppendStep(nil, step, fixedSigner("C")); later[1].patch == nil || later[2].patch != nil {
		t.Error("want two patches, and then a whole reset")
	}
}

func BenchmarkReset(b *testing.B) {
	ids := make([]int64, 4400)
	for i := range ids {
		ids[i] = int64(i)
	}
	result, summary := jobs(ids...)
	for name, summary := range map[string]*protocol.Summary{"whole": nil, "patch": summary} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encodeReset(&Encoder{History: 1, Summaries: map[uint32]*protocol.Summary{1: summary}}, result)
			}
		})
	}
}
