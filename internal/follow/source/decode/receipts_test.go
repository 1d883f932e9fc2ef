package decode

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/format/receipt"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func logical(transactional byte, prefix, text string) []byte {
	return fmt.Appendf([]byte{messageLogical, transactional}, "position%s\x00size%s", prefix, text)
}

func receiptOf(n byte) []byte { return logical(1, receipt.Prefix, receipt.ID{n}.String()) }

func entriesOnPostgreSQL(t *testing.T, messages ...[][]byte) (entries []*entry.Entry) {
	d := NewDecoder(10, &catalog.Catalog{Version: catalog.Version, Stamp: &catalog.Stamp{}}, nil)
	for _, message := range slices.Concat(messages...) {
		c, err := d.Feed(message)
		if err != nil {
			t.Fatal(err)
		}
		if c != nil {
			entries = append(entries, c.Entry)
		}
	}
	return entries
}

var beatMessage = logical(1, BeatPrefix, "")

func TestAReceiptGoesWithItsCommitOrTheNextEntry(t *testing.T) {
	var got []string
	for _, e := range entriesOnPostgreSQL(t,
		[][]byte{begin(10), receiptOf(1), beatMessage, commit(20), begin(20), receiptOf(2), commit(30)},
		block(7, 1, receiptOf(3), beatMessage), block(8, 1, receiptOf(4)), block(9, 1, receiptOf(5), beatMessage),
		[][]byte{
			logical(0, receipt.Prefix, receipt.ID{6}.String()), streamCommit(8, 40), streamAbort(9, 9),
			begin(40), logical(1, receipt.Prefix, "no ID"), logical(1, "other", receipt.ID{7}.String()), beatMessage, commit(50),
			streamCommit(7, 60), begin(60), beatMessage, commit(70),
		},
	) {
		text := fmt.Sprint(uint64(e.Position), e.ReceiptsMissing)
		for _, id := range e.Receipts {
			text += fmt.Sprint(" ", id[0])
		}
		got = append(got, text)
	}
	if want := []string{"20 false 1", "50 false 2 4", "60 false 3", "70 false"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Each step is a change, a receipt, a savepoint, or its release or rollback. A receipt comes with the whole transaction's ID.
func TestAReceiptGoesWithItsSavepoint(t *testing.T) {
	type savepoint struct {
		id             uint32
		receipts, subs int
	}
	var certain int
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		messages := block(1, 1, beatMessage)
		open, subs, drawn, afterLastRollback := []savepoint{{id: 1}}, []uint32(nil), byte(0), 0
		var want []receipt.ID
		for step := range uint32(25) {
			switch last := open[len(open)-1]; random.IntN(6) {
			case 0, 1:
				framed := block(1, 0, beatMessage)
				framed[1] = within(last.id, beatMessage)
				messages = append(messages, framed...)
			case 2:
				drawn++
				messages, want = append(messages, block(1, 0, receiptOf(drawn))...), append(want, receipt.ID{drawn})
			case 3:
				open, subs = append(open, savepoint{2 + step, len(want), len(subs)}), append(subs, 2+step)
			case 4:
				open = open[:max(1, len(open)-1)]
			case 5:
				if last.id == 1 {
					continue
				}
				for _, id := range slices.Concat(subs[last.subs+1:], []uint32{last.id}) {
					messages = append(messages, streamAbort(1, id))
				}
				open, subs, want, afterLastRollback = open[:len(open)-1], subs[:last.subs], want[:last.receipts], last.receipts
			}
		}
		e := entriesOnPostgreSQL(t, messages, [][]byte{streamCommit(1, 20)})[0]
		lacks := func(ids []receipt.ID) func(receipt.ID) bool {
			return func(id receipt.ID) bool { return !slices.Contains(ids, id) }
		}
		if !e.ReceiptsMissing {
			afterLastRollback = 0
			certain += min(1, int(drawn)-len(want))
		}
		if slices.ContainsFunc(e.Receipts, lacks(want)) || slices.ContainsFunc(want[afterLastRollback:], lacks(e.Receipts)) {
			t.Fatalf("seed %d: got %v, with some missing: %t, want %v", seed, e.Receipts, e.ReceiptsMissing, want)
		}
	}
	if certain == 0 {
		t.Error("it was never sure that a receipt was rolled back")
	}
}

func TestAFloodOfReceiptsIsCutAndMarked(t *testing.T) {
	flood := func(count int) [][]byte {
		return slices.Concat([][]byte{begin(10)}, slices.Repeat([][]byte{receiptOf(1)}, count), [][]byte{commit(20)})
	}
	beat := [][]byte{begin(20), beatMessage, commit(30)}
	entries := entriesOnPostgreSQL(t, flood(maxReceipts+1), beat, flood(maxReceipts), flood(1), beat, flood(maxReceipts), beat)
	for i, missing := range []bool{true, true, false} {
		if e := entries[i]; len(e.Receipts) != maxReceipts || e.ReceiptsMissing != missing {
			t.Errorf("entry %d has %d receipts, and lacks some: %t", i, len(e.Receipts), e.ReceiptsMissing)
		}
	}
}
