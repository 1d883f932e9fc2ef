package receipt

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
)

func TestTheManualHasTheStatement(t *testing.T) {
	if got := strings.TrimSpace(doctest.Open(t, "docs/reference/protocol.md").Take("pg_logical_emit_message")); got != SQL {
		t.Errorf("it has %s", got)
	}
}

func TestParse(t *testing.T) {
	const id = "0f8fad5b-d9cb-469f-a165-70867728950e"
	const good = "1/16B3748.1800000000000." + id
	if r, err := Parse(good); err != nil || r.After != 0x1016B3748 || r.UnixMillis != 18e11 || r.String() != good {
		t.Errorf("got %v, %v", r, err)
	}
	for _, bad := range []string{"", "0/16B3748", id, "0/1.2", "0/1.2.", "x.2." + id, "0/1.-2." + id, "0/1.2." + id + "0", "0/1.2.g" + id[1:], good + "."} {
		if r, err := Parse(bad); err == nil {
			t.Errorf("%q gave %v", bad, r)
		}
	}
}
