package decode

import (
	"fmt"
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
