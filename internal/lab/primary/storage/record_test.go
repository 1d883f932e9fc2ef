package storage

import (
	"maps"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func FuzzCutCommit(f *testing.F) {
	const flagsEnd = 2
	encode := func(tx *transaction) []byte { return tx.appendCommit(make([]byte, flagsEnd))[flagsEnd:] }
	f.Add(append(encode(&transaction{micros: 1e15, sequences: map[catalog.TableID]int64{16384: -5}}), "rest"...))
	f.Add([]byte{0, 0xfe, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, data []byte) {
		var tx, again transaction
		if _, err := tx.cutCommit(data); err != nil {
			return
		}
		if rest, err := again.cutCommit(encode(&tx)); err != nil || len(rest) > 0 || again.micros != tx.micros || !maps.Equal(again.sequences, tx.sequences) {
			t.Errorf("%+v reads back as %+v, %v", tx, again, err)
		}
	})
}
