package physical

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

type illegibleList struct {
	Scribe
	transactions []uint32
}

func (l *illegibleList) Illegible(transaction uint32) {
	l.transactions = append(l.transactions, transaction)
}

func TestAnExtensionsRecordMakesItsTransactionIllegible(t *testing.T) {
	const btreeManager, neonManager = 11, 134
	scribe := &illegibleList{}
	finder := newChangeFinder(0, Interest{Scribe: scribe})
	for _, manager := range []byte{btreeManager, neonManager} {
		r := make(record, recordHeader)
		r[managerAt], r[transactionAt] = manager, manager
		testkit.Check(t, finder.take(r, 0))
	}
	if !slices.Equal(scribe.transactions, []uint32{neonManager}) {
		t.Errorf("the illegible transactions are %v", scribe.transactions)
	}
}
