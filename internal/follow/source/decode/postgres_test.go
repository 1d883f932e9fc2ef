package decode

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestATableThatPassesThroughFanlightsSchemaKeepsItsRows(t *testing.T) {
	const sentType = 'y'<<16 | 'p'<<8 | 'e' | 't'<<24 // See describe.
	cat := testCatalog()
	cat.Tables[1].Publication = "some"
	cat.Stamp = &catalog.Stamp{Rows: map[catalog.TableID]*catalog.Rows{logID: {Types: []uint32{sentType}}}}
	d := NewDecoder(0, cat, nil)
	var c *Commit
	for _, message := range [][]byte{begin(10), describe(logID, Schema, "log", "line"), changeOf('I', logID, tuple('N', "a")), commit(20)} {
		var err error
		if c, err = d.Feed(message); err != nil {
			t.Fatal(err)
		}
	}
	if len(c.Ops) != 1 {
		t.Errorf("the commit has %v, and the misfits %v", c.Ops, c.Misfits)
	}
}

func TestAnEarlyTransactionWithAnOriginKnowsItsStart(t *testing.T) {
	rows := block(7, 1, describe(logID, "public", "log", "line"), changeOf('I', logID, tuple('N', "a")))
	for _, start := range []lsn.Position{15, 0} {
		d := NewDecoder(10, testCatalog(), nil)
		var c *Commit
		for i, message := range slices.Concat(rows[:1], [][]byte{{messageOrigin}}, rows[1:], [][]byte{streamCommit(7, 40)}) {
			d.Vet(message, []lsn.Position{0, start, 0, 30, 30, 40}[i])
			var err error
			if c, err = d.Feed(message); err != nil {
				t.Fatal(err)
			}
		}
		if c.SentFrom != max(start, 1) {
			t.Errorf("a transaction from %d was sent from %d", start, c.SentFrom)
		}
	}
}
