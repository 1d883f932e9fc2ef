package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestTheHistoryIsKeptWhenReplacedRowsPassTheirBound(t *testing.T) {
	s := documentStore(t, 1, Options{Retain: time.Hour, MaxPastBytes: 1 << 20})
	first := commitOps(t, s, insert(document(1, 0, value.Null))).Position
	for n := range 200 {
		commitOps(t, s, update(document(1, n, value.Text(strings.Repeat(fmt.Sprint(n%10), 10<<10)))))
	}
	var wrong error
	if s.Oldest() > first {
		wrong = fmt.Errorf("a client cannot resume before %s, though %s is within the history", s.Oldest(), first)
	}
	testkit.KnownBug(t, "cluster-4", wrong)
}
