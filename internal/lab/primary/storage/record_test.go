package storage

import (
	"maps"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func FuzzCutCommit(f *testing.F) {
	const flagsEnd = 2
	encode := func(tx *transaction) []byte { return tx.appendCommit([]byte{formatVersion, 0}) }
	decode := func(tx *transaction, data []byte) ([]byte, error) { return tx.cutCommit(data[0], data[flagsEnd:]) }
	f.Add(append(encode(&transaction{micros: 1e15, sequences: map[catalog.TableID]int64{16384: -5}}), "rest"...))
	f.Add(encode(&transaction{messages: []pgoutput.Message{{Prefix: "a", Content: "b"}, {}}}))
	f.Add([]byte{formatVersion, 0, 0, 0xfe, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, data []byte) {
		var tx, again transaction
		if len(data) < flagsEnd {
			return
		}
		if _, err := decode(&tx, data); err != nil {
			return
		}
		if rest, err := decode(&again, encode(&tx)); err != nil || len(rest) > 0 || again.micros != tx.micros || !maps.Equal(again.sequences, tx.sequences) || !slices.Equal(again.messages, tx.messages) {
			t.Errorf("%+v reads back as %+v, %v", tx, again, err)
		}
	})
}
