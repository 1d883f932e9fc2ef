package decode

import (
	"testing"

	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestAValueThatCannotBeReadIsKeptAsAFailure(t *testing.T) {
	e, err := decodeCommit(changeOf('I', jobsID, tuple('N', "one", "a", null)))
	if err != nil || len(e.Ops) != 1 {
		t.Fatalf("got %+v, %v, want one insert", e, err)
	}
	if row := e.Ops[0].New; row.Value(0).Kind() != value.KindFailed || row.Value(2) != value.Text("a") {
		t.Errorf("got %v and %v, want a failure and the row's other value", row.Value(0), row.Value(2))
	}
}
